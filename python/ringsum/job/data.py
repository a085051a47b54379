"""What `Batches` and `Stream` have in common: sources, which list units, which yield batches."""

import math
import os
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence, Sized
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import torch

from ringsum.job.contents import Contents
from ringsum.job.errors import JobError, blaming
from ringsum.job.seeds import Integers, seeded_aside

_ALONE = {"RANK": "0", "WORLD_SIZE": "1"}
_UNITS_COMPARED = 256

DropOn = type[Exception] | Sequence[type[Exception]]


class BatchId(NamedTuple):
    """Names a batch, whichever worker reads it."""

    epoch: int
    unit: int
    """The place of a batch or a shard in its epoch. In a mix: place * sources + source."""
    position: int
    """The place of the batch in its shard. It is 0 for `Batches`."""


class BatchFailed(Exception):
    def __init__(self, batch: BatchId, why: str, *, is_unreadable: bool = False) -> None:
        super().__init__(f"{batch}: {why}")
        self.batch, self.why, self.is_unreadable = batch, why.strip(), is_unreadable
        self.is_blameless = False
        """A good batch has failed in its place."""
        self.may_drop = not is_unreadable
        """A read may be given up only for an exception that the script has named."""


class Unready(BatchFailed):
    """Nothing has failed, but this worker cannot have the batch in this round."""


class Listing(NamedTuple):
    """All that an epoch's units follow from."""

    seed: int
    epoch: int
    is_training: bool
    items: int | None
    """The length that a dataset had when the epoch began. None stands for its present one."""


@dataclass(frozen=True)
class Source:
    units: Callable[[Listing], Iterable[Any]]
    read: Callable[[Any], Iterable[Any]]
    facts: dict[str, Any]
    """For the data's fingerprint."""
    weight: float = 1.0
    is_endless: bool = False
    key: Callable[[Any], Any] | None = None
    """Names a batch's items, if the order in which they come is to be checked."""
    ids: str | None = None
    """The digest of the names that the script gives a dataset's items."""
    min_items: Callable[[Any], int] | None = None
    """How many items a shard must yield."""
    drop_on: tuple[type[Exception], ...] = ()
    left_out: Collection[Any] = ()
    """Shards that are not to be read."""
    is_listed_anew: bool = False
    """A function of the script's lists each epoch's shards, so a task may change them."""
    contents: Contents | None = None
    """Of a dataset that has no version."""
    may_be_names: bool = False
    """Its items have no floats, and go through the script's `collate`, which may read files."""
    shapes: Callable[[Any, int, int], Integers] | None = None
    """Given an epoch's units, and a span of them, says what each will cost. See `costs.py`."""
    is_unnamed: bool = False
    """Nothing that the script has declared would show a rank's part. See `terms.py`."""
    dataset: Sized | None = None
    """If the units follow from its length, which the script may change."""

    @property
    def is_known(self) -> bool:
        """No change to its items can pass unseen, if the script keeps its word."""
        is_compared = bool(self.contents and self.contents.is_whole) and not self.may_be_names
        return "version" in self.facts or is_compared


class Data:
    sources: list[Source]
    num_workers: int
    is_indexed: bool
    """Every unit is one batch, and so can be read in any order."""


class Computed(Sequence[Any]):
    """A list whose items are computed when they are asked for."""

    def __init__(self, length: int, item: Callable[[int], Any], sizes: Any = None) -> None:
        self._places, self._item, self.sizes = range(length), item, sizes
        """A quicker way to the `Sizes` of a span of batches than listing them."""

    def __len__(self) -> int:
        return len(self._places)

    def __getitem__(self, place: Any) -> Any:
        return self._item(self._places[place])


class Catalogue:
    """The units of some data, for one job and one use. It keeps a list until `forget`."""

    def __init__(self, data: Data, seed: int, name: str, *, is_training: bool) -> None:
        if not isinstance(data, Data):
            raise JobError(
                f"the data of {name} is a {type(data).__name__}. Give Batches(dataset, size) or "
                "Stream(shards, read), so that any worker can read any batch"
            )
        self.data, self.seed, self.name = data, seed, name
        self.is_training = is_training
        self.items: int | None = None
        """See `Listing`."""
        self.places: dict[tuple[int, int], list[int]] = {}
        """Of an epoch that an earlier release began before a task changed its list: where each of
        its units is in the new list, or -1."""
        self._listed: dict[tuple[int, int], Any] = {}
        self._digests: dict[tuple[int, int], str] = {}

    def count(self, source: int, epoch: int) -> int:
        return len(self.units(source, epoch))

    def unit(self, batch: BatchId) -> Any:
        """The batch's indices, or its shard."""
        place, source = divmod(batch.unit, len(self.data.sources))
        return self.units(source, batch.epoch)[place]

    def source(self, batch: BatchId) -> Source:
        return self.data.sources[batch.unit % len(self.data.sources)]

    def describe(self, batch: BatchId) -> str:
        if self.data.is_indexed:
            return f"the batch of {self.name} with the items {[*map(plain, self.unit(batch))]}"
        return f"batch {batch.position} of the shard {self.unit(batch)!s:.300} of {self.name}"

    def digest(self, source: int, epoch: int) -> str:
        """Of all of an epoch's units, or of some if each is computed when it is asked for."""
        if (source, epoch) not in self._digests:
            units = self.units(source, epoch)
            if type(units) not in (list, tuple, range, np.ndarray):
                most = min(len(units), 2 if isinstance(units, Computed) else _UNITS_COMPARED)
                places = np.linspace(0, len(units) - 1, most, dtype=int).tolist()
                units = [len(units), *(units[place] for place in places)]
            self._digests[source, epoch] = digest_of(units)
        return self._digests[source, epoch]

    def fingerprint(self) -> dict[str, Any]:
        each = [
            {**source.facts, "order": self.digest(index, 0), "weight": source.weight}
            for index, source in enumerate(self.data.sources)
        ]
        if not self.is_training:
            self.forget(0)  # An evaluation lists its data as that is when it begins.
        return each[0] if len(each) == 1 else {str(at): facts for at, facts in enumerate(each)}

    def forget(self, source: int, before_epoch: float = math.inf) -> None:
        for key in [key for key in self._listed if key[0] == source and key[1] < before_epoch]:
            del self._listed[key]
            self._digests.pop(key, None)

    def names(self, epoch: int) -> list[str] | None:
        """A digest of each of a stream's shards, if they are plain values."""
        units = [*self.units(0, epoch)]
        return [*map(digest_of, units)] if Contents(units).is_whole else None

    def follow(self, epoch: int, names: list[str]) -> list[int]:
        """Lists an epoch again, in which the shards with these `names` keep their numbers."""
        found = defaultdict[str, deque[int]](deque)
        for place, unit in enumerate(self._list(0, epoch)):
            found[digest_of(unit)].append(place)
        kept = [found[name].popleft() if found[name] else -1 for name in names]
        self.places[0, epoch] = kept + sorted(chain(*found.values()))
        self.forget(0, epoch + 1)
        return self.places[0, epoch]

    def units(self, source: int, epoch: int) -> Any:
        if (source, epoch) not in self._listed:
            listed, places = self._list(source, epoch), self.places.get((source, epoch), ())
            if sum(place >= 0 for place in places) == len(listed):  # Or its digest is refused.
                listed = [listed[place] if place >= 0 else None for place in places]
            self._listed[source, epoch] = listed
        return self._listed[source, epoch]

    def _list(self, source: int, epoch: int) -> Any:
        """A loss or an update may be what first asks for the list, through `job.unit`."""
        listing = Listing(self.seed, epoch, self.is_training, self.items)
        with (
            seeded_aside(self.seed, self.name, epoch),
            alone(),
            blaming(f"the function that lists the data of {self.name}"),
        ):
            units = self.data.sources[source].units(listing)
            listed = units if isinstance(units, Sequence | np.ndarray) else [*map(_own, units)]
        if not len(listed):
            raise JobError(f"epoch {epoch} of {self.name} is empty. Is the data's path right?")
        return _own(listed) if type(listed) is list else listed  # The script may change its list.


@contextmanager
def alone() -> Iterator[None]:
    """Or lhotse and WebDataset would split again, by these variables or else by a process group."""
    # Adding a variable may move them all, under another thread's `getenv`. Changing one cannot.
    # So only Python's copy gets those that are not set.
    copy: dict[bytes, bytes] = os.environ._data  # type: ignore[attr-defined]
    before = {key: os.getenv(key) for key, value in _ALONE.items() if os.getenv(key) != value}
    for key, old in before.items():
        if old is None:
            copy[key.encode()] = _ALONE[key].encode()
        else:
            os.environ[key] = _ALONE[key]
    try:
        yield
    finally:
        for key, old in before.items():
            if old is None:
                copy.pop(key.encode(), None)
            else:
                os.environ[key] = old


def digest_of(value: object) -> str:
    contents = Contents(value if type(value) is list else [value])
    return contents.digest + contents.bits


def versioned(version: object) -> dict[str, Any]:
    """The fact that a script's `version=` adds to a fingerprint."""
    if not isinstance(version := plain(version), str | int | float | None):
        raise JobError(f"version= takes a string or a number, and not a {type(version).__name__}")
    return {} if version is None else {"version": version}


def exceptions(drop_on: Any) -> tuple[type[Exception], ...]:
    kinds = tuple(drop_on) if isinstance(drop_on, list | tuple) else (drop_on,)
    if not all(isinstance(each, type) and issubclass(each, Exception) for each in kinds):
        raise JobError(
            f"drop_on= takes classes of exceptions, such as EOFError, and is {drop_on!r}"
        )
    return kinds


def as_list(name: str, values: Any) -> list[Any]:
    if isinstance(values, str | bytes | os.PathLike) or not isinstance(values, Iterable):
        raise JobError(f"{name}= takes a list, and is {values!r:.200}")
    return [*map(plain, values)]


def _own(unit: Any) -> Any:
    """A generator may fill the same list again for its next batch."""
    if isinstance(unit, torch.Tensor):
        return unit.clone()
    return unit.copy() if type(unit) in (list, dict, np.ndarray) else unit


def plain(index: Any) -> Any:
    is_number = isinstance(index, np.generic | torch.Tensor) and not index.shape
    return index.item() if is_number else index
