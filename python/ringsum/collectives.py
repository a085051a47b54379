"""Small exact collectives between steps, and the leader. docs/collectives.md is the contract.

`exchanges` carries a call. This file decides which of the job's calls it is, and what it means
that a worker is missing from the answer.
"""

import functools
import json
import logging
import math
import os
import pickle
import traceback
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any, Concatenate, ParamSpec, TypeVar

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ringsum import ending, exchanges
from ringsum.errors import CallMismatch, CollectiveTimeout, Error, Unfinished, WorkerMissing
from ringsum.exchanges import Answer, Call, Wait, by_number, some_of
from ringsum.ring import Ring
from ringsum.set_up import BARRIER, SetUp
from ringsum.settings import rank_in

logger = logging.getLogger("ringsum")

TIMEOUT = 1800.0
"""Seconds, as PyTorch's default."""
_QUORUM_TIMEOUT = 300.0
_WHICH_CALLS = (
    "Every worker must make the same calls. They may depend on the job's step, and not on a count "
    "that a restart resets"
)

_OVERTAKEN = (
    "it was evicted while it led, so whatever it saved then may have replaced a later step's. "
    "Look at the step in that file, and give each checkpoint a name of its own"
)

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
    is_leader: bool | None = None
    back: int = 0
    """After a copy, its script may yet be this many rounds before that one."""


def _repeatable(
    method: "Callable[Concatenate[Collectives, P], T]",
) -> "Callable[Concatenate[Collectives, P], T]":
    """After an exception, even once it has its answer, the next call is this same collective.

    An error that every caller raises is an answer like any other.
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
        before = self._locate(), self._set_up.cursor
        try:
            return method(self, *args, **kwargs)
        except (CollectiveTimeout, WorkerMissing):
            raise
        except BaseException:
            self._place, self._set_up.cursor = before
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

    def __init__(self, ring: Ring | None = None, *, timeout: float = TIMEOUT, **settings: Any):
        self.timeout = timeout
        self.quorum_timeout = min(timeout, _QUORUM_TIMEOUT)
        """Seconds for which a call waits while the ring cannot go on."""
        self._pid = os.getpid()
        self._set_up = SetUp(ring, settings)
        self.name = self._set_up.name
        self.members: tuple[str, ...] = ()
        """The workers that contributed to the last collective."""
        self._place = _Place()
        self._is_pinned = self._is_over_present = False
        self._first_round: int | None = None
        self._leads: bool | None = None
        """What the script was last told of that, if it has asked."""
        self._was_denied = False
        self._founders = 0
        self._reads: dict[int, int] = {}
        """How often the script took a layer's state, in this round and the one before."""
        self._saved_round: int | None = None
        self._doubt = -1, ""
        """Unless the job gets past that round, `finish` raises with that message."""
        self._astray: str | None = None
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
        """The first worker that counted in the last step. All agree on it."""
        leader = self._leader()
        self._tell(leader == self.name)
        return leader

    @property
    def leader_rank(self) -> int:
        """For `src=` and the like."""
        ring = self._set_up.ring
        rank = rank_in(self.leader)
        if rank is None or (ring is not None and ring._rank not in (None, rank_in(self.name))):
            raise Error(
                f"{self.name} cannot tell the leader's rank from its name; leave the workers their "
                "default names, or use collectives.broadcast(values, collectives.leader)"
            )
        return rank

    @property
    def is_leader(self) -> bool:
        """Whether this worker is the `leader`, and is not replaying. It holds for the step."""
        is_named, place, ring = self._leader() == self.name, self._place, self._set_up.ring
        if ring is None:
            return self._tell(is_named and not self._set_up.is_complete)
        if place.is_leader is None:
            is_current = ring._core.rounds_known() <= place.round
            is_current &= not (place.is_copy and place.round > 0)
            if is_named and not is_current and place.leader:
                logger.warning("%s: it is replaying, so this step has no leader", self.name)
            self._place = replace(place, is_leader=is_named and is_current)
        # All may take a state for the leader to write. One that each step takes is for other uses.
        if self._place.is_leader and self._count_reads() > self._reads.get(place.round - 1, 0):
            self.note_saved()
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

    def note_read(self) -> None:
        """For wrappers: the script takes the model's state, as it must in order to save it."""
        now, reads = self._place.round, self._reads
        self._reads = {now - 1: reads.get(now - 1, 0), now: reads.get(now, 0) + 1}

    def note_saved(self) -> None:
        """For wrappers: this worker has been chosen to write the model."""
        self._saved_round, self._leads = self._locate().round, True

    def note_step(self, *, was_evicted: bool) -> None:
        """For wrappers. A leader that stalled may have gone on to write after its successor."""
        self._founders = 0 if was_evicted else self._founders
        if was_evicted and self._leads and self._count_reads():
            self.doubt(_OVERTAKEN)

    def doubt(self, why: str, *, is_fatal: bool = True) -> None:
        """For wrappers: logs that the result may be wrong, and fails if no later step follows."""
        logger.warning("%s: %s", self.name, why)
        if (ring := self._set_up.ring) is not None:
            self._doubt = ring._core.rounds_known() if is_fatal else -1, why

    def finish(self) -> None:
        """Waits until every live worker has finished too. No step or call may follow.

        Raises:
            Unfinished: Nobody who finished can be taken to have saved the result, or see `doubt`.
        """
        place, ring = self._locate(), self._set_up.ring
        if ring is not None and not place.is_copy:
            wait = Wait(True, self.timeout, self.quorum_timeout)
            is_rank_0 = ring._rank == 0 or self.name == "w0"
            told = self._was_denied, self._leads
            claim = ending.Claim(is_rank_0, *told, self._count_reads(), self._founders)
            ending.finish(ring, place.round, self._leader(), claim, wait)
            if self._doubt[0] >= place.round:
                raise Unfinished(f"{self.name}: {self._doubt[1]}", (self.name,))

    def close(self) -> None:
        """Needed only if no ring was attached. It leaves an attached one open."""
        self._set_up.close()

    @_repeatable
    def barrier(self, timeout: float | None = None) -> tuple[str, ...]:
        """Waits for the other workers, and returns the names of those that came."""
        return tuple(self.gather_bytes(b"", BARRIER, timeout))

    @_repeatable
    def gather(self, values: ArrayLike) -> dict[str, NDArray[Any]]:
        """Each contributor's array, by name. Their shapes may differ."""
        gathered = self.gather_bytes(_encode(values), "gather")
        return {name: _decode(data) for name, data in gathered.items()}

    @_repeatable
    def gather_objects(self, own: T) -> dict[str, T]:
        """Each contributor's object, by name."""
        gathered = self.gather_bytes(pickle.dumps(own), "gather of objects")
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
    def broadcast_object(self, own: T, source: str | None = None) -> T:
        """As `broadcast`."""
        sent = self.broadcast_bytes(
            lambda: pickle.dumps(own), source == self.name, source, "objects"
        )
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
        if self._astray is not None:
            raise CallMismatch(f"{self._astray}, so its {kind} is none of the others'. Restart it")
        timeout = self.timeout if timeout is None else timeout
        wait = Wait(not self._is_over_present, timeout, self.quorum_timeout)
        site = _call_site() + (self._set_up.epoch or 0)
        if (ring := self._set_up.ring) is None or self._is_setting_up_again(ring):
            answer = self._set_up.recall(kind, site, timeout)
        else:
            answer = self._ask(ring, kind, site, data, wait)
            self._check_kind(kind, answer, wait)
            if self._place.round == 0 or self._is_pinned:
                self._set_up.record(replace(answer, is_in_loop=self._place.since_top is not None))
            self._log_missing(answer, wait)
        if wait.for_behind and (late := answer.that_are("late", "behind")):
            raise CollectiveTimeout(
                f"{self.name}: {some_of(late)} did not come to a {kind} within {timeout:g} s, "
                "though alive. Look at what it is doing, or give a longer timeout=",
                late,
            )
        self.members = tuple(answer.parts)
        return answer.parts

    def _start(self) -> None:
        self._place = _Place()
        self._locate()
        if self._set_up.ring is not None:
            self._known.update(members := self._set_up.ring.members)
            self._founders = len(members) if self._set_up._is_founder() else 0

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
        if round == copied_at:
            self._place = _Place(round, None, True, None, 0 if place.since_top == 0 else None)
        else:
            self._place = _Place(round, leader)
            self._set_up.end()
        return self._place

    def _count_reads(self) -> float:
        now = self._place.round
        return math.inf if self._saved_round == now else self._reads.get(now, 0)

    def _tell(self, leads: bool) -> bool:
        """Without a wrapper no save can be seen, and so a worker that asks is taken to make one."""
        self._leads, self._was_denied = leads, self._was_denied or not leads
        if leads and not self._is_pinned:
            self.note_saved()
        return leads

    def _mark_top(self) -> None:
        if (place := self._locate()).since_top is None:
            self._set_up.check_turns()
            self._place = replace(place, since_top=0)

    def _is_setting_up_again(self, ring: Ring) -> bool:
        has_stepped = self._set_up.has_ended or not (self._is_pinned or ring.last_outcome is None)
        return self._place.is_copy and self._place.since_top is None and not has_stepped

    def _leader(self) -> str:
        place, ring = self._locate(), self._set_up.ring
        if place.leader is not None:
            return place.leader
        if ring is None:
            return "w0"
        if place.is_copy and place.round > 0 and not self._is_setting_up_again(ring):
            # It has seen no step yet. Should this be wrong, a broadcast from it raises.
            return min(set(ring.members) - {self.name} or ring.members, key=by_number)
        return min(ring.members, key=by_number) if rank_in(self.name) is None else "w0"

    def _ask(self, ring: Ring, kind: str, site: int, data: bytes, wait: Wait) -> Answer:
        place = self._place
        self._first_round = place.round if self._first_round is None else self._first_round
        call = Call(kind, place.since_top == 0, self._first_round, site)
        round = place.round - place.back
        if place.index is not None:
            answer, index = exchanges.gather(ring, round, place.index, call, data, wait)
        elif place.since_top is None:
            raise CallMismatch(
                f"{self.name} has been given a copy of the model, and cannot tell which of the "
                f"others' calls its {kind} is. Call collectives.begin_step() at the top of the loop"
            )
        else:
            # Should the others have yet to make one of these, it must not hurry them.
            patient, index = wait._replace(for_behind=True, timeout=self.timeout), 0
            while True:
                answer, index = exchanges.gather(ring, round, index, call, b"", patient)
                if answer.is_first or not answer.parts:
                    break
        since_top = None if place.since_top is None else place.since_top + 1
        self._place = replace(place, index=index, since_top=since_top)
        return answer

    def _check_kind(self, kind: str, answer: Answer, wait: Wait) -> None:
        passed = answer.that_are("passed")
        if not answer.parts or (wait.for_behind and len(passed) > len(answer.parts)):
            theirs = f"{some_of(passed) or 'the others'} made no call"
        elif answer.kind != kind:
            theirs = f"{next(iter(answer.parts))} and most others called a {answer.kind}"
        else:
            return
        raise CallMismatch(f"{self.name} called a {kind} where {theirs}. {_WHICH_CALLS}")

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


def _add(parts: list[NDArray[Any]], dtype: DTypeLike) -> NDArray[Any]:
    return np.asarray(functools.reduce(np.add, (part.astype(dtype) for part in parts)))


def _call_site() -> int:
    lines = [(frame.f_code.co_name, line) for frame, line in traceback.walk_stack(None)]
    return zlib.crc32(str(lines).encode())


def _encode(values: ArrayLike) -> bytes:
    array = np.asarray(values)
    if array.dtype.kind not in "biufc":
        raise TypeError(f"collectives take numbers, and this array holds {array.dtype}")
    return json.dumps([array.dtype.str, array.shape]).encode() + b"\n" + array.tobytes()


def _decode(data: bytes) -> NDArray[Any]:
    header, _, values = data.partition(b"\n")
    dtype, shape = json.loads(header)
    return np.frombuffer(values, dtype).reshape(shape).copy()
