"""Tells two workers' shards from two copies of one dataset, without loading a sample.

Loading one may be random, may open a file that the loader's processes must not inherit, and may
kill its reader. So we look for what the dataset holds a row of for each sample, such as its paths.
"""

import json
import os
import random
import traceback
import zlib
from collections.abc import Callable, Iterator, Mapping, Sized
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import Dataset

from ringsum.errors import Error

ADVICE = (
    "If each has a shard, give is_whole=False. If each has the whole dataset, as under another "
    "path, give is_whole=True or a DistributedSampler"
)
_DEPTH, _SAMPLED = 5, 16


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


def digest(dataset: Any) -> int:
    """With no row for each sample, any attribute may choose the shard, such as a rank or a path."""
    attributes = [*getattr(dataset, "__dict__", {}).values()]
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
    elif depth and isinstance(thing, list | tuple | range | Mapping):
        rows = [*islice(thing.values(), _SAMPLED)] if isinstance(thing, Mapping) else _some(thing)
        for row in rows:
            is_table = len(thing) == samples and not isinstance(row, Dataset)
            yield from _values(row, None if is_table else samples, depth - 1)
    elif depth:
        if isinstance(thing, Dataset) and isinstance(thing, Sized):
            samples = len(thing)
        for value in getattr(thing, "__dict__", {}).values():
            yield from _values(value, samples, depth - 1)


def _some(rows: Any) -> Any:
    return rows[:: 1 + len(rows) // _SAMPLED]
