"""A resume: each file is read by one member, which says so, and then passes it round as rows."""

import json
from collections.abc import Iterator, Mapping, Sequence, Set
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from ringsum.checkpoints import background
from ringsum.checkpoints.errors import Damaged, Unavailable
from ringsum.checkpoints.layout import File, Layout, digest_of
from ringsum.checkpoints.log import Checkpoint
from ringsum.checkpoints.stage import LATE, News, Note, Stage, Start, half_say
from ringsum.core.buffers import Buffer
from ringsum.core.rows import Rows, most_rows

CARRIER = "~(checkpoint)"
"""The exact tensor whose rows are pieces of the files."""

_FEWEST_VALUES = 1 << 13
_ROW_BYTES = 16 << 10
_READ_AHEAD = 4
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
    copies: int = 1
    """How many members read each file. It grows when nothing arrives for too long."""
    failed: dict[str, int] = field(default_factory=dict)
    """The file that each of these members could not read."""
    plan: list[tuple[str, int, int]] = field(default_factory=list)
    """For the next round: who sends from which file, and how many bytes."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._files = [File(*each) for each in self.files]
        self._reads: dict[int, futures.Future[memoryview]] = {}
        self._missed = [file for file in self._files if self.done[file.number]]
        """What had begun to go round when this member joined."""
        self._index = bytearray()
        self._target: tuple[Layout, Sequence[Buffer]] | None = None
        self.carried: object = None
        """The carrier's sum in the round that is being applied."""

    def advance(self) -> None:
        able, sick = [n for n in self.crew if n not in self.failed], set(self.member.ledger.sick)
        readers = [name for name in able if name not in sick]
        readers = readers if len(readers) >= self.copies else able
        owed, ours = self._owed(), []
        if self.member.leads and self.member.name in readers:
            place = readers.index(self.member.name)
            ours = [file for file in owed if (place - file.number) % len(readers) < self.copies]
        self._reads = {
            file.number: self._reads.get(file.number) or self._read(file)
            for file in ours[:_READ_AHEAD]
        }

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
        return Note(self.late_after(self.deadline * 2 ** (self.copies - 1)), body)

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
        self._make_plan({number: name for name, (held, _, _) in said.items() for number in held})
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
        if self.rounds and half_say(LATE, notes, len(crew)):
            self.copies += 1
            self.reset_clock()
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
        self.member.waited = 0.0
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

    def _read(self, file: File) -> futures.Future[memoryview]:
        member = self.member
        return background.start(member.patiently, member.folder.read, self.checkpoint["name"], file)

    def _fetch(self, file: File) -> memoryview:
        try:
            return self._read(file).result(10 * self.deadline)
        except (OSError, Damaged, futures.TimeoutError) as error:
            raise Unavailable(
                f"{self.member.name} joined during a resume, and cannot read what it missed: "
                f"{error!r}. Restart it"
            ) from None


def _bytes_at(place: range, rows: Rows) -> memoryview:
    """Of those among `rows` that have these numbers."""
    first, last = np.searchsorted(rows.numbers, [place.start, place.stop])
    return rows.values[first:last].reshape(-1).view(np.uint8).data
