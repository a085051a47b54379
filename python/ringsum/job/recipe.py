"""All that a script has told its job."""

import math
import os
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from torch import nn
from torch.optim import Optimizer

from ringsum.job.data import Catalogue
from ringsum.job.errors import JobError, whole_or_none

StartFrom = str | os.PathLike[str] | Callable[[], Mapping[str, Any]]
_SECONDS_IN = {"s": 1, "min": 60, "h": 3600}


class SavePeriod(NamedTuple):
    """How often a job saves: by steps, or by the clock."""

    steps: int | None = None
    seconds: float = math.inf

    @classmethod
    def of(cls, save_every: object) -> "SavePeriod":
        if not isinstance(save_every, str):
            return cls(whole_or_none("save_every", save_every))
        match = re.fullmatch(r"(\d*\.?\d+) ?(s|min|h)", save_every)
        if not match or not float(match[1]):
            raise JobError(f'save_every takes steps, or a time such as "10min", not {save_every!r}')
        return cls(seconds=float(match[1]) * _SECONDS_IN[match[2]])

    @property
    def is_long(self) -> bool:
        """An owed round in each then takes about 0.5% of the time, at 1.5 s a step."""
        return self.seconds >= 1500 if self.steps is None else self.steps >= 1000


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
