"""The model as a joining worker is given it: a small header, and buffers that are used in place."""

import json
import signal
import zlib
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate
from traceback import walk_tb
from types import TracebackType
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ringsum.core.errors import Error

Bytes = NDArray[np.uint8]
_READ_BYTES = 2 << 20


class DeviceBuffer(Protocol):
    """Memory that NumPy cannot reach. It is read and written at most 2 MiB at a time."""

    @property
    def nbytes(self) -> int: ...
    def read(self, start: int, stop: int, /) -> Bytes: ...
    def write(self, start: int, values: Bytes, /) -> None: ...


Buffer = NDArray[Any] | DeviceBuffer


class SharedState(Protocol):
    """A model and its optimizer. Between two steps, it must be the same on every member.

    Its methods are called only on the caller's thread, inside a call to ringsum.
    """

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        """A header that `prepare` understands, and the buffers themselves, not copies of them."""

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        """The buffers that another worker's are to be written into, in the same order."""

    def loaded(self) -> None:
        """They have all been written. Until then, the model is of no use."""


class Arrays:
    """A state that is a fixed list of arrays, which the trainer updates in place."""

    def __init__(self, arrays: Sequence[NDArray[Any]]) -> None:
        self._arrays = arrays
        _Concatenation(arrays)  # Fail now, and not when a worker joins.

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        kinds = [(array.dtype.str, array.shape) for array in self._arrays]
        return json.dumps(kinds).encode(), self._arrays

    def prepare(self, header: bytes) -> Sequence[Buffer]:
        if header != self.describe()[0]:
            raise Error("the arrays of this worker's state differ from the job's in type or shape")
        return self._arrays

    def loaded(self) -> None:
        pass


class _Concatenation:
    """Buffers, addressed as one run of bytes."""

    def __init__(self, buffers: Sequence[Buffer]) -> None:
        self.buffers = [_flat(buffer) for buffer in buffers if buffer.nbytes]
        self._starts = [0, *accumulate(buffer.nbytes for buffer in self.buffers)]
        self.nbytes = self._starts[-1]

    def _parts(self, start: int, stop: int) -> Iterator[tuple[Buffer, int, int]]:
        index = bisect_right(self._starts, start) - 1
        while index < len(self.buffers) and (base := self._starts[index]) < stop:
            buffer = self.buffers[index]
            yield buffer, max(start - base, 0), min(stop - base, buffer.nbytes)
            index += 1

    def read(self, start: int, stop: int) -> list[Bytes]:
        return [
            buffer[first:last] if isinstance(buffer, np.ndarray) else buffer.read(first, last)
            for buffer, first, last in self._parts(start, stop)
        ]

    def write(self, start: int, values: Bytes) -> None:
        for buffer, first, last in self._parts(start, start + len(values)):
            part, values = values[: last - first], values[last - first :]
            if isinstance(buffer, np.ndarray):
                buffer[first:last] = part
            else:
                buffer.write(first, part)


def _flat(buffer: Buffer) -> Buffer:
    if not isinstance(buffer, np.ndarray):
        return buffer
    if not buffer.flags.c_contiguous or buffer.dtype.hasobject:
        raise Error("the arrays of a state must be C-contiguous, and hold numbers")
    return buffer.reshape(-1).view(np.uint8)


class Access:
    """What the native side calls, to read one worker's state and to write another's into it."""

    def __init__(self, state: SharedState, *, is_in_place: bool) -> None:
        self._state = state
        self._is_in_place = is_in_place
        self.described: _Concatenation | None = None
        """The native side drops this when the call ends."""
        self._prepared: _Concatenation | None = None
        self.is_half_written = False
        """Part of another worker's state lies in the script's own buffers."""
        self.has_loaded = False

    def digest(self) -> int | None:
        """Of the state as it is now. None if the script cannot give it yet."""
        try:
            return self._checksum()
        except BaseException as error:
            if self.is_interrupt(error, error.__traceback__):
                raise
            return None

    def _checksum(self) -> int:
        header, buffers = self._state.describe()
        whole, checksum = _Concatenation(buffers), zlib.crc32(header)
        for start in range(0, whole.nbytes, _READ_BYTES):
            for part in whole.read(start, start + _READ_BYTES):
                checksum = zlib.crc32(part.data, checksum)
        return checksum

    def describe(self) -> tuple[bytes, int, bool]:
        header, buffers = self._state.describe()
        self.described = _Concatenation(buffers)
        return header, self.described.nbytes, self._is_in_place

    def read(self, start: int, stop: int) -> list[Bytes]:
        buffers = self.described or self._prepared
        assert buffers is not None
        return buffers.read(start, stop)

    def prepare(self, header: bytes, total_bytes: int) -> None:
        self.described = self._prepared = None
        self._prepared = _Concatenation(self._state.prepare(header))
        if self._prepared.nbytes != total_bytes:
            ours = self._prepared.nbytes
            raise Error(f"the job's state has {total_bytes} bytes, and this worker's has {ours}")

    def write(self, start: int, values: Bytes) -> None:
        assert self._prepared is not None
        self.is_half_written = self._is_in_place
        self._prepared.write(start, values)

    def finish(self) -> None:
        self._prepared = None
        self.has_loaded = True
        self._state.loaded()
        self.is_half_written = False

    @staticmethod
    def is_interrupt(error: BaseException, traceback: TracebackType | None) -> bool:
        """A failure to save is only logged, but what a signal's handler raises ends the call."""
        handlers = (signal.getsignal(number) for number in signal.valid_signals())
        functions = (getattr(handler, "func", handler) for handler in handlers)
        codes = {getattr(function, "__code__", None) for function in functions}
        is_from_handler = any(frame.f_code in codes for frame, _ in walk_tb(traceback))
        return is_from_handler or not isinstance(error, Exception)


class Serialized:
    """`save_state` and `load_state`, as a state of one buffer."""

    def __init__(self, save: Callable[[], bytes], load: Callable[[bytes], object]) -> None:
        self._save, self._load = save, load
        self._incoming = np.empty(0, np.uint8)

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        saved = np.frombuffer(self._save(), np.uint8)
        return len(saved).to_bytes(8, "little"), [saved]

    def prepare(self, header: bytes) -> Sequence[Buffer]:
        self._incoming = np.empty(int.from_bytes(header, "little"), np.uint8)
        return [self._incoming]

    def loaded(self) -> None:
        data, self._incoming = self._incoming.tobytes(), np.empty(0, np.uint8)
        self._load(data)
