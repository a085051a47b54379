"""`Batches`: a dataset that is read by index."""

from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from torch.utils.data import IterableDataset, default_collate

from ringsum.job.contents import Contents
from ringsum.job.data import Computed, Data, Listing, Source, digest_of, versioned
from ringsum.job.errors import JobError, exiting_if_broken, whole
from ringsum.job.sample import places_to_read
from ringsum.job.seeds import Permutation

Order = Callable[[int, int], Iterable[Any]]


class Batches(Data):
    """A map-style dataset, in batches.

    Args:
        size: How many items a batch has; an epoch's last may have fewer. Or a function of
            `(seed, epoch)` that lists the batches, each as its indices. That must give the same on
            every worker, and may use the global generators, which are seeded for it.
        collate: Makes a batch of a list of items.
        shuffle: With a number for `size`. By default training shuffles, and evaluation does not.
        num_workers: How many loader processes read ahead. With 0 the worker itself reads.
        version: Names the data, as a manifest's hash does. A resume under another is refused.
            Without it the job compares all the values that lie in memory, but not those in files.
    """

    is_indexed = True

    @exiting_if_broken()
    def __init__(
        self,
        dataset: Any,
        size: int | Order,
        collate: Callable[[list[Any]], Any] = default_collate,
        *,
        shuffle: bool | None = None,
        num_workers: int = 0,
        version: str | float | None = None,
    ) -> None:
        is_sized = isinstance(dataset, Sized)
        has_items = hasattr(dataset, "__getitem__") and not isinstance(dataset, IterableDataset)
        if not has_items or not (is_sized or callable(size)):
            raise JobError(
                f"Batches needs dataset[index] and len(dataset), which a {type(dataset).__name__} "
                "lacks. Give it the dataset itself, or use Stream(shards, read)"
            )
        if callable(size) and shuffle is not None:
            raise JobError("a function that lists the batches also orders them; drop shuffle=")
        self._dataset, self._collate, self._shuffle = dataset, collate, shuffle
        self._size = size if callable(size) else whole("the size of a batch", size)
        self.num_workers = whole("num_workers", num_workers, 0)
        facts = {"items": len(dataset) if is_sized else None, **versioned(version)}
        if contents := Contents(dataset) if version is None else None:
            facts["values"] = contents.digest
        if isinstance(size, _Buckets):
            facts["durations"] = size.digest
        # Items with no array of floats may only be names, of files that `collate` reads.
        is_all = contents and (contents.first_floats or collate is default_collate)
        is_compared = is_all and contents and contents.is_whole
        sample = (
            [[at] for at in places_to_read(len(dataset))] if is_sized and not is_compared else []
        )
        counted = None if callable(size) else dataset
        self.sources = [
            Source(self._list, self._read, facts, sample=sample, contents=contents, dataset=counted)
        ]

    @classmethod
    @exiting_if_broken()
    def by_duration(
        cls,
        dataset: Any,
        durations: ArrayLike,
        max_duration: float,
        collate: Callable[[list[Any]], Any] = default_collate,
        *,
        buckets: int = 30,
        num_workers: int = 0,
        version: str | float | None = None,
    ) -> "Batches":
        """Shuffled batches of items of like duration, each within `max_duration` when padded.

        An evaluation's batches keep the dataset's order, so that its lists line up with that.
        """
        seconds = np.asarray(durations)
        if seconds.shape != (len(dataset),) or not len(seconds):
            raise JobError(f"give one duration for each of the dataset's {len(dataset)} items")
        if not 0 < seconds.min() <= seconds.max() <= max_duration:
            raise JobError(
                f"durations run from {seconds.min()} to {seconds.max()}, and must be above 0 and "
                f"within max_duration={max_duration}. Filter the dataset, or raise that"
            )
        order = _Buckets(seconds, max_duration, min(whole("buckets", buckets), 255))
        return cls(dataset, order, collate, num_workers=num_workers, version=version)

    def _list(self, listing: Listing) -> Iterable[Any]:
        seed, epoch, is_training, length = listing
        if isinstance(self._size, _Buckets) and not is_training:
            return self._size.in_order
        if callable(size := self._size):
            return size(seed, epoch)
        items = range(len(self._dataset) if length is None else length)
        count = -(-len(items) // size)
        if not (is_training if self._shuffle is None else self._shuffle):
            return Computed(count, lambda at: list(items[at * size : (at + 1) * size]))
        order = Permutation(len(items), seed, epoch)
        return Computed(count, lambda at: order.between(at * size, (at + 1) * size).tolist())

    def _read(self, indices: Any) -> Iterator[Any]:
        indices = indices.tolist() if hasattr(indices, "tolist") else list(indices)
        if read_many := getattr(self._dataset, "__getitems__", None):
            yield self._collate(read_many(indices))
        else:
            yield self._collate([self._dataset[index] for index in indices])


class _Buckets:
    """Sorts the items into buckets of equal width, once. An epoch then takes no time to list."""

    def __init__(self, seconds: Any, most: float, buckets: int) -> None:
        width = (seconds.max() - seconds.min()) / buckets or 1.0
        bucket = np.minimum(((seconds - seconds.min()) / width).astype(np.uint8), buckets - 1)
        groups = np.split(np.argsort(bucket, kind="stable"), np.cumsum(np.bincount(bucket)))
        self._items = [group for group in groups if len(group)]
        self._sizes = [int(most // seconds[group].max()) for group in self._items]
        counts = [-(-len(g) // size) for g, size in zip(self._items, self._sizes, strict=True)]
        self._starts = np.cumsum([0, *counts])
        self._seconds, self._most = seconds, most
        self.digest = digest_of([self._items, self._sizes])

    @cached_property
    def in_order(self) -> list[range]:
        starts, longest = [0], 0.0
        for item, seconds in enumerate(self._seconds.tolist()):
            longest = max(longest, seconds)
            if longest * (item + 1 - starts[-1]) > self._most and item > starts[-1]:
                starts.append(item)
                longest = seconds
        return [*map(range, starts, [*starts[1:], len(self._seconds)])]

    def __call__(self, seed: int, epoch: int) -> Sequence[list[int]]:
        count = int(self._starts[-1])
        order = Permutation(count, seed, epoch)
        within = [Permutation(len(group), seed, epoch, at) for at, group in enumerate(self._items)]

        def batch(place: int) -> Any:
            number = order.at(place)
            bucket = int(np.searchsorted(self._starts, number, side="right")) - 1
            size = self._sizes[bucket]
            start = int(number - self._starts[bucket]) * size
            return self._items[bucket][within[bucket].between(start, start + size)].tolist()

        return Computed(count, batch)
