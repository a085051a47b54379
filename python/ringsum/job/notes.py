"""What a worker tells the others in a round.

1 byte    flags
2         for each process: how many draws it has taken
1         for each process: the seconds that a batch took, roughly, or 0
8         four digests of its state
4         the round up to which it has written the log
4         for each draw from a stream: its shard's checksum so far, and a bit: the shard has ended
rarely    4 bytes of length, and JSON: a failure, or scores
the rest  the checkpoints' own note

A replica sends one note, with the micro-batches of all its processes.
"""

import enum
import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import reduce
from itertools import compress
from operator import or_
from typing import Any, NamedTuple

import numpy as np

from ringsum import _core
from ringsum.job.data import BatchId
from ringsum.job.ledger import Flags, seat_of
from ringsum.job.order import CHECKSUM_BITS
from ringsum.job.pace import SECONDS, mark_of
from ringsum.job.seeds import Integers, number_of

_BY_SEAT = "failed", "slow", "proven"


class Flag(enum.IntFlag):
    PLAYED = 1
    """Its draws count, if the round does."""
    SAVE = 2
    PAUSE = 4
    STOP = 8
    SIGNALLED = 16
    CANNOT_LOG = 32
    HAS_DETAILS = 64
    LEAVING = 128
    """It was signalled a while ago, and goes unless the whole job pauses."""


_HAS = {flag: bytes(bool(flags & flag.value) for flags in range(256)) for flag in Flag}
"""For `bytes.translate`, which a round finds quicker than NumPy."""


@dataclass
class Note:
    flags: int = 0
    digests: tuple[int, ...] = (0, 0, 0, 0)
    logged: int = 0
    ended: Flags | None = None
    checksums: Integers | None = None
    details: dict[str, Any] = field(default_factory=dict)
    is_idle: bool = False
    """No batch was due from this process, so the rest of its replica may play without it."""
    finished: Sequence[BatchId] = ()
    """The training batches that this process has computed. They are not sent."""
    taken: int = 0
    seconds: float = 0.0
    parts: Sequence["Note"] = ()
    """Of a replica's note: those of its processes."""


def joined(notes: Sequence[Note], seats: int, *, is_sharded: bool) -> Note:
    """A replica's note, from its processes', of which the first have the `seats`.

    It plays only if none of them has given up.
    """
    flags = reduce(or_, (int(note.flags) for note in notes))
    if not all(note.flags & Flag.PLAYED or note.is_idle for note in notes):
        flags &= ~int(Flag.PLAYED)
    details: dict[str, Any] = {}
    for rank, note in enumerate(notes):
        for key, value in note.details.items():
            if key in ("scores", "missing"):
                details[key] = details.get(key, []) + value
            else:
                details.setdefault(seat_of(key, rank) if key in _BY_SEAT else key, value)
    parts = list(zip(*(note.digests for note in notes), strict=True))
    alike = parts[:1] if is_sharded else parts
    if split := [at for at, part in enumerate(alike) if len(set(part)) > 1]:
        details["split"] = split[0]
    return Note(
        flags,
        tuple(number_of(*part) % (1 << 16) for part in parts),
        max(note.logged for note in notes),
        details=details,
        parts=notes[:seats],
    )


class Format:
    def __init__(self, processes: int, *, is_indexed: bool) -> None:
        self.processes, self.draw_size = processes, 0 if is_indexed else 4
        fields = [("flags", "u1"), ("taken", "<u2", (processes,)), ("pace", "u1", (processes,))]
        self.head = np.dtype([*fields, ("digests", "<u2", (4,)), ("logged", "<u4")])

    def write(self, note: Note, of_checkpoints: bytes) -> bytes:
        head, draws, details = np.zeros((), self.head), b"", b""
        head["flags"] = note.flags | (Flag.HAS_DETAILS if note.details else 0)
        head["digests"], head["logged"] = note.digests, note.logged
        for rank, part in enumerate(note.parts or [note]):
            head["taken"][rank], head["pace"][rank] = part.taken, mark_of(part.seconds)
            own = np.zeros(part.taken if self.draw_size else 0, "<u4")
            if part.ended is not None and part.checksums is not None:
                own[:] = (part.checksums & CHECKSUM_BITS | part.ended * (1 << 31))[: len(own)]
            draws += own.tobytes()
        if note.details:
            text = json.dumps(note.details, separators=(",", ":")).encode()
            details = len(text).to_bytes(4, "little") + text
        return head.tobytes() + draws + details + of_checkpoints


class Played(NamedTuple):
    """Each has a value or a row for each seat that has played."""

    taken: Integers
    seconds: Any
    ended: Flags
    checksums: Integers


class Notes:
    """All the notes of a round, by column."""

    def __init__(self, form: Format, notes: Mapping[str, bytes]) -> None:
        sizes = form.head.itemsize, form.processes, form.draw_size
        heads, draws, self.of_checkpoints = _core.split_notes(notes, *sizes)
        self._form, shape = form, (len(notes), form.processes, -1 if draws else 0)
        draws_by_seat = np.frombuffer(draws, "<u4").reshape(shape)
        self._keep(list(notes), np.frombuffer(heads, form.head), draws_by_seat)
        self._details: dict[str, dict[str, Any]] = {}
        for name in self.having(Flag.HAS_DETAILS):
            rest = self.of_checkpoints[name]
            end = 4 + int.from_bytes(rest[:4], "little")
            self._details[name], self.of_checkpoints[name] = json.loads(rest[4:end]), rest[end:]

    @property
    def digests(self) -> Any:
        return np.ascontiguousarray(self._heads["digests"])

    @property
    def logged(self) -> int:
        return int(self._heads["logged"].max(initial=0))

    def having(self, flag: Flag) -> list[str]:
        has = self._flags.translate(_HAS[flag])
        if 1 not in has:
            return []
        return list(compress(self.names, has) if 0 in has else self.names)

    def taken(self) -> Integers:
        """For each seat that was heard."""
        return np.asarray(self._heads["taken"].reshape(-1), np.int64)

    def played(self) -> Played:
        heads, draws = self._heads[self._has_played], self._draws[self._has_played]
        taken, seconds = heads["taken"].reshape(-1), SECONDS[heads["pace"].reshape(-1)]
        draws = draws.reshape(len(taken), draws.shape[2]).astype(np.int64)
        return Played(taken.astype(np.int64), seconds, draws > CHECKSUM_BITS, draws & CHECKSUM_BITS)

    def by_seat(self, key: str) -> dict[str, Any]:
        return {
            seat_of(name, rank): report
            for rank in range(self._form.processes)
            for name, report in self.details(seat_of(key, rank)).items()
        }

    def details(self, key: str) -> dict[str, Any]:
        return {name: each[key] for name, each in self._details.items() if key in each}

    def ignore(self, workers: Iterable[str]) -> None:
        if ignored := set(workers):
            is_kept = [name not in ignored for name in self.names]
            self._keep(
                list(compress(self.names, is_kept)), self._heads[is_kept], self._draws[is_kept]
            )
            self._details = {k: v for k, v in self._details.items() if k not in ignored}

    def _keep(self, names: list[str], heads: Any, draws: Any) -> None:
        self.names, self._heads, self._draws = names, heads, draws
        self._flags = heads["flags"].tobytes()
        self._has_played = np.frombuffer(self._flags.translate(_HAS[Flag.PLAYED]), bool)
