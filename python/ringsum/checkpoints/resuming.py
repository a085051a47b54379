"""A resume: each file is read by one member, which says so, and then passes it round as rows."""

import json
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence, Set
from concurrent import futures
from dataclasses import dataclass, field
from itertools import cycle
from typing import Any

import numpy as np

from ringsum.checkpoints import background
from ringsum.checkpoints.errors import Damaged, Unavailable
from ringsum.checkpoints.layout import File, Layout, digest_of
from ringsum.checkpoints.log import Checkpoint
from ringsum.checkpoints.stage import News, Note, Stage, Start
from ringsum.core.buffers import Buffer
from ringsum.core.rows import Rows, most_rows

CARRIER = "~(checkpoint)"
"""The exact tensor whose rows are pieces of the files."""

_FEWEST_VALUES = 1 << 13
_ROW_BYTES = 16 << 10
_READ_AHEAD = 4
_FAR_HELPERS = 0.5, 0.75, 0.25, 0.875
"""How far round the crew each is from the reader."""
_SENDERS = 32
_WITNESSES = 3


def carrier_size(nbytes: int, summed: int) -> int:
    """About 1% of the ring's other values, since even an absent tensor's chunks travel.

    A larger carrier would add empty chunks to every step. With a smaller one, a resume would be
    spent on the gradients' empty chunks. Its rows hold a 32nd of the checkpoint or more.
    """
    return max(_FEWEST_VALUES, 1 << max(nbytes >> 11, summed >> 7).bit_length())


@dataclass
class Loading(Stage):
    checkpoint: dict[str, Any]
    files: list[list[Any]]
    changed: list[str]
    skip_batches: int
    accepted: list[str]
    done: list[int]
    """How many bytes of each file have been passed round."""
    crew: list[str]
    readers: list[str] = field(default_factory=list)
    """Of each file. It stays while that member is able, whoever else comes and goes."""
    failed: dict[str, int] = field(default_factory=dict)
    """The file that each of these members could not read."""
    plan: list[tuple[str, int, int]] = field(default_factory=list)
    """For the next round: who sends from which file, and how many bytes."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._files = [File(*each) for each in self.files]
        self._reads: dict[int, futures.Future[memoryview]] = {}
        self._choose_readers()
        self._held: Set[int] = frozenset()
        """The files that some member has read."""
        self._reach, self._busy_at = 1, time.monotonic()
        """It reads its own files, and then those of the `_reach - 1` members before it."""
        self._took: float | None = None
        """The longest that it has needed for a slice."""
        self._missed = [file for file in self._files if self.done[file.number]]
        """What had begun to go round when this member joined."""
        self._index = bytearray()
        self._target: tuple[Layout, Sequence[Buffer]] | None = None
        self.carried: object = None
        """The carrier's sum in the round that is being applied."""

    def advance(self) -> None:
        """No read is dropped before its file has gone round, since it would load the storage on."""
        owed, name = self._owed(), self.member.name
        places = {each: at for at, each in enumerate(self._able())}
        if not self.member.leads or name not in places:
            self._reads = {}
            return
        self._reads = {n: read for n, read in self._reads.items() if not self._is_whole(n)}

        def distance(file: File) -> int:
            return (places[name] - places[self.readers[file.number]]) % len(places)

        unread = [f for f in owed if f.number not in self._reads and f.number not in self._held]
        self._reach_further(distance(unread[0]) if unread else 0, len(places))
        for file in sorted((f for f in unread if distance(f) < self._reach), key=distance):
            is_blind = distance(file) and self._took is None
            # All other files wait for the index, so there is always room for that.
            if len(self._reads) < (1 if is_blind else _READ_AHEAD) or not file.number:
                self._reads[file.number] = background.start(self._read, file)

    def _reach_further(self, first: int, members: int) -> None:
        """Only an idle member does, so storage that is slow for all gets no more requests.

        One that has read no slice cannot tell slow from hung, and helps only its neighbour. All of
        a host may hang, so a few far from the reader of the `first` missing file later help too.
        """
        now = time.monotonic()
        if not all(read.done() for read in self._reads.values()):
            self._busy_at = now
        elif now - max(self._busy_at, self.since) > self.patience(self._took or 0.0):
            reach = 2 if self._took is None else self._reach + 1
            for turn, part in enumerate(_FAR_HELPERS):
                is_due = now - self.since > self.blind_patience * 2**turn
                reach = max(reach, first + 1) if is_due and first == int(members * part) else reach
            self._reach, self._busy_at = max(self._reach, reach), now

    def _able(self) -> list[str]:
        """Sick members help only if a well one would otherwise be alone."""
        able = [name for name in self.crew if name not in self.failed]
        sick = {*self.member.ledger.sick}
        return well if len(well := [name for name in able if name not in sick]) > 1 else able

    def _choose_readers(self) -> None:
        """Each file that lacks one goes to the next of the members with the least to read."""
        able, owed = {*self._able()}, [file.number for file in self._owed()]
        self.readers = self.readers or [""] * len(self._files)
        load = Counter(self.readers[number] for number in owed)
        well = sorted(able - {*self.member.ledger.sick} or able, key=lambda it: (load[it], it))
        orphans = (number for number in owed if self.readers[number] not in able)
        for number, name in zip(orphans, cycle(well), strict=False):
            self.readers[number] = name

    def parts(self) -> dict[str, Any]:
        if not (ours := list(self._ours())):
            return {}
        numbers = np.concatenate([place for _, place, _ in ours])
        values = np.zeros((len(numbers), _ROW_BYTES), np.uint8)
        for _, place, data in ours:
            _bytes_at(place, Rows(numbers, values))[: len(data)] = data
        return {CARRIER: Rows(numbers, values)}

    def note(self) -> Note:
        """The files that this member has read, a hash of each part that it sends, and a failure."""
        errors = {number: read.exception() for number, read in self._reads.items() if read.done()}
        held = [number for number, error in errors.items() if not error]
        sent = [(number, digest_of([data])) for number, _, data in self._ours()]
        failed = [(n, isinstance(e, Damaged), f"{e!s:.1000}") for n, e in errors.items() if e]
        body = json.dumps([held, sent, failed[:1]]).encode() if errors else b""
        return Note(0, body)

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage | None:
        self.crew, rows, self.carried = sorted(crew), self.carried, None
        said = {name: json.loads(bytes(body)) for name, (_, body) in sorted(notes.items()) if body}
        for name, number, length, place in self._planned():
            if isinstance(rows, Rows) and name in said and (not number or self._is_whole(0)):
                data = _bytes_at(place, rows)[:length]
                if [number, digest_of([data])] in said[name][1]:
                    self._take(self._files[number], data)
        for name, (_, _, failed) in said.items():
            if failed:
                self._fail(name, *failed[0])
        holders = {number: name for name, (held, _, _) in said.items() for number in held}
        self._make_plan(holders)
        self._held = holders.keys()
        if not self._owed():
            self._finish()
            if (member := self.member).name == member.well_first(crew)[0]:
                member.tidy(member.retention.sweep, member.ledger.claim, member.run)
            checkpoint = Checkpoint(**self.checkpoint)
            news.started = Start(
                checkpoint, tuple(self.changed), self.skip_batches, tuple(self.accepted)
            )
            return None
        if crew <= self.failed.keys():
            raise Unavailable(f"no worker can read the checkpoint: {self.member.ledger.trouble}")
        self._choose_readers()
        return self

    def _make_plan(self, holders: Mapping[int, str]) -> None:
        """Several members send, so that no one link or core holds a round up."""
        self.plan, room = [], most_rows(self.member.carrier_size, _ROW_BYTES // 4)
        firsts: dict[str, File] = {}
        for file in self._owed() if self._is_whole(0) else self._files[:1]:
            if file.number in holders and len(firsts) < min(room, _SENDERS):
                firsts.setdefault(holders[file.number], file)
        for at, (name, file) in enumerate(firsts.items()):
            length = min(
                file.size - self.done[file.number], room // (len(firsts) - at) * _ROW_BYTES
            )
            self.plan.append((name, file.number, length))
            room -= -(-length // _ROW_BYTES)

    def _planned(self) -> Iterator[tuple[str, int, int, range]]:
        """Each part of the plan, with its rows."""
        at = 0
        for name, number, length in self.plan:
            yield name, number, length, range(at, at := at + -(-length // _ROW_BYTES))

    def _ours(self) -> Iterator[tuple[int, range, memoryview]]:
        for name, number, length, place in self._planned():
            read = self._reads.get(number)
            if name == self.member.name and read and read.done() and not read.exception():
                yield number, place, read.result()[self.done[number] :][:length]

    def _owed(self) -> list[File]:
        return [file for file in self._files if self.done[file.number] < file.size]

    def _is_whole(self, number: int) -> bool:
        return self.done[number] == self._files[number].size

    def _fail(self, name: str, number: int, is_damaged: bool, message: str) -> None:
        """One member's word does not condemn a file, since its mount may be at fault."""
        self.failed[name] = number
        witnesses = list(self.failed.values()).count(number)
        if witnesses >= _WITNESSES or self.failed.keys() >= set(self.crew):
            if is_damaged:
                raise Damaged(message)
            raise Unavailable(f"{name} and others cannot read the checkpoint: {message}")
        self.member.mark_sick(name, message)

    def _take(self, file: File, data: memoryview) -> None:
        if file.number:
            layout, buffers = self._prepared()
            layout.scatter(file, self.done[file.number], data, buffers)
        else:
            self._index += data
        self.done[file.number] += len(data)
        self.member.note_progress()
        self.reset_clock()

    def _prepared(self) -> tuple[Layout, Sequence[Buffer]]:
        if self._target is None:
            index = self._fetch(self._files[0]) if self._missed else self._index
            layout = Layout.from_index(bytes(index))
            self._target = layout, layout.buffers_in(self.member.state)
        return self._target

    def _finish(self) -> None:
        layout, buffers = self._prepared()
        for file in self._missed:
            if layout.concerns(file.number, buffers):
                layout.scatter(file, 0, self._fetch(file), buffers)
        self.member.state.loaded()

    def _read(self, file: File) -> memoryview:
        member, began = self.member, time.monotonic()
        data = member.patiently(member.folder.read, self.checkpoint["name"], file)
        if file.number:
            self._took = max(self._took or 0.0, time.monotonic() - began)
        return data

    def _fetch(self, file: File) -> memoryview:
        try:
            return background.start(self._read, file).result(self.member.overdue)
        except (OSError, Damaged, futures.TimeoutError) as error:
            raise Unavailable(
                f"{self.member.name} joined during a resume, and cannot read what it missed: "
                f"{error!r}. Restart it"
            ) from None


def _bytes_at(place: range, rows: Rows) -> memoryview:
    """Of those among `rows` that have these numbers."""
    first, last = np.searchsorted(rows.numbers, [place.start, place.stop])
    return rows.values[first:last].reshape(-1).view(np.uint8).data
