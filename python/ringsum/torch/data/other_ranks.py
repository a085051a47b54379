"""Lists a sampler's batches as another number of workers would have had them.

Lhotse's samplers draw a batch for each of `world_size` ranks, and then keep that of `rank`. Their
order depends on that size, so an epoch must end in the order in which it began.
"""

import copy
from collections.abc import Iterator
from contextlib import suppress
from itertools import count, islice, repeat
from typing import Any

MOST_COPIES = 16
"""Each has a sampler's whole buffer, and a job that shrinks by some factor needs so many."""


class OtherRanks:
    """Batches are numbered as if they were handed round among `size` ranks."""

    def __init__(self, sampler: Any, size: int) -> None:
        self._sampler, self._size = sampler, size

    def batch(self, number: int) -> Any:
        """It changes `rank` on the way, so a sampler that reads that only once gives another."""
        turn, rank = divmod(number, self._size)
        sampler, batches = self._opened((rank + 1) % self._size)
        next(islice(batches, turn, turn), None)
        sampler.rank = rank
        return next(batches)

    def share(self, rank: int, workers: int) -> Iterator[Any]:
        """The batches `rank`, `rank + workers` and so on."""
        copies = [self._opened(0) for _ in range(0, self._size, workers)]
        for first in count(0, self._size):
            for (sampler, batches), wanted in zip(copies, count((rank - first) % workers, workers)):
                sampler.rank = wanted % self._size
                if (batch := next(batches, None)) is None:
                    return
                if wanted < self._size:
                    yield batch

    def _opened(self, rank: int) -> tuple[Any, Iterator[Any]]:
        """The copy lacks what cannot be copied, such as the generators of an earlier pass."""
        sampler = object.__new__(type(self._sampler))
        copied = {id(self._sampler): sampler}
        for name, part in vars(self._sampler).items():
            with suppress(TypeError):
                vars(sampler)[name] = copy.deepcopy(part, more := {**copied})
                copied = more
        sampler.rank, sampler.world_size = rank, self._size
        # Such a sampler is its own iterator, and begins again at each `iter`.
        return sampler, map(next, repeat(iter(sampler)))
