"""`Ring`, the calls that a worker makes on its job."""

import logging
import math
import operator
import time
from collections.abc import Iterable, Iterator, Mapping, Set
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal, NamedTuple, overload

from ringsum import _core
from ringsum.core.errors import BadInput, Error
from ringsum.core.handle import Handle, is_failure
from ringsum.core.outputs import Outputs
from ringsum.core.owed import Owed
from ringsum.core.pending import Pending, as_note
from ringsum.core.record import Scribe
from ringsum.core.reporting import report_closed, report_failure, report_open
from ringsum.core.rounds import Rounds
from ringsum.core.settings import Settings
from ringsum.core.state import Access
from ringsum.core.step import Array, Step
from ringsum.core.tensors import Tensors
from ringsum.core.timeline import Event

logger = logging.getLogger("ringsum")

Purpose = Literal["training", "evaluating", "saving", "starting"]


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
        scribe: Scribe | None = None,
    ) -> None:
        self.name = settings.name
        self.fewest_workers = core.fewest_workers()
        """How few members may go on once others have left: a `min_workers` that was given, or 1."""
        self.waits_for_all = settings.straggler_wait == math.inf
        """No worker's speed changes what a step sums."""
        self.bits = settings.bits
        self.tensor_bits = {name: own_bits.get(name, self.bits) for name in shapes}
        """The width of each tensor's sum, whether it was given or chosen."""
        self.shapes = shapes
        self.lockstep = settings.lockstep
        """Every step and collective has all the workers. See docs/failures.md."""
        self.is_founder = not core.has_copy()
        """This worker began the run. If not, `join` gave it a copy of a running job's state."""
        self.run_id = core.run()
        """The same on every worker of this run, and unlike that of any other run of the job."""
        self._has_state, self._state = settings.shares_model, state
        self._schedule, self._feeds_optimizer = settings.schedule, False
        self._handle = Handle(core, settings, scribe)
        self._tensors = Tensors(self._handle, shapes)
        self._rounds = Rounds(self._handle, self._tensors, state)
        self._owed = Owed(self._tensors, self.tensor_bits)
        report_open(settings.job, id(self))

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
        began = time.perf_counter()
        self._request_due_owed_round()
        note = None if note is None else as_note(note)
        if fault := self._tensors.first_fault(gradients):
            pending = Pending(self._rounds, note)
            pending.refuse(*fault)
            return pending.finish()
        arrays = [self._tensors.readable(gradients[name]) for name in self._tensors.names]
        return self._rounds.allreduce(arrays, note, began)

    def begin(self) -> Pending:
        """Starts a step whose tensors are handed in as the backward pass yields them.

        A step that was begun and not finished is taken back.
        """
        self._request_due_owed_round()
        return Pending(self._rounds)

    def _request_due_owed_round(self) -> None:
        if self._rounds.unseen.is_flush_due(self.next_step):
            self.request_owed_round()

    def all_gather(
        self, part: bytes, timeout: float, fold: tuple[str, str] | None = None, values: bytes = b""
    ) -> tuple[list[tuple[list[str], bytes]], bytes | None]:
        """The one call under `Collectives`. Gives each distinct `part`, with all who gave it.

        With a `fold` such as `("sum", "float64")`, it also gives the `values` of all, combined.
        """
        with self._handle.call(self._handle.pending):
            return self._core.all_gather(part, timeout, fold, values)

    def request_flush(self, step: int | None = None) -> None:
        """Asks that step number `step` be sent as float32, and so deliver every residual.

        One member's request is enough. It is agreed in the step before, so ask before that one's
        `finish`. A later request, or one that names no step, gets the earliest possible: between
        two steps that is `next_step + 1`. Step 0 is never a flush. See `Step.flushed`.
        After `feed_optimizer` the step is a usual one, and an owed round follows it.
        """
        if step is not None and step < 0:
            raise ValueError(f"steps are numbered from 0, so there is no step {step} to flush")
        if not self._feeds_optimizer:
            return self._core.request_flush(step)
        ask = self._rounds.unseen.flush_after if self.lockstep else self._core.request_owed_round
        ask(max(step or 0, self.next_step + 1))

    def feed_optimizer(self) -> None:
        """From now on this worker asks for owed rounds in place of flushes, and so do leavers."""
        self._feeds_optimizer = True
        self._core.feed_optimizer()

    def request_owed_round(self) -> None:
        """Has an owed round follow the next round, for an exact checkpoint. One request is enough.

        That round takes no gradient and delivers nothing, and its `Step` has `is_owed` set. It adds
        up the residuals, and `state_dict` then holds the sum.
        """
        self._core.request_owed_round(None)

    @property
    def is_copy_due(self) -> bool:
        """Joiners wait for a slice of this worker's state. `catch_up()` may give it sooner."""
        return self._core.is_copy_due()

    @property
    def is_inheriting(self) -> bool:
        """Whether this worker has a part in a leaver's hand-over that more steps would end."""
        return self._core.is_inheriting()

    @property
    def is_owed_round_next(self) -> bool:
        """It is the same on every worker that has been given the same rounds."""
        return self._core.is_owed_round_next()

    def make_owed_round(self, *, asks: bool = False) -> bool:
        """In lockstep, all make the owed round that has been agreed, and say whether there was one.

        If all give `asks`, they first agree on one, unless `state_dict` is exact already.
        """
        is_wanted = asks and bool(self._owed.compressed) and not self.state_dict()["exact"]
        if is_wanted:
            self.request_owed_round()
        if is_made := is_wanted or self.is_owed_round_next:
            self._rounds.unseen.make()
        return is_made

    def request_plain_step(self) -> None:
        """In lockstep: has the step after next travel as float32. One request is enough.

        It would deliver the residuals, so an owed round first takes them out of its way.
        """
        if self._owed.compressed and not self.is_plain_step_next:
            self.request_owed_round()
        self._core.request_plain_step(self._core.next_step() + 1)

    @property
    def is_plain_step_next(self) -> bool:
        return self._core.is_flush_next() and not self.is_owed_round_next

    def make_next_step_plain(self) -> None:
        """In lockstep, all call it after a load, for a checkpoint whose next step was plain."""
        if not self.is_plain_step_next:
            self.request_plain_step()
            self._rounds.unseen.make(keeps_owed="owed" in self.state_dict())

    def set_model_step(self, step: int, purpose: Purpose = "training") -> None:
        """Says that the model has made so many steps, as after a resume. Call it between steps.

        The status, the log and the record count on from there. `Step.number` does not change. With
        another `purpose`, the ring's steps are not the model's until the next call.
        """
        if (step := operator.index(step)) < 0:
            raise ValueError(f"a model cannot have made {step} steps")
        self._core.number(step, purpose)

    def note_times(self, *, data: float, update: float, batch: float = 0.0) -> None:
        """Says how many of the seconds since the last step were not compute, for the status and
        the record. `batch` is those of one micro-batch, if a deadline could set their number."""
        self._core.note_times(data, update, batch)

    def note_save(self, name: str, seconds: float) -> None:
        """Adds a save that has just ended to the record. Every worker calls it, or the first."""
        if recorder := self._core.recorder():
            recorder.note_save(name, seconds)

    def cancel(self) -> None:
        """Has the call under way, or else the next, raise `Cancelled`. Any thread may call this."""
        self._core.cancel()

    def is_in_a_live_ring(self) -> bool:
        """Whether this worker is a member of a ring that no fault has stopped."""
        return self._core.is_in_a_live_ring()

    def is_replaced(self) -> bool | None:
        """Whether another run has taken this one's place. None if the coordinator is silent."""
        return self._core.is_replaced()

    def announce_save(self, folder: Path | None) -> bool:
        """For `Writer`: says where this run saves, and returns whether it holds the lease."""
        return self._core.announce_save(folder)

    def take_copy(self) -> None:
        """Replaces this worker's `state` with the other members', as of `next_step` or later.

        Call it between steps, for a state that is known to be wrong, and then `catch_up`.
        """
        if not self._has_state:
            raise Error(f"{self.name} cannot take a copy, since join() was given no state")
        if self.members == (self.name,):
            raise Error(f"{self.name} cannot take a copy, since it is its ring's only member")
        with self._handle.call():
            core = self._core
            core.unclaimed = None  # The copy has that step. No call may come before the reload.
            core.reload()
        self._rounds.copies.look_away()

    def discard(self, step: Step | int, tensors: Iterable[str] | None = None) -> None:
        """Says that the last step's sums are thrown away, so that no later step delivers the rest.

        Every worker calls it where it would have applied the step, in `catch_up` too. The residuals
        of `tensors`, by default all, are written off on every worker, even on one that is away.
        """
        number = step.number if isinstance(step, Step) else step
        names = self._tensors.names if tensors is None else list(tensors)
        if unknown := [name for name in names if name not in self._tensors.index]:
            raise ValueError(f"cannot discard {unknown[0]!r}: join() was given no such tensor")
        if number + 1 != self.next_step or self._tensors.sums.is_awaited:
            raise Error(
                f"{self.name} cannot discard step {number} now, since its next step is "
                f"{self.next_step}. Discard a step straight after it, before the next one begins"
            )
        with self._handle.call():
            number += self._rounds.unseen.steps
            self._core.discard(number, [self._tensors.index[name] for name in names])
            self._owed.note_discard(self.next_step, names)

    def divert(self, names: Set[str]) -> Outputs:
        """For `ringsum.torch`: takes these tensors out of `step.sums` for good."""
        self._tensors.sums.omit(names)
        return Outputs(self._core, self._tensors.names, names)

    @property
    def behind(self) -> int:
        """The steps that this worker has missed, as far as it knows, or is missing now."""
        return self._core.behind() + (self._handle.unclaimed_step is not None)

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
        return self._rounds.catch_up(refusals)

    @property
    def last_outcome(self) -> Step | BadInput | None:
        """The last step that a call returned, or refusal that it raised."""
        return self._rounds.last_outcome

    @property
    def joined_late(self) -> bool:
        """The job was under way when this worker came, and has yet to count a gradient of it."""
        return self._rounds.joined_late

    @property
    def next_step(self) -> int:
        """The number of the next step that this worker will be given."""
        unclaimed = self._handle.unclaimed_step
        step = self._core.next_step() if unclaimed is None else unclaimed.number
        return step - self._rounds.unseen.steps

    @property
    def model_step(self) -> int:
        """The steps that the model has made. It is `next_step`, but for `set_model_step`."""
        return self._core.model_step()

    @property
    def members(self) -> tuple[str, ...]:
        """The members of the current ring, in its order."""
        return tuple(self._core.members())

    @property
    def min_workers(self) -> int:
        """With fewer members, no step commits. Unless it was given, it follows the job's size."""
        return self._core.min_workers()

    def survivors(self) -> list[str] | None:
        """While the ring may not go on: the members within reach whose last step is this one's.

        None if the ring steps, or if a later step is known. Members may differ for a moment.
        """
        return self._core.survivors()

    @property
    def members_by_rank(self) -> tuple[str, ...]:
        """For collectives: the same in the order of their ranks, or else of their names."""
        return tuple(self._core.members_by_rank())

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
        origin, names = time.monotonic(), self._tensors.names
        self._core.start_timeline(limit)
        try:
            yield events
        finally:
            for name, number, thread, start, seconds in self._core.stop_timeline():
                subject = names[number] if name == "add" and number is not None else number
                events.append(Event(name, subject, thread, origin + start, seconds))

    def residuals(self) -> dict[str, Array]:
        """A copy of what this worker has submitted and the job has yet to deliver."""
        return self._tensors.split(self._core.residual())

    def state_dict(self) -> dict[str, Any]:
        """What a checkpoint needs of the ring. It is small, and the same on every worker.

        It holds no residual. It is `exact` if they were all zero, as they are straight after a
        flush with nobody evicted. Resuming from any other writes them off aloud. An owed
        round is exact too, and keeps their sum, which is then here as `owed`, by tensor.

        Raises:
            OutcomeUnknown: An interrupted call's step has committed. Fetch and apply it first.
            Error: An interrupted call has left half a copy in `state`. Call `catch_up` first.
        """
        if self._state and self._state.is_half_written and not self._state.is_finishing:
            raise Error(
                f"{self.name} was interrupted while it loaded the job's model, so its own is half "
                "overwritten and must not be saved; call catch_up() first, or restart it"
            )
        self._rounds.check_nothing_unclaimed()
        (codec, exact, owed), step = self._core.checkpoint(), self.next_step
        state = {"step": step, "codec": codec, "exact": exact}
        return state if owed is None else state | {"owed": self._owed.by_name(owed, step)}

    def _checkpoint_lens(self) -> list[int]:
        return self._core.checkpoint_lens()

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
        owed, is_whole = self._owed.by_number(state.get("owed") or {})
        rounds, is_exact = self._rounds, bool(state["exact"]) and is_whole
        is_first_load = rounds.copies.is_watching and rounds.may_be_resuming
        if self.joined_late and (self.last_outcome is None or is_first_load):
            logger.warning("%s: the job is running, so it overrides the checkpoint", self.name)
            with self._handle.call():
                # A worker with no state makes this load after all, if the members make it here.
                kept = [] if self._has_state else owed
                self._core.note_ignored_load(state["codec"], is_exact, kept)
                rounds.copies.undo_load()
            rounds.may_be_resuming = False  # Last, for a call that is repeated.
            return
        rounds.check_nothing_unclaimed()
        # Any other load says which step its weights are of.
        is_of_now = state.get("step", self.next_step) == self.next_step
        with self._handle.call():
            rounds.replays.note_load(is_unproven=is_of_now and self._state is not None)
            self._core.restore(state["codec"], is_exact, owed)
            self._owed.note_load()
        rounds.copies.trust()
        rounds.may_be_resuming = False

    def leave(self, timeout: float = 60.0, *, stay: float | None = None) -> bool:
        """Goes while the job goes on: the members inherit its residual, and then it closes.

        That takes the others two steps or more. They do not wait, and this worker is given none of
        those steps, so save anything first. After `timeout` seconds the rest is written off aloud.
        While the others would be fewer than `fewest_workers`, or are all evicted, it stays with no
        gradient, for up to `stay` seconds, or else half of `timeout`.
        Returns True if nothing was written off and the job can go on. Raises `RingDead` if the
        job's latest steps end with this worker, since the evicted workers have not come for them.
        """
        timeout = float(timeout)  # A bad one must close nothing.
        stay = timeout / 2 if stay is None else float(stay)
        with self._handle.call():
            self._handle.seat = None
            report_closed(id(self))
            return self._core.leave(timeout, stay)

    def close(self) -> None:
        """Ends this worker, and frees its shared memory.

        If the job goes on, it writes the residual off. Any thread may call this, more than once.
        """
        self._handle.close()
        report_closed(id(self))

    def __enter__(self) -> "Ring":
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        """Closes the ring, unless the block failed: then the residual waits for the restart."""
        if is_failure(error):
            report_failure(error)
            self._detach()
        else:
            self.close()

    def __repr__(self) -> str:
        return f"<Ring {self.name}: step {self.next_step}, {len(self.members)} members>"

    @property
    def _core(self) -> _core.Ring:
        return self._handle.core

    @property
    def _is_in_call(self) -> bool:
        return self._handle.is_in_call

    def _detach(self) -> None:
        self._handle.detach()
        report_closed(id(self))
