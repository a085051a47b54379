"""What a worker tells the others in a round.

1 byte    flags
8         four digests of its state
4         the round up to which it has written the log
1 or more for each process: its time for a batch
0 or more for a stream, a bit for each micro-batch: it was the last of its shard
0 or more for a stream, 4 bytes for each micro-batch: its shard's checksum so far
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
from typing import Any

import numpy as np

from ringsum import _core
from ringsum.job.data import BatchId
from ringsum.job.ledger import Flags, seat_of
from ringsum.job.seeds import Integers, number_of

_BY_SEAT = "failed", "draws", "slow"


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
    paces: list[int] = field(default_factory=lambda: [0])


def joined(notes: Sequence[Note], draws: int, *, is_sharded: bool) -> Note:
    """A replica's note, from its processes'. It plays only if none of them has given up."""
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
    nothing = np.zeros(draws, np.int64)
    return Note(
        flags,
        tuple(number_of(*part) % (1 << 16) for part in parts),
        max(note.logged for note in notes),
        np.concatenate([nothing if n.ended is None else n.ended for n in notes]).astype(bool),
        np.concatenate([nothing if n.checksums is None else n.checksums for n in notes]),
        details,
        paces=[note.paces[0] for note in notes],
    )


class Format:
    def __init__(self, draws: int, processes: int = 1) -> None:
        self.draws, self.processes = draws, processes
        self._bits = bits = draws * processes
        fields = [("flags", "u1"), ("digests", "<u2", (4,)), ("logged", "<u4")]
        fields += [("paces", "u1", (processes,))]
        fields += [("ended", "u1", (-(-bits // 8),)), ("checksums", "<u4", (bits,))]
        self.head = np.dtype(fields)

    def write(self, note: Note, of_checkpoints: bytes) -> bytes:
        head, details = np.zeros((), self.head), b""
        head["flags"] = note.flags | (Flag.HAS_DETAILS if note.details else 0)
        head["digests"], head["logged"], head["paces"] = note.digests, note.logged, note.paces
        if note.ended is not None:
            head["ended"] = np.packbits(note.ended[: self._bits])
        if note.checksums is not None:
            head["checksums"] = note.checksums[: self._bits]
        if note.details:
            text = json.dumps(note.details, separators=(",", ":")).encode()
            details = len(text).to_bytes(4, "little") + text
        return head.tobytes() + details + of_checkpoints


class Notes:
    """All the notes of a round, by column."""

    def __init__(self, form: Format, notes: Mapping[str, bytes]) -> None:
        heads, self.of_checkpoints = _core.split_notes(notes, form.head.itemsize)
        self._form = form
        self._keep(list(notes), np.frombuffer(heads, form.head))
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

    def ended(self) -> Flags:
        """A row for each seat that has played."""
        packed, bits = self._played["ended"], self._form.draws
        unpacked = np.unpackbits(packed, axis=1).view(bool)[:, : bits * self._form.processes]
        return unpacked.reshape(len(packed) * self._form.processes, bits)

    def checksums(self) -> Integers:
        """A row for each seat that has played."""
        rows: Integers = self._played["checksums"].astype(np.int64)
        return rows.reshape(len(rows) * self._form.processes, self._form.draws)

    def paces(self) -> Integers:
        """One for each seat that has played."""
        return np.asarray(self._played["paces"].reshape(-1))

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
            self._keep(list(compress(self.names, is_kept)), self._heads[is_kept])
            self._details = {k: v for k, v in self._details.items() if k not in ignored}

    def _keep(self, names: list[str], heads: Any) -> None:
        self.names, self._heads, self._flags = names, heads, heads["flags"].tobytes()
        has = self._flags.translate(_HAS[Flag.PLAYED])
        self._played = heads.compress(np.frombuffer(has, bool)) if 0 in has else heads
