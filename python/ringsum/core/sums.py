"""The memory that every step's sums are written to, which a caller may hand back as a gradient."""

import mmap
from collections.abc import Set

import numpy as np

from ringsum.core.step import Array

OVERWRITTEN = "is part of step.sums, which a later step has begun to overwrite; copy it before that"


class Sums:
    """Knows for how long a part of the sums is sure to be intact."""

    def __init__(self, buffer: Array, by_name: dict[str, Array]) -> None:
        self._buffer = buffer
        self._by_name = by_name
        self._steps_begun = 0
        """Since the last one was delivered."""
        self._has_delivered = False
        self._aside: Array | None = None
        self.is_dropped = False
        """The buffer holds a step that the caller will never be given."""
        self.is_awaited = False
        """A round has begun, and has yet to end as a step or as a refusal."""

    def omit(self, names: Set[str]) -> None:
        self._by_name = {name: sums for name, sums in self._by_name.items() if name not in names}

    def begin(self) -> None:
        self._steps_begun += 1
        self.is_awaited = True
        self._aside, self.is_dropped = None, False

    def deliver(self, absent: Set[str]) -> dict[str, Array]:
        """Nothing is written for an absent tensor. New zeros cost nothing until they are used."""
        self._steps_begun, self._has_delivered = 0, True
        self._aside, self.is_dropped = None, False
        unwritten = {name: sums for name, sums in self._by_name.items() if name in absent}
        zeros = _untouched_zeros(sum(sums.size for sums in unwritten.values()))
        for name, sums in unwritten.items():
            unwritten[name], zeros = zeros[: sums.size].reshape(sums.shape), zeros[sums.size :]
        return self._by_name | unwritten

    def set_aside(self) -> None:
        """Copies the sums that the caller may still read, before a step that may be dropped."""
        if self._has_delivered and self._steps_begun == 0:
            self._aside = self._buffer.copy()

    def put_back(self) -> None:
        """Undoes a dropped step, if there was one, and frees the copy."""
        if self.is_dropped and self._aside is not None:
            self._buffer[...] = self._aside
        self._aside, self.is_dropped = None, False

    def is_overwritten(self, values: Array | np.generic, streamed_as: str | None = None) -> bool:
        """Whether these values are sums that may no longer be those that were delivered."""
        if self._steps_begun == 0 or not self._holds(values):
            return False
        # A step cannot overwrite a tensor's sum until that tensor has been handed in.
        is_own = streamed_as is not None and values is self._by_name.get(streamed_as)
        return not (is_own and self._steps_begun == 1)

    def _holds(self, values: Array | np.generic) -> bool:
        return values.base is not None and np.may_share_memory(values, self._buffer)


def _untouched_zeros(count: int) -> Array:
    """`np.zeros` may be given used memory, which it must then clear."""
    if count == 0:
        return np.zeros(0, np.float32)
    return np.frombuffer(mmap.mmap(-1, 4 * count, mmap.MAP_PRIVATE), np.float32)
