"""`Stream`: data that is read from the start of a shard to its end."""

import math
import os
from collections.abc import Callable, Iterable, Mapping, Set
from dataclasses import replace
from functools import partial
from itertools import islice
from typing import Any

from ringsum.job.data import (
    Computed,
    Data,
    DropOn,
    Listing,
    Source,
    as_list,
    digest_of,
    exceptions,
    versioned,
)
from ringsum.job.errors import JobError, blaming, exiting_if_broken, whole
from ringsum.job.seeds import Permutation, number_of

_SEEDS = 1 << 31
"""Twice this is the most that NumPy takes as a seed."""


class Stream(Data):
    """Shards, each of which one worker reads.

    Args:
        shards: A list of anything, such as paths. Or a function of `(seed, epoch)` that gives one.
        read: Yields a shard's batches. Whoever takes over half a shard reads past the first half,
            so it must yield the same items in the same order each time. It may use the global
            generators, which are seeded for it.
        key: Gives the names of a batch's items, such as its utterances' ids. By these the job
            checks that order, and raises `JobError` before any item counts twice.
        min_items: The fewest items that a shard yields, or a function of the shard that gives it.
            By this the job notices a `read` that keeps only its rank's part, or is cut short.
            Without it, workers compare one batch at their launch. An evaluation must give it.
        shuffle: With a list. By default training shuffles the shards, and evaluation does not.
        num_workers: How many loader processes read ahead, each in a shard of its own.
        version: Names what the shards hold, as a manifest's hash does. A resume under another is
            refused. Of itself the job compares the list of shards, but not the files.
        drop_on: Exceptions of `read` that mean a corrupt shard. The rest of it is then dropped.
            After any other, it is read again for ten minutes, and then the job fails.
        leave_out: Shards that are not to be read, or not any further.
    """

    is_indexed = False

    @exiting_if_broken()
    def __init__(
        self,
        shards: Iterable[Any] | Callable[[int, int], Iterable[Any]],
        read: Callable[[Any], Iterable[Any]],
        *,
        key: Callable[[Any], Any] | None = None,
        min_items: int | Callable[[Any], int] = 0,
        shuffle: bool | None = None,
        num_workers: int = 0,
        version: str | float | None = None,
        drop_on: DropOn = (),
        leave_out: Iterable[Any] = (),
    ) -> None:
        if isinstance(shards, str | bytes | os.PathLike | Set | Mapping) or not callable(read):
            raise JobError(
                "Stream takes a list of shards, such as sorted(glob(pattern)), and a function "
                "that yields one shard's batches. For several sources, see Stream.mix"
            )
        if not callable(key):
            raise JobError(
                "give Stream a function that names a batch's items, such as key=lambda batch: "
                'batch["ids"]. By it the job checks that a shard has the same order on every worker'
            )
        if callable(shards) and shuffle is not None:
            raise JobError("a function that lists the shards also orders them; drop shuffle=")
        listed = [] if callable(shards) else list(shards)

        def units(listing: Listing) -> Iterable[Any]:
            seed, epoch, is_training, _ = listing
            if callable(shards):
                return shards(seed, epoch)
            if not (is_training if shuffle is None else shuffle):
                return listed
            order = Permutation(len(listed), seed, epoch)
            return Computed(len(listed), lambda place: listed[order.at(place)])

        self.num_workers = whole("num_workers", num_workers, 0)
        facts = {"shards": digest_of(listed), **versioned(version)}
        least = min_items if callable(min_items) else whole("min_items", min_items, 0)

        def least_of(shard: Any) -> int:
            with blaming("min_items"):
                return whole("min_items", least(shard), 0) if callable(least) else least

        left_out = as_list("leave_out", leave_out)
        if unknown := [each for each in left_out if not callable(shards) and each not in listed]:
            raise JobError(f"leave_out= has {unknown[0]!r}, which is not one of the shards")
        source = Source(
            units,
            read,
            facts,
            key=key,
            min_items=least_of,
            drop_on=exceptions(drop_on),
            left_out=left_out,
            is_unnamed=not least,
            is_listed_anew=callable(shards),
        )
        self.sources = [source]

    @classmethod
    @exiting_if_broken()
    def endless(
        cls,
        read: Callable[[int], Iterable[Any]],
        *,
        batches: int = 1000,
        num_workers: int = 0,
        version: str | float | None = None,
        drop_on: DropOn = (),
        leave_out: Iterable[int] = (),
    ) -> "Stream":
        """A source with no end and no epochs: `read(seed)` yields batches for as long as asked.

        It is called with a new seed after that many `batches`, which bounds what is read again
        after a fault. No seed is given twice. With no epoch to keep whole, no order is checked.
        Its seeds stand for shards in `leave_out`.
        """
        most = whole("batches", batches)

        def seeds(listing: Listing) -> range:
            return range(first := number_of(listing.seed, "endless") % _SEEDS, first + _SEEDS)

        def read_some(seed: int) -> Iterable[Any]:
            return islice(read(seed), most)

        facts = {"batches": most, **versioned(version)}
        source = Source(seeds, read_some, facts, is_endless=True, drop_on=exceptions(drop_on))
        return cls._of([replace(source, left_out=as_list("leave_out", leave_out))], num_workers)

    @classmethod
    @exiting_if_broken()
    def mix(cls, weights: Mapping["Stream", float], *, num_workers: int | None = None) -> "Stream":
        """Takes batches from each stream in proportion to its weight. One that ends starts again.

        An epoch has ended when every stream that has an end has been read through.
        """
        if not isinstance(weights, Mapping) or not weights:
            raise JobError("give Stream.mix a dict, such as {read_speech: 0.8, calls: 0.2}")
        for stream, weight in weights.items():
            if not isinstance(stream, Stream) or not 0 < weight < math.inf:
                raise JobError("Stream.mix takes a Stream for each key, and a weight above 0")
        if num_workers is None:
            num_workers = max(stream.num_workers for stream in weights)
        total = sum(weights.values())
        sources = [
            replace(source, weight=float(source.weight * weight / total))
            for stream, weight in weights.items()
            for source in stream.sources
        ]
        for at in [at for at, source in enumerate(sources) if source.is_endless][1:]:
            read = partial(_read_apart, sources[at].read, number_of("mix", at, len(sources)))
            sources[at] = replace(sources[at], read=read)
        return cls._of(sources, num_workers)

    @classmethod
    def _of(cls, sources: list[Source], num_workers: int) -> "Stream":
        stream = cls([], iter, key=str, num_workers=num_workers)
        stream.sources = sources
        return stream


def _read_apart(read: Callable[[int], Iterable[Any]], offset: int, seed: int) -> Iterable[Any]:
    """All endless sources list the same seeds, so a mix moves those of each but its first."""
    return read((seed + offset) % (2 * _SEEDS))
