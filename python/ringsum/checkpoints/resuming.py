"""A resume: each file is read by one member, and reaches the others in its notes."""

import struct
from collections.abc import Mapping, Sequence, Set
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any

from ringsum._core import NOTES_BYTES
from ringsum.checkpoints import chores
from ringsum.checkpoints.errors import Damaged, Unavailable
from ringsum.checkpoints.layout import File, Layout
from ringsum.checkpoints.log import Checkpoint
from ringsum.checkpoints.stage import LATE, News, Note, Stage, Start, half_say
from ringsum.core.state import Buffer

ROUND_BYTES = NOTES_BYTES // 2
_PART = struct.Struct("<Iq")  # A file's number, and an offset in it or one of these:
_DAMAGED, _UNREADABLE = -1, -2
_READ_AHEAD = 4
_WITNESSES = 3


@dataclass
class Loading(Stage):
    checkpoint: dict[str, Any]
    files: list[list[Any]]
    changed: list[str]
    skip_batches: int
    done: list[int]
    """How many bytes of each file have been passed round."""
    crew: list[str]
    copies: int = 1
    """How many members read each file. It grows when nothing arrives for too long."""
    failed: dict[str, int] = field(default_factory=dict)
    """The file that each of these members could not read."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._files = [File(*each) for each in self.files]
        self._reads: dict[int, futures.Future[memoryview]] = {}
        self._missed = [file for file in self._files if self.done[file.number]]
        """What had begun to go round when this member joined."""
        self._index = bytearray()
        self._target: tuple[Layout, Sequence[Buffer]] | None = None
        self._quota = 0

    def advance(self) -> None:
        able, sick = [n for n in self.crew if n not in self.failed], set(self.member.ledger.sick)
        readers = [name for name in able if name not in sick]
        readers = readers if len(readers) >= self.copies else able
        owed, ours = self._owed(), []
        if self.member.name in readers:
            place = readers.index(self.member.name)
            ours = [file for file in owed if (place - file.number) % len(readers) < self.copies]
        read, name = self.member.folder.read, self.checkpoint["name"]
        self._reads = {
            file.number: self._reads.get(file.number) or chores.start(read, name, file)
            for file in ours[:_READ_AHEAD]
        }
        is_open = self._is_whole(0)
        self._quota = ROUND_BYTES // min(len(readers), self.copies * (len(owed) if is_open else 1))

    def note(self) -> Note:
        flags = self.late_after(self.deadline * 2 ** (self.copies - 1))
        for number, read in self._reads.items():
            if not read.done() or (number and not self._is_whole(0)):
                continue
            if error := read.exception():
                kind = _DAMAGED if isinstance(error, Damaged) else _UNREADABLE
                return Note(flags, _PART.pack(number, kind) + str(error).encode(errors="replace"))
            at = self.done[number]
            return Note(flags, _PART.pack(number, at) + read.result()[at : at + self._quota])
        return Note(flags)

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage | None:
        self.crew = sorted(crew)
        for name, note in sorted(notes.items()):
            if note.body:
                (number, at), data = _PART.unpack_from(note.body), note.body[_PART.size :]
                if at < 0:
                    self._fail(name, number, at, bytes(data).decode())
                elif at == self.done[number]:
                    self._take(self._files[number], memoryview(data))
        if not self._owed():
            self._finish()
            checkpoint = Checkpoint(**self.checkpoint)
            news.started = Start(checkpoint, tuple(self.changed), self.skip_batches)
            return None
        if crew <= self.failed.keys():
            raise Unavailable(f"no worker can read the checkpoint: {self.member.ledger.trouble}")
        if self.rounds and half_say(LATE, notes, len(crew)):
            self.copies += 1
            self.reset_clock()
        return self

    def _owed(self) -> list[File]:
        return [file for file in self._files if self.done[file.number] < file.size]

    def _is_whole(self, number: int) -> bool:
        return self.done[number] == self._files[number].size

    def _fail(self, name: str, number: int, kind: int, message: str) -> None:
        """One member's word does not condemn a file, since its mount may be at fault."""
        self.failed[name] = number
        witnesses = list(self.failed.values()).count(number)
        if witnesses >= _WITNESSES or self.failed.keys() >= set(self.crew):
            if kind == _DAMAGED:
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
        for file in self._missed[1:]:
            layout.scatter(file, 0, self._fetch(file), buffers)
        self.member.state.loaded()

    def _fetch(self, file: File) -> memoryview:
        read = chores.start(self.member.folder.read, self.checkpoint["name"], file)
        try:
            return read.result(10 * self.deadline)
        except (OSError, Damaged, futures.TimeoutError) as error:
            raise Unavailable(
                f"{self.member.name} joined during a resume, and cannot read what it missed: "
                f"{error!r}. Restart it"
            ) from None
