"""Carries a collective of any size over a lockstep ring, and sees that all made the same one."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from ringsum.core.errors import CallMismatch, Error
from ringsum.core.names import some_of
from ringsum.core.ring import Ring

Op = Literal["sum", "product", "min", "max", "and", "or", "xor"]

PIECE_BYTES = 1 << 21
"""The most that one message carries, of all workers together."""

is_saving = ContextVar("is_saving", default=False)
"""True inside the function that a save was given, where a collective would wait for ever."""


class Calls:
    """A call's `kind`, such as "sum of float32[3]", says all that the workers must agree on."""

    def __init__(self, ring: Ring, names: tuple[str, ...] = ()) -> None:
        if not ring.lockstep:
            raise Error(
                f"{ring.name}: collectives are matched by their order, so they need every worker. "
                "Call ringsum.join(..., lockstep=True). To go on without a lost worker, send the "
                "values with a step instead, as exact= tensors or in its note"
            )
        self._ring = ring
        self._ended_by: str | None = None
        self.name, self.is_replaced, self.note_save = ring.name, ring.is_replaced, ring.note_save
        self.announce_save = ring.announce_save
        self.names = names or ring.members_by_rank

    @contextmanager
    def or_end_the_run(self) -> Iterator[None]:
        """Around a whole collective. A worker that went on would be one call out of step."""
        if is_saving.get():
            raise CallMismatch(
                "the function that a save is given runs on one worker, and so can make no "
                "collective. Take what needs the others before the save"
            )
        if self._ended_by:
            raise Error(f"{self.name}: the run is over, since a collective raised {self._ended_by}")
        try:
            yield
        except BaseException as error:
            self._ended_by = repr(error)
            self._ring.close()
            raise

    def gather(self, kind: str, data: bytes, timeout: float) -> dict[str, bytes]:
        """Every worker's bytes, in the order of `names`."""
        sent = PIECE_BYTES // len(self.names)
        first, _ = self._begin(kind, len(data), data[:sent], timeout)
        pieces = {name: [start] for name, (_, start) in first.items()}
        while senders := [name for name, (length, _) in first.items() if length > sent]:
            size = PIECE_BYTES // len(senders)
            for names, piece in self._ring.all_gather(data[sent : sent + size], timeout)[0]:
                for name in names:
                    pieces[name].append(piece)
            sent += size
        return {name: b"".join(pieces.pop(name)) for name in self.names}

    def reduce(
        self, kind: str, op: Op, count: int, read: Callable[[slice], NDArray[Any]], timeout: float
    ) -> Iterator[tuple[slice, NDArray[Any]]]:
        """Combines `count` values, a piece at a time. `read` gives a piece as float64 or int64."""
        size = PIECE_BYTES // 8
        for start in range(0, max(count, 1), size):
            own = read(piece := slice(start, start + size))
            _, folded = self._begin(kind, 0, b"", timeout, (op, own.dtype.name), own.tobytes())
            assert folded is not None  # The same kind means the same operation and length.
            yield piece, np.frombuffer(bytearray(folded), own.dtype)

    def _begin(
        self,
        kind: str,
        length: int,
        start: bytes,
        timeout: float,
        fold: tuple[str, str] | None = None,
        values: bytes = b"",
    ) -> tuple[dict[str, tuple[int, bytes]], bytes | None]:
        """Gives the length and the start of each worker's data, and the combined values."""
        own = json.dumps([kind, length]).encode() + b"\n" + start
        parts, folded = self._ring.all_gather(own, timeout, fold, values)
        callers, starts = defaultdict[str, list[str]](list), {}
        for names, part in parts:
            header, _, theirs = part.partition(b"\n")
            their_kind, their_length = json.loads(header)
            callers[their_kind] += names
            starts.update(dict.fromkeys(names, (their_length, theirs)))
        _check_alike(self.name, callers)
        return starts, folded


def _check_alike(name: str, callers: dict[str, list[str]]) -> None:
    """`callers` lists who made each kind of call."""
    if len(callers) > 1:
        kinds = sorted(callers, key=lambda kind: (len(callers[kind]), kind))[:4]
        said = ", and ".join(f"{some_of(callers[kind])} called a {kind}" for kind in kinds)
        raise CallMismatch(f"{name}: {said}. Every worker must make the same calls, in one order")
