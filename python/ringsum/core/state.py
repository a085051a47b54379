"""The model as a joining worker is given it: a small header, and buffers that are used in place."""

import json
import signal
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from traceback import walk_tb
from types import TracebackType
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ringsum.core.buffers import Buffer, Bytes, Concatenation, read
from ringsum.core.errors import Error, JoinError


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


class Spread(ABC):
    """A state that lies in several processes, and so is better read there."""

    @abstractmethod
    def checksum(self) -> int: ...


class Arrays:
    """A state that is a fixed list of arrays, which the trainer updates in place."""

    def __init__(self, arrays: Sequence[NDArray[Any]]) -> None:
        self._arrays = arrays
        Concatenation(arrays)  # Fail now, and not when a worker joins.

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        kinds = [(array.dtype.str, array.shape) for array in self._arrays]
        return json.dumps(kinds).encode(), self._arrays

    def prepare(self, header: bytes) -> Sequence[Buffer]:
        if header != self.describe()[0]:
            raise Error("the arrays of this worker's state differ from the job's in type or shape")
        return self._arrays

    def loaded(self) -> None:
        pass


class Access:
    """What the native side calls, to read one worker's state and to write another's into it."""

    def __init__(self, state: SharedState, *, is_in_place: bool) -> None:
        self._state = state
        self.is_in_place = is_in_place
        self.described: Concatenation | None = None
        """The native side drops this when the call ends."""
        self._prepared: Concatenation | None = None
        self.is_half_written = False
        """Part of another worker's state lies in the script's own buffers."""
        self.has_loaded = self.is_finishing = False
        self.refusal: str | None = None
        """Why no other worker may be given this state, until a copy has replaced it."""

    def digest(self) -> int | None:
        """Of the state as it is now. None if the script cannot give it yet."""
        try:
            return self.checksum()
        except BaseException as error:
            if self.is_interrupt(error, error.__traceback__):
                raise
            return None

    def checksum(self) -> int:
        if isinstance(self._state, Spread):
            return self._state.checksum()
        header, buffers = self._state.describe()
        checksum = zlib.crc32(header)
        for buffer in Concatenation(buffers).buffers:
            for part in read(buffer, 0, buffer.nbytes):
                checksum = zlib.crc32(part.data, checksum)
        return checksum

    def describe(self) -> tuple[bytes, int, bool]:
        if self.refusal:
            raise JoinError(self.refusal)
        header, buffers = self._state.describe()
        self.described = Concatenation(buffers)
        return header, self.described.nbytes, self.is_in_place

    def read(self, start: int, stop: int) -> list[Bytes]:
        buffers = self.described or self._prepared
        assert buffers is not None
        return buffers.read(start, stop)

    def prepare(self, header: bytes, total_bytes: int) -> None:
        self.described = self._prepared = None
        self._prepared = Concatenation(self._state.prepare(header))
        if self._prepared.nbytes != total_bytes:
            ours = self._prepared.nbytes
            raise Error(f"the job's state has {total_bytes} bytes, and this worker's has {ours}")

    def write(self, start: int, values: Bytes) -> None:
        assert self._prepared is not None
        self.is_half_written = self.is_in_place
        self._prepared.write(start, values)

    def finish(self) -> None:
        self._prepared = None
        self.has_loaded = True
        try:
            self.is_finishing = True
            self._state.loaded()
        finally:
            self.is_finishing = False
        self.is_half_written, self.refusal = False, None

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
