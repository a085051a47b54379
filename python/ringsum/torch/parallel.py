"""`DataParallel`: makes each backward pass of an ordinary training loop one step of the ring.

The rule that everything rests on: a synchronized `backward()` ends with the job's next outcome in
`.grad`, whether this worker took part in that step or missed it. The rest of the loop cannot tell
which, so its own clipping, schedule and scaler do to this replica what they did to the others.
"""

import atexit
import logging
import math
import operator
import os
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NoReturn

import numpy as np
import torch
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer

from ringsum.core import ending
from ringsum.core.errors import BadInput
from ringsum.core.saving import PathLike, Saved
from ringsum.core.step import Array, Step
from ringsum.torch import backend, founders, private
from ringsum.torch.buffers import Buffers
from ringsum.torch.carrying import Carrying
from ringsum.torch.checkpoint import RingsumState
from ringsum.torch.copies import Copies, check_no_teacher
from ringsum.torch.discards import Discards
from ringsum.torch.discovery import unwrap
from ringsum.torch.exchange import Exchange, Outcome, is_void
from ringsum.torch.flushes import Flushes
from ringsum.torch.guard import DRY_RUN, NOT_SUMMED, NOT_SYNCHRONIZED, Guard
from ringsum.torch.lanes import NOTE_FLOATS
from ringsum.torch.overflows import Bystanders, note_overflow
from ringsum.torch.repeats import Repeats
from ringsum.torch.replica import Replica, Stateful, Tracked
from ringsum.torch.signals import SignalHold
from ringsum.torch.support import (
    Diverged,
    Unsupported,
    check_layers,
    check_only_model,
    check_optimizers,
    check_parameters,
)
from ringsum.torch.uses import Uses
from ringsum.torch.weak import WeakHook
from ringsum.torch.widths import choose_bits, choose_tuning
from ringsum.torch.writing import writer_of

logger = logging.getLogger("ringsum")

_MOST_REPEATS = 1000
_NO_NOTES: Array = np.zeros(NOTE_FLOATS, np.float32)
ONE_WEIGHT = (
    "a step has one weight. Divide each micro-batch's summed loss by the frames of them all, and "
    "give that number"
)
_COPIED = (
    "since the script copies the model after wrapping it, and would then get the weights of that "
    "time. Make the copy before wrapping, or give it to model.track()"
)


class DataParallel(nn.Module):
    """Joins the job, and returns once `module` and `optimizer` are the same as on the others.

    After `backward()`, each `.grad` is the average over the step's members, bit for bit the same
    everywhere. A NaN or infinity on any worker makes every GradScaler skip the step. Without a
    scaler, `backward()` raises `ringsum.BadInput` on all, and leaves every `.grad` None.

    Args:
        optimizer: One, or several.
        scheduler: One, or several. By default, those that are made on the optimizers.
        scaler: By default, the process's only GradScaler, if it has one when training starts.
        also: More for a joiner to copy: an average with a `state_dict`, say, or a dict of counters.
        shared_buffers: Large buffers that the forward pass changes. Small ones are always shared.
        check_replicas: Raise `Diverged` on a worker whose replica differs from the majority's.
        quorum_timeout: Seconds for which a step waits while too few workers are within reach.
        settings: For `ringsum.join`. `exact` takes the names of parameters.
            Unless `bits` or `compression` is given, Muon gets 4 bits, and Adafactor 3.

    Attributes:
        module: The model that was wrapped.
        ring: For its `name`, `members` and `leave()`.
        ringsum_state: What a checkpoint needs beside `state_dict()`, which is the same as DDP's.
        collectives: Sums, gathers and barriers between steps, for metrics and the like.
        last_step: The latest step, for its `members` and `report`. None if that was refused.
    """

    # What `ringsum.replicas` replaces.
    _Exchange, _RingsumState = Exchange, RingsumState
    _check_parameters = staticmethod(check_parameters)
    _collectives_for = staticmethod(backend.collectives_for)

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        *,
        scheduler: Stateful | Sequence[Stateful] = (),
        scaler: GradScaler | None = None,
        also: Sequence[Tracked] = (),
        shared_buffers: Iterable[str] = (),
        check_replicas: bool = True,
        quorum_timeout: float = 300.0,
        **settings: Any,
    ) -> None:
        super().__init__()
        optimizers = [*map(unwrap, optimizer if isinstance(optimizer, Sequence) else [optimizer])]
        schedulers = scheduler if isinstance(scheduler, Sequence) else [scheduler]
        parameters = {name: p for name, p in module.named_parameters() if p.requires_grad}
        self._summed = list(parameters.values())
        if taken := settings.keys() & {"state", "save_state", "load_state", "same_start"}:
            raise Unsupported(f"DataParallel sets {sorted(taken)} itself; add state with also=")
        check_only_model()
        check_layers(module)
        self._check_parameters(parameters)
        check_optimizers(optimizers, set(self._summed))

        self.module = module
        self.require_backward_grad_sync = True  # DDP's name, since scripts set it directly.
        self.last_step: Step | None = None
        self._buffer_sync = Buffers(module, shared_buffers)
        self._replica = Replica(
            module, self._buffer_sync, optimizers, schedulers, scaler, also, check_replicas
        )
        self._replica.on_load, self._progress = self._on_load, self._replica.progress
        self._progress.job = settings.get("job") or os.environ.get("RINGSUM_JOB", "")
        self._graph_splitter = private.GraphSplitter(self._summed)
        self._graph_cutter = private.GraphCutter()
        self._guard, self._flushes, self._bystanders = Guard(self._summed), Flushes(), Bystanders()
        self._discards = Discards()

        self._has_looped = self._is_step_read = self._has_jumped = False
        self._first_stop = -1
        """Of a loop over `steps()` that has run from step 0 to its end."""
        self._refetched_at = -1
        """A replica that differs at this step has only just been fetched, so again is no use."""
        self._weight, self._is_weighed = 1.0, False
        self._forward_syncs = True
        self._is_called = False
        """The script has made a forward pass with gradients through the wrapper."""
        self._pass: private.Pass | None = None
        self._sits_out = False
        """The others are making the next step without us. We wait at the end of `backward()`."""
        self._is_stale = False
        """The model was replaced since the last outcome, so `.grad` may hold anything."""
        self._listener: Callable[[Outcome], None] | None = None
        """A Loader's, which is told of each outcome."""
        self._on_refusal: Callable[[BadInput], None] | None = None
        """It is told of a refusal here instead, where it may make a collective."""
        self._repeats = Repeats(self._summed)
        self._carrying = Carrying(module, self._summed, self._progress)
        self._lacks_batches = False
        """A second iterator of a Loader's has begun this step, and has more batches for it."""
        self._refusal: str | None = None
        """Why a Loader's batch may be looked at, and not trained on."""
        self._is_idle = False
        """The gradient must not count: its graph was cut, or its batch is not the Loader's."""
        self._notes, self._is_empty = _NO_NOTES, False
        """What a Loader tells the others in this step, and whether it has no batch besides."""
        self._announced: set[str] = set()
        """Those that were in the last step only to tell their Loaders' peers of a restart."""

        metadata = {
            "(buffers)": self._buffer_sync.float_count,
            "(fingerprint)": self._replica.float_count,
            "(notes)": NOTE_FLOATS,
            "(own files)": 4,
            "(start)": founders.FLOAT_COUNT,
        }
        settings |= {"state": self._replica, "same_start": True}
        settings["bits"] = choose_bits(parameters, optimizers, settings)
        settings["tuning"] = choose_tuning(optimizers, settings)
        self._copies = Copies(module, self._progress.parameters())
        self._start = founders.Start(self._replica, self._summed)
        self._exchange = self._Exchange(module, parameters, metadata, quorum_timeout, settings)
        self.ring = self._exchange.ring
        try:
            self._copies.note_start(self._replica.joined_late)
            self._signals = SignalHold()
            self.ringsum_state = self._RingsumState(
                self.ring, module, self._progress, self._is_mid_step
            )
            self.collectives = self._collectives_for(self.ring, quorum_timeout)
            self.collectives.on_top = WeakHook(self._on_top)
            self.collectives.may_hold_set_up = weakref.WeakMethod(self._may_hold_set_up)
            self.collectives.has_resumed = weakref.WeakMethod(self.ringsum_state._has_resumed)
            self.collectives.loaded_step = weakref.WeakMethod(self._start.loaded_step)
            self._start.compare(self.ring, self.collectives)
            if self._progress.uses_leader:
                self.collectives.note_absence("was restarted, in a script that asks who leads")
            self._uses = Uses(self._is_in_a_save)
            for part in (module, *also):
                self._uses.watch(part)
            self._hooks = [
                self._uses,
                self._carrying,
                *self.ringsum_state.hooks,
                *self._replica.hooks,
                *self._progress.attach(),
                *(p.register_post_accumulate_grad_hook(self._on_gradient) for p in self._summed),
                *(each.register_step_pre_hook(self._guard.before_update) for each in optimizers),
                *(each.register_step_pre_hook(self._discards.note_update) for each in optimizers),
                *(each.register_step_post_hook(self._discards.note_update) for each in optimizers),
                *(each.register_step_post_hook(self._after_update) for each in optimizers),
            ]
        except BaseException:
            ending.forget(self.ring)
            self.ring._detach()  # Or the traceback would keep its name from a second try.
            raise
        atexit.register(_own_up, weakref.ref(self))

    @property
    def step(self) -> int:
        """The job's turns of `steps()` so far, and its synchronized backward passes outside it.

        Every worker may set it, between the same two steps. On one that has just joined a running
        job, that does nothing.
        """
        self._is_step_read |= self._progress.first_step is None
        return self._progress.step

    @step.setter
    def step(self, step: int) -> None:
        self._progress.tell(operator.index(step))

    @property
    def is_leader(self) -> bool:
        """Use it for `rank == 0`. It is true on one live worker, and never on one that replays."""
        if not (self._has_looped or self._replica.started):
            if not self._progress.uses_leader:
                # An answer that only set-up asks for is `rank == 0`, also after a restart.
                return self.collectives._leader() == self.ring.name
            if self.ring._rank == 0:
                self._progress.warn_once(
                    "is_leader is false in a restarted rank 0's set-up, so that it clears no "
                    "files. If the script saves under that answer, the job will fail at its end"
                )
        self._progress.uses_leader = True
        return self._leads()

    @property
    def leader(self) -> int:
        """The leader's rank, for `src=`. It is 0 whenever that rank was in the last step's ring."""
        return self.collectives.leader_rank

    def steps(self, start_or_stop: int, stop: int | None = None, /) -> Iterator[int]:
        """As `range`, except that a worker that joins starts where the job is.

        With no start, it goes on from `step`. Backward passes before it that no optimizer has
        applied were a dry run, and are not counted. A turn without any is made again.
        """
        if stop is None:
            stop = start_or_stop
        else:
            self.step = start_or_stop
        progress, self._has_looped = self._progress, True
        if progress.step >= stop:
            self._check_empty_loop(stop)
            if self._replica.joined_late:
                return
        was_in_loop = progress.in_loop
        self._enter_loop()
        start, repeats = progress.step, 0
        try:
            progress.begin_turns(stop)
            self._check_warm_start(stop)
            while (step := self.step) < stop:
                self._note_top()
                yield step
                progress.step += self._has_only_accumulated()
                repeats = repeats + 1 if self.step == step and not progress.passes else 0
                if repeats == _MOST_REPEATS:
                    raise Unsupported(
                        f"step {step} has come {repeats} times with no backward pass. To leave "
                        "steps out, give model.steps() a start, or set model.step on every worker"
                    )
        finally:
            self._first_stop = stop if start == 0 < stop <= self.step else self._first_stop
            progress.leave_loop(was_in_loop)
        self._signals.release()

    def save(
        self,
        state: Any,
        path: PathLike,
        *,
        remove: Iterable[PathLike] = (),
        # `Collectives.save` says what these two gain, why they are off, and when to give them.
        merge: bool = False,
        is_result: bool = False,
    ) -> Saved:
        """Every worker calls it, and one writes `state` with `torch.save`. See `Collectives.save`.

        `state` may also be a function, which makes a file or a folder at the path that it is given.
        """
        self._progress.uses_save = True
        write = writer_of(state)
        return self.collectives.save(write, path, remove=remove, merge=merge, is_result=is_result)

    def flush_every(self, steps: int) -> None:
        """Has the residuals be zero whenever `step` is a multiple of that. 0 turns it off."""
        self._flushes.period = operator.index(steps)

    def flush_at(self, step: int) -> bool:
        """Has the residuals be zero once `step` is that. False if it is not 2 steps ahead."""
        return self._flushes.add(operator.index(step), self._progress.step)

    @torch.compiler.disable(recursive=False)
    def forward(self, *args: Any, **kwargs: Any) -> Any:
        return self.call(self.module, *args, **kwargs)

    def call(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Makes a forward pass of `function`, for a script that uses the module's parts directly.

        That works without this too, but a worker that is behind then replays at the cost of whole
        backward passes, and may never catch up.
        """
        marks = self._before_forward()
        self._graph_splitter.start()
        try:
            outputs = _call(function, args, kwargs)
        finally:
            self._graph_splitter.stop()
        return self._after_forward(outputs, (args, kwargs), marks)

    @contextmanager
    def no_sync(self) -> Iterator[None]:
        """Backward passes in here only accumulate. The first one outside sums it all."""
        # Ctrl-C could land in a module's `__setattr__`, which is written in Python.
        before, attributes = self.require_backward_grad_sync, vars(self)
        try:
            attributes["require_backward_grad_sync"] = False
            yield
        finally:
            attributes["require_backward_grad_sync"] = before

    def weigh(self, weight: float) -> None:
        """Gives this worker's next gradient that much weight in the average, instead of 1.

        With a loss that is a mean over frames, give their number. Every frame then counts alike.
        """
        if not 0 <= float(weight) < math.inf:
            raise ValueError(f"a weight must be finite and not negative, and this is {weight}")
        is_again = self._is_weighed and self._guard.objection is NOT_SYNCHRONIZED
        if is_again and float(weight) != self._weight:
            raise Unsupported(ONE_WEIGHT)
        self._weight, self._is_weighed = float(weight), True

    def track(self, part: Tracked) -> None:
        """Adds to `also`, for what is made after the model is wrapped."""
        self._replica.track(part)
        self._uses.watch(part)

    def replay(self) -> bool:
        """If this worker is behind, fills `.grad` as `backward()` would have, and returns True.

        Optional: a loop that then skips its forward and backward pass catches up faster.
        """
        self._signals.release()
        if self._replica.is_dry_run:
            return False
        self._carrying.watch()
        self._carrying.keep()
        self._before_pass()
        if self._missed is None:
            self._exchange.next_missed()
        if (outcome := self._missed) is not None:
            if self._carrying.is_unsettled and _has_no_gradient(outcome):
                return False  # Only the script's own pass shows whether it clears `.grad` first.
            self._exchange.abandon()
            self._load_again()
            self._deliver(outcome, self._replica.fingerprint())
            self._is_idle = self._listener is not None  # Until the Loader gives the next batch.
        return outcome is not None

    def close(self) -> None:
        """Ends this worker, and leaves `module` an ordinary model. Exiting does it too.

        At the end of the job it waits for the others, and may raise `ringsum.Unfinished`.
        """
        for hook in self._hooks:
            hook.remove()
        self._buffer_sync.undo.end()
        self._progress.detach()
        ending.close(self.ring)
        self._signals.close()

    def __getstate__(self) -> NoReturn:
        raise Unsupported("a worker cannot be copied or pickled; use its .module or state_dict()")

    def _enter_loop(self) -> None:
        self._has_looped = True
        if not self._progress.in_loop:
            self.ringsum_state.check_step()
            self._copies.note_loop(self._replica._others, self._replica.may_equal_weights())
            self._replica.enter_loop(self.ring._reload)
        self._carrying.watch()

    def _check_empty_loop(self, stop: int) -> None:
        why = (
            f"model.steps({stop}) has nothing to do, since it goes on from where the last loop "
            f"ended, at {self.step}. Give it the step to stop at, as (epoch + 1) * {stop}"
        )
        if stop <= self._first_stop:
            raise Unsupported(why)
        if self._replica.started:  # Several loops may have shared one stop on purpose.
            self._progress.warn_once(why)
        if self._saves_as_rank_0 and self._replica.joined_late and self.step > stop:
            raise Unsupported(
                f"rank 0 has restarted at step {self.step}, and would repeat what follows "
                f"model.steps({stop}), such as a save, with later weights. Leave out the loops "
                "that end before model.step, or save with model.save()"
            )

    def _check_warm_start(self, stop: int) -> None:
        """A later loop may train, and a job that died after its last save must be able to end."""
        progress = self._progress
        is_stated = progress.source != "counting" or progress.is_new
        is_unfinished = getattr(self.ring, "_must_resume", False)
        is_loaded = not is_stated and self.step == progress.saved_step
        progress.is_resumed |= is_loaded and stop == progress.saved_stop
        if not is_stated and progress.is_own_checkpoint(stop, is_unfinished):
            is_stated = True
            if is_loaded and stop != progress.saved_stop:
                progress.warn_once(
                    f"the optimizer is from this command's own checkpoint, so the job goes on at "
                    f"step {self.step}. To count afresh, give model.steps() a start"
                )
        if is_loaded and 0 < self.step < stop and not (is_stated or progress.is_resumed):
            raise Unsupported(
                f"the optimizer was saved at step {self.step} of another loop, so "
                f"model.steps({stop}) may mean {stop} steps or {stop - self.step}. Write "
                f"model.steps(0, {stop}) to count afresh, or model.steps(model.step, {stop}) "
                "to go on"
            )
        if stop <= self.step == progress.saved_step:
            self.collectives.doubt(
                f"the optimizer was saved at step {self.step}, so model.steps({stop}) has none to "
                "make. To count afresh, give it a start",
                is_fatal=stop < self.step or not is_stated,
            )

    def _has_only_accumulated(self) -> bool:
        """In this turn. A copy has its own step, and a script that gives up clears `.grad`."""
        if self._progress.passes or self._is_stale or self._guard.objection is not NOT_SYNCHRONIZED:
            return False
        return not self._takes_part or any(p.grad is not None for p in self._summed)

    def _after_update(self, *_: object) -> None:
        """As under DDP, a pass is not summed if it goes round a wrapper that the script calls."""
        self._signals.let_through()
        self._guard.after_update()
        self.ringsum_state.note_update()
        if self._is_called and not self._progress.yet_to_update:
            self._forward_syncs = False

    def _resume_set_up(self) -> None:
        """The loop that was entered has made no step, and was only a look at a batch."""
        self._progress.undo_loop()
        self._copies.note_weights(self._replica.joined_late)
        self._notes, self._is_empty, self._exchange.part = _NO_NOTES, False, 0.0
        self.collectives.resume_set_up()
        self._weight, self._is_idle, self._has_looped = 1.0, False, False

    def _forget_passes(self, unused: Iterable[Tensor]) -> None:
        """Those of this step so far were on a Loader's repeats. The rest count as under DDP."""
        if self._guard.objection is not NOT_SYNCHRONIZED:
            return  # The script has made none, and may make one of all of a step's batches.
        for parameter in unused:
            parameter.grad = None
        with torch.no_grad():  # Zeroing a sparse tensor's `detach()` would leave it as it is.
            for parameter in self._summed:
                if parameter.grad is not None:
                    parameter.grad.zero_()
        for parameter, gradient in self._carrying.gradients().items():
            parameter.grad = gradient
        self._weight = self._weight if self._is_weighed else 1.0

    def _note_top(self) -> None:
        self._progress.note_top()
        self._carrying.watch()
        self.collectives.begin_step()
        if self._replica.joined_late and self.step == self._progress.top:
            self.collectives.listen_back(self._progress.passes_owed, is_top=True)

    def _on_top(self) -> None:
        if self._guesses_top and self._replica.on_all is not bool:
            self._replica.undo_set_up_alone()  # The other processes may make no such pass.
        elif not self._progress.in_loop:  # Or entering it has done this.
            self._replica.undo_set_up(self.ring._reload)

    @property
    def _guesses_top(self) -> bool:
        """A restart takes a forward pass for the top of a plain loop, but it may be set-up."""
        is_marked = self._progress.in_loop or self.collectives._set_up.has_top
        return self._replica.joined_late and not is_marked

    def _note_forward(self) -> None:
        self.collectives.note_forward()
        # A replica's processes would have to undo it together, and need not make as many passes.
        if self._guesses_top and self._replica.on_all is bool and self._replica.has_set_up_more():
            self._on_top()

    def _may_hold_set_up(self) -> bool:
        return self._guesses_top and self._replica.differs_from_copy()

    def _is_mid_step(self) -> bool:
        return self._missed is not None or self._progress.is_update_due

    def _on_load(self) -> None:
        self._note_eviction()
        self.ringsum_state.note_copy()
        self._is_stale = True
        self._exchange.withdraw()

    def _note_eviction(self) -> None:
        """Nothing can stop a write that a frozen leader had begun, so it fails the job."""
        if self._replica.has_made_a_pass and self._may_have_written():
            self.collectives.note_overtaken()

    def _may_have_written(self) -> bool:
        """A file of its own, since the last step. This may fail a job, and never excuses one."""
        return any(self._signs_of_own_files())

    def _signs_of_own_files(self) -> tuple[bool, bool]:
        """Whether the script has taken the model's state for one, and whether it has written it."""
        if self._progress.first_step is not None or self._progress.is_new:
            return False, False
        uses = self._uses
        took = uses.has_read and not self.collectives.has_just_saved
        return took, uses.has_pickled_weights or (took and uses.has_written_what_it_read())

    def _is_in_a_save(self) -> bool:
        return self.collectives._is_writing

    def _note_own_files(self, step: Step) -> None:
        """Rank 0 tells all in each step, so that its next process knows what it may have missed."""
        for by_rank_0, by_any in step.sums["(own files)"].reshape(2, 2).T:
            self._progress.has_own_files |= bool(by_rank_0 and by_any < len(step.members))
        if self._progress.has_own_files and not self.collectives._set_up._is_founder():
            self.collectives.note_absence("has missed steps, and saves files of its own in some")
        elif self._progress.has_own_files:
            self.collectives.note_own_files()

    @property
    def _missed(self) -> Outcome | None:
        """The next outcome, if the ring has given it to us, and we have yet to give it on."""
        outcome = self.ring.last_outcome
        return None if outcome is self._progress.last_outcome else outcome

    @property
    def _saves_as_rank_0(self) -> bool:
        progress = self._progress
        return self.ring._rank == 0 and not (progress.uses_leader or progress.uses_save)

    @property
    def _takes_part(self) -> bool:
        return self._missed is None and not self._sits_out

    def _is_behind(self) -> bool:
        """Whether the next gradient is known not to count. It does not wait to find out."""
        ring, is_new = self.ring, self._replica.joined_late or self._progress.is_untried
        if self._is_stale or is_new or not self._takes_part:
            return True
        return ring.behind > 0 or ring.is_sitting_out or ring.name not in ring.members

    def _look_for_missed(self) -> None:
        """Waiting here for a step that skips us would put the rest of this pass after its commit,
        and so make us late for the next step too."""
        if self._takes_part:
            self._sits_out = self.ring.is_sitting_out
        if self._takes_part:
            self._exchange.next_missed()

    @torch.compiler.disable
    def _before_forward(self) -> dict[str, tuple[int, int]]:
        if not private.is_running():
            self._signals.release()
            if self._replica.is_half_loaded:
                self.ring._reload()
            if (torch.is_grad_enabled() or self.module.training) and self._replica.is_checked:
                self._buffer_sync.note_forward()
        if torch.is_grad_enabled() and not private.is_running():
            self._pass = None
            self._carrying.watch()
            self._repeats.note_forward()
            self._forward_syncs, self._is_called = self.require_backward_grad_sync, True
            if not self._replica.is_dry_run:
                self._note_forward()
            private.run_last(self._summed, self._on_gradient)
            # Until a backward pass, other weights may be there only to be evaluated.
            if self._replica.has_made_a_pass and not self.ringsum_state.has_other_weights():
                self._look_for_missed()
        self._buffer_sync.undo.before_call()
        return self._buffer_sync.marks()

    @torch.compiler.disable
    def _after_forward(self, outputs: Any, inputs: Any, marks: dict[str, tuple[int, int]]) -> Any:
        self._buffer_sync.undo.after_call()
        self._buffer_sync.check_unchanged(marks)
        self._progress.needs_graph |= self._graph_cutter.is_graph_needed
        if self._takes_part or self._progress.needs_graph:
            return self._graph_cutter.watch(outputs)
        return self._graph_cutter.cut(outputs, inputs, self._on_cut)

    @torch.compiler.disable
    def _on_cut(self, leaf: Tensor) -> None:
        """The script may keep a graph that was cut until this worker has caught up."""
        self._is_idle = True
        self._carrying.keep()
        self._exchange.withdraw()
        if not (self._forward_syncs and self.require_backward_grad_sync):
            # A script may read `.grad` between micro-batches, where DDP never leaves it None.
            for parameter in filter(private.is_plain, self._summed):
                if parameter.grad is None and parameter.requires_grad:
                    parameter.grad = self._exchange.zeros(parameter)
        self._on_gradient(leaf)

    @torch.compiler.disable
    def _on_gradient(self, leaf: Tensor) -> None:
        only_accumulates = not (self._forward_syncs and self.require_backward_grad_sync)
        self._carrying.note_gradient()
        self._repeats.note_gradient(leaf, only_accumulates)
        self._discards.note_gradient(leaf, self.ring)
        if only_accumulates:
            self._guard.objection = NOT_SYNCHRONIZED
            return
        # The last backward pass may have raised half way.
        if not (self._pass and self._pass.is_current()):
            self._begin()
        # If a hook of the script's has yet to run, the gradient waits for the end of the pass.
        if private.is_last_hook(leaf, self._on_gradient):
            self._exchange.add(leaf, leaf.grad)

    def _before_pass(self) -> None:
        if self._refusal is not None:
            raise Unsupported(self._refusal)
        if self._listener is not None and self._progress.passes:
            raise Unsupported(
                "a turn of model.steps() has room for one step of a Loader; sum all its losses in "
                "one backward pass, and count epochs with loader.epochs()"
            )
        if self._has_jumped and not (self._progress.in_loop or self._is_step_read):
            raise Unsupported(
                f"{self.ring.name} was too far behind to replay, and has been given a later model, "
                "so the script's own count of steps lags. Loop over model.steps() or a Loader"
            )
        self._start.before_pass(self.ring, self.collectives)
        self._bystanders.clear()
        self._progress.carries |= bool(self._progress.yet_to_update)
        self._progress.begin_pass()
        is_first = not self._replica.has_made_a_pass
        self._replica.before_pass(self.ring._reload)
        if is_first:
            replica = self._replica
            self._copies.check(self.ring.name, replica._others, replica.may_equal_weights())
            if path := self.collectives._set_up.successor:
                check_no_teacher(self.ring.name, path, replica._others, replica.may_equal_weights())
        if is_first and self._uses.has_copy_outside(self._replica._others):
            if self._progress.is_new:
                raise Unsupported(f"{self.ring.name} cannot restart, {_COPIED}")
            logger.warning("%s: no worker will be able to restart, %s", self.ring.name, _COPIED)
        self.ringsum_state.check_weights()

    def _begin(self) -> None:
        """Unless the exchange is begun too, it ignores this pass's gradients."""
        self._exchange.withdraw()
        if self._replica.is_dry_run:
            self._pass = private.Pass(self._finish_dry_run)
            return
        self._guard.objection = NOT_SUMMED
        self._signals.release()
        if self._lacks_batches:
            raise Unsupported(
                "the script took this step's batches from several iterators, as by "
                "`next(iter(loader))`, and each of those begins at the step's first batch. Keep "
                "one iterator, and make an endless one with `while True: yield from loader`"
            )
        self._before_pass()
        self._pass = private.Pass(self._finish)
        self._look_for_missed()
        if self._takes_part:
            self._flushes.request(self.ring, self._progress.step_after_next_pass)
            self._discards.request_flush(self.ring)
            abstains = self._is_stale or self._is_idle or self._progress.is_untried
            weight = 0.0 if self._is_empty else self._weight
            self._exchange.begin(None if abstains else weight, self._replica.loss_scale())

    @torch.compiler.disable
    def _finish_dry_run(self) -> None:
        """The job made this pass before it gave out the copy, which has whatever came of it."""
        self._pass, self._guard.objection = None, DRY_RUN
        if self._progress.in_loop:
            self._progress.count_dry_run()
            self.collectives.listen_back(self._progress.passes_owed, is_top=False)

    @torch.compiler.disable
    def _finish(self) -> None:
        self._pass = None
        self._load_again()
        if self._sits_out and self._missed is None and self._exchange.next_missed() is None:
            # The step wants us after all, and this pass has no gradient for it.
            self._sits_out, self._is_idle = False, True
            self._exchange.begin(None, self._replica.loss_scale())
        if self._missed is not None:
            self._exchange.abandon()  # Since an interrupted delivery, it may have been zeroed.
            self._deliver(self._missed, self._replica.fingerprint())
            return
        for parameter in self._exchange.lacking():
            # It may have been used only in an earlier pass, inside no_sync().
            self._exchange.add(parameter, parameter.grad)
        taken, signs = self._replica.fingerprint(), np.array(self._signs_of_own_files(), np.float32)

        def ours() -> Array:
            """The model may be replaced while the step waits."""
            return self._replica.fingerprint() if self._is_stale else taken

        outcome = self._exchange.finish(
            lambda: {
                "(fingerprint)": ours(),
                "(notes)": self._notes,
                "(own files)": np.concatenate([signs * (self.ring._rank == 0), signs]),
                "(start)": self._start.vote(),
                **self._buffer_sync.metadata(self.ring),
            }
        )
        self._deliver(outcome, ours())

    def _load_again(self) -> None:
        if self._replica.load_again is not None:
            self._replica.load_again()
            self.ringsum_state.note_copy()  # Or it would pass for the script's load of a file.

    def _deliver(self, outcome: Outcome, ours: Array) -> None:
        self._guard.objection, self._replica.load_again = NOT_SUMMED, None
        if self._progress.passes_owed:
            return self._start_over("the job's model came from another backward pass of the loop")
        self._has_jumped |= self._is_stale and self._replica.started
        gradients: dict[Tensor, Tensor] = {}
        carried: dict[Tensor, Tensor] = {}
        carriers: list[Optimizer] = []
        scaler = self._replica.scaler
        if isinstance(outcome, Step):
            try:
                if what := self._replica.check(ours, outcome):
                    self.collectives.doubt(
                        f"at step {self._progress.step} it differs from the step's members in: "
                        f"{what}. They were too few to say whose replica is damaged"
                    )
            except Diverged:
                if not self._progress.is_untried or self._refetched_at == self._progress.step:
                    raise
                # A dry run has taken a step that the others applied, and looked like training.
                return self._start_over(
                    "a backward pass was not applied, and no loop over model.steps() or a "
                    "ringsum.torch.Loader showed it to be a dry run"
                )
            self._start.check(self.ring.name, outcome)
            self._start.check_absent(self.ring, self.collectives, outcome)
            if _has_no_gradient(outcome):
                carried = self._carrying.gradients()
                carriers = self._carriers_of(carried)
            gradients = self._exchange.averages(outcome, self._replica.loss_scale()) | carried
        elif scaler is not None:
            note_overflow(self.ring.name, outcome, scaler)
            # Only where an optimizer will zero it, or the next step would overflow too.
            updated = {p for p in self._updated() if p.requires_grad}
            gradients = {p: self._exchange.overflowed(p) for p in self._summed if p in updated}
        own_users = self._exchange.bridge.own_users
        private.set_gradients({p: gradients.get(p) for p in self._summed}, own_users)
        if isinstance(outcome, BadInput):
            self._bystanders.watch(gradients.keys() - {self._exchange.culprit(outcome)})

        self._signals.is_on = True
        is_told_later = isinstance(outcome, BadInput) and self._on_refusal is not None
        if self._listener is not None and self._progress.in_loop and not is_told_later:
            self._listener(outcome)
        self.last_step = _without(outcome, self._announced) if isinstance(outcome, Step) else None
        is_empty = self.last_step is not None and not self.last_step.members
        on_all = self._replica.on_all if self._progress.owes_an_update else None
        self._guard.note_step(is_empty, carriers, on_all)
        if isinstance(outcome, Step):
            self._note_own_files(outcome)
            is_training = self._progress.first_step is None and not self._guard.is_empty
            self._discards.note_step(outcome.number, gradients if is_training else {})
            if self.ring.name not in (*outcome.members, *outcome.skipped):
                self._note_eviction()
        self._uses.forget()
        # The next pass may go round the wrapper, in the same turn.
        self._carrying.watch(is_last_chance=not self._is_called)
        self._progress.count(self.ring.last_outcome)
        self.collectives.pin(is_training=self._progress.first_step is None)
        self._weight, self._is_weighed = 1.0, False
        self._notes, self._is_empty, self._exchange.part = _NO_NOTES, False, 0.0
        was_stale = self._is_stale
        self._is_stale = self._is_idle = self._sits_out = False
        try:
            self._buffer_sync.adopt(outcome, self.collectives, was_stale)
        finally:
            if isinstance(outcome, BadInput) and self._on_refusal and self._progress.in_loop:
                self._on_refusal(outcome)
        if isinstance(outcome, BadInput) and scaler is None:
            self._guard.objection = None
            raise BadInput(*outcome.args)  # The ring keeps its own, which must get no traceback.
        self._guard.objection = outcome if isinstance(outcome, BadInput) else None

    def _carriers_of(self, carried: dict[Tensor, Tensor]) -> list[Optimizer]:
        """The optimizers that have some of it to apply, in any of this worker's processes."""

        def has_none(optimizer: Optimizer) -> bool:
            held = {p for each in optimizer.param_groups for p in each["params"]}
            # One that holds only master copies may be given any of it.
            return not carried if held.isdisjoint(self._summed) else held.isdisjoint(carried)

        return [x for x in self._replica.optimizers if not self._replica.on_all(has_none(x))]

    def _leads(self) -> bool:
        return self.collectives.is_leader

    def _updated(self) -> Iterable[Tensor]:
        return self._progress.parameters()

    def _start_over(self, why: str) -> None:
        logger.warning("%s: %s, so the model is fetched again", self.ring.name, why)
        self._exchange.abandon()
        self._progress.last_outcome, self._sits_out = self.ring.last_outcome, True
        self.ring._reload()
        self._refetched_at = self._progress.step
        self._finish()


def _has_no_gradient(outcome: Outcome) -> bool:
    return isinstance(outcome, Step) and (is_void(outcome) or not outcome.sums["(weight)"][0])


def _own_up(model: "weakref.ref[DataParallel]") -> None:
    """A leader that raises when it wakes is given no step to learn of its eviction from."""
    if not hasattr(sys, "last_value") or (failed := model()) is None:
        return
    if failed._replica.has_made_a_pass and failed._may_have_written():
        failed.collectives.own_up(sys.last_value)


def _without(step: Step, names: set[str]) -> Step:
    if not (names := {*step.members} if is_void(step) else names):
        return step
    members = tuple(name for name in step.members if name not in names)
    return replace(step, members=members, skipped=tuple(sorted({*step.skipped, *names})))


def _call(function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
    """Where `torch.compile` starts tracing, if it was given the wrapper."""
    return function(*args, **kwargs)
