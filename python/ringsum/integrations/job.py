"""What the integrations share: this process's place in the job, from before it has a model."""

import logging
import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from importlib import metadata
from pathlib import Path
from typing import Any

import torch.distributed as dist
from torch import nn
from torch.optim import Optimizer

from ringsum.collectives import by_number
from ringsum.torch import DataParallel, Unsupported, backend

logger = logging.getLogger("ringsum")

TESTED = {"accelerate": "1.16", "lightning": "2.6", "speechbrain": "1.1", "transformers": "5.27"}
"""The same as in the package's extras."""


class Job:
    """`settings` are for `DataParallel`, but for `save_residuals`, which is True by default."""

    def __init__(self, settings: Mapping[str, Any] | None) -> None:
        self._settings = dict(settings or {})
        self._saves_residuals = self._settings.pop("save_residuals", True)
        self.collectives = backend.init(self._settings)
        self.model: DataParallel | None = None

    @property
    def joined_late(self) -> bool:
        """A running job overrides any checkpoint, so a worker that joins one need read none."""
        return self.collectives.joined_late if self.model is None else self.model.ring.joined_late

    def wrap(
        self, module: nn.Module, optimizers: Sequence[Optimizer], **found: Any
    ) -> DataParallel:
        if self.model is not None:
            raise Unsupported(
                "a worker trains one model, once. Put several in an nn.ModuleDict, and to train "
                "further start a new job that resumes from this one's checkpoint"
            )
        self.model = DataParallel(module, optimizers, **found | self._settings)
        return self.model

    def elect_writer(self) -> bool:
        """All workers call it, and it is True on one: the first that is there, as a rule rank 0.

        A worker that replays gets the answer of the time, and so never writes over a later file.
        """
        self.collectives.barrier()
        return self.collectives.is_leader

    def is_writer(self) -> bool:
        """For calls that a script may make on rank 0 alone: the first member of the last step."""
        if self.model is None or self.model.last_step is None:
            return dist.get_rank() == 0 and not self.joined_late
        step = self.model.last_step
        return min(step.members or step.skipped, key=by_number) == self.collectives.name

    def save_residual(self, folder: str | os.PathLike[str]) -> None:
        """A worker that replays saves none: the folder may be gone by now, or hold later files."""
        if self.model is None or not self._saves_residuals:
            return
        if (
            self.model.last_step is not None
            and self.collectives.name in self.model.last_step.members
        ):
            self.model.ringsum_state.save(folder)

    def load_residual(self, folder: str | os.PathLike[str]) -> None:
        """A checkpoint of DDP's has none, and resumes all the same."""
        if (
            self.model is not None
            and not self.joined_late
            and any(Path(folder).glob("ringsum-*.pt"))
        ):
            self.model.ringsum_state.load(folder)


def start_backend_early() -> None:
    """For frameworks that would start Gloo or NCCL before the script reaches our class."""
    if "RINGSUM_COORDINATOR" in os.environ:
        backend.init({})


def check_version(package: str) -> None:
    if not (version := metadata.version(package)).startswith(TESTED[package] + "."):
        logger.warning(
            "ringsum is tested with %s %s, and this is %s; `pip install 'ringsum[%s]'` gets that",
            *(package, TESTED[package], version, package),
        )


@contextmanager
def overriding(kind: type, **values: Any) -> Iterator[None]:
    """Frameworks decide who writes a checkpoint in read-only properties that look at the rank."""
    usual = {name: vars(kind).get(name) for name in values}
    try:
        for name, value in values.items():
            setattr(kind, name, value)
        yield
    finally:
        for name, value in usual.items():
            delattr(kind, name) if value is None else setattr(kind, name, value)
