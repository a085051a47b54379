"""Goes on with a validation of Accelerate's, from the first batch that a lost worker has taken."""

import logging
from collections.abc import Callable, Iterator
from typing import Any, ClassVar

import torch
from torch.utils.data import BatchSampler, SequentialSampler

from ringsum.integrations.job import Job
from ringsum.integrations.shares import Recut

logger = logging.getLogger("ringsum")

_END = object()


class Mending(Recut):
    """For a script that gathers in every turn of its loop, which so tells all who is there.

    The gather that first lacks a worker ends before that worker's rows. The batches from there on
    are dealt out among the rest. So the script gets each sample once, and in the usual order.
    A sum that a worker keeps for itself has the batches that were cut off twice, and so is refused
    while gradients are off.
    """

    _passes: ClassVar[list[int]] = []
    """The round in which each open pass began, of any prepared loader."""

    def __init__(self, job: Job, sampler: Any, copier: Any) -> None:
        super().__init__(job, sampler, copier)
        self._is_open = False
        """A pass is under way, and each of its earlier turns has had a gather."""
        self._gathers = 0
        """In this turn."""
        self._kept: int | None = None
        """How many of this turn's batches count, if that is not all of them."""
        self._left: list[int] = []

    @property
    def can_mend(self) -> bool:
        """Not if the script may hold a `len()`, since the pass would become longer. Nor beside
        another pass, whose batches the script may pair with these."""
        is_alone = self._passes.count(round := self._job.round) == 1
        return self._is_open and is_alone and self._measured_at != self._read_at == round

    def whole(self, parts: dict[int, Any], all_can_mend: bool) -> dict[int, Any]:
        """Those of a gather's parts that will not come again. All that hear it decide alike."""
        if self._read_at != self._job.round:
            self._kept = None  # The script holds the iterator, and has gone back to training.
        self._gathers += 1
        there = [rank in parts for rank in self.ranks]
        # With the first part gone, no rows could be given that keep the order.
        if all_can_mend and self._is_open and self._gathers == 1 and there[0] and not all(there):
            self._kept, self._left = there.index(False), [r for r in self.ranks if r in parts]
            if _is_validating():
                lost = (f"w{rank}" for rank in self.ranks if rank not in parts)
                self._job.collectives.note_recount(lost, _is_validating)
        if self._kept is None:
            return parts
        return {rank: parts[rank] for rank in self.ranks[: self._kept] if rank in parts}

    def read(self, usual: Callable[[Any], Any], loader: Any) -> Iterator[Any]:
        self._is_open, self._kept = False, None
        is_plain = self.ranks and _is_plain(self._sampler)
        self._passes.append(round := self._job.round)
        try:
            yield from self._mended(usual, loader) if is_plain else usual(loader)
        finally:
            self._passes.remove(round)

    def _mended(self, usual: Callable[[Any], Any], loader: Any) -> Iterator[Any]:
        shard, turns = self._sampler, 0
        unread, size = range(len(shard.batch_sampler.sampler)), shard.batch_size
        batches, self._is_open = usual(loader), True
        try:
            while (batch := next(batches, _END)) is not _END:
                if self.length is not None:
                    loader.remainder = len(unread) % (size * len(self.ranks))
                self._gathers, self._kept = 0, None
                yield batch
                turns += 1
                self._is_open &= bool(self._gathers)
                unread = unread[size * (self._kept or len(self.ranks)) :]
                if self._kept and unread and self._read_at == self._job.round:
                    logger.warning(
                        "ranks %s read the last %d samples, so a len() of this loader from an "
                        "earlier step is too small",
                        *(self._left, len(unread)),
                    )
                    batches.close()
                    loader.end()
                    self.deal_among(self._left)
                    self._usual["batch_sampler"] = shard.batch_sampler
                    shard.batch_sampler = BatchSampler(unread, size, drop_last=False)
                    batches, self.length = usual(loader), turns + len(shard)
        finally:
            self._is_open, self._kept = False, None


def _is_validating() -> bool:
    """Not by `eval()`, which lasts while a script sums its training loss, or a flag to stop."""
    return not torch.is_grad_enabled()


def _is_plain(shard: Any) -> bool:
    batches = getattr(shard, "batch_sampler", None)
    is_in_order = type(batches) is BatchSampler and type(batches.sampler) is SequentialSampler
    return is_in_order and shard.even_batches and not shard.drop_last
