"""What a batch will cost, as far as its items' durations tell.

A card holds that as a *shape*, which crates/python/src/dealing.rs reads: a count, and a float32.
"""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from ringsum.job.errors import JobError, blaming
from ringsum.job.seeds import Integers

Sizes = tuple[Any, Any, Any]
"""Three arrays: each batch's number of items, its longest duration, and its total duration."""
Cost = Callable[[Any, Any, Any], ArrayLike]


class Costs:
    def __init__(self, dataset: Any, durations: ArrayLike, cost: Cost | None) -> None:
        self.durations, self._cost = np.asarray(durations, np.float64), cost
        if isinstance(dataset, Mapping) or self.durations.shape != (len(dataset),):
            raise JobError(f"give one duration for each of the dataset's {len(dataset)} places")
        if not 0 < self.durations.min() <= self.durations.max() < np.inf:
            raise JobError("each duration must be a number above 0")
        self._shapes(self.sizes(np.zeros(1, int), np.ones(1, int)))

    def sizes(self, items: Integers, counts: Integers) -> Sizes:
        """Of batches with so many of these items each. An item added since counts as the last."""
        durations, starts = self.durations.take(items, mode="clip"), np.cumsum(counts) - counts
        return counts, np.maximum.reduceat(durations, starts), np.add.reduceat(durations, starts)

    def shapes(self, units: Any, start: int, stop: int) -> Integers:
        if sizes := getattr(units, "sizes", None):
            return self._shapes(sizes(start, stop))
        batches = [units[at] if len(units[at]) else [0] for at in range(start, stop)]
        return self._shapes(self.sizes(np.concatenate(batches), np.array([*map(len, batches)])))

    def _shapes(self, sizes: Sizes) -> Integers:
        counts, values, _ = sizes
        if self._cost:
            with blaming("cost="):
                counts, values = 0 * counts, np.broadcast_to(self._cost(*sizes), len(counts))
            if not (np.isfinite(values) & (values > 0)).all():
                raise JobError("cost= must give a number above 0 for each batch")
        return np.asarray(counts << 32 | values.astype(np.float32).view(np.uint32), np.int64)
