"""A ring that speaks in parameters: their gradients go in, and their averages come out."""

import logging
import time
from collections.abc import Callable, Mapping
from functools import cached_property, partial
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.errors import BadInput, Error, OutcomeUnknown, StaleGradient, StepAborted
from ringsum.joining import join
from ringsum.ring import Pending
from ringsum.step import Array, Step
from ringsum.torch.bridge import Bridge
from ringsum.torch.cuda import CudaBridge
from ringsum.torch.support import Unsupported, check_parameters

logger = logging.getLogger("ringsum")

_LEAST_LOSS_SCALE = 1e-30
"""Much lower, and unscaling would itself overflow, on the healthy workers too."""

T = TypeVar("T")
Outcome = Step | BadInput
Notes = Mapping[str, Array]
"""Small vectors that ride in the step, summed exactly: "(weight)" in the average, which parameters
were "(used)", and so on. A name in brackets sorts first, and so is sent last."""


class Exchange:
    def __init__(
        self,
        module: nn.Module,
        parameters: Mapping[str, nn.Parameter],
        note_sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> None:
        check_parameters(parameters)
        self._parameters = parameters
        self._quorum_timeout = quorum_timeout
        self._index: dict[Tensor, int] = {p: index for index, p in enumerate(parameters.values())}
        # The ring sorts tensors by name and sends the last first, as backward yields them.
        digits = len(str(len(parameters)))
        self._names: dict[Tensor, str] = {
            p: f"{self._index[p]:0{digits}}:{name}" for name, p in parameters.items()
        }
        self._row_notes = {
            layer.weight: f"(rows of {self._names[layer.weight]})"
            for layer in module.modules()
            if isinstance(layer, nn.Embedding | nn.EmbeddingBag)
            and layer.sparse
            and layer.weight in self._names
        }
        self._pending: Pending | None = None
        self._last_refusal = "none"
        self._weight = self._factor = 0.0
        self._added: set[Tensor] = set()
        self._handed_in: dict[str, Array] = {}

        sizes = {"(weight)": 1, "(used)": len(parameters), **note_sizes}
        # A count for each row, and a last one for the workers whose gradient was dense after all.
        sizes |= {note: len(table) + 1 for table, note in self._row_notes.items()}
        self._shapes = {name: tuple(parameter.shape) for parameter, name in self._names.items()}
        notes = {name: (size,) for name, size in sizes.items()}
        exact = set(settings.get("exact", ()))
        if unknown := exact - parameters.keys():
            raise Unsupported(f"exact names what is not a trained parameter: {sorted(unknown)}")
        exact = {*notes, *(self._names[parameters[name]] for name in exact)}
        self.ring = join(self._shapes | notes, **{**settings, "exact": exact})

    @cached_property
    def _bridge(self) -> Bridge:
        """Made on first use, since a script may move its model after wrapping it."""
        device = check_parameters(self._parameters)
        return CudaBridge(device, self._shapes) if device.type == "cuda" else Bridge()

    def begin(self, weight: float, loss_scale: float) -> None:
        """Gradients are unscaled on the way in, so that a residual outlives a change of scale."""
        if loss_scale < _LEAST_LOSS_SCALE:
            why = "the loss scale has fallen to zero: no scale made the gradients finite"
            raise Error(f"{why}. The last refusal: {self._last_refusal}")
        self._bridge.flush()
        self.discard()
        self._weight, self._factor = weight, weight / loss_scale
        self._pending = self.ring.begin()

    def discard(self) -> None:
        """From now on this step's gradients count for nothing."""
        self._weight, self._added, self._handed_in = 0.0, set(), {}

    def has(self, parameter: Tensor) -> bool:
        return parameter in self._added

    def add(self, parameter: Tensor, gradient: Tensor) -> None:
        if self._weight == 0:
            return
        name = self._names[parameter]
        if self.has(parameter):
            raise Unsupported(
                f"parameter {name} got two gradients in one backward pass; give checkpoint() "
                "use_reentrant=False"
            )
        self._added.add(parameter)
        if note := self._row_notes.get(parameter):
            rows = np.zeros(len(parameter) + 1, np.float32)
            rows[gradient._indices()[0].cpu().numpy() if gradient.is_sparse else -1] = 1
            self._hand_in(note, rows)
        dense = gradient.detach().to_dense()
        self._bridge.send(name, dense, self._factor, partial(self._hand_in, name))

    def finish(self, notes: Callable[[], Notes] = dict) -> Outcome:
        self._bridge.flush()

        def attempt() -> Outcome:
            pending, self._pending = self._pending, None
            if pending is None:
                pending = self.ring.begin()
                for name, values in self._handed_in.items():
                    pending.add(name, values)
            pending.add("(weight)", np.array([self._weight], np.float32))
            pending.add("(used)", np.array([*map(self.has, self._names)], np.float32))
            for name, values in notes().items():
                pending.add(name, values)
            return pending.finish()

        try:
            return self._persist(attempt)
        except BadInput as refusal:
            self._last_refusal = str(refusal)
            return refusal
        finally:
            self.discard()

    def next_missed(self) -> Outcome | None:
        """What the others did next, or None if this worker is level with them."""
        if not self.ring.behind and self.ring.name in self.ring.members:
            return None
        self._bridge.flush()  # A backward pass that raised may have left copies under way.
        return self._persist(lambda: next(self.ring.catch_up(refusals=True), None))

    def averages(
        self, step: Step, loss_scale: float, reuse: Mapping[Tensor, Tensor]
    ) -> dict[Tensor, Tensor]:
        """The gradient of each parameter that some member used, written into `reuse` if there."""
        factor = loss_scale / (float(step.sums["(weight)"][0]) or 1.0)
        averages = {}
        for parameter, name in self._names.items():
            if not step.sums["(used)"][self._index[parameter]]:
                continue
            out = reuse.get(parameter)
            if out is None or out.is_sparse:
                out = torch.empty_like(parameter)
            self._bridge.receive(step.sums[name], factor, out)
            note = self._row_notes.get(parameter)
            if note and not step.sums[note][-1]:
                out = _only_rows(out, torch.from_numpy(np.flatnonzero(step.sums[note])))
            averages[parameter] = out
        self._bridge.flush()
        return averages

    def overflowed(self, parameter: Tensor) -> Tensor:
        """A gradient that makes a GradScaler skip its step."""
        gradient = torch.full_like(parameter, torch.inf)
        return _only_rows(gradient, torch.arange(1)) if parameter in self._row_notes else gradient

    def _hand_in(self, name: str, values: Array) -> None:
        assert self._pending is not None
        self._handed_in[name] = values
        self._pending.add(name, values)

    def _persist(self, call: Callable[[], T]) -> T:
        """A training loop has no way to try again, so we do, while workers may yet come back."""
        deadline = time.monotonic() + self._quorum_timeout
        while True:
            try:
                return call()
            except BadInput:
                raise
            except StaleGradient:
                self.discard()
            except (StepAborted, OutcomeUnknown) as error:
                if time.monotonic() > deadline:
                    raise
                logger.warning("%s: still trying: %s", self.ring.name, error)


def _only_rows(dense: Tensor, rows: Tensor) -> Tensor:
    rows = rows.to(dense.device)
    return torch.sparse_coo_tensor(
        rows[None], dense[rows], dense.shape, is_coalesced=True, check_invariants=False
    )
