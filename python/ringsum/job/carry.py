"""With `carry=True`, a step's last micro-batch is computed while the others' sum travels.

Its gradient comes too late for that step. Merely adding it to the next would take the damping out
of momentum, and cost 2% of the loss. So the step's mean stands in for it, and the next step gets
only the difference, which is zero on average. journal/hiding-the-sum.md has the measurements.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import torch
from torch import Tensor

from ringsum.job.data import BatchId
from ringsum.torch import private

LEAST_BATCHES = 3
"""With fewer than two fresh ones for each that is carried, a difference would never die down."""
MOST_RISE = 4.0
"""Of the mean's norm, in one step. A spike is no stand-in: it would come back, step after step."""
_MOST_EXCESS = 16.0
"""Of a mean over the batch that it stands in for. A larger one holds the end of a longer spike."""
_VALUES_COMPARED = 1024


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
        """A sparse gradient stays whole, or its rows would only ever grow in number."""
        self.updates += 1
        for gradient, mean in self._dense(means):
            gradient.sub_(mean, alpha=self.units)

    @torch.no_grad()
    def is_dwarfed_by(self, means: Mapping[Tensor, Tensor]) -> bool:
        """Judged by each tensor's first values, since the update waits for this."""
        norms = [
            torch.cat([each.reshape(-1)[:_VALUES_COMPARED] for each in side]).abs().float().norm()
            for side in zip(*self._dense(means), strict=True)
        ]
        return bool(norms and self.units * norms[1] > _MOST_EXCESS * norms[0])

    def _dense(self, means: Mapping[Tensor, Tensor]) -> Iterator[tuple[Tensor, Tensor]]:
        for parameter, gradient in self.gradients.items():
            mean = means.get(parameter)
            if mean is not None and not (mean.is_sparse or gradient.is_sparse):
                yield private.local(gradient), private.local(mean)
