"""`Batches`: a dataset that is read by index."""

from collections.abc import Callable, Iterable, Iterator, KeysView, Mapping, Sequence, Set, Sized
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from torch.utils.data import IterableDataset, default_collate

from ringsum.job.contents import Contents
from ringsum.job.costs import Cost, Costs, Sizes
from ringsum.job.data import (
    Computed,
    Data,
    DropOn,
    Listing,
    Source,
    as_list,
    digest_of,
    exceptions,
    plain,
    versioned,
)
from ringsum.job.errors import JobError, exiting_if_broken, whole
from ringsum.job.seeds import Integers, Permutation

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
        ids: A name for each item, such as its utterance's id. By these the job checks that every
            worker and every launch has the same data. Data that lies in memory needs none.
        version: Names what the files hold, as their hash does. A resume under another is refused.
            With it the job compares the `ids`, and not the values that lie in memory.
        drop_on: Exceptions of a read that mean a corrupt item. Its batch is then dropped. After
            any other, the read is tried again for ten minutes, and then the job fails.
        leave_out: The indices of items that are not to be read. Their batches are smaller.
        durations: Each item's length, in any unit. The job then shares out each step's batches so
            that all workers take the same time.
        cost: Makes that exact. It is given arrays of some batches' numbers of items, longest
            durations and total durations, and gives their times, in any unit.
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
        ids: Iterable[Any] | None = None,
        version: str | float | None = None,
        drop_on: DropOn = (),
        leave_out: Iterable[Any] = (),
        durations: ArrayLike | None = None,
        cost: Cost | None = None,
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
        if ids is None and not (contents and contents.is_whole):
            why = "it has a version=" if contents is None else "only its own code can read them"
            raise JobError(
                f"the job does not compare the items of this {type(dataset).__name__}, since "
                f"{why}. Give Batches ids=, with a name for each item, such as its utterance's id "
                "or its path. By those it checks that every worker has all of the same data"
            )
        if cost is not None and (durations is None or not callable(cost)):
            raise JobError(
                "cost= takes a function of (items, longest, total), and needs durations="
            )
        self._costs = None if durations is None else Costs(dataset, durations, cost)
        self._left_out = frozenset(map(plain, as_list("leave_out", leave_out)))
        if isinstance(dataset, Mapping) or not callable(size) or isinstance(size, _Buckets):
            indices = dataset.keys() if isinstance(dataset, Mapping) else range(len(dataset))
            if unknown := [at for at in self._left_out if at not in indices]:
                raise JobError(
                    f"leave_out= has {unknown[0]!r}, which is not one of the dataset's indices"
                )
        source = Source(
            self._list,
            self._read,
            facts,
            ids=None if ids is None else _digest_of_ids(ids, len(dataset) if is_sized else None),
            drop_on=exceptions(drop_on),
            contents=contents,
            may_be_names=collate is not default_collate
            and not (contents and contents.first_floats),
            shapes=self._costs.shapes if self._costs else None,
            is_unnamed=ids is None and collate is not default_collate and _has_numbers(dataset),
            dataset=None if callable(size) else dataset,
        )
        self.sources = [source]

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
        **options: Any,
    ) -> "Batches":
        """Shuffled batches of items of like duration, each within `max_duration` when padded.

        An evaluation's batches keep the dataset's order, so that its lists line up with that.
        The `options` are those of `Batches`, but for `shuffle`.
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
        return cls(dataset, order, collate, durations=seconds, **options)

    def _list(self, listing: Listing) -> Iterable[Any]:
        seed, epoch, is_training, length = listing
        if isinstance(self._size, _Buckets) and not is_training:
            return self._size.in_order
        if callable(size := self._size):
            return size(seed, epoch)
        items = range(len(self._dataset) if length is None else length)
        count = -(-len(items) // size)
        order = None
        if is_training if self._shuffle is None else self._shuffle:
            order = Permutation(len(items), seed, epoch)

        def between(start: int, stop: int) -> Integers:
            stop = min(stop * size, len(items))
            return order.between(start * size, stop) if order else np.arange(start * size, stop)

        def sizes(start: int, stop: int) -> Sizes:
            assert self._costs
            counts = np.minimum(len(items) - np.arange(start, stop) * size, size)
            return self._costs.sizes(between(start, stop), counts)

        return Computed(count, lambda at: between(at, at + 1).tolist(), sizes)

    def _read(self, indices: Any) -> Iterator[Any]:
        indices = indices.tolist() if hasattr(indices, "tolist") else list(indices)
        if left_out := self._left_out:
            indices = [at for at in indices if plain(at) not in left_out]
            if not indices:
                return
        if read_many := getattr(self._dataset, "__getitems__", None):
            yield self._collate(read_many(indices))
        else:
            yield self._collate([self._dataset[index] for index in indices])


def _has_numbers(dataset: Any) -> bool:
    """Its items are single numbers, which say nothing of what `collate` fetches for them."""
    item = next(iter(dataset.values() if isinstance(dataset, Mapping) else dataset), None)
    item = item[0] if isinstance(item, tuple | list) and len(item) == 1 else item
    return isinstance(item, int | float) or getattr(item, "shape", None) in ((), (1,))


def _digest_of_ids(ids: Iterable[Any], items: int | None) -> str:
    if isinstance(ids, Set) and not isinstance(ids, KeysView):
        raise JobError("ids= takes a list in the dataset's order, and a set has no order")
    names = ids.tolist() if isinstance(ids, np.ndarray) else as_list("ids", ids)
    if items is not None and len(names) != items:
        raise JobError(f"ids= has {len(names)} names, and the dataset has {items} items")
    if not (contents := Contents(names)).is_whole:
        raise JobError("ids= takes strings, paths or numbers, or tuples of those")
    return contents.digest + contents.bits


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
        kinds = [(len(group), seconds[group].max(), seconds[group].mean()) for group in self._items]
        self._counts, self._longest, self._means = map(np.array, zip(*kinds, strict=True))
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

        def sizes(start: int, stop: int) -> Sizes:
            """A bucket's items are taken to be as long as its longest."""
            numbers = order.between(start, stop)
            bucket = np.searchsorted(self._starts, numbers, side="right") - 1
            size = np.take(self._sizes, bucket)
            counts = np.minimum(
                size, self._counts[bucket] - (numbers - self._starts[bucket]) * size
            )
            return counts, self._longest[bucket], counts * self._means[bucket]

        return Computed(count, batch, sizes)
