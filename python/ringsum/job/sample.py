"""What tells other data, or a rank's part, from a job's own, and cannot be compared exactly.

That is its floats, which machines may round differently, and a few items of data that is not in
memory. An item may be unreadable on one machine, or augmented by a generator that is not seeded.
"""

import enum
import json
import logging
import os
import time
from collections.abc import Mapping, Sequence
from concurrent import futures
from contextlib import closing, suppress
from itertools import compress
from typing import Any

import numpy as np
import torch

from ringsum.core.launchers import is_restart
from ringsum.job.contents import differ_by_rounding
from ringsum.job.data import BatchId, Catalogue, Data, digest_of
from ringsum.job.errors import JobError
from ringsum.job.loaders import Loaders, Read
from ringsum.job.order import SHARD_ORDER
from ringsum.job.parts import (
    READS_OF_A_RANGE,
    Parts,
    differ,
    lie_apart,
    parts_of,
    ranges_of,
    steady_columns,
    total_of,
    varies,
)
from ringsum.torch.contents import tensors_in

logger = logging.getLogger("ringsum")

_NAME = "data.sample"
_READS = 3
"""Of each item. Random augmentation is most unlikely to give every item so often alike."""
_FIRST_ITEMS, _LEAST_ITEMS, _MOST_ITEMS = 6, 12, 32
_SECONDS_FOR_A_READ = 20.0
_SECONDS_FOR_A_CACHE = 600.0
"""An evaluation's first read may fill one, which a kill would leave half written."""
_SECONDS_FOR_MORE = 3.0
"""After so long, no items but the first are read."""
_GOLDEN = (5**0.5 - 1) / 2

_Found = Mapping[str, Any]


class Readable(enum.IntEnum):
    """Of what a launch has tried."""

    NONE = 0
    SOME = 1
    ALL_ITEMS = 2


def places_to_read(items: int) -> list[int]:
    """Checkpoints know items by their order here. However few are read, they are spread evenly."""
    first: list[int] = np.linspace(0, items, _FIRST_ITEMS + 2, dtype=int)[1:-1].tolist()
    more = min(max(items // 16, _LEAST_ITEMS), _MOST_ITEMS, items) - _FIRST_ITEMS
    return first + [int(turn * _GOLDEN % 1 * items) for turn in range(1, more + 1)]


class Sample:
    """A part of the state. A copy or a checkpoint whose items are not this worker's is refused."""

    def __init__(self, data: Data, accept: Sequence[str]) -> None:
        # Another size of batch leaves a dataset's items where they were.
        names = [name for name in accept if name != "data.order" or not data.is_indexed]
        self._data, self._is_accepted = data, _is_accepted(names)
        self._ours = _read(data)
        if (contents := data.sources[0].contents) and contents.first_floats:
            self._ours |= {"bits": contents.bits, "sums": contents.sums.tobytes()}
        self._jobs = self._launch = self._ours

    def state_dict(self) -> dict[str, Any]:
        return self._jobs

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if not self._is_accepted and (
            _has_other_floats(self._ours, state) or _is_other(self._data, self._ours, state)
        ):
            raise JobError(
                "this worker's data gives other items than the job's did, at the same places. "
                "Give every worker all of the same data, and no part for its rank. If it is a new "
                f"version, set RINGSUM_ACCEPT={_NAME}. To start again, give the job a new folder"
            )
        self._launch, self._jobs = self._jobs, state

    def readable(self, source: int) -> Readable:
        return Readable(max(each["readable"][source] for each in (self._jobs, self._ours)))

    def resume(self, *, has_new_data: bool = False) -> None:
        """From now on the job's items are those that this launch's first workers agreed on."""
        keys = () if self._is_accepted else ("items", "columns")
        unread = [key for key in keys if key in self._jobs and not self._launch[key]]
        kept = {key: self._jobs[key] for key in unread}
        if "readable" in self._jobs and not has_new_data:
            kept["readable"] = [*map(max, self._jobs["readable"], self._launch["readable"])]
        self._jobs = self._launch | kept


class ScoredSamples:
    """The same for evaluations, among the workers of one run. A later launch may change those."""

    def __init__(self, data: Mapping[str, Data], accept: Sequence[str], training: Data) -> None:
        self._data, self._is_accepted = data, _is_accepted(accept)
        self._ours = {
            name: _read(each, _SECONDS_FOR_A_CACHE)
            if _is_safe(each, [training, *data.values()])
            else _unread()
            for name, each in data.items()
        }
        self._runs = self._loaded = self._ours

    def state_dict(self) -> dict[str, Any]:
        return self._runs

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._loaded = state

    def resume(self) -> None:
        """Data that the checkpoint's run could read is in an outage if it fails now."""
        self._runs = {
            name: found
            | {"readable": max(found["readable"], self._loaded.get(name, found)["readable"])}
            for name, found in self._runs.items()
        }

    def readable(self, name: str) -> Readable:
        return Readable(max(each[name]["readable"][0] for each in (self._runs, self._ours)))

    def adopt_copy(self) -> None:
        """What was last loaded came from another worker, and not from a checkpoint."""
        for name in () if self._is_accepted else self._data:
            if _is_other(self._data[name], self._ours[name], self._loaded[name]):
                raise JobError(
                    f"on this worker the data of {name} gives other items than on the others, at "
                    "the same places. Give every worker all of it, and no part for its rank. If "
                    f'its items change as the job runs, give Job accept=["{_NAME}"]'
                )
        self._runs = self._loaded


def _is_accepted(accept: Sequence[str]) -> bool:
    return any(name.partition(".")[0] in ("data", SHARD_ORDER) for name in accept)


def _has_other_floats(ours: _Found, theirs: _Found) -> bool:
    if "bits" not in theirs or ours.get("bits") in (None, theirs["bits"]):
        return False
    sums = (np.frombuffer(each["sums"]).reshape(2, -1) for each in (theirs, ours))
    if not differ_by_rounding(*sums):
        return True
    logger.warning("this worker's data has other floats than the job's, but only by rounding")
    return False


def _is_other(data: Data, ours: _Found, theirs: _Found) -> bool:
    """The script's objects have been loaded. Items that follow those cannot be compared."""
    return _differ(ours, theirs) and _differ(now := _read(data), theirs) and not _differ(now, ours)


def _differ(one: _Found, other: _Found) -> bool:
    differing = [a != b for a, b in zip(one["items"], other["items"], strict=False)]
    columns = (json.loads(each.get("columns") or "{}") for each in (one, other))
    ranges = (json.loads(each.get("ranges") or "{}") for each in (one, other))
    return 2 * sum(differing) > len(differing) or differ(*columns) or lie_apart(*ranges)


def _is_safe(scored: Data, among: Sequence[Data]) -> bool:
    """A stream may fill a cache as it yields, so a shard that is begun must be read to its end.

    Data with no loaders must not be forked. But a file that it opened here would be shared by
    all later forks: other data's loaders, or those of a stream's own DataLoader.
    """
    forks = (each.num_workers or not each.is_indexed for each in among if each is not scored)
    return scored.is_indexed and (bool(scored.num_workers) or not any(forks))


def _unread() -> dict[str, Any]:
    return {"items": [], "columns": "", "readable": [int(Readable.NONE)]}


def _read(data: Data, seconds: float | None = None) -> dict[str, Any]:
    """Its `items` are digests of the first, if all of those can be read again and again alike."""
    catalogue = Catalogue(data, 0, "train", is_training=True)
    places = [(BatchId(0, 0, 0), unit) for unit in data.sources[0].sample]
    # A shard's first batch may take many seconds, to fill a shuffle's buffer. So our launcher's
    # restarts are spared it. Another's are not, since torchrun restarts a worker that was refused.
    if not (is_restart() and os.getenv("RINGSUM_RESTART_COUNT")):
        firsts = [BatchId(0, at, 0) for at, source in enumerate(data.sources) if source.key]
        places += zip(firsts, map(catalogue.unit, firsts), strict=True)
    first = _FIRST_ITEMS if data.is_indexed else len(places)
    digests, items = list[set[str]](), list[list[Parts]]()
    deadline = time.monotonic() + _SECONDS_FOR_MORE
    with (
        closing(Loaders(catalogue)) as loaders,
        suppress(futures.TimeoutError),
    ):
        loaders.renew(_NAME, keeps_shards=False)
        for place in places:
            if time.monotonic() > deadline and (len(items) >= first or not all(items)):
                break
            reads = _read_again(loaders, *place, seconds or _SECONDS_FOR_A_READ)
            digests.append({_digest(each) for each in reads})
            items.append([parts_of(each.checksums or each.batch()) for each in reads])
    columns = steady_columns(items)
    is_steady = all(len(each) == 1 for each in digests[:first])
    is_blind = any(len(each) > 1 for each in digests) and not any(map(varies, columns.values()))
    sources = {batch.unit for batch, _ in compress(places, items)}
    is_sound = data.is_indexed and bool(items) and all(items)
    return {
        "items": [min(each) for each in digests[:first]] if is_steady else [],
        "columns": json.dumps(columns) if columns else "",
        "readable": [(at in sources) + is_sound for at in range(len(data.sources))],
        "ranges": json.dumps(ranges_of(items)) if is_blind and data.is_indexed else "",
    }


def _read_again(loaders: Loaders, batch: BatchId, unit: Any, seconds: float) -> list[Read]:
    reads: list[Read] = []
    for count in range(READS_OF_A_RANGE if loaders.catalogue.data.is_indexed else _READS):
        if count == _READS and len({each.pickled for each in reads}) == 1:
            break
        reads.append(read := loaders.read(batch, unit).result(seconds))
        if read.pickled is None:
            return []
    return reads


def _digest(read: Read) -> str:
    """Two machines may compute a value's last bits differently, and name a file differently."""
    if read.checksums:
        return str(read.checksums)
    if tensors := tensors_in(batch := read.batch()):
        return digest_of(sorted([[*each.shape], _roughly(each)] for each in tensors))
    return digest_of(batch)


def _roughly(tensor: torch.Tensor) -> str:
    total = total_of(tensor)
    return f"{total:.3e}" if tensor.is_floating_point() or tensor.is_complex() else f"{total:.9e}"
