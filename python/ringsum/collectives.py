"""Small exact collectives between steps, which go on when a worker dies. See docs/collectives.md.

All are made from one primitive, which gives every caller the same contributions as bytes.
"""

import functools
import json
import logging
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, Concatenate, ParamSpec, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ringsum.errors import Error, StepAborted
from ringsum.ring import Ring
from ringsum.set_up import SetUp

logger = logging.getLogger("ringsum")

MAX_BYTES = 1 << 28
"""Of all members' contributions to one collective, since every caller holds them all."""
_PIECE_BYTES = 1 << 23
"""Of all members' contributions to one message."""
_BARRIER = "barrier"


P = ParamSpec("P")
T = TypeVar("T")


def _repeatable(
    method: "Callable[Concatenate[Collectives, P], T]",
) -> "Callable[Concatenate[Collectives, P], T]":
    """After an exception, even once it has its answer, the next call is this same collective."""

    @functools.wraps(method)
    def call(self: "Collectives", /, *args: P.args, **kwargs: P.kwargs) -> T:
        before = self._next, self._recalled
        try:
            return method(self, *args, **kwargs)
        except BaseException:
            self._next, self._recalled = before
            raise

    return call


class Collectives:
    """Every worker makes the same calls in the same order, and each gets the same answer.

    A worker that took no part in the last step is not waited for, and gets the others' answer when
    it replays. One that joins a running job gets, until its first step, the answers that the job's
    first workers got before theirs.

    Args:
        ring: Leave it out to make calls before `join`, and `attach` the ring afterwards.
        timeout: Seconds for which a call waits while the ring cannot go on.
        settings: With no ring, those of `join` that say where the job is and who this worker is.
    """

    def __init__(self, ring: Ring | None = None, *, timeout: float = 300.0, **settings: Any):
        self._timeout = timeout
        self._pid = os.getpid()
        self._set_up = SetUp(ring, settings)
        self.name = self._set_up.name
        self.members: tuple[str, ...] = ()
        """The workers that contributed to the last collective."""
        self.was_shared = False
        """Whether the others got the last answer at this point too, and it is not a stand-in."""
        self._next: tuple[Ring | None, int, int] = (None, 0, 0)
        """The ring, round and index of the next primitive."""
        self._recalled: dict[str, int] = {}
        """How many of the first workers' answers we have been given, by kind."""
        self._pinned: tuple[int | None] | None = None
        self._first_round: int | None = None
        self._warned: set[str] = set()
        if ring is None:
            self.barrier()  # Until this has returned, nobody can take this worker for a latecomer.

    @property
    def joined_late(self) -> bool:
        """Whether the job had made a step when this worker came."""
        return self._set_up.is_complete

    def attach(self, ring: Ring) -> None:
        """Calls go over `ring` from now on. Every worker does this between the same two calls."""
        self._set_up.attach(ring)

    def pin(self, *, is_copy: bool = False) -> None:
        """For wrappers that take a missed step from the ring before their caller's pass is over.

        They call this when the caller is given a step, or a copy of the model. Calls then belong
        to that point of the job, however far the ring has gone.
        """
        ring = self._set_up.ring
        self._pinned = (None if is_copy or ring is None else ring._core.collective_round(),)

    def close(self) -> None:
        """Needed only if no ring was attached. It leaves an attached one open."""
        self._set_up.close()

    @_repeatable
    def barrier(self) -> tuple[str, ...]:
        """Waits for the other workers, and returns the names of those that came."""
        return tuple(self.gather_bytes(b"", _BARRIER))

    @_repeatable
    def gather(self, values: ArrayLike) -> dict[str, NDArray[Any]]:
        """Each contributor's array, by name. Their shapes may differ."""
        gathered = self.gather_bytes(_encode(values), "gather")
        return {name: _decode(data) for name, data in gathered.items()}

    @_repeatable
    def sum(self, values: ArrayLike) -> NDArray[Any]:
        """Added in the order of the workers' names, so it has the same bits everywhere."""
        return self._reduce(values, "sum", np.add)

    @_repeatable
    def max(self, values: ArrayLike) -> NDArray[Any]:
        return self._reduce(values, "max", np.maximum)

    @_repeatable
    def broadcast(self, values: ArrayLike, source: str | None = None) -> NDArray[Any]:
        """The array of `source`. By default, or if it is missing, that of the first contributor."""
        return _decode(self.broadcast_bytes(lambda: _encode(values), source == self.name, source))

    @_repeatable
    def broadcast_bytes(self, own: Callable[[], bytes], is_source: bool, source: object) -> bytes:
        """`own` is called only on the worker that sends. `source` names it in messages, if any."""
        while True:
            data = b"!" + own() if is_source else b""
            gathered = self.gather_bytes(data, f"broadcast from {source}")
            if sent := next(filter(None, gathered.values()), None):
                return sent[1:]
            first = next(iter(gathered))
            if source is not None:
                self._warn_once(f"a broadcast's source ({source}) is missing, so {first} stands in")
            is_source = first == self.name

    @_repeatable
    def gather_bytes(self, data: bytes, kind: str) -> dict[str, bytes]:
        """The primitive. Callers that give another `kind` than most have made another call."""
        if os.getpid() != self._pid:
            raise Error("collectives do not survive a fork, so a data loader's workers make none")
        ring = self._set_up.ring
        (round,) = self._pinned or (None if ring is None else ring._core.collective_round(),)
        if ring is not None and round is not None:
            gathered = self._gather(ring, round, data, kind)
            self.was_shared = bool(gathered)
            if round == 0:
                self._set_up.record((id(ring), self._next[2]), kind, gathered)
            else:
                self._set_up.end()
        else:
            self.was_shared = False
            count = self._recalled.get(kind, 0)
            gathered = self._set_up.recall(kind, count, self._timeout, needed=kind != _BARRIER)
            self._recalled = {**self._recalled, kind: count + bool(gathered)}
            if not gathered and kind != _BARRIER:
                self._warn_once(
                    "it has just been given a copy of the model, so until its next step it cannot "
                    f"take part in collectives. Its {kind} holds only its own values"
                )
        gathered = gathered or {self.name: data}
        self.members = tuple(gathered)
        return gathered

    def _gather(self, ring: Ring, round: int, data: bytes, kind: str) -> dict[str, bytes]:
        """A large contribution goes in pieces, and counts only if all of them did."""
        size = max(1, _PIECE_BYTES // max(1, len(ring.members)))
        with self._indices(ring, round) as index:
            self._first_round = round if self._first_round is None else self._first_round
            header = json.dumps([kind, len(data), self._first_round]).encode() + b"\n"
            first = self._exchange(ring, round, index(), header + data[:size])
            calls = {name: piece.partition(b"\n") for name, piece in first.items()}
            kinds = {name: json.loads(call[0]) for name, call in calls.items()}
            self._check_kind(kind, kinds)
            lengths = {name: length for name, (each, length, _) in kinds.items() if each == kind}
            if sum(lengths.values()) > MAX_BYTES:
                raise Error(
                    f"a {kind} of {sum(lengths.values())} bytes in all is too large: these "
                    "collectives are for metrics and the like, and every worker gets every part"
                )
            parts = {name: bytearray(calls[name][2]) for name in lengths}
            while any(len(part) < lengths[name] for name, part in parts.items()):
                sent = len(parts.get(self.name, data))
                pieces = self._exchange(ring, round, index(), data[sent : sent + size])
                for name in [name for name, part in parts.items() if len(part) < lengths[name]]:
                    if name in pieces:
                        parts[name] += pieces[name]
                    else:
                        del parts[name]
        return {name: bytes(parts[name]) for name in sorted(parts, key=by_number)}

    @contextmanager
    def _indices(self, ring: Ring, round: int) -> Iterator[Callable[[], int]]:
        """If the call is interrupted, the next one uses the same indices, and so is its retry."""
        index = self._next[2] if self._next[:2] == (ring, round) else 0

        def take() -> int:
            nonlocal index
            index += 1
            return index - 1

        yield take
        self._next = (ring, round, index)

    def _exchange(self, ring: Ring, round: int, index: int, data: bytes) -> dict[str, bytes]:
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                return dict(ring._core.gather(round, index, data))
            except StepAborted as error:
                if time.monotonic() > deadline:
                    raise
                logger.warning("%s: still trying: %s", self.name, error)

    def _check_kind(self, ours: str, headers: dict[str, Any]) -> None:
        """The fewer are taken to be wrong, or else the newer, so that the job itself goes on."""
        oldest_first = sorted(headers, key=lambda name: (headers[name][2], name))
        kinds = {name: headers[name][0] for name in oldest_first}
        counts = Counter(kinds.values())
        if counts and (usual := counts.most_common(1)[0][0]) != ours:
            others = [name for name, kind in kinds.items() if kind == usual]
            raise Error(
                f"{self.name} called a {ours} where {others[0]} and most others called a {usual}. "
                "Which collectives a script calls may depend on the job's step, and not on a count "
                "that a restart resets"
            )

    def _reduce(self, values: ArrayLike, verb: str, combine: np.ufunc) -> NDArray[Any]:
        array = np.asarray(values)
        gathered = self.gather_bytes(_encode(array), f"{verb} of {array.dtype}{list(array.shape)}")
        return np.asarray(functools.reduce(combine, map(_decode, gathered.values())))

    def _warn_once(self, message: str) -> None:
        if message not in self._warned:
            self._warned.add(message)
            logger.warning("%s: %s", self.name, message)


def by_number(name: str) -> tuple[int, str]:
    """Sorts w2 before w10."""
    return len(name), name


def _encode(values: ArrayLike) -> bytes:
    array = np.asarray(values)
    if array.dtype.kind not in "biufc":
        raise TypeError(f"collectives take numbers, and this array holds {array.dtype}")
    return json.dumps([array.dtype.str, array.shape]).encode() + b"\n" + array.tobytes()


def _decode(data: bytes) -> NDArray[Any]:
    header, _, values = data.partition(b"\n")
    dtype, shape = json.loads(header)
    return np.frombuffer(values, dtype).reshape(shape).copy()
