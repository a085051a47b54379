"""With `carry=True`, a step's last micro-batch is computed while the others' sum travels.

Its gradient comes too late for that step. Merely adding it to the next would take the damping out
of momentum, and cost 2% of the loss. So the step's mean stands in for it, and the next step gets
only the difference, which is zero on average. journal/hiding-the-sum.md has the measurements.

A stand-in is a loan. A step takes it by leaving the carried weight out of its divisor, and the next
repays it. For each parameter all workers do both or neither, so every batch keeps its weight.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from ringsum.core.step import Array
from ringsum.job.data import BatchId
from ringsum.torch import private

LEAST_BATCHES = 3
"""With fewer than two fresh ones for each that is carried, a difference would never die down."""
MOST_EXCESS = 4.0
"""Of a mean over the fresh batches of its step, or of the last. A larger one holds a spike, and is
no stand-in: it would come back, step after step."""
_SKETCH = 256


@dataclass
class Carried:
    """One process's work on one batch. It is no part of the state, and may always be dropped."""

    batch: BatchId
    terms: object
    """What must not have changed by the time that it is handed in."""
    loss: Tensor
    weight: float
    units: float
    """How many times a mean its gradients are, on average."""
    gradients: dict[Tensor, Tensor]
    changes: dict[str, Tensor]
    added: dict[str, Tensor]
    updates: int = 0
    """Since it was computed. It counts only after exactly one."""

    @torch.no_grad()
    def subtract(self, means: Mapping[Tensor, Tensor]) -> None:
        """These have stood in for it, whether or not it has used their parameters."""
        self.updates += 1
        for parameter, mean in means.items():
            if (gradient := self.gradients.get(parameter)) is None:
                gradient = self.gradients[parameter] = torch.zeros_like(mean)
            elif gradient.is_sparse:
                gradient = self.gradients[parameter] = gradient.to_dense()
            private.local(gradient).sub_(private.local(mean), alpha=self.units)


class Survey:
    """Of a step's fresh batches, but for each process's last, whose gradients leave as they come.

    The ring adds up all surveys, so that every worker knows which means can stand in.
    """

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        """`.grad` may hold a carried batch, which is left out."""
        self._parameters, self._votes, self._weight = parameters, [0] * len(parameters), 0.0
        self._marks = marks_of_gradients(parameters)
        self._before = self._after = sketch(parameters, lambda each: each.grad)

    @staticmethod
    def sizes(parameters: int) -> dict[str, int]:
        return {"(votes)": parameters, "(sketch)": _SKETCH, "(sketched weight)": 1}

    def note_batch(self, weight: float, *, is_last: bool) -> None:
        """`weight` is that of all batches so far."""
        old, self._marks = self._marks, marks_of_gradients(self._parameters)
        for at, each in enumerate(self._parameters):
            is_dense = each.grad is not None and not each.grad.is_sparse
            self._votes[at] += 1 if is_dense and self._marks[at] != old[at] else -2
        if is_last:
            self._after, self._weight = sketch(self._parameters, lambda each: each.grad), weight

    def results(self, loss_scale: float) -> dict[str, Tensor]:
        before, after = torch.from_numpy(self._before), torch.from_numpy(self._after)
        return {
            "(votes)": torch.tensor(self._votes, dtype=torch.float32, device="cpu"),
            "(sketch)": (after - before) / loss_scale,
            "(sketched weight)": torch.tensor(self._weight, dtype=torch.float32, device="cpu"),
        }

    @staticmethod
    def are_usual(sums: Mapping[str, Array]) -> list[bool]:
        """For each parameter, whether two batches in three gave it a dense gradient.

        Any other gets no stand-in, or its repayments would keep it, or its rows, in use for ever.
        """
        return [votes >= 0 for votes in sums["(votes)"].tolist()]

    @staticmethod
    def size(sums: Mapping[str, Array]) -> float | None:
        """The norm of the sketch of those batches' mean."""
        weight = float(sums["(sketched weight)"][0])
        return math.hypot(*sums["(sketch)"].tolist()) / weight if weight else None


@torch.no_grad()
def sketch(parameters: Sequence[Tensor], gradient_of: Callable[[Tensor], Tensor | None]) -> Array:
    """A few values from all over each dense gradient, folded. All workers get the same bits."""
    zeros, some = torch.zeros(_SKETCH, dtype=torch.float32, device=parameters[0].device), []
    for parameter in parameters:
        values = private.local(parameter).numel()
        stride = values // _SKETCH + 1
        if (gradient := gradient_of(parameter)) is None or gradient.is_sparse:
            some.append(zeros[: -(-values // stride)])
        else:
            some.append(private.local(gradient).reshape(-1)[::stride])
    flat = torch.cat([*some, zeros]).cpu().numpy()
    with np.errstate(all="ignore"):  # The ring refuses what is not finite.
        return np.asarray(flat[: len(flat) // _SKETCH * _SKETCH].reshape(-1, _SKETCH).sum(axis=0))


def marks_of_gradients(parameters: Iterable[Tensor]) -> list[tuple[int, int] | None]:
    gradients = (each.grad for each in parameters)
    return [g if g is None else (id(g), private.version(private.local(g))) for g in gradients]
