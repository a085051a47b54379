"""A folder of checkpoints, as one process sees it. Every call here may block on the storage."""

import logging
import os
import secrets
import shlex
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace

import numpy as np

from ringsum.checkpoints import background, lease
from ringsum.checkpoints.errors import Damaged, InUse, Refused, Thinned
from ringsum.checkpoints.layout import File, Layout, digest_of
from ringsum.checkpoints.log import LOG, SURVIVORS, Checkpoint, Entry, Log, name_of, place_of
from ringsum.checkpoints.offers import Offer, Offers
from ringsum.checkpoints.state import State, Tensor
from ringsum.checkpoints.stock import Stock
from ringsum.core.buffers import Buffer
from ringsum.core.errors import SettingError
from ringsum.core.storage import Bucket, Storage, storage_at

logger = logging.getLogger("ringsum")

MARK = "_ringsum/README"
_MARK_TEXT = (
    b"The checkpoints beside this folder cannot be read without it, so copy it with them.\n"
)
"""That of 0.2.0 differs, which tells its folders from later ones."""
_READERS = 4


class Folder:
    """`location` is a path, or an object store's URL."""

    def __init__(self, location: str | os.PathLike[str], storage: Storage | None = None) -> None:
        self.location = os.fspath(location)
        try:
            self.storage = storage or storage_at(self.location)
        except SettingError as error:
            raise Refused(str(error)) from None
        self.log = Log(self.storage, self.location)
        self._offers = Offers(self.storage)

    def last(self) -> Entry:
        """What the folder holds, for every reader. It is not always stored in the log yet."""
        return self.with_offer(self.log.last())

    def with_offer(self, stored: Entry, *, at_a_glance: bool = False) -> Entry:
        """That entry, or the next if survivors have saved since."""
        offer = self._offers.latest(stored, at_a_glance=at_a_glance)
        return offer.entry_after(stored) if offer else stored

    def adopt(self, stored: Entry, last: Entry) -> None:
        """Stores what `with_offer` gave, for a claim or rollback that has passed all its checks."""
        if last.number > stored.number:
            if not self._offers.secure(Offer(last.run, last.kept[-1], last.files, last.identity)):
                raise self._lost_race()
            self.take(last)

    def checkpoints(self) -> list[Checkpoint]:
        """All that are kept, in the order of their saving."""
        return list(self.last().kept)

    def newest(self, tag: str | None = None) -> Checkpoint | None:
        """The one that a launch would resume from, or the newest with a tag."""
        return self.last().newest(tag)

    def find(self, which: int | str | None = None) -> Checkpoint:
        """By its step, tag or name, or else the newest. One that is set aside comes last."""
        self.check_log(stored := self.log.last())
        found = self._choose(self.with_offer(stored).kept, which)
        if found.is_set_aside and which in found.tags:
            logger.warning("%s is %s, which a rollback has set aside", which, found.name)
        return found

    def open(self, checkpoint: Checkpoint) -> tuple[Sequence[File], Layout]:
        files = self.entry_of(checkpoint, self.last()).files
        return files, Layout.from_index(bytes(self.read(checkpoint.name, files[0])))

    def load(self, checkpoint: Checkpoint, state: State) -> None:
        """Reads all of it into a state, which is of no use if this raises."""
        files, layout = self.open(checkpoint)
        buffers = layout.buffers_in(state)
        files = [file for file in files if layout.concerns(file.number, buffers)]
        self._fill(checkpoint, layout, files, buffers)
        state.loaded()

    def tensors(self, checkpoint: Checkpoint, prefix: str = "") -> tuple[bytes, list[Tensor]]:
        """Its header, and the tensors with a name that starts so. Their buffers are bytes."""
        files, layout = self.open(checkpoint)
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
        """Has the next launch resume from that checkpoint. Later ones are set aside, and kept.

        It also mends a backup whose log was copied earlier or later than its checkpoints.
        """
        self.check_free(stored := self.log.last())
        stock, last = Stock(self.storage, self.log), self.with_offer(stored)
        revived = [replace(each, tags=()) for each in stock.thinned_but_whole(stored)]
        if newest := last.newest():
            is_current = self.log.line_of(newest)
            revived = [replace(each, is_set_aside=not is_current(each)) for each in revived]
        known = sorted([*last.kept, *revived], key=lambda each: each.entry)
        target = self._choose(known, which)
        if str(which) == str(target.step):
            target = self._before_any_skip(target, known)
        entry = self.entry_of(target, last)
        background.for_each(lambda file: self.read(target.name, file), entry.files, _READERS)
        kept = self._as_of(entry, known)
        self.adopt(stored, last)
        # No later run may have the number of one whose saves are here.
        for _ in range(last.number, max(stock.highest_number, last.number + 1)):
            self.take(last := last.child("rollback", "", kept=kept, skip_batches=skip_batches))
        return next(each for each in kept if each.name == target.name)

    def entry_of(self, checkpoint: Checkpoint, last: Entry) -> Entry:
        """The one that confirmed it, in the history that leads to `last`."""
        with self._advising(checkpoint.name):
            try:
                entry = self.log.entry_of(checkpoint, last)
            except Damaged:
                if SURVIVORS in checkpoint.info and checkpoint not in last.kept:
                    raise self._thinned(checkpoint.name) from None  # It never had an entry.
                raise
            self.log.check_leads_to(entry, last)
        return entry

    def read(self, checkpoint: str, file: File) -> memoryview:
        """One file, which is sure to be as it was saved."""
        try:
            data, fault = self.storage.read(file.path(checkpoint)), "does not match its hash"
            if len(data) == file.size and digest_of([data]) == file.digest:
                return data
        except FileNotFoundError:
            fault, kept = "is missing", self.checkpoints()
            if kept and checkpoint not in (each.name for each in kept):
                raise self._thinned(checkpoint) from None
        with self._advising(checkpoint):
            where = f"{self.location}/{file.path(checkpoint)}"
            raise Damaged(f"the checkpoint is damaged: {where} {fault}. Restore that file")

    def mark(self) -> None:
        """Makes the folder, so that a job which is restarted before its first round finds one."""
        if self.storage.stat(MARK) is None:
            self.storage.create(MARK, _MARK_TEXT)

    def check_free(self, last: Entry) -> None:
        if lease.is_alive(self.storage, last.run):
            raise InUse(
                f"{self.location} is in use by a live run. Stop that job first, or give this one "
                "another folder"
            )

    def check_log(self, last: Entry) -> None:
        """The names of the saves can show that the log has lost its last entries."""
        if last.kind == "fork":
            raise Refused(
                f"a fork into {self.location} has not ended. If it has failed, run the same "
                "`ringsum fork` again"
            )
        highest = Stock(self.storage, self.log).highest_number
        if highest > last.number and not self.log.has(last.number + 1):
            with self._advising():
                raise Damaged(
                    f"entry {last.number + 1} is missing from {self.location}/{LOG}. Restore it "
                    "from a backup"
                )
        if not last.number and isinstance(bucket := storage_at(self.location), Bucket):
            self._check_not_misread(bucket.as_a_url())

    def name_unknown(self, number: int) -> None:
        """A save that a kill cut short looks like one that is newer than a restored log."""
        offered = {offer.checkpoint.name for offer in self._offers.listed()}  # A sweep takes those.
        others = Stock(self.storage, self.log).others(self.log.read(number))
        unlogged = (name for name, was in others if not was and name not in offered)
        if unknown := [name for name in unlogged if place_of(name)[0] < number]:
            logger.warning(
                "%s holds %d saves that its log does not confirm, and they stay: %s. If the job "
                "died in them, you may remove them. Otherwise %s is older than they are",
                *(self.location, len(unknown), ", ".join(unknown[:8]), LOG),
            )

    def take(self, entry: Entry) -> None:
        """Appends a claim or a rollback, after which no earlier run can confirm anything."""
        if self.log.append(entry).digest != entry.digest:
            raise self._lost_race()

    def _lost_race(self) -> InUse:
        return InUse(
            f"another run has just written to {self.location}, which is in use. Stop that job "
            "first, or give this one another folder"
        )

    def _thinned(self, checkpoint: str) -> Thinned:
        return Thinned(
            f"the job has saved again, and removed {checkpoint} from {self.location} while that "
            "was being read. Nothing is wrong with the folder, so try again"
        )

    def _choose(self, among: Sequence[Checkpoint], which: int | str | None) -> Checkpoint:
        for each in sorted(reversed(among), key=lambda each: each.is_set_aside):
            if which is None or str(which) in (str(each.step), each.name, *each.tags):
                return each
        if not among:
            self.check_log(self.log.last())
            raise Refused(f"{self.location} holds no checkpoint. Is it the job's folder?")
        known = ", ".join(" ".join([str(x.step), *(f"({t})" for t in x.tags)]) for x in among)
        raise Refused(f"{self.location} has no checkpoint {which}. It has steps {known}")

    def _before_any_skip(self, checkpoint: Checkpoint, known: Sequence[Checkpoint]) -> Checkpoint:
        """A run may save the step that it resumed from again, after it has passed over batches."""
        each = chosen = checkpoint
        with suppress(FileNotFoundError, Damaged):
            while True:
                claim = self.log.read(place_of(each.name)[0])
                if (before := claim.newest()) is None or before.step != each.step:
                    break
                each, chosen = before, before if claim.skip_batches else chosen
        if chosen.name not in (each.name for each in known):
            raise Refused(
                f"step {chosen.step} is kept only as it was after --skip-batches. To go on from "
                f"there, roll back to {checkpoint.name}"
            )
        return chosen

    def _as_of(self, entry: Entry, known: Sequence[Checkpoint]) -> list[Checkpoint]:
        """If the checkpoint that then had a tag has been thinned, no older one inherits it."""
        then = {each.name: each for each in entry.kept if not each.is_set_aside}
        holders = {tag: each for each in then.values() for tag in each.tags}
        names, is_in_line = {each.name for each in known}, self.log.line_of(entry.kept[-1])
        gone = {tag for tag, holder in holders.items() if holder.name not in names}
        for tag in sorted(gone):
            logger.warning("%s was then step %d, which is no longer kept", tag, holders[tag].step)
        return [
            replace(then[each.name], tags=tuple(sorted({*then[each.name].tags} - gone)))
            if each.name in then
            else replace(each, tags=(), is_set_aside=False)
            if is_in_line(each)
            else replace(each, is_set_aside=True)
            for each in known
        ]

    @contextmanager
    def _advising(self, damaged: str = "") -> Iterator[None]:
        try:
            yield
        except Damaged as error:
            advice = "give the job a new folder"
            if whole := self._newest_whole(damaged):
                command = shlex.join(["ringsum", "rollback", whole.name, self.location])
                advice = f"go on from step {whole.step} with `{command}`"
            raise Damaged(f"{error}, or {advice}") from None

    def _newest_whole(self, damaged: str) -> Checkpoint | None:
        """It prefers one from before the damage, and then one that is not set aside."""
        stock, last = Stock(self.storage, self.log), self.log.last()
        # A log that ends in a gap keeps nothing, though earlier entries have confirmed saves.
        is_in_line = self.log.line_of(newest) if (newest := last.newest()) else bool

        def merit(each: Checkpoint) -> tuple[bool, bool, int]:
            is_older = not damaged or place_of(each.name) < place_of(damaged)
            return is_older, is_in_line(each), each.entry

        for each in sorted([*last.kept, *stock.thinned_but_whole(last)], key=merit, reverse=True):
            with suppress(Damaged):
                if each.name != damaged and stock.has_all_files(each):
                    self.log.check_leads_to(self.log.entry_of(each), last)
                    return each
        return None

    def _check_not_misread(self, other: str | None) -> None:
        """0.2.0 dropped all after # or ? and decoded %, so its job may lie elsewhere."""
        if other is None:
            return
        with suppress(OSError):  # Our credentials need not reach that far.
            old = Folder(other)
            if old.log.has(1) and not (
                old.storage.stat(MARK) and old.storage.read(MARK) == _MARK_TEXT
            ):
                raise Refused(
                    f"ringsum 0.2.0 took {self.location} to mean {other}, where it has left a "
                    "job. To go on with that job, give that name. Otherwise choose another"
                )

    def _fill(
        self, checkpoint: Checkpoint, layout: Layout, files: Sequence[File], into: Sequence[Buffer]
    ) -> None:
        def fill(file: File) -> None:
            layout.scatter(file, 0, self.read(checkpoint.name, file), into)

        background.for_each(fill, files, _READERS)


def fork(source: Folder, which: str | None, target: Folder) -> Checkpoint:
    """Starts a new folder with a copy. One that is cut short bars launches, and can be redone."""
    found = source.find(which)
    saved = source.entry_of(found, source.last())
    if not (claim := target.log.last()).number:
        target.take(claim := claim.child("fork", secrets.token_hex(8)))
    elif claim.kind != "fork":
        raise Refused(f"{target.location} holds a job already. Give the fork a new folder")
    copy = Checkpoint(name_of(found.step, 1, 1), found.step, (), found.info, found.nbytes, 2, 1)

    def copy_file(file: File) -> None:
        if not target.storage.create(file.path(copy.name), source.read(found.name, file)):
            target.read(copy.name, file)

    background.for_each(copy_file, saved.files, _READERS)
    target.mark()
    target.take(claim.confirming(copy, saved.files, saved.identity))
    return copy
