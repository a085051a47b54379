"""Small exact collectives between steps, and the leader. docs/collectives.md is the contract.

`exchanges` carries a call. This file decides which of the job's calls it is, and what it means
that a worker is missing from the answer.
"""

import functools
import hashlib
import json
import logging
import os
import pickle
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ringsum.core import ending, exchanges, own_saves, saving, sites
from ringsum.core.errors import (
    CallMismatch,
    CollectiveTimeout,
    Error,
    SaveFailed,
    TooFarBehind,
    Unfinished,
    WorkerMissing,
)
from ringsum.core.exchanges import Answer, Call, Wait, by_number, some_of
from ringsum.core.keeping import keeper
from ringsum.core.retries import Parts, Turn
from ringsum.core.ring import Ring
from ringsum.core.saving import PathLike, Saved
from ringsum.core.set_up import BARRIER, SetUp
from ringsum.core.settings import rank_in

logger = logging.getLogger("ringsum")

TIMEOUT = 1800.0
"""Seconds, as PyTorch's default."""
_QUORUM_TIMEOUT = 300.0
_WHICH_CALLS = (
    "Every worker must make the same calls. They may depend on the job's step, and not on a count "
    "that a restart resets"
)

_OVERTAKEN = (
    "lost its place in the ring while it led, so a file that it wrote then may have replaced a "
    "later step's. Look at the step in that file"
)
_COMBINING = ("sum", "mean", "max", "min", "product", "bxor", "gather")
"""The first words of the calls that may carry a metric."""
ROLL_CALL = "shares read"
"""What a validation's workers gather, to learn who is there."""

P = ParamSpec("P")
T = TypeVar("T")


@dataclass(frozen=True)
class _Place:
    """Where the script is in the job."""

    round: int = 0
    leader: str | None = None
    is_copy: bool = False
    """It came here by a copy of the model, and so only listens to this round's calls."""
    index: int | None = 0
    """Of its next call. After a copy that is unknown, until it has found the top of the loop."""
    since_top: int | None = None
    """How many calls it has made since the top of the loop, once it has come to that."""
    is_found: bool = False
    """After a restart, the others have made one of its calls in this round, so set-up is over."""
    heard: int = 0
    """The index from which it looks for its next call, after a save or a barrier was found."""
    is_leader: bool | None = None
    back: int = 0
    """After a copy, its script may yet be this many rounds before that one."""
    listens: bool = False
    """Others have done its part of this round's work, so it adds nothing to its calls."""
    repeats: bool = False
    """It reads another's share of a validation, so it only listens to sums and gathers."""
    holders: frozenset[str] = frozenset()
    """Workers that each hold a part of a metric, without which its sums would be wrong."""
    is_summed: bool = False
    """One of those sums has been made."""
    recounts: tuple[str, ...] = ()
    """Workers for whose loss the others read some of a validation's batches a second time."""
    is_validating: Callable[[], bool] = bool
    """Whether the script is still in that validation."""


def _repeatable(
    method: "Callable[Concatenate[Collectives, P], T]",
) -> "Callable[Concatenate[Collectives, P], T]":
    """After an exception, even once it has its answer, the next call is this same collective.

    An error that every caller raises is an answer like any other. Any call may follow a save
    that the script has interrupted.
    """

    @functools.wraps(method)
    def call(self: "Collectives", /, *args: P.args, **kwargs: P.kwargs) -> T:
        if os.getpid() != self._pid:
            raise Error("collectives do not survive a fork, so a data loader's workers make none")
        if self._set_up.ring is not None and self._set_up.ring._is_closed:
            raise Error(
                f"{self.name} has closed its model or ring, which carried these collectives. Make "
                "them before close(), which itself waits for all, or use the next model's own"
            )
        if self._is_writing:
            raise CallMismatch(
                "the function that a save is given runs on one worker, and so can make no "
                "collective. Take what needs the others before the save"
            )
        is_save = method.__name__ == "save"
        self._end_interrupted_save((args[1:] or [kwargs.get("path")])[0] if is_save else None)
        before = self._locate(), self._set_up.cursor
        taken = len(turn.taken) if (turn := self._turn) else 0
        try:
            return method(self, *args, **kwargs)
        except (CollectiveTimeout, SaveFailed, WorkerMissing, exchanges.TooLarge):
            raise
        except BaseException:
            self._place, self._set_up.cursor = before
            if turn:
                turn.put_back(taken)
            raise

    return call


class Collectives:
    """Every worker makes the same calls in the same order, and each gets the same answer.

    A call waits for a worker that is behind, and goes on without one that is gone. Only `mean`, and
    calls inside `over_present`, go on without both.

    Args:
        ring: Leave it out to make calls before `join`, and `attach` the ring afterwards.
        timeout: Seconds for which a call waits for a live worker, before all raise.
        settings: With no ring, those of `join` that say where the job is and who this worker is.
    """

    _saves_unasked = False
    """A script may have several workers write one file, none of which has asked who leads."""

    def __init__(self, ring: Ring | None = None, *, timeout: float = TIMEOUT, **settings: Any):
        self.timeout = timeout
        self.quorum_timeout = min(timeout, _QUORUM_TIMEOUT)
        """Seconds for which a call waits while the ring cannot go on."""
        self._pid = os.getpid()
        self._set_up = SetUp(ring, settings)
        self.name = self._worker = self._set_up.name
        """They differ only where a worker is several processes."""
        self.members: tuple[str, ...] = ()
        """The workers that contributed to the last collective."""
        self.on_top: Callable[[], None] = lambda: None
        """For wrappers: from there on a restarted worker's values may count, and it may save."""
        self.may_hold_set_up: Callable[[], Callable[[], bool] | None] = lambda: None
        """For wrappers: a weak method, which says that a restart's state is not fit to be saved."""
        self.loaded_step: Callable[[], Callable[[], int | None] | None] = lambda: None
        """For wrappers: a weak method, which gives the step that the script has loaded."""
        self.has_resumed: Callable[[], Callable[[], bool] | None] = lambda: None
        """For wrappers: a weak method, which says that the script has loaded a checkpoint."""
        self._place = _Place()
        self._is_pinned = self._is_over_present = self._is_writing = False
        self._first_round: int | None = None
        self._has_result = False
        self._has_lost_result = False
        """The last save of the result failed, so whatever an earlier one left is stale."""
        self._result_in: int | None = None
        """The `saved_in` of `ending.Word`."""
        self._absence: str | None = None
        self._damage: str | None = None
        self._unseen: tuple[int, str] | None = None
        """As in `ending.Word`."""
        self._saved_in: int | None = None
        """The round of its last call of `save`."""
        self._save_turns: dict[int, int] = {}
        """By call site, how many there have been."""
        self._has_advised = False
        self._has_always_led = True
        self._first_asked: int | None = None
        """The round in which the script first asked who leads, once it was training."""
        self._doubt = -1, ""
        """Unless the job gets past that round, `finish` raises with that message."""
        self._astray: str | None = None
        self._given: dict[tuple[int, int], tuple[str, bytes]] = {}
        """The kind and a digest of its latest contributions, by round and index."""
        self._turn: Turn | None = None
        self._beside: dict[int, set[int]] = {}
        """For a call's site, the others that this worker has called from between the same steps."""
        self._branches: set[int] = set()
        """Sites that have shared an answer with another, and so may stand for any call."""
        self._interrupted: tuple[int, str, Callable[[], None]] | None = None
        """A save's round and path, and what makes the rest of its calls."""
        self._known: set[str] = set()
        self._logged_missing: tuple[str, ...] = ()
        self._start()
        if ring is None:
            self.barrier()  # Until this has returned, nobody can take this worker for a latecomer.

    @property
    def joined_late(self) -> bool:
        """Whether the job had made a step when this worker came."""
        self._set_up.allows_for_restarts = True
        return self._set_up.is_complete

    @property
    def leader(self) -> str:
        """Rank 0 if it was in the last step's ring, or else the first worker that counted there."""
        leader = self._leader()
        self._tell(leader == self._worker)
        return leader

    @property
    def leader_rank(self) -> int:
        """For `src=` and the like."""
        ring = self._set_up.ring
        rank = rank_in(self.leader)
        if rank is None or (ring is not None and ring._rank not in (None, rank_in(self._worker))):
            raise Error(
                f"{self.name} cannot tell the leader's rank from its name; leave the workers their "
                "default names, or use collectives.broadcast(values, collectives.leader)"
            )
        return rank

    @property
    def is_leader(self) -> bool:
        """Whether this worker is the `leader`, and is not replaying. It holds for the step."""
        is_named, place, ring = self._leader() == self._worker, self._place, self._set_up.ring
        if ring is None:
            return self._tell(is_named and not self._set_up.is_complete)
        if place.is_leader is None:
            is_current = self._is_current(ring, place.round)
            is_current &= not (place.is_copy and place.round > 0)
            if is_named and not is_current and place.leader:
                logger.warning("%s: it is replaying, so this step has no leader", self.name)
            self._place = replace(place, is_leader=is_named and is_current)
        if self._place.is_leader:
            own_saves.note_leader(self)
        return self._tell(bool(self._place.is_leader))

    def attach(self, ring: Ring) -> None:
        """Calls go over `ring` from now on. Every worker does this between the same two calls."""
        self._set_up.attach(ring)
        self._start()

    def begin_step(self) -> None:
        """Marks the top of the loop, where a worker that has restarted joins the others' calls.

        Only the first call after a step counts. A loop whose collectives all follow its step needs
        none.
        """
        self._astray = None
        self._set_up.note_top()
        self._mark_top()
        self._place = replace(self._place, repeats=False)

    def refuse_until_top(self, why: str) -> None:
        """For wrappers: the script is at lines that the others are not at, until `begin_step`."""
        self._astray = why

    def resume_set_up(self) -> None:
        """For wrappers: takes back the first `begin_step`, which no step has followed."""
        self._set_up.reopen()
        self._place = replace(self._locate(), since_top=None)

    def listen_back(self, rounds: int, *, is_top: bool) -> None:
        """For wrappers: a restarted worker's script is `rounds` before the step of its copy."""
        index, since_top = (None, 0) if is_top else (0, 1)
        self._place = replace(self._locate(), back=rounds, index=index, since_top=since_top)
        self._given = {}

    def only_listen(self) -> None:
        """For wrappers: until the next step, this worker hears the answers, and is in none."""
        self._place = replace(self._locate(), listens=True)

    def note_repeat(self) -> None:
        """For wrappers: until `begin_step` or a step, this worker is in no sum or gather."""
        self._place = replace(self._locate(), repeats=True)

    def expect_parts(self, holders: Iterable[str]) -> None:
        """For wrappers: until a save or the top of the loop, a sum that lacks one of them raises.

        So does one that lacks an earlier call's, unless a sum has been made since.
        """
        place = self._locate()
        earlier = frozenset() if place.is_summed else place.holders
        self._place = replace(place, holders=earlier.union(holders), is_summed=False)

    def note_recount(self, lost: Iterable[str], is_validating: Callable[[], bool]) -> None:
        """For wrappers: until a save or the top of the loop, the validation's next sum raises.

        One of zeros, such as a flag to stop, can have counted nothing twice, and passes.
        """
        self._place = replace(self._locate(), recounts=tuple(lost), is_validating=is_validating)

    def note_forward(self) -> None:
        """For wrappers: stands for `begin_step`, in a script that never calls that."""
        if not self._set_up.has_top:
            self._mark_top()

    def pin(self, *, is_training: bool = False) -> None:
        """For wrappers that take a missed step from the ring before their caller's pass is over.

        They call this when the caller is given a step. Calls then belong to that point of the job,
        however far the ring has gone. Until it `is_training`, its steps may be a dry run, and so
        part of its set-up.
        """
        self._set_up.is_closed |= is_training
        self._is_pinned = False
        self._locate()
        self._is_pinned = True

    @contextmanager
    def over_present(self) -> Iterator[None]:
        """Calls in here take a worker that is behind for gone, and so never wait for a replay."""
        before, self._is_over_present = self._is_over_present, True
        try:
            yield
        finally:
            self._is_over_present = before

    def note_absence(self, how: str) -> None:
        """For wrappers: if this is rank 0, it has missed files that the script leaves to it."""
        if self._absence is None and (self._is_rank_0() or self._is_first()):
            self._absence = how
            if not self._has_result:
                logger.warning(
                    "%s: it %s, so the job will fail at its end unless the script declares its "
                    "result. %s",
                    *(self.name, how, ending.USE_SAVE),
                )

    def note_own_files(self) -> None:
        """For wrappers: the script seems to write files that no save confirms."""
        if self._is_rank_0() and not (self._has_result or self._has_advised):
            self._has_advised = True
            logger.warning(
                "%s: the script leaves its files to rank 0, so the job fails at its end if that "
                "rank is ever lost. %s",
                *(self.name, ending.USE_SAVE),
            )

    @property
    def has_just_saved(self) -> bool:
        """For wrappers: whether `save` has been called since the last step."""
        return self._saved_in == self._place.round

    def note_overtaken(self) -> None:
        """For wrappers: it was evicted while it may have been writing a file of its own."""
        if self._place.is_leader and self._damage is None:
            self._damage = _OVERTAKEN
            logger.warning("%s: it %s", self.name, _OVERTAKEN)
            ending.tell_launcher(damage=True)

    def own_up(self, error: BaseException | None) -> None:
        """For wrappers: the process is ending by `error`, and may have been writing a file."""
        if self._place.is_leader and (ring := self._set_up.ring) is not None:
            if ending.is_evicted(ring):
                self.note_overtaken()
                ending.fail_at_exit()  # A restart would know nothing of it.
            elif isinstance(error, Error):  # As when the job is over, and nobody is left to ask.
                self.note_overtaken()

    def doubt(self, why: str, *, is_fatal: bool = True) -> None:
        """For wrappers: logs that the result may be wrong, and fails if no later step follows."""
        logger.warning("%s: %s", self.name, why)
        if (ring := self._set_up.ring) is not None:
            self._doubt = ring._core.rounds_known() if is_fatal else -1, why

    def finish(self) -> None:
        """Waits until every live worker has finished too. No step or call may follow.

        Raises:
            Unfinished: No result was declared, and rank 0 has been away. Or see `doubt`.
        """
        place, ring = self._locate(), self._set_up.ring
        if ring is not None and not place.is_copy:
            wait = Wait(True, self.timeout, self.quorum_timeout)
            copied_at = ring._core.collective_place()[1]
            if copied_at and self._first_asked is not None and self._first_asked < place.round:
                self.note_absence("has missed steps, in which the script may have asked who leads")
            if self._first_asked is not None and self._absence is None:
                self.note_own_files()
            ending.finish(ring, place.round, self._word(), wait)
            if self._doubt[0] >= place.round:
                raise Unfinished(f"{self.name}: {self._doubt[1]}", (self.name,))

    def close(self) -> None:
        """Needed only if no ring was attached. It leaves an attached one open."""
        self._set_up.close()

    @_repeatable
    def save(
        self,
        write: Callable[[str], object],
        path: PathLike,
        *,
        remove: Iterable[PathLike] = (),
        # Gains a save into a folder that holds other files; its time was not measured. Off since
        # old entries then outlive the save, and several new ones need symbolic links. Turn it on
        # for a shared folder or a mount. See journal/bugs/a-merge-is-left-half-done.md.
        merge: bool = False,
        # Gains exit 0 whatever becomes of rank 0; there is no figure. Off since only the script
        # knows which file is its result. Turn it on for that one. See
        # journal/bugs/success-is-guessed-from-state-dict-calls.md.
        is_result: bool = False,
        # Gains a writer whose state is current; there is no figure. Off since a member's state is.
        # It is for integrations, on a worker whose framework may have missed something. See
        # journal/bugs/stale-worker-names-the-checkpoint.md.
        is_doubtful: bool = False,
    ) -> Saved:
        """Every worker calls it, and one writes. When it returns on any, `path` is safe on disk.

        If the writer is lost the next one starts again, and the first can then change nothing.

        Args:
            write: Makes a file or a folder at the path that it is given, with no collective. If it
                returns a Future, or a list of them, that is waited for. A thread is refused.
            remove: What this save makes needless. It goes only once the save is confirmed.
            merge: `write` gets an empty folder, whose entries replace their namesakes in `path`.
            is_result: As `declare_result`, once the save is confirmed.
            is_doubtful: This worker's state may be out of date, so it writes only if no other can.

        Raises:
            SaveFailed: On every worker, if `write` or the disk failed. Nothing has been removed.
        """
        site = sites.site(sites.lines(sites.stack()))
        call, ended = (site, "save"), self._ended_turn()
        if ended and ended.has_made(call):
            raise self._went_back("save")
        if not ended and (current := self._current_turn()) and not current.has_made(call):
            current.keep(call, b"", {})
        self._saved_in = self._place.round
        self._place = replace(self._place, holders=frozenset(), recounts=())
        if is_result:
            self._has_result, self._has_lost_result = False, True
            self._result_in = self._place.round

        def on_saved(saved: Saved) -> None:
            if is_result:
                self._has_result, self._has_lost_result = bool(saved.writer), False
                self._result_in = self._result_in if saved.writer else None

        self._set_up.note_saves([] if merge else [os.fspath(path)])
        turn = self._save_turns[site] = self._save_turns.get(site, 0) + 1
        with self._may_be_an_earlier_turns():
            saved = saving.save(self, write, path, remove, merge, is_doubtful, turn, on_saved)
        self._set_up.note_removal(saved.removed)
        return saved

    @_repeatable
    def remove(self, paths: Iterable[PathLike]) -> tuple[str, ...]:
        """All call it. Removes the files and folders that most name, and returns those."""
        return saving.remove(self, paths)

    def declare_result(self) -> None:
        """Says that the job's result is safe, so that it succeeds whatever becomes of rank 0."""
        self._has_result, self._has_lost_result, self._result_in = True, False, None

    @_repeatable
    def barrier(self, timeout: float | None = None) -> tuple[str, ...]:
        """Waits for the other workers, and returns the names of those that came."""
        with self._may_be_an_earlier_turns():
            return tuple(self.gather_bytes(b"", BARRIER, timeout))

    @_repeatable
    def gather(self, values: ArrayLike) -> dict[str, NDArray[Any]]:
        """Each contributor's array, by name. Their shapes may differ."""
        gathered = self.gather_bytes(_encode(values), "gather")
        return {name: _decode(data) for name, data in gathered.items()}

    @_repeatable
    def gather_objects(self, own: T, *, what: str = "objects") -> dict[str, T]:
        """Each contributor's object, by name. Calls that differ in `what` are never mixed."""
        gathered = self.gather_bytes(pickle.dumps(own), f"gather of {what}")
        return {name: pickle.loads(data) for name, data in gathered.items()}

    @_repeatable
    def sum(self, values: ArrayLike) -> NDArray[Any]:
        """Added in the order of the workers' names, so it has the same bits everywhere.

        Booleans and small integers are summed in 64 bits, as by `np.sum`, and float16 in float32.
        """
        parts = self._gather_alike(values, "sum")
        dtype = np.float32 if parts[0].dtype == np.float16 else parts[0].sum().dtype
        return _add(parts, dtype)

    @_repeatable
    def max(self, values: ArrayLike) -> NDArray[Any]:
        return np.asarray(functools.reduce(np.maximum, self._gather_alike(values, "max")))

    @_repeatable
    def mean(self, values: ArrayLike) -> NDArray[Any]:
        """Over the workers that are present, as a gradient's is."""
        with self.over_present():
            parts = self._gather_alike(values, "mean")
        dtype = parts[0].dtype
        mean = _add(parts, np.promote_types(dtype, np.float64)) / len(parts)
        return np.asarray(mean, dtype if dtype.kind in "fc" else None)

    @_repeatable
    def broadcast(self, values: ArrayLike, source: str | None = None) -> NDArray[Any]:
        """The array of `source`, or by default that of the first worker that is there."""
        return _decode(self.broadcast_bytes(lambda: _encode(values), source == self.name, source))

    @_repeatable
    def broadcast_object(self, own: T, source: str | None = None, *, what: str = "objects") -> T:
        """As `broadcast`. Calls that differ in `what` are never mixed."""
        sent = self.broadcast_bytes(lambda: pickle.dumps(own), source == self.name, source, what)
        return pickle.loads(sent)  # type: ignore[no-any-return]

    @_repeatable
    def broadcast_bytes(
        self, own: Callable[[], bytes], is_source: bool, source: str | None, what: str = "values"
    ) -> bytes:
        """`own` is called only on the worker that sends. `source` names it in messages, if any."""
        kind = f"broadcast of {what} from {source or 'the first worker'}"
        while True:
            gathered = self.gather_bytes(b"!" + own() if is_source else b"", kind)
            if sent := next(filter(None, gathered.values()), None):
                return sent[1:]
            if source is not None:
                raise WorkerMissing(
                    f"{self.name}: a {kind} has no value, since {source} is gone. To survive that, "
                    "do the work under `if model.is_leader:`, and give src=model.leader",
                    (source,),
                )
            is_source = next(iter(gathered)) == self.name

    @_repeatable
    def gather_bytes(
        self, data: bytes, kind: str, timeout: float | None = None
    ) -> dict[str, bytes]:
        """The contributions by name. A caller whose `kind` is not that of most others raises."""
        timeout = self.timeout if timeout is None else timeout
        wait = Wait(not self._is_over_present, timeout, self.quorum_timeout)
        ended, earlier = self._ended_turn(), None
        if turn := ended or self._current_turn():
            call = sites.site(sites.lines(sites.stack())), kind
            if kind != BARRIER:
                turn.check_kept(self.name, call)
            # A max is asked anew, or a job whose steps abort could never agree to stop.
            if kind == BARRIER or kind.startswith("max "):
                earlier = turn.earlier(call)
            elif (parts := turn.again(self.name, call, data, self._place.is_copy)) is not None:
                return self._give(parts)
            if ended and earlier:
                return self._give(earlier)
            if ended and ended.has_made(call):
                raise self._went_back(kind)
        self._note_values(data, kind)
        answer = self._call(data, kind, wait.for_behind, timeout, None, earlier)
        if not self._is_recalling():
            self._log_missing(answer, wait)
        if wait.for_behind and (late := answer.that_are("late", "behind")):
            raise CollectiveTimeout(
                f"{self.name}: {some_of(late)} did not come to a {kind} within {timeout:g} s, "
                "though alive. Look at what it is doing, or give a longer timeout=",
                late,
            )
        self.members = tuple(answer.parts)
        if self._place.holders and kind.startswith(_COMBINING) and not kind.endswith(ROLL_CALL):
            self._check_holders(kind, answer)
        lost = self._place.recounts if self._place.is_validating() else ()
        if lost and kind.startswith("sum") and any(map(any, answer.parts.values())):
            self._place = replace(self._place, recounts=())
            raise WorkerMissing(
                f"{self.name}: {some_of(lost)} went in a validation, and the others read some of "
                f"its batches twice, so a {kind} may be wrong. To survive that, sum what "
                "gather_for_metrics() returns, or catch ringsum.WorkerMissing around the loop and "
                "its sums, and validate again",
                lost,
            )
        if earlier:
            # A worker that saw no step raise makes no second call. Its part stands, and if it is
            # known to have gone on, so does the answer that it went on with.
            if not _has_gone_on(earlier, answer):
                earlier |= answer.parts
            return self._give(earlier)
        if turn and not ended:
            turn.keep(call, data, answer.parts)
        return answer.parts

    def _give(self, parts: Parts) -> Parts:
        self.members = tuple(sorted(parts, key=by_number))
        return {name: parts[name] for name in self.members}

    def _current_turn(self) -> Turn | None:
        place, ring = self._locate(), self._set_up.ring
        if self._is_pinned or not isinstance(ring, Ring) or ring._is_in_call:
            return None
        if place.is_copy and place.since_top is None:
            return None
        if self._turn is None or self._turn.round != place.round:
            self._turn = Turn(place.round)
        self._turn.note_tries(ring._tries, ring._stale_starts)
        return self._turn

    def _ended_turn(self) -> Turn | None:
        """The turn whose step has ended in an interrupted call, and has yet to reach the script."""
        place, ring, turn = self._locate(), self._set_up.ring, self._turn
        if turn is None or self._is_pinned or not isinstance(ring, Ring) or ring._is_in_call:
            return None
        if ring._core.unclaimed is None or place.is_copy or turn.round + 1 != place.round:
            return None
        turn.note_tries(ring._tries, has_ended=True)
        return turn

    def _went_back(self, kind: str) -> CallMismatch:
        return CallMismatch(
            f"{self.name} went back to a {kind} from before a step that has ended. Make the "
            "interrupted call again first, or apply the steps of catch_up()"
        )

    def _note_values(self, data: bytes, kind: str) -> None:
        """The first contribution in a place stands, even if an exception then ends its call."""
        place = self._place
        if place.index is None or self._is_recalling():
            return
        key, ours = (place.round - place.back, place.index), (kind, hashlib.sha256(data).digest())
        self._given = {later: given for later, given in self._given.items() if later >= key}
        first = self._given.setdefault(key, ours)
        if first[0] == kind and first != ours:
            raise CallMismatch(
                f"{self.name} called a {kind} in place of one that an exception ended, and would "
                "be given that one's answer. Make the same call again, with the same values"
            )

    def _check_holders(self, kind: str, answer: Answer) -> None:
        gone = tuple(sorted(self._place.holders.difference(answer.parts), key=by_number))
        self._place = replace(self._place, is_summed=True)
        if gone:
            self._place = replace(self._place, holders=frozenset())
            raise WorkerMissing(
                f"{self.name}: a {kind} lacks {some_of(gone)}, which went with a share of the "
                "validation that had been read. To survive that, catch ringsum.WorkerMissing "
                "around the loop over the EvalLoader and its sums, and validate again",
                gone,
            )

    def _call(
        self,
        data: bytes,
        kind: str,
        for_behind: bool,
        timeout: float,
        give_up_after: float | None = None,
        earlier: Parts | None = None,
    ) -> Answer:
        if self._astray is not None:
            raise CallMismatch(f"{self._astray}, so its {kind} is none of the others'. Restart it")
        frames = sites.stack()
        site = sites.site(sites.lines(frames)) + (self._set_up.epoch or 0)
        if (ring := self._set_up.ring) is not None and self._is_recalling():
            self._look_for(ring, kind, site)
        if ring is None or self._is_recalling():
            return self._set_up.recall(kind, site, timeout, frames).unless_refused()
        wait = Wait(for_behind, timeout, self.quorum_timeout, give_up_after)
        since_top = self._place.since_top
        answer = self._ask(ring, kind, site, data, wait)
        if _is_premature(answer) and not for_behind and give_up_after is None:
            self._place = replace(self._place, since_top=since_top)
            answer = self._ask(ring, kind, site, data, wait._replace(for_behind=True))
        is_moot = earlier and _has_gone_on(earlier, answer)
        is_moot = is_moot and (answer.kind == kind or not answer.parts)
        is_polled = _is_premature(answer) and give_up_after  # It asks again itself.
        if not (is_moot or is_polled):
            self._check_kind(kind, answer, wait)
        if not earlier and kind.startswith((*_COMBINING, "broadcast")):
            self._check_site(ring, kind, site, answer)
        if self._set_up.has_top or (self._set_up.has_ended and not self._is_pinned):
            self._set_up.note_call(kind, site, answer)
        if self._place.round == 0 or self._is_pinned:
            is_in_loop = self._place.since_top is not None
            self._set_up.record(replace(answer, is_in_loop=is_in_loop), frames)
        return answer.unless_refused()

    def _look_for(self, ring: Ring, kind: str, site: int) -> None:
        """A restart's call is no part of set-up if the others make it in the round of its copy.

        Its loop may have no mark at the top, or no turn left. Wrappers see to the first.
        """
        set_up, is_save = self._set_up, kind.startswith("save of ")
        if not self._place.round or (self._is_pinned and not is_save):
            return
        if self._is_pinned and set_up.look_up(kind, site):
            return
        answer = Answer("", {}, {})
        with suppress(TooFarBehind):
            for index, answer in self._overhear(ring, site):
                if answer.kind == kind and site in answer.sites:
                    self._place = replace(self._place, index=index, is_found=True)
                    return
        logged, passed = set_up.look_up(kind, site), answer.that_are("passed")
        # An answer that has never changed holds only if the others have not asked for a new one.
        if logged.intersection(set_up.notes.changed if passed else set_up.notes.repeated):
            raise CallMismatch(
                f"{self.name} has restarted, and called a {kind} that the job has made more than "
                "once, but not in this step, so the answer is not kept. Derive the value from the "
                "step, or make the call in every step"
            )
        if is_save and self._has_lost_result and not (logged or passed):
            raise SaveFailed(
                f"{self.name} has restarted, and no worker is left to say whether the job has made "
                f"its {kind}. Call collectives.begin_step() before a save that follows the loop",
                (self.name,),
                None,
            )

    @contextmanager
    def _may_be_an_earlier_turns(self) -> Iterator[None]:
        """A restart may run through past epochs' ends, so such a call does not end its set-up."""
        was_recalling = self._is_recalling()
        try:
            yield
        finally:
            if was_recalling and (place := self._place).is_found:
                self._place = replace(place, is_found=False, index=None, heard=place.index or 0)

    def _overhear(self, ring: Ring, site: int) -> Iterator[tuple[int, Answer]]:
        """The index and answer of each call of this round, and of the first that nobody makes."""
        round, index = self._place.round, self._place.heard
        listening = Call(exchanges.LISTENING, False, round, site)
        patient = Wait(True, self.timeout, self.quorum_timeout)
        while True:
            began = time.monotonic()
            answer, after = exchanges.gather(ring, round, index, listening, b"", patient)
            yield index, answer
            is_asked_again = _is_premature(answer) and time.monotonic() - began < self.timeout
            if not (answer.parts or is_asked_again):
                return
            index = after

    def _is_unfit_to_save(self) -> bool:
        ask = self.may_hold_set_up() or getattr(self._set_up.ring, "_holds_set_up", None)
        return ask is not None and not self._is_recalling() and ask()

    def _is_recalling(self) -> bool:
        return (ring := self._set_up.ring) is None or self._is_setting_up_again(ring)

    def _begin_change(self, offer: bytes, kind: str) -> dict[str, bytes] | None:
        """The first call of a save or a removal. None if the job is long past it."""
        cursor = self._set_up.cursor
        try:
            answer = self._call(offer, kind, False, self.timeout)
        except CallMismatch:
            if not self._is_recalling():
                raise
            self._set_up.cursor = cursor
            return None
        if self._is_passed_over(answer):
            passed = answer.that_are("passed")
            raise CallMismatch(
                f"{self.name} called a {kind} where {some_of(passed)} made no call. Call it on "
                f"every worker, and not under `rank == 0` or is_leader. {_WHICH_CALLS}"
            )
        self.members = tuple(answer.parts)
        return answer.parts

    @contextmanager
    def _may_be_interrupted(self, path: str, withdraw: Callable[[], None]) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            if not isinstance(error, Error):
                self._interrupted = self._place.round, path, withdraw
            raise

    def _end_interrupted_save(self, next_path: Any) -> None:
        """Its first calls are on record, and other workers may be waiting in the rest."""
        if self._interrupted is None:
            return
        (round, path, withdraw), self._interrupted = self._interrupted, None
        before = self._locate(), self._set_up.cursor
        if round == self._place.round and not (next_path and Path(next_path) == Path(path)):
            try:
                with self._may_be_interrupted(path, withdraw):
                    withdraw()
            finally:
                if self._interrupted is not None:
                    self._place, self._set_up.cursor = before

    def _check_own_values(self, kind: str) -> None:
        """Before they count, on a worker that holds only a copy of the model."""

    def _on_first(self, work: Callable[[], T]) -> T:
        """Where a worker is several processes, the first does it, and all get the result."""
        return work()

    def _on_each(self, work: Callable[[], T]) -> list[T]:
        """Where a worker is several processes, each does it, and all get every result."""
        return [work()]

    def _start(self) -> None:
        self._place, self._given, self._turn = _Place(), {}, None
        self._locate()
        if self._set_up.ring is not None:
            self._known.update(self._set_up.ring.members)

    def _locate(self) -> _Place:
        """Follows the ring's steps, unless pinned, and its copies of the model."""
        if (ring := self._set_up.ring) is None:
            return self._place
        place = self._place
        round, copied_at, leader = ring._core.collective_place()
        if self._is_pinned:
            # Anywhere but at the top of the loop, it is still making its old round's calls.
            if copied_at is None or copied_at <= place.round or place.since_top != 0:
                return place
            round, leader = copied_at, None
        if (round, round == copied_at) == (place.round, place.is_copy):
            return place
        self._given = {}
        if round == copied_at:
            self._place = _Place(round, None, True, None, 0 if place.since_top == 0 else None)
        else:
            self._place = _Place(round, leader)
            self._set_up.end()
        # Who led a round that it did not look at is unknown.
        self._has_always_led &= self._place.leader == self._worker and round == place.round + 1
        return self._place

    def _may_write_as_leader(self) -> bool:
        ring = self._set_up.ring
        if ring is None or ring._is_closed or self._is_writing or os.getpid() != self._pid:
            return False
        return bool(self._locate().is_leader or self._saves_unasked) and self._place.round > 0

    def _tell(self, leads: bool) -> bool:
        round, ring = self._place.round, self._set_up.ring
        if self._first_asked is None and round > 0:
            self._first_asked = round
        # With no launcher's names, an idle worker hands the lead on, and that is no fault.
        skipped = getattr(ring and ring.last_outcome, "skipped", ())
        is_idle = ring is not None and self._worker in skipped and self._is_current(ring, round)
        if not leads and self._is_first() and not is_idle:
            self.note_absence("was told that it does not lead")
        return leads

    def _is_current(self, ring: Ring, round: int) -> bool:
        return ring._core.rounds_known() <= round

    def _word(self) -> ending.Word:
        absence = "saw a save of the result fail" if self._has_lost_result else self._absence
        ring = self._set_up.ring
        copied_at = None if ring is None else ring._core.collective_place()[1]
        facts = absence, self._damage, copied_at, self._unseen, self._result_in
        return ending.Word(self._has_result, self._is_rank_0(), *facts)

    def _is_first(self) -> bool:
        """Whether this worker leads a job that has no faults."""
        if rank_in(self._worker) is not None:
            return self._worker == "w0"
        return self._worker == min(self._known | {self._worker}, key=by_number)

    def _is_rank_0(self) -> bool:
        rank = None if self._set_up.ring is None else self._set_up.ring._rank
        return self._is_first() if rank is None else rank == 0

    def _mark_top(self) -> None:
        if self._locate().since_top is None and not self._ended_turn():
            self.on_top()
            self._set_up.check_turns()
            keeper.stop(is_training=True)
            place = self._locate()
            # A call that was found may have been an earlier turn's, of an outer loop.
            index = None if place.is_found else place.index
            self._place = replace(place, index=index, since_top=0, holders=frozenset(), recounts=())

    def _is_setting_up_again(self, ring: Ring) -> bool:
        has_stepped = self._set_up.has_ended or not (self._is_pinned or ring.last_outcome is None)
        place = self._place
        return place.is_copy and place.since_top is None and not (place.is_found or has_stepped)

    def _leader(self) -> str:
        place, ring = self._locate(), self._set_up.ring
        if place.leader is not None:
            return place.leader
        if ring is None:
            return "w0"
        if place.is_copy and place.round > 0 and not self._is_setting_up_again(ring):
            # It has seen no step yet. Should this be wrong, a broadcast from it raises.
            return min(set(ring.members) - {self._worker} or ring.members, key=by_number)
        return min(ring.members, key=by_number) if rank_in(self._worker) is None else "w0"

    def _ask(self, ring: Ring, kind: str, site: int, data: bytes, wait: Wait) -> Answer:
        place = self._place
        self._first_round = place.round if self._first_round is None else self._first_round
        call = Call(kind, place.since_top == 0, self._first_round, site)
        if listens := place.listens or (place.repeats and kind.startswith(_COMBINING)):
            call, data = call._replace(kind=exchanges.LISTENING), b""
        round = place.round - place.back

        def gather(index: int, first: Call, own: bytes, how: Wait) -> tuple[Answer, int]:
            answer, index = exchanges.gather(ring, round, index, first, own, how)
            if answer.parts or set(answer.missing.values()) - {"gone"}:
                return answer, index
            # Only listeners are left, so they make the call themselves. One that is at the top of
            # the loop may have left out calls that another has yet to make.
            if place.is_copy and kind.startswith(_COMBINING):
                self._check_own_values(kind)
            again = call._replace(kind=f"{call.kind} at the top") if call.is_first else call
            again = call if listens else again
            answer, index = exchanges.gather(ring, round, index, again, data, wait)
            return replace(answer, kind=kind) if answer.kind == again.kind else answer, index

        if place.index is not None:
            answer, index = gather(place.index, call, data, wait)
        elif place.since_top is None:
            raise CallMismatch(
                f"{self.name} has been given a copy of the model, and cannot tell which of the "
                f"others' calls its {kind} is. Call collectives.begin_step() at the top of the loop"
            )
        else:
            # Should the others have yet to make one of these, it must not hurry them.
            patient, index = wait._replace(for_behind=True, timeout=self.timeout), 0
            while True:
                began = time.monotonic()
                answer, index = gather(index, call._replace(kind=exchanges.LISTENING), b"", patient)
                # The others ask again after one that is premature, wherever in the loop they are.
                is_repeated = _is_premature(answer) and time.monotonic() - began < self.timeout
                if answer.is_first or not (answer.parts or is_repeated):
                    break
            if _is_premature(answer):
                self._check_kind(kind, answer, patient)  # The next need not be the top's either.
        since_top = None if place.since_top is None else place.since_top + 1
        self._place = replace(place, index=index, since_top=since_top)
        return answer

    def _check_kind(self, kind: str, answer: Answer, wait: Wait) -> None:
        passed = answer.that_are("passed")
        if not answer.parts or (wait.for_behind and self._is_passed_over(answer)):
            theirs = f"{some_of(passed) or 'the others'} made no call"
        elif answer.kind != kind:
            theirs = f"{next(iter(answer.parts))} and most others called a {answer.kind}"
        else:
            return
        raise CallMismatch(f"{self.name} called a {kind} where {theirs}. {_WHICH_CALLS}")

    def _check_site(self, ring: Ring, kind: str, site: int, answer: Answer) -> None:
        """Two lines may stand for one call, but not if this worker has made both in one turn."""
        if (turn := self._current_turn()) is None:
            return
        beside = self._beside.setdefault(site, set())
        is_anothers = site not in self._branches and (beside - self._branches) & {*answer.sites}
        if ring._was_missed and is_anothers:
            raise CallMismatch(
                f"{self.name} called a {kind} after a step from catch_up(), where the others made "
                "another of the script's calls. Make the same calls after each step that "
                "catch_up() yields as after allreduce(), or make them all after catch_up()"
            )
        if len(answer.sites) > 1:
            self._branches.update(answer.sites)
        for other in turn.sites - {site}:
            beside.add(other)
            self._beside[other].add(site)
        turn.sites.add(site)

    def _is_passed_over(self, answer: Answer) -> bool:
        """Most made no such call. One against one, the job is the worker that has gone on."""
        passed, ring = answer.that_are("passed"), self._set_up.ring
        if passed and ring is not None and answer.parts.keys() == {self._worker}:
            return len(passed) > 1 or not self._is_current(ring, self._place.round)
        return len(passed) > len(answer.parts)

    def _log_missing(self, answer: Answer, wait: Wait) -> None:
        """Once, for as long as the same workers are missing."""
        self._known.update(answer.parts, answer.missing)
        if wait.for_behind:
            gone = self._known.difference(answer.parts, answer.that_are("late", "behind"))
            missing = tuple(sorted(gone, key=by_number))
            before, self._logged_missing = self._logged_missing, missing
        else:
            before, missing = (), answer.that_are("late")
        if missing and missing != before:
            logger.warning("%s: a %s went on without %s", self.name, answer.kind, some_of(missing))

    def _gather_alike(self, values: ArrayLike, verb: str) -> list[NDArray[Any]]:
        array = np.asarray(values)
        gathered = self.gather_bytes(_encode(array), f"{verb} of {array.dtype}{list(array.shape)}")
        return [*map(_decode, gathered.values())]


def _is_premature(answer: Answer) -> bool:
    """No member had come to the call, as when an evicted worker asks those that were skipped."""
    is_awaited = bool(answer.that_are("late", "behind"))
    return is_awaited and not (answer.parts or answer.that_are("passed"))


def _has_gone_on(earlier: Parts, answer: Answer) -> bool:
    """Whether a worker has gone on to the step with the `earlier` answer."""
    return not earlier.keys().isdisjoint(answer.that_are("passed"))


def _add(parts: list[NDArray[Any]], dtype: DTypeLike) -> NDArray[Any]:
    return np.asarray(functools.reduce(np.add, (part.astype(dtype) for part in parts)))


def _encode(values: ArrayLike) -> bytes:
    array = np.asarray(values)
    if array.dtype.kind not in "biufc":
        raise TypeError(f"collectives take numbers, and this array holds {array.dtype}")
    return json.dumps([array.dtype.str, array.shape]).encode() + b"\n" + array.tobytes()


def _decode(data: bytes) -> NDArray[Any]:
    header, _, values = data.partition(b"\n")
    dtype, shape = json.loads(header)
    return np.frombuffer(values, dtype).reshape(shape).copy()
