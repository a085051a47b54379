"""Reads a record's pages, and merges what its writers saw into one history for each run.

crates/ringsum/src/record/page.rs explains the columns.
"""

import gzip
import json
import zlib
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ringsum.checkpoints.log import NAME, Log, place_of
from ringsum.core.errors import Error
from ringsum.core.record import FOLDER, ORDERED, SUFFIX
from ringsum.core.storage import Storage, storage_at

Column = NDArray[Any]
NOBODY = -1
TRAINING, EVALUATING, SAVING, STARTING = range(4)

_VERSION = 1
_READERS = 16
_COUNTERS = "round", "time", "step"
_WORKERS = "skipped", "slowest", "frozen", "sender", "receiver"
_FIGURES = "purpose", "flush", "members", "gradients", "skips", "work", "over_mean", "over_shortest"
_TOLD = "data", "update"
"""Earlier releases wrote neither."""


class Worker(NamedTuple):
    name: str
    host: str


class Event(NamedTuple):
    time: float
    round: int
    what: str
    who: tuple[int, ...]
    why: str
    seconds: float


@dataclass
class Run:
    """Its times are seconds since 1970, and its workers are places in `Record.workers`."""

    job: str
    workers: int
    lockstep: bool
    is_numbered: bool
    began: float
    rounds: dict[str, Column]
    events: list[Event]
    resumed: str | None = None
    """The checkpoint from which it began, if the folder's log says so."""
    follows_an_order: bool = False
    """The agents had stopped the run before it, as for a drain or a resize."""


@dataclass
class Record:
    runs: list[Run]
    workers: list[Worker]
    damaged: list[str]


def read_record(location: str) -> Record:
    storage, runs, damaged = storage_at(location), defaultdict[str, Any](dict), []
    places: dict[Worker, int] = defaultdict(count().__next__)
    names = {*storage.children(FOLDER)}
    files = sorted(name for name in names if name.endswith(SUFFIX))
    with ThreadPoolExecutor(_READERS) as readers:
        for file, text in zip(files, readers.map(lambda f: _text(storage, f), files), strict=True):
            try:
                page = _parse(json.loads(text), places)
            except (ValueError, LookupError, TypeError, OverflowError):
                damaged.append(file)
            else:
                runs[page.pop("run")].setdefault(file.rpartition("-")[0], []).append(page)
        named = {key: run for key, each in runs.items() if (run := _merge([*each.values()]))}
        for key, run in named.items():
            run.follows_an_order = key + ORDERED in names
        merged = [*readers.map(partial(_with_its_start, Log(storage, location)), named.items())]
    if not merged:
        why = f"its {len(damaged)} files are damaged" if damaged else "no job has stepped there"
        raise Error(
            f"{location} holds no record: {why}. Give a Job's checkpoints= folder, or the one "
            "that another job had as record= or RINGSUM_RECORD"
        )
    return Record(sorted(merged, key=lambda run: run.rounds["time"][0]), [*places], damaged)


def _with_its_start(log: Log, named: tuple[str, Run]) -> Run:
    """A save's name has the number of its run's claim. The latest run may have none yet."""
    identity, run = named
    saves = (it.why for it in run.events if it.what == "saved" and NAME.fullmatch(it.why))
    with suppress(OSError, Error):  # A record may have been copied without its checkpoints.
        claim = log.read(place_of(save)[0]) if (save := next(saves, None)) else log.last()
        if (claim.kind, claim.run) == ("claim", identity) and (start := claim.newest()):
            run.resumed = start.name
    return run


def _text(storage: Storage, file: str) -> bytes:
    """A loss of power may leave a page empty or torn."""
    try:
        return gzip.decompress(storage.read(f"{FOLDER}/{file}"))
    except (gzip.BadGzipFile, EOFError, zlib.error):
        return b""


def _parse(page: dict[str, Any], places: dict[Worker, int]) -> dict[str, Any]:
    if page["version"] > _VERSION:
        raise Error("a later release of ringsum has written this record, so read it with that")
    ids = np.array([*(places[Worker(*each)] for each in page.pop("names")), NOBODY], np.int32)
    given = page["rounds"]
    rounds: dict[str, Column] = {key: np.cumsum(given[key], dtype=np.int64) for key in _COUNTERS}
    rounds |= {key: ids[np.array(given[key], np.int32)] for key in _WORKERS}
    rounds |= {key: np.array(given[key], np.int32) for key in _FIGURES}
    rounds |= {key: np.array(given.get(key, 0 * rounds["work"]), np.int32) for key in _TOLD}
    events = [
        Event(**each | {"time": page["began"] + each["time"] / 1e3, "who": (*who,)})
        for each in page["events"]
        for who in [ids[each["who"]].tolist()]
    ]
    rounds["time"] = page["began"] + rounds["time"] / 1e3
    return page | {"rounds": rounds, "events": events}


def _merge(writers: Sequence[Sequence[dict[str, Any]]]) -> Run | None:
    """Two hosts' clocks may differ, and a writer that was frozen saw a round late."""
    tables = [_joined([page["rounds"] for page in pages]) for pages in writers]
    order = sorted(range(len(writers)), key=lambda at: -len(tables[at]["round"]))
    rounds, latest, began, events = tables[order[0]], writers[order[0]][-1], np.inf, []
    for at in order:
        table = tables[at]
        _, ours, theirs = np.intersect1d(rounds["round"], table["round"], True, True)
        shift = float(np.median(rounds["time"][ours] - table["time"][theirs])) if len(ours) else 0.0
        if table is not rounds:
            both = _joined([rounds, table | {"time": table["time"] + shift}])
            by_time = np.lexsort((both["time"], both["round"]))
            earliest = by_time[np.diff(both["round"][by_time], prepend=-1) > 0]
            rounds = {key: values[earliest] for key, values in both.items()}
        began = min(began, writers[at][0]["began"] + shift)
        events += [e._replace(time=e.time + shift) for page in writers[at] for e in page["events"]]
    if not len(rounds["round"]):
        return None
    rounds["time"] = np.maximum.accumulate(rounds["time"])
    distinct: dict[object, Event] = {}
    for event in sorted(events):
        # A `Job` names each save once, and its workers may hear of it in different rounds.
        is_named = event.what == "saved" and not latest["lockstep"]
        distinct.setdefault(event.why if is_named else event[1:], event)
    is_numbered = any(pages[-1]["is_numbered"] for pages in writers)
    terms = latest["job"], latest["workers"], latest["lockstep"], is_numbered
    return Run(*terms, began, rounds, [*distinct.values()])


def _joined(tables: Sequence[dict[str, Column]]) -> dict[str, Column]:
    return {key: np.concatenate([table[key] for table in tables]) for key in tables[0]}
