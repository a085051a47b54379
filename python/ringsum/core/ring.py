"""A worker's handle on its job.

A signal handler may raise at the start of any function, and after any call. So an outcome stays in
`core.unclaimed` until the caller is sure to get it, and a call that is made again finds it there.
"""

import atexit
import copy
import logging
import os
import sys
import threading
import time
import weakref
from collections.abc import Iterable, Iterator, Mapping, Set
from contextlib import AbstractContextManager, contextmanager
from typing import Any, Literal, NamedTuple, NoReturn, cast, overload

import numpy as np

from ringsum import _core
from ringsum.core.errors import BadInput, Error, OutcomeUnknown, StaleGradient
from ringsum.core.growth import GrowthWatch
from ringsum.core.outliers import OutlierWatch
from ringsum.core.outputs import BFLOAT16, Outputs
from ringsum.core.settings import Settings
from ringsum.core.state import Access
from ringsum.core.step import Array, Report, Step
from ringsum.core.sums import OVERWRITTEN, Sums
from ringsum.core.timeline import Event

logger = logging.getLogger("ringsum")

_WASTED_BEFORE_WARNING = 10
_ARRAYS = (np.ndarray, np.generic)
_DTYPES = {np.dtype(np.float32), np.dtype(np.float16), BFLOAT16}
_CHANGES_ABOVE = (
    "has been given a copy of the job's state, and its script both changes that above allreduce() "
    "or begin() and calls catch_up(), so the copy may or may not have this step's change. Move "
    "that change to where a step is applied"
)


class WriteOff(NamedTuple):
    """A residual that is gone for good, and so will never be delivered."""

    worker: str
    """Its owner, or "*" for all workers' residuals, when a checkpoint is loaded."""
    norm: float
    """Its Euclidean norm as last heard, or NaN if nobody who heard it is left."""
    step: int
    """The first step after the loss."""


class Ring:
    """One worker of a job, from `ringsum.join`. One thread at a time may step it."""

    def __init__(
        self,
        core: _core.Ring,
        shapes: dict[str, tuple[int, ...]],
        settings: Settings,
        own_bits: dict[str, int],
        state: Access | None = None,
    ) -> None:
        self.name = settings.name
        self._rank, self.min_workers = settings.rank, settings.min_workers
        self._first_workers = settings.workers
        self.bits = settings.bits
        self.tensor_bits = {name: own_bits.get(name, self.bits) for name in shapes}
        """The width of each tensor's sum, whether it was given or chosen."""
        self.shapes = shapes
        self.lockstep = settings.lockstep
        """Every step and collective has all the workers. See docs/lockstep.md."""
        self.last_outcome: Step | BadInput | None = None
        """The last step that a call returned, or refusal that it raised."""
        self.joined_late = core.rounds_seen() > 0
        """The job was under way when this worker came, and has yet to count a gradient of it."""
        self.is_founder = not core.has_copy()
        """This worker began the run. If not, `join` gave it a copy of a running job's state."""
        self.run_id = core.run()
        """The same on every worker of this run, and unlike that of any other run of the job."""
        self._core = core
        self._has_state = settings.shares_model
        self._step_timeout = settings.step_timeout
        wait = settings.straggler_wait
        self._patience = settings.step_timeout if wait is None else min(wait, settings.step_timeout)
        """The longest that a step may wait for a live worker."""
        self._run = core.run()
        self._is_first = core.copied_at() is None and not core.has_copy()
        self._state = state
        """The model, until it is known that the script's set-up has not put it out of step."""
        self._access = state and weakref.ref(state)
        self._at_join = None if self._is_first or state is None else state.digest()
        self._is_starting = state is not None and not self._is_first
        """It has been given a copy, and has since begun no gradient that may count."""
        self._copied_at = core.copied_at()
        self._at_rest: int | None = None
        """Meanwhile, the state's digest at the end of `catch_up`, or of a second copy."""
        self._is_load_unproven = False
        """Its last load does not say which weights it is of, and no step has followed."""
        self._copy_before_load: int | None = None
        self._may_be_resuming = True
        """The script has neither loaded a checkpoint nor begun a step."""
        self._has_caught_up = self._has_said_stale = False
        self._was_missed = False
        """Its last outcome came from `catch_up`."""
        self._is_withheld = self._has_withheld = False
        """The gradient for its next step is of a state that a copy has replaced; or one was."""
        self._tensors = sorted(shapes)
        self._index = {name: index for index, name in enumerate(self._tensors)}
        self._places = core.places()
        buffer = core.sums()
        self._sums = Sums(buffer, self._split(buffer))
        self._schedule = settings.schedule
        self._measured: dict[str, list[float]] = {}
        self._growth = GrowthWatch(self.name)
        self._outliers = OutlierWatch(self.name)
        self._is_closed = False
        self._wasted_gradients = self._tries = 0
        self._stale_starts = 0
        """Since it last began a step. Until it does, the loop may go back to its collectives."""
        self._pending: object | None = None
        self._calling, self._detaching = threading.Lock(), threading.RLock()
        self._pid = os.getpid()
        _open_rings.add(self)

    def allreduce(self, gradients: Mapping[str, Array], *, note: bytes | None = None) -> Step:
        """Sums gradients over all members. Blocks, retries, and never alters its input.

        They may be float32, float16 or `ml_dtypes.bfloat16`, and the sums are float32.
        If this worker is late or `behind`, its gradient does not count, and it is given the next
        step that it missed. For `note`, see `Pending.note`.

        Raises:
            BadInput: Some member's gradient cannot be summed. All raise it, and nothing changed.
            StepAborted: Too few workers are within reach. Nothing changed, so call again.
            OutcomeUnknown: This worker is cut off. Call again with the same gradient.
        """
        try:
            began = time.perf_counter()
            note = None if note is None else _as_bytes(note)
            if fault := self._first_fault(gradients):
                pending = self.begin()
                pending._note = note
                pending.refuse(*fault)
                return pending.finish()
            arrays = [self._readable(gradients[name]) for name in self._tensors]
            with self._call():
                if self._core.unclaimed is None:
                    self._check_start()
                    self._tries += 1
                    if self._is_withheld:
                        self._sit_out()
                    else:
                        self._sums.begin()
                        self._core.allreduce(arrays, note)
                if self._takes_a_copy():
                    self._sit_out()
                self._note_stale()
            return self._hand_over(self._answer(began))
        except Error:
            raise
        except BaseException:
            self._tries += 1  # After an interrupt, the loop may go back to its collectives.
            raise

    def begin(self) -> "Pending":
        """Starts a step whose tensors are handed in as the backward pass yields them.

        A step that was begun and not finished is taken back.
        """
        with self._call():
            self._begin()
            self._pending = token = object()
        return Pending(self, token)

    def all_gather(
        self, part: bytes, timeout: float, fold: tuple[str, str] | None = None, values: bytes = b""
    ) -> tuple[list[tuple[list[str], bytes]], bytes | None]:
        """The one call under `Collectives`. Gives each distinct `part`, with all who gave it.

        With a `fold` such as `("sum", "float64")`, it also gives the `values` of all, combined.
        """
        with self._call(self._pending):
            return self._core.all_gather(part, timeout, fold, values)

    def request_flush(self, step: int | None = None) -> None:
        """Asks that step number `step` be sent as float32, and so deliver every residual.

        One member's request is enough. It is agreed in the step before, so ask before that one's
        `finish`. A later request, or one that names no step, gets the earliest possible: between
        two steps that is `next_step + 1`. Step 0 is never a flush. See `Step.flushed`.
        """
        if step is not None and step < 0:
            raise ValueError(f"steps are numbered from 0, so there is no step {step} to flush")
        self._core.request_flush(step)

    def cancel(self) -> None:
        """Has the call under way, or else the next, raise `Cancelled`. Any thread may call this."""
        self._core.cancel()

    def is_replaced(self) -> bool | None:
        """Whether another run has taken this one's place. None if the coordinator is silent."""
        return self._core.is_replaced()

    def take_copy(self) -> None:
        """Replaces this worker's `state` with the other members', as of `next_step` or later.

        Call it between steps, for a state that is known to be wrong, and then `catch_up`.
        """
        if not self._has_state:
            raise Error(f"{self.name} cannot take a copy, since join() was given no state")
        if self.members == (self.name,):
            raise Error(f"{self.name} cannot take a copy, since it is its ring's only member")
        with self._call():
            self._core.unclaimed = None  # The copy has that step.
            self._core.reload()
        self._state = self._at_rest = None

    def discard(self, step: Step | int, tensors: Iterable[str] | None = None) -> None:
        """Says that the last step's sums are thrown away, so that no later step delivers the rest.

        Every worker calls it where it would have applied the step, in `catch_up` too. The residuals
        of `tensors`, by default all, are written off on every worker, even on one that is away.
        """
        number = step.number if isinstance(step, Step) else step
        names = self._tensors if tensors is None else list(tensors)
        if unknown := [name for name in names if name not in self._index]:
            raise ValueError(f"cannot discard {unknown[0]!r}: join() was given no such tensor")
        if number + 1 != self.next_step or self._sums.is_awaited:
            raise Error(
                f"{self.name} cannot discard step {number} now, since its next step is "
                f"{self.next_step}. Discard a step straight after it, before the next one begins"
            )
        with self._call():
            self._core.discard(number, [self._index[name] for name in names])

    def divert(self, names: Set[str]) -> Outputs:
        """For `ringsum.torch`: takes these tensors out of `step.sums` for good."""
        self._sums.omit(names)
        return Outputs(self._core, self._tensors, names)

    @property
    def behind(self) -> int:
        """The steps that this worker has missed, as far as it knows, or is missing now."""
        return self._core.behind() + (self._unclaimed_step() is not None)

    @property
    def is_sitting_out(self) -> bool:
        """Whether the next step is under way without this worker. `catch_up` would wait for it."""
        return self._core.unclaimed is None and self._core.is_sitting_out()

    @overload
    def catch_up(self, *, refusals: Literal[False] = False) -> Iterator[Step]: ...
    @overload
    def catch_up(self, *, refusals: Literal[True]) -> Iterator[Step | BadInput]: ...
    # `refusals` gains one loop for steps and refusals, and no speed that was measured. Off so that
    # a script cannot take a refusal for a step. Turn it on to replay what a refusal changes, such
    # as a loss scale. See journal/refusals-travel-with-the-data.md.
    def catch_up(self, *, refusals: bool = False) -> Iterator[Step | BadInput]:
        """Yields the steps that this worker missed, and ends once it is level and a member.

        Apply each before taking the next. A refusal that it missed is raised, as it was on the
        members, and then this may be called again; with `refusals`, it is yielded instead.
        After a skip, it also waits for the step under way, so as to start the next with the others.
        """
        if self._has_withheld and self.joined_late:
            raise Error(f"{self.name} {_CHANGES_ABOVE}")
        self._has_caught_up, self._at_rest = True, None
        while True:
            try:
                began = time.perf_counter()
                with self._call():
                    unclaimed = self._core.unclaimed
                    if isinstance(unclaimed, _core.RawError) and unclaimed.culprit is None:
                        self._core.unclaimed = None  # No gradient is waiting to be called stale.
                    if not self._read_missed():
                        continue
                    if self._core.unclaimed is None:
                        copied_at = self._core.copied_at()
                        self._is_starting |= copied_at != self._copied_at
                        self._copied_at = copied_at
                        self._note_rest()
                if self._core.unclaimed is None:
                    return
                outcome: Step | BadInput = self._hand_over(self._outcome(began))
            except BadInput as refusal:
                if not refusals:
                    raise
                outcome = refusal
            except BaseException:
                self._tries += 1  # The loop may go back to its collectives.
                raise
            self._was_missed = True
            yield outcome

    @property
    def next_step(self) -> int:
        """The number of the next step that this worker will be given."""
        unclaimed = self._unclaimed_step()
        return self._core.next_step() if unclaimed is None else unclaimed.number

    @property
    def members(self) -> tuple[str, ...]:
        """The members of the current ring, in its order."""
        return tuple(self._core.members())

    @property
    def schedule(self) -> str:
        """The schedule in use, with `auto` resolved once this worker has been a member."""
        self._schedule = self._core.schedule() or self._schedule
        return self._schedule

    @property
    def bytes_sent(self) -> int:
        """All that this worker's links have handed to sockets: headers, votes and TLS too."""
        return self._core.bytes_sent()

    @property
    def write_offs(self) -> list[WriteOff]:
        """The residuals that the job has lost, oldest first. Every member is told of each."""
        return [WriteOff(*lost) for lost in self._core.write_offs()]

    @contextmanager
    def timeline(self, limit: int = 1_000_000) -> Iterator[list[Event]]:
        """Records what this worker's threads do. The list is filled when the block ends.

        Only the first `limit` events are kept. A step has about ten for each of its chunks.
        """
        # Shows where a step's time goes. Off outside this block since it keeps every event in
        # memory; what it costs a step was not measured. Use it when a step exposes more than it
        # should. See journal/overlap.md.
        events: list[Event] = []
        origin = time.monotonic()
        self._core.start_timeline(limit)
        try:
            yield events
        finally:
            for name, number, thread, start, seconds in self._core.stop_timeline():
                subject = self._tensors[number] if name == "add" and number is not None else number
                events.append(Event(name, subject, thread, origin + start, seconds))

    def residuals(self) -> dict[str, Array]:
        """A copy of what this worker has submitted and the job has yet to deliver."""
        return self._split(self._core.residual())

    def state_dict(self) -> dict[str, Any]:
        """What a checkpoint needs of the ring. It is small, and the same on every worker.

        It holds no residual. It is `exact` if they were all zero, as they are straight after a
        flush with nobody evicted. Resuming from any other writes them off aloud.

        Raises:
            OutcomeUnknown: An interrupted call's step has committed. Fetch and apply it first.
            Error: An interrupted call has left half a copy in `state`. Call `catch_up` first.
        """
        access = self._access and self._access()
        if access and access.is_half_written and not self._is_in_call:
            raise Error(
                f"{self.name} was interrupted while it loaded the job's model, so its own is half "
                "overwritten and must not be saved; call catch_up() first, or restart it"
            )
        self._check_nothing_unclaimed()
        codec, exact = self._core.checkpoint()
        return {"step": self.next_step, "codec": codec, "exact": exact}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Goes on from a `state_dict`, on any number of workers. Step numbers go on.

        All members call it between the same two steps. Their residuals become zero, and each lists
        one write-off if they were not, or if `state` is not exact. A worker that has `joined_late`
        loads nothing until it has been given a step, since that is a restarted script's set-up,
        and is given the job's `state` again in place of any weights that the script has loaded.
        With a `state`, so it is for its first load between a `catch_up` and its first gradient.
        """
        if not isinstance(state, Mapping) or not {"codec", "exact"} <= state.keys():
            raise ValueError("load_state_dict() takes what state_dict() returned on any one worker")
        is_first_load = self._at_rest is not None and self._may_be_resuming
        if self.joined_late and (self.last_outcome is None or is_first_load):
            logger.warning("%s: the job is running, so it overrides the checkpoint", self.name)
            if self._state is None:
                self._state, self._at_join = self._model, self._at_rest
            if self._state and self._may_have_changed(self._state):
                self._reload()
                self._at_join = self._state.digest()
            self._may_be_resuming, self._at_rest = False, None  # Last, for a call that is repeated.
            return
        self._check_nothing_unclaimed()
        is_of_now = state.get("step", self.next_step) == self.next_step
        with self._call():
            self._is_load_unproven = is_of_now and self._model is not None
            self._copy_before_load = self._core.copied_at()
            self._core.restore(state["codec"], bool(state["exact"]))
        self._state = None  # Any other load says which step its weights are of.
        self._is_starting = self._may_be_resuming = self._has_said_stale = False
        self._at_rest = None

    def leave(self, timeout: float = 60.0) -> bool:
        """Goes while the job goes on: a flush, and then `close`. Nobody waits for this worker.

        Returns whether its residual was delivered. If the flush has not come within `timeout`
        seconds, or cannot come, the residual is written off aloud. The flush is the step after
        next, and this worker is given neither step, so save anything first.
        """
        timeout = float(timeout)  # A bad one must close nothing.
        with self._call():
            try:
                return self._core.leave(timeout)
            finally:
                self._core.close(False)  # It has ended, so this only has the exit code watched.

    def close(self) -> None:
        """Ends this worker, and frees its shared memory.

        If the job goes on, it writes the residual off. Any thread may call this, more than once.
        """
        if os.getpid() == self._pid:
            self._is_closed, is_clean = True, _is_no_failure(sys.exc_info()[1])
            self._core.close(is_clean)

    def __enter__(self) -> "Ring":
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        """Closes the ring, unless the block failed: then the residual waits for the restart."""
        if _is_no_failure(error):
            self.close()
        else:
            self._detach()

    def __repr__(self) -> str:
        return f"<Ring {self.name}: step {self.next_step}, {len(self.members)} members>"

    @property
    def _is_in_call(self) -> bool:
        return self._calling.locked()

    @property
    def _model(self) -> Access | None:
        return self._access() if self._access else None

    def _detach(self) -> None:
        """Ends this worker as a kill would, and so keeps its residual."""
        if os.getpid() == self._pid:
            with self._detaching:  # A second thread must not go on to exit before it is done.
                self._core.detach()

    def _reload(self) -> None:
        """Fetches the job's model once more."""
        with self._call():
            self._core.reload()

    def _check_start(self) -> None:
        """Before a gradient is handed in."""
        self._may_be_resuming = False
        if self._end_set_up() or self._undo_change():
            self._has_said_stale = True
            self._note_rest()
            self._stale_starts += 1
            raise StaleGradient(
                f"{self.name} has joined a running job, and its script has since changed the "
                "state. It has the job's again, so compute the gradient afresh. Load weights "
                "before join() or before load_state_dict(), or call catch_up() after them"
            )
        self._stale_starts = 0
        self._is_starting = self._has_said_stale = self._is_withheld
        self._note_rest()

    def _note_stale(self) -> None:
        """A call that has loaded a copy and has no step sends the script back to its loop's top."""
        raw = self._core.unclaimed
        if isinstance(raw, _core.RawError) and raw.culprit is None:
            self._is_starting, self._has_said_stale, self._is_withheld = True, True, False
            self._note_rest()

    def _note_rest(self) -> None:
        self._at_rest = self._model.digest() if self._model and self._is_starting else None

    def _undo_change(self) -> bool:
        """Fetches the job's model if the script has changed it again. True if it must be told.

        A change that comes back after `StaleGradient` is made in every turn of the loop. Donors
        have made it before they copy, unless they copy in `catch_up`. So the call goes on, with no
        gradient, and the script resumes where the copy was taken.
        """
        if self._model is None or self._at_rest is None:
            return False
        digest = self._model.digest()
        if digest == self._at_rest or digest != self._model.digest():
            return False  # Nothing can be said of a state that gives other bytes each time.
        if self._has_said_stale and self._has_caught_up:
            raise Error(f"{self.name} {_CHANGES_ABOVE}")
        self._is_withheld = self._has_withheld = self._has_said_stale
        logger.warning("%s: the job is running, so it overrides the script's state", self.name)
        self._core.reload()
        return not self._is_withheld

    def _end_set_up(self) -> bool:
        """Fetches the job's model again if the script has written over it, and says if it has."""
        return not self._is_first and self._override()

    def _read_missed(self) -> bool:
        """Leaves any next missed outcome unclaimed. False if a copy has come in place of it."""
        try:
            if self._core.unclaimed is None:
                self._end_set_up()
                self._sums.put_back()
                if self._is_load_unproven:  # Only a step that has been read is known to be missed.
                    self._sums.set_aside()
                self._core.next_missed()
            return not self._takes_a_copy()
        finally:
            if self._unclaimed_step() is None:
                self._sums.put_back()

    def _takes_a_copy(self, *, has_abstained: bool = False) -> bool:
        """A first worker that has missed its first step may have loaded what was saved since.

        To replay would apply those steps twice. Its state is unknown, so it fetches the job's.
        So does any worker that has missed the step after a load of weights alone.
        """
        is_unknown = self._state is not None or self._is_load_unproven
        if not is_unknown or (step := self._unclaimed_step()) is None:
            return False
        is_idle = has_abstained and self.name in step.skipped and not self._core.behind()
        is_copy = self._core.copied_at() != self._copy_before_load
        if is_copy or is_idle or self.name in step.members or not step.members:
            self._state, self._is_load_unproven = None, False
            return False
        if self._is_load_unproven:
            logger.warning("%s: it was late for a load, so it takes the job's state", self.name)
        is_spoilt = self._is_load_unproven or self._must_override()
        # No call may come between these, or an interrupt would lose the step and fetch no copy.
        self._core.unclaimed, self._sums.is_dropped = None, True
        if is_spoilt:
            self._core.reload()
        self._state, self._is_load_unproven = None, False
        return is_spoilt

    def _sit_out(self) -> None:
        """Gets a step for a call whose gradient must not count."""
        self._sums.begin()
        self._core.begin()
        self._core.finish()

    def _override(self) -> bool:
        if is_spoilt := self._must_override():
            self._core.reload()
        self._state = None
        return is_spoilt

    def _must_override(self) -> bool:
        is_spoilt = self._state is not None and self._may_have_changed(self._state)
        if is_spoilt:
            logger.warning("%s: the job is running, so it overrides the script's state", self.name)
        return is_spoilt

    def _holds_set_up(self) -> bool:
        """Whether the script has written over its copy of the job's model."""
        state = None if self._is_first else self._state
        return state is not None and self._may_have_changed(state)

    def _may_have_changed(self, state: Access) -> bool:
        return self._at_join is None or self._at_join != state.digest()

    def _check_nothing_unclaimed(self) -> None:
        if self._core.unclaimed is not None:
            raise OutcomeUnknown(
                "a step has ended that this worker's model has not seen; apply the steps of "
                "catch_up() first, or make the interrupted call again"
            )

    def _unclaimed_step(self) -> "_core.RawStep | None":
        unclaimed = self._core.unclaimed
        return None if isinstance(unclaimed, _core.RawError) else unclaimed

    def _begin(self) -> None:
        if self._core.unclaimed is None:
            self._check_start()
            self._sums.begin()
            self._core.begin()

    def _call(self, pending: object = None) -> AbstractContextManager[bool]:
        """The lock itself, since Ctrl-C could come between any Python code and its release."""
        if os.getpid() != self._pid:
            raise Error("a ring does not survive a fork; call join() in the child")
        if self._is_in_call:
            raise Error(f"worker {self.name} is already in a call; step it from one thread at once")
        self._pending = pending
        return self._calling

    def _outcome(self, began: float) -> Step | Error:
        """What is unclaimed, as the caller will see it."""
        raw = self._core.unclaimed
        assert raw is not None
        self._sums.is_awaited = False
        if not isinstance(raw, _core.RawError):
            return self._step(raw, began)
        if raw.culprit:
            return BadInput(raw.message, *raw.culprit)
        return StaleGradient(raw.message, raw.counted)

    def _hand_over(self, outcome: Step | Error) -> Step:
        """Between claiming the outcome and the caller's own code, nothing may make a call."""
        self._was_missed = False
        if self._is_withheld:
            self._is_withheld = self._is_starting = self._has_said_stale = False
            self._at_rest = None
        if isinstance(outcome, Step):
            self._core.unclaimed, self._pending, self.last_outcome = None, None, outcome
            return outcome
        last = self.last_outcome
        if isinstance(outcome, BadInput):
            last = copy.copy(outcome)  # Its traceback would keep the caller's gradients alive.
        self._core.unclaimed, self._pending, self.last_outcome = None, None, last
        try:
            raise outcome
        finally:
            del outcome

    def _answer(self, began: float) -> Step | Error:
        """The outcome of a call with a gradient."""
        step = self._outcome(began)
        if not isinstance(step, Step):
            return step
        self.joined_late &= self.name not in step.members
        self._wasted_gradients = 0 if self.name in step.members else self._wasted_gradients + 1
        if self._wasted_gradients == _WASTED_BEFORE_WARNING:
            logger.warning(
                "%s: its last %d gradients did not count, since it is behind. Apply the steps of "
                "ring.catch_up() before computing a gradient, or the ring will have to wait for it",
                self.name,
                self._wasted_gradients,
            )
        return step

    def _step(self, raw: "_core.RawStep", began: float) -> Step:
        measured = {self._tensors[number]: figures for number, figures in raw.tensors}
        # A new dict, since earlier reports still look at the old one.
        self._measured = self._measured | measured
        report = Report(raw, self._measured, time.perf_counter() - began)
        self._growth.note(report, raw.waiting_share)
        self._outliers.note(raw.number, report)
        absent = frozenset(self._tensors[number] for number in raw.absent)
        sums, skipped = self._sums.deliver(set() if raw.flushed else absent), tuple(raw.skipped)
        return Step(raw.number, raw.members, sums, report, skipped, raw.flushed, raw.notes, absent)

    def _split(self, buffer: Array) -> dict[str, Array]:
        return {
            name: buffer[slice(*self._places[self._index[name]])].reshape(shape)
            for name, shape in self.shapes.items()
        }

    def _readable(self, values: Array) -> Array:
        return values if self._core.can_read_in_place(values) else np.array(values, order="C")

    def _first_fault(self, tensors: Mapping[str, Array]) -> tuple[str, str] | None:
        """A tensor that is missing or cannot be summed, and why."""
        if not isinstance(tensors, Mapping):
            return "*", f"came in a {type(tensors).__name__}, and not a mapping from names"
        for name, values in tensors.items():
            if reason := self._fault(name, values):
                return str(name), reason
        if len(tensors) < len(self.shapes):
            return next(name for name in self.shapes if name not in tensors), "is missing"
        return None

    def _fault(self, name: str, values: object, *, streamed: bool = False) -> str | None:
        if name not in self.shapes:
            return "is not among the shapes given to join()"
        if not isinstance(values, _ARRAYS):
            return f"is a {type(values).__name__}, and not a NumPy array"
        if values.dtype not in _DTYPES and values.dtype.name != "bfloat16":
            return f"has dtype {values.dtype}, and not float32, float16 or bfloat16"
        if values.shape != self.shapes[name]:
            return f"has shape {values.shape}, and not {self.shapes[name]}"
        if self._sums.is_overwritten(values, name if streamed else None):
            return OVERWRITTEN
        return None


class Pending:
    """A step that has begun. It gives the same bits as `allreduce`, whatever the order of `add`."""

    def __init__(self, ring: Ring, token: object) -> None:
        self._ring = ring
        self._token = token
        self._added: dict[str, tuple[Array, float]] = {}
        self._refusal: tuple[str, str] | None = None
        self._note: bytes | None = None
        self._abstains = False
        self._is_withdrawn = False
        """A `finish` that raises takes the tensors back, and the next hands them in again."""

    def add(self, name: str, gradient: Array, factor: float = 1.0) -> None:
        """Hands in one tensor, which must not change until `finish` returns. Does not block.

        It counts `factor` times. If it cannot be summed, every member raises `BadInput`.
        """
        ring = self._open()
        if name in self._added:
            self.refuse(name, "was added twice")
        elif self._abstains:
            self.refuse(str(name), "was added after abstain()")
        elif reason := ring._fault(name, gradient, streamed=True):
            self.refuse(str(name), reason)
        else:
            readable = ring._readable(gradient)
            if not ring._is_withheld:
                ring._core.add(ring._index[name], readable, factor)
            self._added[name] = readable, factor

    def abstain(self) -> None:
        """Says that this worker has no gradient, so that it is not among the step's `members`.

        Call it before any `add`, and then `finish` as ever. Adding nothing does the same.
        """
        ring = self._open()
        if self._added:
            raise Error(
                f"worker {ring.name} cannot abstain, since part of its gradient may have left; "
                "abstain before the first add(), or take the step back with ring.begin()"
            )
        self._abstains = True

    def note(self, data: bytes) -> None:
        """Tells every worker `data`, in the `notes` of this step or of its `BadInput`.

        A later note replaces it. It is dropped if this worker is late, but not if it abstains. All
        the notes of a step may have `NOTES_BYTES` together, and more make it a `BadInput`.
        """
        self._open()
        self._note = _as_bytes(data)

    def refuse(self, tensor: str, reason: str) -> None:
        """Makes this step a `BadInput` on every member: "tensor T of worker W <reason>"."""
        ring = self._open()
        self._refusal = self._refusal or (tensor[:1000], reason[:1000])
        ring._core.refuse(*self._refusal)

    def finish(self) -> Step:
        """Waits for the commit, as `allreduce` does. A tensor never added adds nothing.

        Where `allreduce` may be called again after an exception, so may this.
        """
        try:
            began = time.perf_counter()
            ring = self._open()
            with ring._call(self._token):
                if ring._core.unclaimed is None:
                    if self._is_withdrawn:
                        self._hand_in_again(ring)
                    self._is_withdrawn = True
                    ring._tries += 1
                    ring._core.finish(self._note)
                if ring._takes_a_copy(has_abstained=not self._added):
                    self._added = {}
                    ring._sit_out()
                ring._note_stale()
            self._added = {}
            return ring._hand_over(ring._outcome(began) if self._abstains else ring._answer(began))
        except Error:
            raise
        except BaseException:
            self._ring._tries += 1  # As in `allreduce`.
            raise

    def _hand_in_again(self, ring: Ring) -> None:
        ring._begin()
        if self._refusal:
            ring._core.refuse(*self._refusal)
        for name, (gradient, factor) in self._added.items():
            if not ring._is_withheld:
                ring._core.add(ring._index[name], gradient, factor)

    def _open(self) -> Ring:
        if self._ring._pending is not self._token:
            raise Error("this step is over; call ring.begin() for the next")
        return self._ring


def _as_bytes(note: bytes) -> bytes:
    if not isinstance(note, bytes | bytearray | memoryview):
        raise TypeError(f"a note must be bytes, and this is a {type(note).__name__}")
    return bytes(note)


def _is_no_failure(error: BaseException | None) -> bool:
    return error is None or (isinstance(error, SystemExit) and not error.code)


_open_rings: "weakref.WeakSet[Ring]" = weakref.WeakSet()


@atexit.register
def _close_at_exit() -> None:
    """A script that crashes leaves its residual for its restart. One that ends frees it."""
    crashed = hasattr(sys, "last_value")
    for ring in list(_open_rings):
        if crashed:
            ring._detach()
        else:
            ring.close()


class _Inherited:
    """Stands in for the native ring in a forked child, which has none of its threads or files."""

    def __getattr__(self, name: str) -> NoReturn:
        raise Error("a ring does not survive a fork; call join() in the child")


def _disown_in_child() -> None:
    for ring in _open_rings:
        ring._core = cast(_core.Ring, _Inherited())


os.register_at_fork(after_in_child=_disown_in_child)
