"""What the stages of opening, resuming and saving share.

A stage is a small replicated state machine. Its dataclass fields are the same on every member, and
change only in `apply`, from a committed round's notes. All else in it is one member's own: clocks
and the results of I/O, which reach the others through that member's note.
"""

import json
import logging
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence, Set
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

from ringsum.checkpoints import background
from ringsum.checkpoints.errors import REFUSALS, Refused
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.layout import File
from ringsum.checkpoints.log import Checkpoint
from ringsum.checkpoints.pool import Pool
from ringsum.checkpoints.retention import Retention
from ringsum.checkpoints.snapshot import Snapshot
from ringsum.checkpoints.state import Replica, State
from ringsum.core.storage import may_pass

logger = logging.getLogger("ringsum")

LATE, WAITED, WELL, WROTE, NOT_WRITTEN, SPARED, NOT_SPARED, NOT_FINITE = (1 << n for n in range(8))
PATIENT = WROTE
"""In a poll: this member has seen that the storage is only slow."""
_ROUNDS_BEFORE_LATE = 3
_MOST_FAILURES = 4
_FIRST_PAUSE, _LONGEST_PAUSE = 0.1, 5.0

T = TypeVar("T")


class Unseen(OSError):
    """A member cannot vouch for a save, though nothing shows that its own mount is at fault."""


class Overtaken(OSError):
    """Another save has the place of this one in the log, which is no mount's fault."""


class Note(NamedTuple):
    flags: int = 0
    body: bytes | memoryview = b""


@dataclass(frozen=True)
class Start:
    """Where a run has started from."""

    checkpoint: Checkpoint | None = None
    changed: tuple[str, ...] = ()
    """The settings that differ from the checkpoint's, and were accepted."""
    skip_batches: int = 0
    """How many batches a rollback has asked to pass over."""
    accepted: tuple[str, ...] = ()
    """All the names that the launch accepts."""


@dataclass
class News:
    """What one round has brought."""

    started: Start | None = None
    confirmed: Checkpoint | None = None
    differing: tuple[str, ...] = ()
    """Workers whose state was not the majority's at this save. They must take a copy."""


@dataclass
class Ledger:
    """What every member knows between stages."""

    identity: str
    claim: int = 0
    last: int = 0
    """The number of this run's last entry in the log."""
    serial: int = 0
    rounds: int = 0
    turn: int = 0
    """Counts stages, so that no note is taken for another's."""
    wanted: list[str] | None = None
    """The tags of a save that has yet to begin."""
    failures: int = 0
    """Of saves, in a row."""
    waited: int = 0
    """In hundredths of the time until it is overdue. So it outlives the members that counted it."""
    has_disagreed: bool = False
    """Members have had different hashes at a save, so they no longer work while they hash."""
    sick: list[str] = field(default_factory=list)
    """Members whose storage has failed. They are spared its use until they find it well."""
    trouble: str = ""
    """The last thing that went wrong."""
    saved_at: float = 0.0
    """The Unix time of the last confirmation, or of the claim, by the clock of one that made it."""


@dataclass
class Member:
    """What one worker brings to every stage."""

    folder: Folder
    state: State
    identity: dict[str, str]
    accept: Sequence[str]
    keep: int
    keep_older: bool
    deadline: float
    overdue: float
    carrier_size: int
    ledger: Ledger
    replica: Replica | None = None
    name: str = ""
    run: str = ""
    waited: float = 0.0
    """Seconds since the save under way was first begun, or since a resume last made progress."""
    is_as_saved: bool = False
    """Its state had the hash of the last save that was written, even if nobody has heard that."""
    snapshot: Snapshot | None = None
    pool: Pool = field(default_factory=Pool)
    files: list[File] = field(default_factory=list)
    """All those of the snapshot, once this member has given its hash."""
    probing: Future[bytes] | None = None
    tidying: list[Future[None]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.retention, self.is_closed = Retention(self.folder), threading.Event()

    @property
    def leads(self) -> bool:
        """A replica's other processes follow every stage, but only hash and write their files."""
        return not self.replica or not self.replica.rank

    def note_progress(self) -> None:
        self.waited = self.ledger.waited = 0

    def drop_snapshot(self) -> None:
        """Its uploads would only slow the storage down."""
        if self.snapshot:
            self.snapshot.is_given_up = True
        self.snapshot = None

    def well_first(self, names: Set[str]) -> list[str]:
        return sorted(names, key=lambda name: (name in self.ledger.sick, name))

    def mark_sick(self, name: str, reason: str) -> None:
        self.ledger.trouble = f"{name}: {reason}"
        if name not in self.ledger.sick:
            self.ledger.sick.append(name)
            if self.leads and (name == self.name or len(self.ledger.sick) == 1):
                logger.warning("%s cannot use %s: %s", name, self.folder.location, reason)

    def patiently(self, call: Callable[..., T], *arguments: object) -> T:
        """Outlasts an outage, on a thread of its own. The job fails once this is overdue."""
        pause = _FIRST_PAUSE
        while True:
            try:
                return call(*arguments)
            except OSError as error:
                if not may_pass(error) or self.is_closed.wait(pause):
                    raise
                if pause == _FIRST_PAUSE:
                    logger.warning("%s tries %s again: %s", self.name, self.folder.location, error)
                pause = min(2 * pause, _LONGEST_PAUSE)

    def tidy(self, call: Any, *arguments: object) -> None:
        """Removes something in the background. A failure only leaves it for the next time."""

        def run() -> None:
            try:
                call(*arguments)
            except (OSError, Refused) as error:
                logger.warning("%s could not tidy %s: %s", self.name, self.folder.location, error)

        if self.leads:
            self.tidying = [*(each for each in self.tidying if not each.done())]
            self.tidying.append(background.start(run))


@dataclass
class Stage:
    member: Member
    rounds: int = field(default=0, kw_only=True)
    """Since the clock was last set."""

    def __post_init__(self) -> None:
        self.since = time.monotonic()

    def advance(self) -> None:
        """Starts whatever this member now owes."""

    def note(self) -> Note:
        raise NotImplementedError

    def apply(self, notes: Mapping[str, Note], crew: Set[str], news: News) -> "Stage | None":
        """Returns the stage of the next round."""
        raise NotImplementedError

    def late_after(self, seconds: float) -> int:
        """An answer takes rounds as well as time, and a round may be long."""
        is_late = self.rounds >= _ROUNDS_BEFORE_LATE and time.monotonic() - self.since > seconds
        return LATE * is_late

    def reset_clock(self) -> None:
        self.since, self.rounds = time.monotonic(), 0

    @property
    def deadline(self) -> float:
        return self.member.deadline * (1 << min(self.member.ledger.failures, 4))

    def patience(self, took: float) -> float:
        """Of a member that has done the same work. Storage that is slow for all is not late."""
        return self.deadline + 2 * took

    @property
    def blind_patience(self) -> float:
        """Of a member that has no part in the work, such as one that has joined since."""
        return max(self.deadline, self.member.overdue / 10)


def half_say(flag: int, notes: Mapping[str, Note], voters: int) -> bool:
    """One member's clock decides nothing: it may have been paused."""
    return 2 * sum(bool(note.flags & flag) for note in notes.values()) >= max(voters, 1)


def peers_say_late(notes: Mapping[str, Note], peers: Set[str]) -> bool:
    """Only those with the same work can tell slow from hung. Others judge one that has no peer."""
    heard = {name: note for name, note in notes.items() if name in peers or len(peers) < 2}
    return half_say(LATE, heard, len(peers))


@dataclass
class Poll(Stage):
    """Each of the first `asked` candidates does one thing to the storage, and says how it went."""

    candidates: list[str]
    asked: int = field(default=2, kw_only=True)
    answers: dict[str, Any] = field(default_factory=dict, kw_only=True)
    errors: dict[str, list[str]] = field(default_factory=dict, kw_only=True)
    """Each one's kind and message."""
    lateness: int = field(default=0, kw_only=True)
    is_patient = True

    def __post_init__(self) -> None:
        super().__post_init__()
        self._future: Future[bytes] | None = None
        self._took = 0.0
        self.answered_at = -math.inf
        """When the storage last answered this member, in a `perform` of many requests."""

    def perform(self) -> Any:
        """Runs on another thread, and returns JSON."""
        raise NotImplementedError

    def advance(self) -> None:
        is_asked = self.member.leads and self.member.name in self.candidates[: self.asked]
        if is_asked and not self._future:
            self._future = background.start(self._answer)

    def note(self) -> Note:
        if self.member.name not in self.candidates:
            return Note(self.late_after(self.blind_patience))
        if not self._future:  # It cannot tell slow from hung, so it waits ever longer.
            return Note(self.late_after(self.deadline * 2**self.lateness))
        if not self._future.done():
            is_answered = time.monotonic() - self.answered_at < self.deadline
            return Note(PATIENT * (is_answered and not self.answers))
        body = b"" if self._has_answered(self.member.name) else self._future.result()
        return Note(self.late_after(self.patience(self._took)) or PATIENT, body)

    def is_late(self, notes: Mapping[str, Note], crew: Set[str]) -> bool:
        return peers_say_late(notes, crew & {*self.candidates})

    def gather(self, notes: Mapping[str, Note], crew: Set[str]) -> list[str]:
        """Takes in a round's answers, and returns the members that still owe one."""
        for name, note in sorted(notes.items()):
            if note.body and not self._has_answered(name):
                is_good, value = json.loads(bytes(note.body))
                (self.answers if is_good else self.errors)[name] = value
        asked = self.candidates[: self.asked]
        return [name for name in asked if name in crew and not self._has_answered(name)]

    def hear_pairs(self, notes: Mapping[str, Note], crew: Set[str]) -> bool:
        """Asks two at a time until two succeed, or there is no hope. True once it is over.

        With two, a mount that only seems to take writes cannot keep one to itself.
        """
        owing = self.gather(notes, crew)
        awaited = self.candidates[self.asked - 2 if self.answers else 0 : self.asked]
        if {*owing} & {*awaited}:
            if any(note.flags & PATIENT for note in notes.values()) or not self.is_late(
                notes, crew
            ):
                return False
            self.lateness += 1
        is_hopeless = self.asked >= len(self.candidates) or len(self.errors) >= _MOST_FAILURES
        if len(self.answers) >= 2 or is_hopeless:
            self.blame(owing)
            return True
        self.asked += 2
        self.reset_clock()
        return False

    def blame(self, owing: Sequence[str]) -> None:
        for name in owing:
            self.member.mark_sick(name, "it does not answer")
        for name, (kind, message) in self.errors.items():
            is_in_doubt = kind == Unseen.__name__ and len(self.answers) == 1
            is_blameless = kind in REFUSALS or kind == Overtaken.__name__
            if (not is_blameless or self.answers) and not is_in_doubt:
                self.member.mark_sick(name, message)

    def refusal(self, at_least: int = 1) -> Refused | None:
        """The commonest of those that members met, if so many met one."""
        met = Counter((kind, text) for kind, text in self.errors.values() if kind in REFUSALS)
        if met.total() < max(at_least, 1):
            return None
        kind, message = met.most_common(1)[0][0]
        return REFUSALS[kind](message)

    def _has_answered(self, name: str) -> bool:
        return name in self.answers or name in self.errors

    def _answer(self) -> bytes:
        began = time.monotonic()
        try:
            answer = self.member.patiently(self.perform) if self.is_patient else self.perform()
            self._took = time.monotonic() - began
            return json.dumps([True, answer], separators=(",", ":")).encode()
        except Exception as error:
            return json.dumps([False, [type(error).__name__, f"{error!s:.4000}"]]).encode()
