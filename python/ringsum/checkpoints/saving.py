"""A save: members write their shares and check each other's, and then two confirm it in the log."""

import logging
import time
from collections import Counter
from collections.abc import Mapping, Set
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from functools import reduce
from itertools import chain
from operator import and_, or_
from typing import Any

from ringsum.checkpoints import background
from ringsum.checkpoints.errors import Diverged, InUse, NotFinite
from ringsum.checkpoints.layout import File, digest_of
from ringsum.checkpoints.log import Checkpoint, thinned
from ringsum.checkpoints.snapshot import Snapshot
from ringsum.checkpoints.stage import (
    LATE,
    NOT_FINITE,
    NOT_SPARED,
    NOT_WRITTEN,
    SPARED,
    WROTE,
    Member,
    News,
    Note,
    Overtaken,
    Poll,
    Stage,
    Unseen,
    half_say,
    peers_say_late,
)

logger = logging.getLogger("ringsum")

_DIGEST_BYTES = 8
_LOOKERS = 32
_SPLIT = "ff" * _DIGEST_BYTES
"""In place of a hash, from a replica whose processes differ. It never makes a majority."""


@dataclass
class Writing(Stage):
    """Share `j` is written by `writers[j]`. Its spare, half way round, sees to it afterwards."""

    save: dict[str, Any]
    """The checkpoint's name, step, tags and info."""
    writers: list[str]
    is_at_rest: bool
    """No member works while it hashes, so a difference is one of their states."""
    digests: dict[str, str] = field(default_factory=dict)
    """Of each member's whole state. Empty for one that has joined since, and so has none."""
    agreed: str = ""
    named: list[str] = field(default_factory=list)
    wrote: dict[str, bool] = field(default_factory=dict)
    spared: dict[str, bool] = field(default_factory=dict)
    lateness: int = 0
    """After one deadline spares stop waiting for writers, and after two the save is given up."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._own: Future[float] | None = None
        self._spare: Future[float] | None = None

    def take_snapshot(self, *, wait: bool) -> None:
        member, shares = self.member, {*self._shares()}
        member.files = []
        member.snapshot = Snapshot(
            member.state, len(self.writers), shares, member.replica, member.pool, wait=wait
        )

    def advance(self) -> None:
        if not (snapshot := self.member.snapshot) or not (shares := self._shares()):
            return
        self._own = self._own or background.start(self._store, snapshot, shares[0])
        if not self._spare and (self.lateness or self.writers[shares[1]] in self.wrote):
            self._spare = background.start(self._store, snapshot, shares[1])

    def note(self) -> Note:
        member, note = self.member, self._own_note()
        files = member.snapshot.files if member.snapshot and note.body else []
        if member.replica:
            return member.replica.call("a save's note", self._joined, (note, files))
        member.files = files
        return note

    def _joined(self, parts: list[tuple[Note, list[File]]]) -> Note:
        """A replica has done what all its processes have, and has failed where any has."""
        notes = [note for note, _ in parts]
        if silent := [note for note in notes if not note.body]:
            return max(silent)
        self.member.files = files = sorted({file for _, own in parts for file in own})
        flags = reduce(and_, (note.flags for note in notes))
        flags |= reduce(or_, (note.flags for note in notes)) & ~(WROTE | SPARED | LATE)
        worst = max(notes, key=lambda note: (note.flags & NOT_FINITE, len(note.body)))
        return Note(flags, bytes.fromhex(_digest_of_all(files)) + bytes(worst.body[_DIGEST_BYTES:]))

    def _own_note(self) -> Note:
        if not (snapshot := self.member.snapshot):
            return Note(NOT_WRITTEN | NOT_SPARED | self._late_without_a_share())
        if not snapshot.digest.done():
            return Note()
        if snapshot.is_spoilt:
            return Note(NOT_WRITTEN | NOT_SPARED | self._late_without_a_share())
        flags, body = 0, bytes.fromhex(snapshot.digest.result())
        for future, good, bad in (self._own, WROTE, NOT_WRITTEN), (self._spare, SPARED, NOT_SPARED):
            if future and future.done():
                flags |= bad if (error := future.exception()) else good
                if error and not flags & NOT_FINITE:
                    flags |= NOT_FINITE * isinstance(error, NotFinite)
                    body = body[:_DIGEST_BYTES] + f"{error!s:.500}".encode(errors="replace")
        if self._own and flags & WROTE:
            flags |= self.late_after(self.patience(self._own.result()))
        elif not self._own and self.member.name not in self.member.ledger.sick:
            flags |= self._late_without_a_share()
        return Note(flags, body)

    def _late_without_a_share(self) -> int:
        return self.late_after(self.blind_patience if self.agreed else self.deadline)

    def _is_late(self, notes: Mapping[str, Note], crew: Set[str]) -> bool:
        well = crew - {*self.member.ledger.sick}
        if not self.agreed:  # A hash needs no storage, so any member can judge that.
            return half_say(LATE, notes, len(well))
        failed = {name for name, note in notes.items() if note.flags & NOT_WRITTEN}
        return peers_say_late(notes, (well & {*self.writers}) - failed)

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage | None:
        self._hear(notes, crew)
        if self._is_late(notes, crew):
            self.lateness += 1
            self.reset_clock()
        self._compare(crew, news)
        if not self.agreed:
            is_hopeless = self.lateness > 1 or crew <= self.digests.keys()
            reason = "too few of its workers are left, or have the same hashes"
            return self._give_up(reason, crew) if is_hopeless else self
        good = {name for name, digest in self.digests.items() if digest == self.agreed}
        for name in sorted(name for name, note in notes.items() if note.flags & NOT_FINITE):
            if name in good:
                raise NotFinite(
                    f"step {self.save['step']} is not saved, since {_reason(notes[name])}. "
                    "Earlier checkpoints are as they were; `ringsum rollback` chooses among them"
                )
        is_whole, half = True, len(self.writers) // 2
        spares = self.writers[half:] + self.writers[:half]
        for writer, spare in zip(self.writers, spares, strict=True):
            if spare in good and self.spared.get(spare):
                continue
            if writer in good and self.wrote.get(writer):
                is_whole &= spare in self.spared or self.lateness > 0
            elif self.lateness > 1 or (writer in self.wrote and spare in self.spared):
                return self._give_up(f"neither {writer} nor its spare {spare} wrote a slice", crew)
            else:
                is_whole = False
        if not is_whole:
            return self
        self._blame_the_silent()
        self.member.is_as_saved = self._own_digest() == self.agreed
        return Confirming(self.member, self.member.well_first(good & crew), self.save)

    def _own_digest(self) -> str:
        """A late member may have sent no note of it. A sharded process has only its own files."""
        files: list[File] = []
        if snapshot := self.member.snapshot:
            snapshot.digest.result()
            files = snapshot.files
        if replica := self.member.replica:
            files = replica.call("a save's files", lambda parts: sorted({*chain(*parts)}), files)
        return _digest_of_all(files) if files else ""

    def _shares(self) -> tuple[int, ...]:
        """This member's own, and the one whose spare it is."""
        if self.member.name not in self.writers:
            return ()
        place, count = self.writers.index(self.member.name), len(self.writers)
        return place, (place - count // 2) % count

    def _store(self, snapshot: Snapshot, share: int) -> float:
        member, writer, began = self.member, self.writers[share], time.monotonic()
        is_said_written = self.wrote.get(writer) and not self.named
        if snapshot.store(member.folder.storage, self.save["name"], share) and is_said_written:
            logger.warning(
                "%s did not find what %s wrote in %s, and has written it again. One of their "
                "mounts may be stale",
                *(member.name, writer, member.folder.location),
            )
        return time.monotonic() - began

    def _hear(self, notes: Mapping[str, Note], crew: Set[str]) -> None:
        for name, note in sorted(notes.items()):
            flags, body = note
            if name not in self.digests and (body or flags & NOT_WRITTEN):
                self.digests[name] = body[:_DIGEST_BYTES].hex()
            if flags & (WROTE | NOT_WRITTEN) and not self.wrote.get(name):
                self.wrote[name] = bool(flags & WROTE)
            if flags & (SPARED | NOT_SPARED) and not self.spared.get(name):
                self.spared[name] = bool(flags & SPARED)
            if len(body) > _DIGEST_BYTES and not flags & NOT_FINITE:
                self.member.mark_sick(name, _reason(note))
        for name in self.writers:
            if name not in crew:
                self.wrote.setdefault(name, False)
                self.spared.setdefault(name, False)

    def _compare(self, crew: Set[str], news: News) -> None:
        votes = Counter(filter(None, self.digests.values()))
        self.member.ledger.has_disagreed |= len(votes) > 1 or _SPLIT in votes
        if not self.agreed:
            digest, count = votes.most_common(1)[0] if votes else ("", 0)
            voters = votes.total() + len(crew - self.digests.keys())
            if 2 * count > voters and count >= min(2, len(crew)) and digest != _SPLIT:
                self.agreed = digest
            elif self.is_at_rest and all(map(self.digests.get, crew)):
                how = f"{voters} workers hold {len(votes)} different states"
                how = "a replica's processes hold different states" if _SPLIT in votes else how
                raise Diverged(
                    f"at step {self.save['step']}, {how}, and none has a majority, so nothing is "
                    "saved. Something changes the state by what only one worker knows, such as "
                    "its batch, its rank or a clock"
                )
        if self.agreed:
            odd = [name for name, digest in self.digests.items() if digest not in ("", self.agreed)]
            news.differing, self.named = tuple(sorted({*odd} - {*self.named})), odd

    def _blame_the_silent(self) -> None:
        for name in self.writers if self.lateness else ():
            if name not in self.wrote:
                self.member.mark_sick(name, "it has not written its slice in time")

    def _give_up(self, reason: str, crew: Set[str]) -> Stage:
        member = self.member
        self._blame_the_silent()
        # Or failed saves would fill the disk. One also sees to the shares of those that died.
        is_first, shares = member.name == member.well_first(crew)[0], self._shares()
        files = [f for f in member.files if is_first or f.number % len(self.writers) in shares]
        if files and member.snapshot:
            member.tidy(member.retention.discard, self.save["name"], files, member.run)
        if is_first:
            member.tidy(member.retention.drop_offers, member.run, member.ledger.rounds)
        return _try_again(member, self.save, reason)


@dataclass
class Confirming(Poll):
    """Whoever confirms a save writes the same entry, so any number may try."""

    save: dict[str, Any]
    is_patient = False  # The whole save is made again.

    def __post_init__(self) -> None:
        super().__post_init__()
        member = self.member
        self._files = member.files if member.snapshot else []
        self._last, self._serial = member.ledger.last, member.ledger.serial
        member.drop_snapshot()

    def perform(self) -> tuple[int, int, int, int]:
        member, log = self.member, self.member.folder.log
        if not self._files:
            raise Unseen("it has been restarted since this save began")
        if not log.has(self._last):
            kind = Unseen if log.has(1) else OSError
            raise kind(f"it does not see entry {self._last} of the log")
        background.for_each(self._look_for, self._files, _LOOKERS)
        ours = Checkpoint(**self.save, nbytes=sum(file.size for file in self._files))
        last = log.read(self._last)
        # An earlier save of this run may reach the log after it was given up. Ours then follows it.
        while last.run == member.run and last.serial < self._serial:
            entry = last.confirming(ours, self._files, member.identity)
            kept = thinned(entry.kept, member.keep, member.keep_older)
            last = log.append(replace(entry, kept=kept))
        if last.run != member.run:
            raise InUse(
                f"another launch or a rollback has taken over {member.folder.location}, so this "
                f"run ends, and its step {ours.step} is not saved. It has removed nothing"
            )
        if not last.confirms(ours.name) or last.files != self._files:
            # A launch may have died between adopting a survivors' save and making its claim.
            raise Overtaken(f"{last.kept[-1].name} has taken its place in the log")
        seconds = round(time.time() - member.ledger.saved_at)
        return ours.nbytes, last.number, last.kept[-1].ordinal, seconds

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage | None:
        member, ledger = self.member, self.member.ledger
        is_over = self.hear_pairs(notes, crew)
        if isinstance(refusal := self.refusal(), InUse):
            raise refusal
        if not is_over:
            return self
        if not self.answers:
            taken = (text for kind, text in self.errors.values() if kind == Overtaken.__name__)
            return _try_again(member, self.save, next(taken, "no worker could confirm it"))
        if len(self.answers) == 1 and self._has_doubter(crew):
            return _try_again(member, self.save, f"only {min(self.answers)} could confirm it")
        # A stale mount may have entries of its own, which nobody else can read.
        nbytes, entry, ordinal, seconds = min(self.answers.values())
        ledger.saved_at += seconds
        news.confirmed = Checkpoint(**self.save, nbytes=nbytes, entry=entry, ordinal=ordinal)
        ledger.last, ledger.failures, ledger.trouble = entry, 0, ""
        if member.name in self.answers:
            member.tidy(member.retention.sweep, entry, member.run)
        return None

    def _has_doubter(self, crew: Set[str]) -> bool:
        """One member's word is enough only if every other one's mount has failed or hangs."""
        kinds = [kind for kind, _ in self.errors.values()]
        return Unseen.__name__ in kinds or not crew <= {*self.candidates[: self.asked]}

    def _look_for(self, file: File) -> None:
        stat = self.member.folder.storage.stat(path := file.path(self.save["name"]))
        self.answered_at = time.monotonic()
        if stat is None or stat.size != file.size:
            raise Unseen(f"it does not see all of {path}")


@dataclass
class Resting(Stage):
    """The pause before a failed save is tried again. It grows with each failure."""

    def note(self) -> Note:
        return Note(self.late_after(self.deadline / 10 * (self.member.ledger.failures > 1)))

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage | None:
        return None if half_say(LATE, notes, len(notes)) else self


def _try_again(member: Member, save: Mapping[str, Any], reason: str) -> Stage:
    ledger = member.ledger
    ledger.wanted = sorted({*(ledger.wanted or ()), *save["tags"]})
    ledger.failures += 1
    member.retention.abandon(save["name"], ledger.serial, member.files)
    member.drop_snapshot()
    logger.log(
        logging.WARNING if member.leads else logging.DEBUG,
        "%s: the checkpoint of step %d has failed, since %s. The job will save again. %s",
        *(member.name, save["step"], reason, ledger.trouble),
    )
    return Resting(member)


def _reason(note: Note) -> str:
    return bytes(note.body[_DIGEST_BYTES:]).decode()


def _digest_of_all(files: list[File]) -> str:
    is_split = len(files) != files[-1].number + 1
    return _SPLIT if is_split else digest_of(file.digest.encode() for file in files)
