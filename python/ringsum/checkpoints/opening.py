"""Opening a folder: all probe it, each reads another machine's probe, and two claim it."""

import socket
import time
from collections import Counter
from collections.abc import Mapping, Set
from dataclasses import asdict, dataclass, field
from typing import Any, NamedTuple

from ringsum.checkpoints import background, lease, restarts
from ringsum.checkpoints.errors import Changed, Refused, Unavailable
from ringsum.checkpoints.folder import MARK
from ringsum.checkpoints.identity import accepted_changes
from ringsum.checkpoints.layout import digest_of
from ringsum.checkpoints.log import thinned
from ringsum.checkpoints.resuming import Loading
from ringsum.checkpoints.stage import Member, News, Note, Poll, Stage, Start
from ringsum.core.storage import NoHardLinks

NEW_FOLDER = "new-folder"
_PROBES_READ = 3


class Sight(NamedTuple):
    """What one member has found."""

    machine: str
    identity: str
    last: int
    newest: int
    """The entry that confirmed the checkpoint to resume from."""
    misses_folder: bool


@dataclass
class Gathering(Stage):
    """The first round says who is there."""

    def note(self) -> Note:
        return Note()

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage:
        return Probing(self.member, sorted(crew), asked=len(crew))


@dataclass
class Survey(Poll):
    """A poll of all, which does not wait long for a minority."""

    def hear_all(self, notes: Mapping[str, Note], crew: Set[str]) -> bool:
        owing = self.gather(notes, crew)
        if owing and not self.is_late(notes, crew):
            return False
        if refusal := self.refusal(at_least=len(self.answers)):
            raise refusal
        self.blame(owing)
        if len(self.answers) < max(len(self.errors) + len(owing), 1):
            raise _unavailable(self.member)
        return True


@dataclass
class Probing(Survey):
    def advance(self) -> None:
        super().advance()
        self.member.probing = self._future

    def perform(self) -> Sight:
        member, storage = self.member, self.member.folder.storage
        last = member.folder.log.last()
        is_expected = restarts.expects_a_folder()
        is_missing = not last.number and is_expected and storage.stat(MARK) is None
        try:
            storage.create(probe := _probe(member, member.name), b"first")
        except NoHardLinks as error:
            raise Refused(str(error)) from None
        if storage.create(probe, b"second") or bytes(storage.read(probe)) != b"first":
            raise Refused(
                f"{member.folder.location} lets a file be created twice, so two runs could "
                "overwrite each other. Use storage with an atomic create-if-absent"
            )
        is_missing &= NEW_FOLDER not in member.accept
        newest = checkpoint.entry if (checkpoint := last.newest()) else 0
        return Sight(socket.gethostname(), member.ledger.identity, last.number, newest, is_missing)

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage:
        if not self.hear_all(notes, crew):
            return self
        sights = {name: Sight(*answer) for name, answer in sorted(self.answers.items())}
        usual = Counter(sight.identity for sight in sights.values()).most_common(1)[0][0]
        if odd := [name for name, sight in sights.items() if sight.identity != usual]:
            raise differing_identity(", ".join(odd[:8]))
        return Comparing(self.member, list(sights), self.answers, asked=len(sights))


@dataclass
class Comparing(Survey):
    sights: dict[str, list[Any]]

    def perform(self) -> bool:
        """Whether this member sees what one of the next few machines has written."""
        member = self.member
        machines = {name: Sight(*self.sights[name]).machine for name in self.candidates}
        place = self.candidates.index(member.name)
        others = self.candidates[place + 1 :] + self.candidates[:place]
        afar = {machines[name]: name for name in others if machines[name] != machines[member.name]}
        chosen = (list(afar.values()) or others)[:_PROBES_READ]
        if chosen and not any(member.folder.storage.stat(_probe(member, name)) for name in chosen):
            raise Refused(
                f"{member.name} does not see what {', '.join(chosen)} wrote in "
                f"{member.folder.location}. Checkpoints need a folder that all machines share, or "
                "an object store"
            )
        return True

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage:
        if not self.hear_all(notes, crew):
            return self
        sights = {name: Sight(*self.sights[name]) for name in sorted(self.answers)}
        if all(sight.misses_folder for sight in sights.values()):
            raise Refused(
                f"the job has been restarted, and {self.member.folder.location} is not there, so "
                "it would start from nothing. Is the storage mounted, and does it outlive a "
                f"machine? If nothing had been saved, set RINGSUM_ACCEPT={NEW_FOLDER}"
            )
        remove_probe(self.member)
        names, longest = _longest_log(sights)
        if len(names) == 1 and len(sights) > 2:
            # Its last entries may be its mount's own. The others' claim succeeds only if they are.
            others, usual = _longest_log({n: it for n, it in sights.items() if n not in names})
            if len(others) > 1 and usual.newest == longest.newest:
                return Claiming(self.member, others, usual.last, {names[0]: longest.last})
        return Claiming(self.member, names, longest.last)


@dataclass
class Claiming(Poll):
    last: int
    doubted: dict[str, int] = field(default_factory=dict)
    """A member that alone has seen a longer log, and its length."""

    @property
    def deadline(self) -> float:
        return super().deadline + 2 * lease.SECONDS

    def perform(self) -> tuple[int, float, dict[str, Any] | None]:
        """Returns the claim's number and time, and what there is to load."""
        member, folder = self.member, self.member.folder
        folder.check_log(stored := folder.log.read(self.last))
        folder.check_free(stored)
        while folder.log.has(stored.number + 1):  # The last run may have saved as it ended.
            if (later := folder.log.read(stored.number + 1)).run != stored.run:
                break
            stored = later
        last, resume = folder.with_offer(stored), None
        if newest := last.newest():
            saved, where = folder.entry_of(newest, last), f"{folder.location}/{newest.name}"
            resume = {
                "checkpoint": asdict(newest),
                "files": saved.files,
                "changed": accepted_changes(saved.identity, member.identity, member.accept, where),
                "skip_batches": last.skip_batches,
                "accepted": list(member.accept),
            }
        lease.renew(folder.storage, member.run)
        folder.adopt(stored, last)
        kept = last.kept
        if last.is_by_survivors:
            kept = thinned(kept, member.keep, member.keep_older)
        folder.take(last.child("claim", member.run, kept=kept))
        if last.run:
            lease.release(folder.storage, last.run)
        return last.number + 1, time.time(), resume

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> Stage | None:
        member = self.member
        if not self.hear_pairs(notes, crew):
            return self
        for name, last in self.doubted.items():
            if not self.answers and name in crew:
                return Claiming(member, [name], last)
            member.mark_sick(name, "it sees entries of the log that no other worker does")
        if not self.answers:
            raise self.refusal() or _unavailable(member)
        claimer, answer = max(self.answers.items(), key=lambda each: each[1][0])
        claim, member.ledger.saved_at, resume = answer
        member.ledger.claim = member.ledger.last = claim
        if member.name == claimer:
            member.tidy(member.folder.name_unknown, claim)
        if resume:
            return Loading(member, **resume, done=[0] * len(resume["files"]), crew=sorted(crew))
        news.started = Start()
        return None


def remove_probe(member: Member) -> None:
    remove = member.folder.storage.remove, _probe(member, member.name)
    if member.name not in member.ledger.sick:
        member.tidy(*remove)
    elif member.probing:  # Its mount may never answer, so the job's end does not wait for this.
        member.probing.add_done_callback(lambda _: background.start(*remove))


def differing_identity(workers: str) -> Changed:
    return Changed(
        f"the config, data or hyperparameters of {workers} differ from the other workers'. Launch "
        "all with the same, and leave what is a worker's own, such as its rank, out of the config"
    )


def _longest_log(sights: Mapping[str, Sight]) -> tuple[list[str], Sight]:
    """The members that have seen it, and what one of them saw."""
    longest = max(sights.values(), key=lambda sight: sight.last)
    return [name for name, sight in sights.items() if sight.last == longest.last], longest


def _probe(member: Member, name: str) -> str:
    return f"_ringsum/probes/{member.run}-{digest_of([name.encode()])}"


def _unavailable(member: Member) -> Unavailable:
    reason = member.ledger.trouble or "those that were asked have left"
    return Unavailable(f"too few workers can use {member.folder.location}: {reason}")
