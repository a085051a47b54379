"""The memory of a state, read and written as bytes, whether it is NumPy's or a device's."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ringsum.core.errors import Error

Bytes = NDArray[np.uint8]

DEVICE_BYTES = 2 << 20


class DeviceBuffer(Protocol):
    """Memory that NumPy cannot reach. It is read and written at most 2 MiB at a time."""

    @property
    def nbytes(self) -> int: ...
    def read(self, start: int, stop: int, /) -> Bytes: ...
    def write(self, start: int, values: Bytes, /) -> None: ...


Buffer = NDArray[Any] | DeviceBuffer


def flat(buffer: Buffer) -> Buffer:
    """The same memory, as bytes."""
    if not isinstance(buffer, np.ndarray):
        return buffer
    if not buffer.flags.c_contiguous or buffer.dtype.hasobject:
        raise Error("the arrays of a state must be C-contiguous, and hold numbers")
    return buffer.reshape(-1).view(np.uint8)


def read(buffer: Buffer, start: int, stop: int) -> Iterator[Bytes]:
    """That range of bytes, in parts that are each valid until the next is taken."""
    if isinstance(buffer := flat(buffer), np.ndarray):
        yield buffer[start:stop]
        return
    for at in range(start, stop, DEVICE_BYTES):
        yield buffer.read(at, min(at + DEVICE_BYTES, stop))


def write(buffer: Buffer, start: int, values: Bytes) -> None:
    if isinstance(buffer := flat(buffer), np.ndarray):
        buffer[start : start + len(values)] = values
        return
    for at in range(0, len(values), DEVICE_BYTES):
        buffer.write(start + at, values[at : at + DEVICE_BYTES].copy())


class Concatenation:
    """Buffers, addressed as one run of bytes."""

    def __init__(self, buffers: Sequence[Buffer]) -> None:
        self.buffers = [flat(buffer) for buffer in buffers if buffer.nbytes]
        self._starts = [0, *accumulate(buffer.nbytes for buffer in self.buffers)]
        self.nbytes = self._starts[-1]

    def _parts(self, start: int, stop: int) -> Iterator[tuple[Buffer, int, int]]:
        index = bisect_right(self._starts, start) - 1
        while index < len(self.buffers) and (base := self._starts[index]) < stop:
            buffer = self.buffers[index]
            yield buffer, max(start - base, 0), min(stop - base, buffer.nbytes)
            index += 1

    def read(self, start: int, stop: int) -> list[Bytes]:
        return [values for part in self._parts(start, stop) for values in read(*part)]

    def write(self, start: int, values: Bytes) -> None:
        for buffer, first, last in self._parts(start, start + len(values)):
            part, values = values[: last - first], values[last - first :]
            write(buffer, first, part)
