"""`Checkpoints`, the one object through which a job resumes and saves, a round at a time."""

import json
import logging
import math
import os
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent import futures
from copy import deepcopy
from dataclasses import asdict, fields
from typing import Any

from ringsum.checkpoints import background, lease, opening, restarts
from ringsum.checkpoints.errors import Refused, Unavailable
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.identity import accepted_names, flatten
from ringsum.checkpoints.layout import digest_of
from ringsum.checkpoints.log import Checkpoint, name_of
from ringsum.checkpoints.opening import Claiming, Comparing, Gathering, Probing
from ringsum.checkpoints.pool import Pool
from ringsum.checkpoints.resuming import CARRIER, Loading, carrier_size
from ringsum.checkpoints.saving import Confirming, Resting, Writing
from ringsum.checkpoints.stage import WAITED, WELL, Ledger, Member, News, Note, Stage, half_say
from ringsum.checkpoints.state import Replica, State
from ringsum.checkpoints.survivors import Saving, SurvivorsSave
from ringsum.core.buffers import Buffer
from ringsum.core.ring import Ring
from ringsum.core.step import Array

logger = logging.getLogger("ringsum")

_UNCLAIMED = Gathering, Probing, Comparing
_OPENING = *_UNCLAIMED, Claiming, Loading
_STAGES: dict[str, type[Stage]] = {
    kind.__name__: kind for kind in (*_OPENING, Writing, Confirming, Resting)
}
_LONGEST_PAUSE = 0.05
_PARTS = 100
"""Of the time until a save is overdue."""
_WARNINGS = 10


class Checkpoints:
    """One member's part in resuming and saving. In a ring that goes on, only `peek` waits for I/O.

    Put `parts()` and `note()` in every round, and give every committed round to `apply` before the
    state is changed. All members call `want` and `begin` alike, between the same two rounds.

    Args:
        location: A path that all workers share, or an object store's URL.
        identity: The settings that make this the same job, as nested dicts.
        accept: Dotted names in `identity` that may differ from the checkpoint's. `RINGSUM_ACCEPT`
            adds more, with commas between them.
        keep: How many of the newest checkpoints are kept.
        keep_older: Whether a few older ones are kept too, at growing gaps.
        deadline: Seconds that a member may lag behind the others' I/O before another does its
            part. By default `RINGSUM_SAVE_DEADLINE`, or 10.
        overdue: Seconds after which a save that is not confirmed fails the job. It warns at each
            tenth of that. By default `RINGSUM_SAVE_OVERDUE`, or 900.
        summed: How many other values the ring has. Knowing that makes a resume faster.
        replica: The processes of this member, if it has several.
    """

    def __init__(
        self,
        location: str | os.PathLike[str] | Folder,
        state: State,
        *,
        identity: Mapping[str, Any] | None = None,
        accept: Iterable[str] = (),
        keep: int = 3,
        keep_older: bool = True,
        deadline: float | None = None,
        overdue: float | None = None,
        summed: int = 0,
        replica: Replica | None = None,
    ) -> None:
        if keep < 1:
            raise Refused(f"keep must be at least 1, and is {keep}")
        self.folder = location if isinstance(location, Folder) else Folder(location)
        leaves = flatten(identity or {})
        nbytes = sum(each.buffer.nbytes for each in state.tensors()[1])
        self._member = Member(
            self.folder,
            state,
            leaves,
            accept=accepted_names(accept),
            keep=keep,
            keep_older=keep_older,
            deadline=_seconds(deadline, "RINGSUM_SAVE_DEADLINE", 10.0),
            overdue=_seconds(overdue, "RINGSUM_SAVE_OVERDUE", 900.0),
            carrier_size=carrier_size(nbytes, summed),
            ledger=Ledger(digest_of([json.dumps(leaves).encode()])),
            replica=replica,
        )
        self.shapes = {CARRIER: (self._member.carrier_size,)}
        """Add these to the ring's shapes, and name them in its `exact`."""
        self._stage: Stage | None = Gathering(self._member)
        self._crew: frozenset[str] = frozenset()
        self._ring: Ring | None = None
        self._renewal: lease.Renewal | None = None
        self._recovery: futures.Future[None] | None = None
        self._applied_at, self._has_failed = time.monotonic(), False
        self._incoming: dict[str, Any] = {}
        self._survivors_save: SurvivorsSave | None = None
        """Of the state since the last round."""
        if self._member.leads and not restarts.expects_a_folder():
            background.start(self.folder.mark)

    def open(self, ring: Ring) -> None:
        """Call it once, after `join`."""
        if ring.tensor_bits.get(CARRIER) != 32:
            raise ValueError("give join() checkpoints.shapes among its shapes, and in exact=")
        self._ring, self._applied_at = ring, time.monotonic()
        self._member.is_closed.clear()
        self._member.name, self._member.run = ring.name, f"{ring.run_id:016x}"

    @property
    def is_ready(self) -> bool:
        """The run holds the folder, and has loaded whatever there was to load."""
        return not isinstance(self._stage, _OPENING)

    @property
    def is_due(self) -> bool:
        """A save is wanted, and `begin` may be called."""
        return self._member.ledger.wanted is not None and self._stage is None

    @property
    def wanted_tags(self) -> list[str]:
        return self._member.ledger.wanted or []

    @property
    def is_as_saved(self) -> bool:
        return self._member.is_as_saved

    @property
    def saved_at(self) -> float:
        return self._member.ledger.saved_at

    @property
    def failure(self) -> str:
        """Why a save has kept failing for three deadlines, if it has."""
        member = self._member
        if not member.ledger.failures or member.waited < 3 * member.deadline:
            return ""
        return f"{self._delay(member.waited)}. It keeps trying, and fails at {member.overdue:g} s"

    @property
    def holds_training(self) -> bool:
        """The next round must carry notes only, and leave the state as it is.

        So it is until the run is ready, while a save waits for the one before, and until a tagged
        save is confirmed, so that one which fails is tried again with the same state.
        """
        ledger, stage = self._member.ledger, self._stage
        if isinstance(stage, Writing | Confirming):
            return bool(stage.save["tags"]) or ledger.wanted is not None
        return bool(ledger.wanted) or not self.is_ready

    def want(self, tag: str | None = None) -> None:
        """Asks for a save. The newest checkpoint with each tag is never removed."""
        if tag is not None and (not isinstance(tag, str) or not tag or tag.isdigit()):
            raise Refused(f'a checkpoint\'s tag must be a word such as "best", and is {tag!r}')
        ledger = self._member.ledger
        ledger.wanted = sorted({*(ledger.wanted or ()), *([tag] if tag else ())})

    def begin(
        self,
        step: int,
        info: Mapping[str, Any] | None = None,
        *,
        wait: bool = False,
        leaving: Iterable[str] = (),
    ) -> None:
        """Saves the state as it is now. Its weights must not change before the next `apply`.

        With `wait` they may, since all is then read before this returns. Members that are
        `leaving` write no slice, unless no others could.
        """
        if not self.is_due:
            raise ValueError("begin() may be called only when is_due")
        ledger = self._member.ledger
        ledger.serial += 1
        save = {
            "name": name_of(int(step), ledger.claim, ledger.serial),
            "step": int(step),
            "tags": ledger.wanted,
            "info": json.loads(json.dumps(dict(info or {}))),
        }
        ledger.wanted = None
        ledger.sick = [] if self._crew <= set(ledger.sick) else ledger.sick
        able = self._crew - set(ledger.sick)
        writers = sorted(able.difference(leaving) or able)
        self._enter(stage := Writing(self._member, save, writers, ledger.has_disagreed))
        # The last try may have failed because work swapped a weight out and back.
        wait |= ledger.has_disagreed or ledger.failures > 0 or len(self._crew) < 2
        stage.take_snapshot(wait=wait)
        is_sick = self._member.leads and self._member.name in ledger.sick
        if is_sick and (not self._recovery or self._recovery.done()):
            self._recovery = background.start(self._try_storage, ledger.last)
        self._advance()

    def save_as_a_survivor(
        self, step: int, saving: Saving, survivors: Callable[[], list[str] | None]
    ) -> bool:
        """Call it each time that the ring refuses a round, with the state as the last one left it.

        If too few workers are left to go on, they save that state for the next launch to resume
        from. Returns whether that is still under way, in the background.
        """
        member, ledger, stage = self._member, self._member.ledger, self._stage
        if not self.is_ready:
            return False
        if not self._survivors_save:
            tags = stage.save["tags"] if isinstance(stage, Writing | Confirming) else []
            # A tagged save has held training, so once it is confirmed this one adds nothing.
            name = name_of(step, ledger.claim, ledger.serial + (not tags), ledger.rounds)
            checkpoint = Checkpoint(name, step, tuple(sorted({*tags, *self.wanted_tags})), {}, 0)
            self._survivors_save = SurvivorsSave(member, checkpoint, len(self._crew))
        return self._survivors_save.tend(saving, survivors() or [])

    def parts(self) -> dict[str, Array]:
        """The tensors to add to the next round. There are none but during a resume."""
        return self._stage.parts() if isinstance(self._stage, Loading) else {}

    def note(self) -> bytes:
        """This member's part of the next round. If that holds no training, it is paced here."""
        if stage := self._stage:
            self._advance()
            if stage.rounds and self.holds_training and self._member.leads:
                time.sleep(min((time.monotonic() - stage.since) / 4, _LONGEST_PAUSE))
        flags, body = stage.note() if stage else Note()
        flags |= WAITED * (self._member.waited > self._seconds_in(self._member.ledger.waited + 1))
        if self._recovery and self._recovery.done() and not self._recovery.exception():
            flags |= WELL
        return bytes([self._member.ledger.turn % 256, flags]) + body if stage or flags else b""

    def apply(
        self,
        notes: Mapping[str, bytes | memoryview],
        crew: Iterable[str],
        sums: Mapping[str, Array],
    ) -> News:
        """Takes in a committed round, whose `members` and `skipped` together are `crew`.

        A refused round has no `sums`.

        Raises:
            Refused: The run must end, and a restart would not help.
            Unavailable: The storage has failed for too long.
        """
        member, ledger, news = self._member, self._member.ledger, News()
        if member.snapshot:
            member.snapshot.finish()
        self._stop_surviving()
        self._crew, turn = frozenset(crew), ledger.turn % 256
        ledger.rounds += 1
        heard = {
            name: Note(note[1], memoryview(note)[2:])
            for name, note in notes.items()
            if note and note[0] == turn
        }
        ledger.sick = [name for name in ledger.sick if not heard.get(name, Note()).flags & WELL]
        if member.name not in ledger.sick:
            self._recovery = None
        self._count_time(heard)
        if stage := self._stage:
            stage.rounds += 1
            if isinstance(stage, Loading):
                stage.carried = sums.get(CARRIER)
            try:
                if ledger.waited >= _PARTS:
                    raise Unavailable(
                        f"{self._delay(member.overdue)}. Mend the storage, and restart"
                    )
                self._enter(stage.apply(heard, self._crew, news))
            except (Refused, Unavailable):
                self._has_failed = not isinstance(stage, Loading)  # There it may be ours alone.
                raise
        if news.started or news.confirmed:
            member.note_progress()
        if news.confirmed:
            restarts.note_saved(self.folder.location)
        self._advance()
        return news

    def peek(self) -> tuple[Checkpoint | None, bool]:
        """The folder's newest checkpoint, and whether this same job saved it."""
        self.folder.check_log(stored := self.folder.log.last())
        last = self.folder.with_offer(stored, at_a_glance=True)  # A thousand workers may look.
        if not (newest := last.newest()):
            return None, False
        return newest, self.folder.log.entry_of(newest, last).identity == self._member.identity

    def close(self, *, is_over: bool = False) -> None:
        """With `is_over`, the whole run has ended, so the next need not wait for its lease."""
        if self._ring and isinstance(self._stage, _UNCLAIMED) and self._has_failed:
            opening.remove_probe(self._member)
        self._member.is_closed.set()
        if self._renewal:
            self._renewal.stop(release=is_over or self._has_failed)
        futures.wait(self._member.tidying, self._member.deadline)
        self._stop_surviving()
        self._ring = self._renewal = self._member.snapshot = None
        self._member.pool = Pool()

    def state_dict(self) -> dict[str, Any]:
        """What a joiner must be given with its copy of the state, as JSON."""
        state: dict[str, Any] = {"ledger": asdict(self._member.ledger), "stage": None}
        if stage := self._stage:
            shared = {each.name: getattr(stage, each.name) for each in fields(stage)[1:]}
            state["stage"] = [type(stage).__name__, deepcopy(shared)]
        return state | {"crew": sorted(self._crew)}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        member, state = self._member, deepcopy(state)
        if state["ledger"]["identity"] != member.ledger.identity:
            raise opening.differing_identity(member.name or "this worker")
        self._stop_surviving()
        member.drop_snapshot()
        member.ledger = Ledger(**state["ledger"])
        member.waited = self._seconds_in(member.ledger.waited)
        self._crew, self._stage = frozenset(state["crew"]), None
        if state["stage"]:
            kind, shared = state["stage"]
            self._stage = _STAGES[kind](member, **shared)

    # These three make it a `ringsum.SharedState` of the state and itself, for `join(state=)`.

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        header, tensors = self._member.state.tensors()
        ours = json.dumps(self.state_dict()).encode()
        return ours + b"\n" + header, [each.buffer for each in tensors]

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        ours, _, header = header.partition(b"\n")
        self._incoming = json.loads(ours)
        return self._member.state.prepare(header)

    def loaded(self) -> None:
        self._member.state.loaded()
        self.load_state_dict(self._incoming)

    def _stop_surviving(self) -> None:
        if self._survivors_save:
            self._survivors_save.stop()
        self._survivors_save = None

    def _enter(self, stage: Stage | None) -> None:
        self._member.ledger.turn += stage is not self._stage
        self._stage = stage

    def _advance(self) -> None:
        if self._ring is None:
            raise ValueError("call open(ring) after join(), and before the first round")
        if self._member.leads and not isinstance(self._stage, _UNCLAIMED):
            lease_of = self.folder.storage, self._member.run, len(self._crew)
            self._renewal = self._renewal or lease.Renewal(*lease_of, self._ring.is_replaced)
            self._renewal.members = len(self._crew)
        if self._stage:
            self._stage.advance()

    def _count_time(self, heard: Mapping[str, Note]) -> None:
        """One long round, as when the whole job is frozen, does not make a save overdue."""
        member, before, self._applied_at = self._member, self._applied_at, time.monotonic()
        if not self._stage:
            return
        member.waited += min(self._applied_at - before, self._seconds_in(1))
        if half_say(WAITED, heard, len(heard) + 1):
            member.ledger.waited += 1
            seconds = self._seconds_in(member.ledger.waited)
            member.waited = max(member.waited, seconds)  # It may be replaying missed rounds.
            if member.leads and not member.ledger.waited % (_PARTS // _WARNINGS):
                delay = self._delay(seconds)
                logger.warning("%s: %s. The job fails at %g s", member.name, delay, member.overdue)

    def _seconds_in(self, parts: int) -> float:
        return self._member.overdue * parts / _PARTS

    def _delay(self, seconds: float) -> str:
        what = "a checkpoint in" if self.is_ready else "the opening of"
        reason = self._member.ledger.trouble or "the storage is slow, or does not answer"
        return f"{what} {self.folder.location} is overdue, after {seconds:.0f} s: {reason}"

    def _try_storage(self, last: int) -> None:
        if self.folder.log.read(last).run != self._member.run:
            raise OSError(f"its entry {last} of the log is not the others'")
        lease.renew(self.folder.storage, self._member.run)


def _seconds(given: float | None, variable: str, default: float) -> float:
    text = (os.getenv(variable) or default) if given is None else given
    try:
        seconds = float(text)
    except ValueError:
        seconds = math.nan
    if not seconds > 0:
        raise Refused(f"{variable} must be a positive number of seconds, and is {text!r}")
    return seconds
