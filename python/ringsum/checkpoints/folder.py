"""A folder of checkpoints, as one process sees it. Every call here may block on the storage."""

import os
import re
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from ringsum.checkpoints import background, lease
from ringsum.checkpoints.errors import Damaged, InUse, Refused
from ringsum.checkpoints.layout import File, Layout, digest_of
from ringsum.checkpoints.log import LOG, Checkpoint, Entry, Log
from ringsum.checkpoints.state import State, Tensor
from ringsum.core.buffers import Buffer
from ringsum.core.errors import SettingError
from ringsum.core.storage import Storage, storage_at

_NAME = re.compile(r"step-\d{8,}-run-(\d+)-save-(\d+)")
_READERS = 4


def name_of(step: int, claim: int, serial: int) -> str:
    return f"step-{step:08}-run-{claim}-save-{serial}"


class Folder:
    """`location` is a path, or an object store's URL."""

    def __init__(self, location: str | os.PathLike[str], storage: Storage | None = None) -> None:
        self.location = os.fspath(location)
        try:
            self.storage = storage or storage_at(self.location)
        except SettingError as error:
            raise Refused(str(error)) from None
        self.log = Log(self.storage, self.location)

    def checkpoints(self) -> list[Checkpoint]:
        """All that are kept, in the order of their saving."""
        return list(self.log.last().kept)

    def newest(self, tag: str | None = None) -> Checkpoint | None:
        """The one that a launch would resume from, or the newest with a tag."""
        return self.log.last().newest(tag)

    def find(self, which: int | str | None = None) -> Checkpoint:
        """By its step, tag or name, or else the newest. One that is set aside comes last."""
        self.check_log(last := self.log.last())
        for each in sorted(reversed(last.kept), key=lambda each: each.is_set_aside):
            if which is None or str(which) in (str(each.step), each.name, *each.tags):
                return each
        if not last.kept:
            raise Refused(f"{self.location} holds no checkpoint")
        known = ", ".join(" ".join([str(each.step), *each.tags]) for each in last.kept)
        raise Refused(f"{self.location} has no checkpoint {which}. It has steps {known}")

    def load(self, checkpoint: Checkpoint, state: State) -> None:
        """Reads all of it into a state, which is of no use if this raises."""
        files, layout = self._open(checkpoint)
        buffers = layout.buffers_in(state)
        files = [file for file in files if layout.concerns(file.number, buffers)]
        self._fill(checkpoint, layout, files, buffers)
        state.loaded()

    def tensors(self, checkpoint: Checkpoint, prefix: str = "") -> tuple[bytes, list[Tensor]]:
        """Its header, and the tensors with a name that starts so. Their buffers are bytes."""
        files, layout = self._open(checkpoint)
        wanted = {
            at: spec
            for at, spec in enumerate(layout.specs)
            if any(name.startswith(prefix) for name in (spec.name, *spec.aliases))
        }
        buffers = [np.empty(spec.nbytes, np.uint8) for spec in layout.specs]
        files = [f for f in files if any(p.tensor in wanted for p in layout.pieces[f.number])]
        self._fill(checkpoint, layout, files, buffers)
        return layout.header, [
            Tensor(s.name, s.dtype, tuple(s.shape), buffers[at], s.is_weight, tuple(s.aliases))
            for at, s in wanted.items()
        ]

    def rollback(self, which: int | str, skip_batches: int = 0) -> Checkpoint:
        """Has the next launch resume from that checkpoint. Later ones are set aside, and kept."""
        last, target = self.log.last(), self.find(which)
        self.check_free(last)
        entry = self.log.read(target.entry)
        background.for_each(lambda file: self.read(target.name, file), entry.files, _READERS)
        line = {each.name for each in entry.kept if not each.is_set_aside}
        kept = [replace(each, is_set_aside=each.name not in line) for each in last.kept]
        self.take(last.child("rollback", "", kept=kept, skip_batches=skip_batches))
        return replace(target, is_set_aside=False)

    def read(self, checkpoint: str, file: File) -> memoryview:
        """One file, which is sure to be as it was saved."""
        try:
            data, fault = self.storage.read(file.path(checkpoint)), "does not match its hash"
            if len(data) == file.size and digest_of([data]) == file.digest:
                return data
        except FileNotFoundError:
            fault = "is missing"
        raise Damaged(
            f"the checkpoint is damaged: {self.location}/{file.path(checkpoint)} {fault}. Restore "
            f"that file, or go back to an older one with `ringsum rollback STEP {self.location}`"
        )

    def check_free(self, last: Entry) -> None:
        if lease.is_alive(self.storage, last.run):
            raise InUse(
                f"{self.location} is in use by a live run. Stop that job first, or give this one "
                "another folder"
            )

    def check_log(self, last: Entry) -> None:
        """A listing never chooses an entry, but it can show that some have been removed."""
        stems = (name.removesuffix(".json") for name in self.storage.children(LOG))
        numbers = [int(stem) for stem in stems if stem.isdigit()]
        numbers += [claim for claim, _ in self._saves().values()]
        if max(numbers, default=0) > last.number and not self.log.has(last.number + 1):
            raise Damaged(
                f"entry {last.number + 1} is missing from {self.location}/{LOG}. Restore it from "
                "a backup, or give the job a new folder"
            )

    def take(self, entry: Entry) -> None:
        """Appends a claim or a rollback, after which no earlier run can confirm anything."""
        if self.log.append(entry).digest != entry.digest:
            raise InUse(
                f"another run has just written to {self.location}, which is in use. Stop that job "
                "first, or give this one another folder"
            )

    def sweep(self, number: int) -> None:
        """Removes the saves from before that entry which it does not keep. No later one can."""
        entry = self.log.read(number)
        kept, saves = {each.name for each in entry.kept}, self._saves()
        now = saves.get(entry.kept[-1].name, (0, 0)) if entry.serial else (entry.number, 0)
        for name, place in saves.items():
            if place < now and name not in kept:
                self.storage.remove_folder(name)

    def _saves(self) -> dict[str, tuple[int, int]]:
        matches = filter(None, map(_NAME.fullmatch, self.storage.children("")))
        return {match[0]: (int(match[1]), int(match[2])) for match in matches}

    def _open(self, checkpoint: Checkpoint) -> tuple[Sequence[File], Layout]:
        files = self.log.read(checkpoint.entry).files
        return files, Layout.from_index(bytes(self.read(checkpoint.name, files[0])))

    def _fill(
        self, checkpoint: Checkpoint, layout: Layout, files: Sequence[File], into: Sequence[Buffer]
    ) -> None:
        def fill(file: File) -> None:
            layout.scatter(file, 0, self.read(checkpoint.name, file), into)

        background.for_each(fill, files, _READERS)
