"""All that a script has told its job."""

import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from torch import nn
from torch.optim import Optimizer

from ringsum.job.data import Catalogue
from ringsum.job.save_period import SavePeriod

StartFrom = str | os.PathLike[str] | Callable[[], Mapping[str, Any]]


@dataclass(frozen=True)
class Turn:
    """One loss and its update. A step is one turn, or for a GAN two on the same batches."""

    loss: Callable[[Any], Any]
    update: Callable[[], object]
    parameters: list[nn.Parameter]
    others: list[nn.Parameter]
    """Those of other turns, which get no gradient in this one."""


@dataclass(frozen=True)
class Task:
    """Something to do between steps. An evaluation has a `score` and its data."""

    steps: int | None
    epochs: int | None
    then: Callable[..., object] | None
    score: Callable[[Any], Any] | None = None
    catalogue: Catalogue | None = None
    at_start: bool = False


@dataclass(frozen=True)
class Recipe:
    objects: dict[str, Any]
    """The model, the optimizers and `state=`, by name."""
    declared: dict[str, Any]
    """The same, each in its `InPlace` or `ByValue` if it has one."""
    optimizers: list[Optimizer]
    parameters: dict[str, nn.Parameter]
    """Those whose gradients are summed."""
    turns: list[Turn]
    tasks: dict[str, Task]
    catalogue: Catalogue
    seed: int
    steps: int | None
    epochs: int | None
    micro_batches: int
    batches_per_step: int | Callable[[int], int] | None
    step_seconds: float | None
    two_rounds: bool
    save_every: SavePeriod
    exact_saves: bool
    loss_scale: float | None
    max_dropped: int
    max_added: int
    start_from: StartFrom | None
    accept: list[str]
    processes: int
    """Of each worker, if they are replicas."""
    rank: int

    @property
    def modules(self) -> dict[str, nn.Module]:
        return {name: each for name, each in self.objects.items() if isinstance(each, nn.Module)}

    def is_done(self, step: int, epoch: int, stopped_under: list[int | None] | None) -> bool:
        """A job that has stopped early goes on only if it is given another end."""
        return (
            stopped_under == [self.steps, self.epochs]
            or (self.steps is not None and step >= self.steps)
            or (self.epochs is not None and epoch >= self.epochs)
        )
