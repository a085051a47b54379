"""A control is a good batch that a worker does just before a doubted one, to show that it is sound.

It is the last batch that has succeeded on this process at the same work, if that is of the doubted
batch's source and epoch. Otherwise the process takes one from anywhere in those, and another in
each round until one succeeds. So an epoch whose batches all fail has none dropped. A control never
counts.
"""

from collections.abc import Callable, Iterator
from itertools import chain, islice

from ringsum.job.course import Course
from ringsum.job.data import BatchFailed, BatchId
from ringsum.job.last_batch import LastBatch
from ringsum.job.loaders import Loaders, Read

Attempt = Callable[[BatchId, Read], object]
"""Does the work at hand on one batch, and raises `BatchFailed` if that fails."""

_SHARDS_TRIED, _BATCHES_READ = 64, 16
_STRIDES = (5**0.5 - 1) / 2, 2**0.5 - 1
"""Their multiples spread evenly, so a run of bad batches is soon left."""


class Controls:
    def __init__(self, course: Course, last_batch: LastBatch) -> None:
        self._course, self._last_batch = course, last_batch
        self._good: dict[str, tuple[BatchId, Read]] = {}

    @property
    def has_one(self) -> bool:
        return self._course.work in self._good

    def keep(self, batch: BatchId, read: Read) -> None:
        self._good[self._course.work] = batch, read

    def run(
        self,
        loaders: Loaders,
        attempt: Attempt,
        doubted: BatchId,
        is_unfit: Callable[[BatchId], bool],
    ) -> None:
        """If the control fails, the error names the `doubted` batch, and says it is blameless."""
        good, sources = self._good.get(self._course.work), len(loaders.catalogue.data.sources)
        if good and (good[0].epoch != doubted.epoch or (good[0].unit - doubted.unit) % sources):
            good = None
        try:
            if good := good or next(self._samples(loaders, doubted, is_unfit), None):
                with self._last_batch.at(loaders.catalogue, good[0]):
                    attempt(*good)
                self.keep(*good)
        except BatchFailed as failed:
            failed.batch, failed.is_blameless = doubted, True
            raise

    def _samples(
        self, loaders: Loaders, doubted: BatchId, is_unfit: Callable[[BatchId], bool]
    ) -> Iterator[tuple[BatchId, Read]]:
        """They may include the doubted batch."""
        catalogue, sources = loaders.catalogue, len(loaders.catalogue.data.sources)
        along, within = (self._course.round * stride % 1 for stride in _STRIDES)
        units = range(doubted.unit % sources, 1 << 62, sources)
        units = units[: catalogue.count(doubted.unit % sources, doubted.epoch)]
        start, most = int(along * len(units)), 1 + int(within * _BATCHES_READ)
        for unit in *islice(chain(units[start:], units[:start]), _SHARDS_TRIED), doubted.unit:
            first = BatchId(doubted.epoch, unit, 0)
            if catalogue.unit(first) is None or (catalogue.data.is_indexed and is_unfit(first)):
                continue
            reads = loaders.first_batches(first, most).items()
            if fit := [(batch, read) for batch, read in reads if not is_unfit(batch)]:
                yield fit[(most - 1) % len(fit)]
