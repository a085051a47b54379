"""Tells two workers' shards from two copies of one dataset, without loading a sample.

Loading one may be random, may open a file that the loader's processes must not inherit, and may
kill its reader. So we look for what the dataset holds a row of for each sample, such as its paths.
Only a `collate_fn` that might keep a part of each batch is tried out, and in a child process.
"""

import fcntl
import json
import os
import random
import signal
import stat
import traceback
import zlib
from array import array
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence, Sized
from contextlib import suppress
from functools import partial
from itertools import islice, zip_longest
from types import MemberDescriptorType
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import DataLoader, Dataset, default_collate, default_convert

from ringsum.core.errors import Error
from ringsum.torch.support import Unsupported

ADVICE = (
    "If each has a shard, give is_whole=False. If each has the whole dataset, as under another "
    "path, give is_whole=True or a DistributedSampler"
)
_DEPTH, _SAMPLED = 5, 16
_TRIAL_SECONDS = 10
"""For loading one batch in a child, which may have inherited a lock that nobody will release."""


def in_a_child(look: Callable[[], Any]) -> Any:
    """Its result, as JSON. The script's objects and random numbers are left as they were."""
    state, (reader, writer) = random.getstate(), os.pipe()
    if not (child := os.fork()):
        try:
            torch.set_num_threads(1)
            random.setstate(state)
            with open(writer, "w") as pipe:
                json.dump(look(), pipe)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader) as pipe:
        answer = pipe.read()
    os.waitpid(child, 0)
    if not answer:
        raise Error("a child process that looked at the loader's first batches failed; see above")
    return json.loads(answer)


def ignores_first(loader: "DataLoader[Any]", indices: Sequence[Any]) -> list[bool]:
    """Whether a batch is the same with another first sample, in each trial that could be made."""
    is_usual = loader.collate_fn in (default_collate, default_convert)
    if len(indices) < 2 or (is_usual and loader.batch_sampler is not None):
        return []

    def load(batch: list[Any]) -> int | None:
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(_TRIAL_SECONDS)
        order: dict[str, Any] = {"batch_sampler": [batch]}
        if loader.batch_sampler is None:
            order = {"sampler": [batch], "batch_size": None}
        try:
            _part_from_files()
            (loaded,) = DataLoader(loader.dataset, collate_fn=loader.collate_fn, **order)
            return checksum(loaded)
        except Exception:
            return None  # If it matters, the script will meet it in training.

    first, *rest = indices
    trials = []
    with suppress(Error):
        # If the batch is sorted, a new sample moves the others, unless those are all alike.
        for others in (rest, rest[-1:] * len(rest)):
            usual = in_a_child(partial(load, [first, *others]))
            if usual is None or (changed := in_a_child(partial(load, [rest[-1], *others]))) is None:
                break
            trials.append(usual == changed)
    return trials


def _part_from_files() -> None:
    """In a child, whose reads would move its parent's offsets, or break its connections."""
    for fd in (fd for fd in map(int, os.listdir("/proc/self/fd")) if fd > 2):
        with suppress(OSError):
            kind, access = os.fstat(fd).st_mode, fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE
            if stat.S_ISSOCK(kind):
                os.dup2(own := os.open(os.devnull, os.O_RDWR), fd)
                os.close(own)
            elif stat.S_ISREG(kind) and access != os.O_WRONLY:
                own = os.open(f"/proc/self/fd/{fd}", access)
                os.lseek(own, os.lseek(fd, 0, os.SEEK_CUR), os.SEEK_SET)
                os.dup2(own, fd)
                os.close(own)


def check_whole_batches(ignoring: Sequence[Sequence[bool] | None]) -> None:
    """Given each worker's `ignores_first`. A batch's first sample is in one rank's part only."""
    trials = zip_longest(*filter(None, ignoring))
    if any(0 < each.count(False) <= each.count(True) for each in trials):
        raise Unsupported(
            "the loader's collate_fn or dataset keeps another part of a batch on each worker, so "
            "most samples would never be trained on if the batches were dealt out too. Give "
            "is_whole=False, or if each worker does use all of its batch, is_whole=True"
        )


def checksum(batch: Any, depth: int = 8) -> int:
    """Of all the values in a batch."""
    if isinstance(batch, Tensor) and batch.layout == torch.strided:
        return zlib.crc32(batch.detach().cpu().flatten().clone().view(torch.uint8).numpy().data)
    if isinstance(batch, np.ndarray) and batch.dtype != object:
        return zlib.crc32(batch.tobytes())
    if isinstance(batch, str | bytes | int | float | np.generic | os.PathLike):
        return zlib.crc32(repr(batch).encode())
    parts = batch if isinstance(batch, list | tuple | np.ndarray | Mapping) else None
    parts = _attributes(batch) if parts is None else parts
    if not depth:
        return 0
    if isinstance(parts, Mapping):  # Keys that came from a set have another order in each process.
        return zlib.crc32(repr(sorted(checksum(x, depth - 1) for x in parts.values())).encode())
    if {*map(type, parts)} <= {int, float, str}:  # Such as tokens, of which there are many.
        return zlib.crc32(repr([*parts]).encode())
    return zlib.crc32(repr([checksum(each, depth - 1) for each in parts]).encode())


def digest(dataset: Any) -> int:
    """With no row for each sample, any attribute may choose the shard, such as a rank or a path."""
    attributes = [*_attributes(dataset).values()]
    values = [*_values(dataset, len(dataset), _DEPTH)] or [*_values(attributes, None, 3)]
    return zlib.crc32(repr(values).encode())


def _values(thing: Any, samples: int | None, depth: int) -> Iterator[object]:
    """Some of those in tables of that many rows. `samples` is None inside such a table."""
    if isinstance(thing, str | bytes | int | float | os.PathLike):
        yield from [thing] if samples is None else []
    elif isinstance(thing, Tensor | np.ndarray):
        is_table = samples is None or (thing.ndim and len(thing) == samples)
        for row in (_some(thing) if thing.ndim > 1 else [thing]) if is_table else ():
            yield from _values(_some(row.reshape(-1)).tolist(), None, depth)
    elif depth and (rows := _rows(thing)) is not None:
        for row in rows:
            is_table = len(thing) == samples and not isinstance(row, Dataset)
            yield from _values(row, None if is_table else samples, depth - 1)
    elif depth:
        if isinstance(thing, Dataset) and isinstance(thing, Sized):
            samples = len(thing)
        for value in _attributes(thing).values():
            yield from _values(value, samples, depth - 1)


def _rows(table: Any) -> Any:
    """Some of them, or None if it is not known to give them without loading anything."""
    if isinstance(table, list | tuple | range | array):
        return _some(table)
    if isinstance(table, Mapping | deque):
        return [*islice(table.values() if isinstance(table, Mapping) else table, _SAMPLED)]
    kind = type(table)
    library = kind.__module__.partition(".")[0]
    if library == "pandas" and hasattr(kind, "iloc"):
        return _some(table.iloc, len(table)).to_numpy().tolist()
    if library == "pyarrow" and hasattr(kind, "to_pylist") and hasattr(kind, "slice"):
        return [row for at in _some(range(len(table))) for row in table.slice(at, 1).to_pylist()]
    return None


def _attributes(thing: Any) -> dict[str, Any]:
    """Those in `__slots__` too."""
    held = dict(getattr(thing, "__dict__", {}))
    for kind in (each for each in type(thing).__mro__ if "__slots__" in vars(each)):
        for name, slot in vars(kind).items():
            if isinstance(slot, MemberDescriptorType):
                with suppress(AttributeError):  # It has not been set.
                    held[name] = slot.__get__(thing)
    return held


def _some(rows: Any, count: int | None = None) -> Any:
    return rows[:: 1 + (len(rows) if count is None else count) // _SAMPLED]
