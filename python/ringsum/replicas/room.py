"""Shared memory through which a replica's first process shows large arrays to the others."""

import mmap
import pickle
from itertools import accumulate, pairwise
from typing import Any, cast

from ringsum.replicas.processes import Processes

Shown = tuple[bytes, list[int]]
"""A pickle without its arrays, and where those lie."""


class Room:
    """Each value overwrites the last one's arrays. It takes memory only as it is written."""

    def __init__(self, processes: Processes, most_bytes: int) -> None:
        self._memory = processes.share(most_bytes)

    def put(self, value: object) -> Shown:
        arrays: list[pickle.PickleBuffer] = []
        rest = pickle.dumps(value, 5, buffer_callback=arrays.append)
        starts = [0, *accumulate(each.raw().nbytes for each in arrays)]
        for each, (start, stop) in zip(arrays, pairwise(starts), strict=True):
            self._memory[start:stop] = each.raw()
        return rest, starts

    def get(self, shown: Shown) -> Any:
        arrays = (self._memory[start:stop] for start, stop in pairwise(shown[1]))
        return pickle.loads(shown[0], buffers=arrays)

    def free(self) -> None:
        cast(mmap.mmap, self._memory.obj).madvise(mmap.MADV_REMOVE)
