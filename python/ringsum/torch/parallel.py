"""`DataParallel`: makes each backward pass of an ordinary training loop one step of the ring.

The ring is in lockstep. Every step has every worker, so a script gets what DDP gives it.
"""

import logging
import math
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from typing import Any, NoReturn

import torch
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer

from ringsum import _core
from ringsum.core.collectives import Collectives
from ringsum.core.errors import BadInput
from ringsum.core.saving import PathLike, Saved
from ringsum.core.step import Array, Step
from ringsum.torch import checkpoint, fingerprint, private
from ringsum.torch.accumulation import Accumulation
from ringsum.torch.autograd import GradientHooks, ignoring
from ringsum.torch.buffers import Buffers
from ringsum.torch.discards import Discards
from ringsum.torch.errors import Diverged, Unsupported
from ringsum.torch.exchange import Exchange, Outcome, ring_names
from ringsum.torch.flushes import Flushes
from ringsum.torch.follower import Follower
from ringsum.torch.guard import NOT_SUMMED, NOT_SYNCHRONIZED, Guard
from ringsum.torch.moments import Moments
from ringsum.torch.optimizers import as_list, before_any_update, parameters_of, with_inner
from ringsum.torch.placing import placed
from ringsum.torch.progress import Progress
from ringsum.torch.replica import Replica, Stateful, Tracked
from ringsum.torch.scaling import Bystanders, Scaling, Untold
from ringsum.torch.support import (
    NO_COMPILED_AUTOGRAD,
    check_layers,
    check_optimizer,
    check_parameters,
)
from ringsum.torch.widths import for_optimizers
from ringsum.torch.writing import writer_of

logger = logging.getLogger("ringsum")

ONE_WEIGHT = (
    "a step has one weight. Divide each micro-batch's summed loss by the frames of them all, and "
    "give that number"
)
_NAME_THE_SCALER = "write DataParallel(..., scaler=scaler), or call model.track(scaler)"


class DataParallel(nn.Module):
    """Joins the job, and returns once `module`, `optimizer` and `also` are the same as rank 0's.

    After `backward()`, each `.grad` is the average over all workers, bit for bit the same
    everywhere. A NaN or infinity on any worker makes every GradScaler skip the step. Without a
    scaler, `backward()` raises `ringsum.BadInput` on all, and leaves every `.grad` None.

    Args:
        optimizer: One, or several.
        scheduler: One, or several, to be compared between workers.
        scaler: The script's GradScaler. One that is not given here or to `track` is refused.
        also: More that must be alike: an average with a `state_dict`, say, or a dict of counters.
        broadcast_buffers: As for DDP.
        shared_buffers: Large buffers that change in every step, and so are to ride in it.
        check_replicas: Raise `Diverged` on all workers once their replicas differ.
        quorum_timeout: Seconds for which a step that was aborted is tried again.
        settings: For `ringsum.join`. `exact` takes the names of parameters.
            Unless `bits` or `compression` is given, Muon gets 4 bits, and Adafactor 3.

    Attributes:
        module: The model that was wrapped.
        ring: For its `name`, `members` and `write_offs`.
        ringsum_state: What a checkpoint needs beside `state_dict()`, which is the same as DDP's.
        collectives: Sums, gathers and barriers between steps, for metrics and the like.
        last_step: The latest step, for its `report`. None if that was refused.
    """

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        *,
        scheduler: Stateful | Sequence[Stateful] = (),
        scaler: GradScaler | Untold | None = Untold.UNTOLD,
        also: Sequence[Tracked] = (),
        broadcast_buffers: bool = True,
        shared_buffers: Iterable[str] = (),
        check_replicas: bool = True,
        quorum_timeout: float = 300.0,
        **settings: Any,
    ) -> None:
        super().__init__()
        self.module = module
        self.require_backward_grad_sync = True  # DDP's name, since scripts set it directly.
        self.last_step: Step | None = None

        parameters = {name: p for name, p in module.named_parameters() if p.requires_grad}
        self._summed, self._optimizers = list(parameters.values()), as_list(optimizer)
        if taken := settings.keys() & {"state", "save_state", "load_state", "same_start"}:
            raise Unsupported(f"DataParallel sets {sorted(taken)} itself; add state with also=")
        check_layers(module)
        self.check_model(parameters)
        for each in self._optimizers:
            check_optimizer(each, set(self._summed))

        self.progress, self.follower = Progress(self._optimizers), Follower()
        schedulers = scheduler if isinstance(scheduler, Sequence) else [scheduler]
        self._replica = Replica(
            module, self._optimizers, schedulers, check_replicas, broadcast_buffers
        )
        self._scaling = Scaling(scaler, _NAME_THE_SCALER)
        for part in also:
            self.track(part)
        self._buffer_sync = Buffers(module, shared_buffers, broadcast_buffers)
        self._graph_splitter = private.GraphSplitter(self._summed)
        self._guard, self._flushes, self._bystanders = Guard(self._summed), Flushes(), Bystanders()
        self._moments = Moments(parameters)
        self._weight: float | None = None
        """Given since the last summed pass."""
        self._step_weight: float | None = None
        """Given for an earlier pass of this step."""
        self._pass_weight: float | None = None
        """That of this pass, until the earlier ones have been averaged by it."""
        self._forward_syncs = True
        self._is_called = False
        """The script has made a forward pass with gradients through the wrapper."""
        self._pass: private.Pass | None = None
        self._is_repeat = False
        """That pass is of a step that committed while the script was interrupted."""
        self._updated: set[Optimizer] = set()
        """Since the last step."""

        sizes = {"(fingerprint)": fingerprint.FLOAT_COUNT, **self._buffer_sync.sizes}
        settings = for_optimizers(parameters, self._optimizers, settings)
        settings |= {"state": self._replica, "same_start": True, "lockstep": True}
        self.quorum_timeout = quorum_timeout
        self._exchange, self.collectives = self.connect(parameters, sizes, settings)
        self.ring = self._exchange.ring
        try:
            self._discards = Discards(self.ring, ring_names(parameters))
            self._accumulation = Accumulation(self.ring, ring_names(parameters), self._scaling)
            self.progress.adopt(self._loaded_by_rank_0())
            self._attach()
        except BaseException:
            self.ring.close()  # Or the traceback would keep its name from a second try.
            raise

    @property
    def step(self) -> int:
        """The turns of `steps()` so far, and the synchronized backward passes outside it.

        Every worker may set it, between the same two steps.
        """
        return self.progress.step

    @step.setter
    def step(self, step: int) -> None:
        self.progress.tell(operator.index(step))

    @property
    def is_leader(self) -> bool:
        """Whether this is rank 0."""
        return self.collectives.is_leader

    def steps(self, start_or_stop: int, stop: int | None = None, /) -> Iterator[int]:
        """As `range`, except that with no start it goes on from `step`, as a resume must.

        Backward passes before it that no optimizer has applied were a dry run, and are not counted.
        A turn without any is made again. A script that has loaded an optimizer, and no
        `ringsum_state`, must give a start: it may be resuming, or making a warm start.
        """
        if stop is None:
            stop = start_or_stop
        else:
            self.step = start_or_stop
        yield from self.progress.turns(stop, self._has_accumulated)

    def save(
        self,
        state: Any,
        path: PathLike,
        *,
        check: Callable[[str], object] | None = None,
        remove: Iterable[PathLike] = (),
        merge: bool = False,
        is_result: bool = False,
    ) -> Saved:
        """All call it, and rank 0 writes `state` with `torch.save`. See `Collectives.save`.

        `state` may also be a function, which makes a file or a folder at the path that it is given.
        """
        if not self.progress.has_trained:
            self._loaded_by_rank_0()
        return self.collectives.save(
            writer_of(state), path, check=check, remove=remove, merge=merge, is_result=is_result
        )

    def flush(self) -> None:
        """Makes `ringsum_state` exact until the next step. Every worker calls it, between steps.

        The residuals are summed in float32, and a checkpoint holds that sum. No `.grad` changes.
        """
        self.ring.make_owed_round(asks=True)

    def flush_every(self, steps: int) -> None:
        """Has `flush` happen whenever `step` becomes a multiple of that. 0 turns it off."""
        self._flushes.period = operator.index(steps)

    def flush_at(self, step: int) -> bool:
        """Has `flush` happen once `step` becomes that. False if it is that already, or more."""
        return self._flushes.add(operator.index(step), self.step)

    def discard(self) -> None:
        """Throws the last step away, as after a spike, so that no part of it comes back.

        Every worker calls it, in place of `optimizer.step()`.
        """
        self._discards.discard()
        self.module.zero_grad()

    @torch.compiler.disable(recursive=False)
    def forward(self, *args: Any, **kwargs: Any) -> Any:
        return self.call(self.module, *args, **kwargs)

    def call(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Makes a forward pass of `function`, for a script that uses the module's parts."""
        self._before_forward()
        self._graph_splitter.start()
        try:
            return _call(function, args, kwargs)
        finally:
            self._graph_splitter.stop()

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
        """Gives this worker that much weight in the average, instead of 1, until the update.

        With a loss that is a mean over frames, give their number. Every frame then counts alike.
        """
        if not 0 <= float(weight) < math.inf:
            raise ValueError(f"a weight must be finite and not negative, and this is {weight}")
        if self._weight not in (None, float(weight)) and self._guard.objection is NOT_SYNCHRONIZED:
            raise Unsupported(ONE_WEIGHT)
        self._weight = float(weight)

    def track(self, part: Tracked) -> None:
        """Adds to what is compared between workers. A GradScaler is taken as `scaler=` is."""
        if isinstance(part, GradScaler):
            self._scaling.tell(part)
        else:
            self._replica.track(part)

    def replay(self) -> bool:
        """Fills `.grad` and returns True if the step of an interrupted `backward()` committed."""
        if (outcome := self._undelivered()) is not None:
            self._deliver(outcome, self._fingerprint())
        return outcome is not None

    def close(self) -> None:
        """Ends this worker, and leaves `module` an ordinary model. Exiting does it too."""
        self.progress.detach()
        while self._hooks:
            self._hooks.pop().remove()
        self.ring.close()

    def __getstate__(self) -> NoReturn:
        raise Unsupported("a worker cannot be copied or pickled; use its .module or state_dict()")

    # `ringsum.replicas` overrides the next six.

    def check_model(self, parameters: Mapping[str, nn.Parameter]) -> None:
        check_parameters(parameters)

    def connect(
        self,
        parameters: Mapping[str, nn.Parameter],
        metadata_sizes: Mapping[str, int],
        settings: dict[str, Any],
    ) -> tuple[Exchange, Collectives]:
        settings = placed(settings, None, check_parameters(parameters))
        exchange = Exchange(self.module, parameters, metadata_sizes, self.quorum_timeout, settings)
        return exchange, Collectives(exchange.ring)

    def follow(self, follower: Follower) -> None:
        """A `Loader` calls it."""
        self.follower = follower

    def is_summing(self) -> bool:
        """Whether the backward pass that is running ends a step."""
        return self._forward_syncs and self.require_backward_grad_sync

    def after_step(self) -> None:
        """Once `.grad` holds a step's outcome."""

    def digest(self) -> int:
        """Of the weights."""
        return checkpoint.digest(self._summed)

    def _attach(self) -> None:
        self.ringsum_state = state = checkpoint.RingsumState(
            self.ring,
            self.module,
            self.progress,
            self._is_mid_step,
            self.digest,
            self._discards,
            self.collectives.writer.lineage,
        )
        self.progress.before_loop = self._before_loop
        self.progress.is_update_due = self._is_update_due
        self._gradient_hooks = GradientHooks(self._summed, self._on_gradient)
        self._hooks: list[Any] = [self._gradient_hooks, self._discards, self._scaling, state.hook]
        self._hooks += [self._accumulation, self._moments, *self.progress.attach()]
        for optimizer in self._optimizers:
            self._watch(optimizer)
        before_any_update(self._meet)

    def _watch(self, optimizer: Optimizer) -> None:
        self._hooks.append(optimizer.register_step_pre_hook(self._guard.before_update))
        self._hooks.append(optimizer.register_step_post_hook(self._after_update))
        self._discards.watch(optimizer)
        self._accumulation.watch(optimizer)
        self._scaling.guard(optimizer)

    @torch.compiler.disable
    def _meet(self, optimizer: Optimizer) -> None:
        """One that was made after wrapping ends a step too. It is neither kept nor guarded."""
        if not self._hooks or optimizer in self._optimizers:
            return
        known = {inner for each in self._optimizers for inner in with_inner(each)}
        if known.isdisjoint(with_inner(optimizer)):
            applied = {p for p in parameters_of(optimizer) if p.grad is not None}
            self._discards.note_applied(applied)
            self._accumulation.note_applied(applied)

    def _loaded_by_rank_0(self) -> Sequence[Any]:
        """Its state replaces the others', so it must not be of an earlier checkpoint."""
        loaded = self.collectives.gather_objects(self.progress.as_loaded())
        first: Sequence[Any] = next(iter(loaded.values()))
        if ahead := {name: step for name, (step, *_) in loaded.items() if step > first[0]}:
            raise Diverged(
                f"rank 0 resumes at step {first[0]}, and others have loaded later checkpoints: "
                f"{ahead}. Have every worker load the same one, and start them all again"
            )
        return first

    def _before_loop(self) -> None:
        self.ringsum_state.check_step()
        self._tell_step()
        self._discards.begin_loop(is_resumed=self.progress.steps_applied > 0)

    def _tell_step(self) -> None:
        """`step` counts a turn from its first pass, and the ring once it is over."""
        if self.progress.source != "nowhere":
            self.ring.set_model_step(max(self.step - bool(self.progress.passes), 0))

    def _has_accumulated(self) -> bool:
        """A script that gives up on a turn clears `.grad`."""
        is_unsummed = self._guard.objection is NOT_SYNCHRONIZED
        return is_unsummed and any(p.grad is not None for p in self._summed)

    def _after_update(self, optimizer: Optimizer, *_: object) -> None:
        """As under DDP, a pass is not summed if it goes round a wrapper that the script calls."""
        self._updated.add(optimizer)
        if self._is_called and len(self._updated) == len(self._optimizers):
            self._forward_syncs = False

    def _undelivered(self) -> Outcome | None:
        """The outcome of a step whose `backward()` was interrupted."""
        if self.ring.behind:
            self._exchange.next_missed()
        return (
            None if self.ring.last_outcome is self.progress.last_outcome else self.ring.last_outcome
        )

    def _is_update_due(self) -> bool:
        return bool(self._optimizers) and self._discards.is_update_due()

    def _is_mid_step(self) -> bool:
        return self.ring.last_outcome is not self.progress.last_outcome or self._is_update_due()

    @torch.compiler.disable
    def _before_forward(self) -> None:
        if torch.is_grad_enabled() and not private.is_running():
            if private.compiles_autograd():
                raise Unsupported(NO_COMPILED_AUTOGRAD)
            self._end_pass()
            self._forward_syncs, self._is_called = self.require_backward_grad_sync, True
            self._gradient_hooks.refresh()
            if self._replica.is_checked:
                self._buffer_sync.note_forward()

    @torch.compiler.disable
    def _on_gradient(self, parameter: Tensor) -> None:
        is_summing = self.is_summing()
        # The last backward pass may have raised half way.
        if not (self._pass and self._pass.is_current()):
            if private.compiles_autograd():
                raise Unsupported(NO_COMPILED_AUTOGRAD)
            self._is_repeat = self._undelivered() is not None
            if not self._is_repeat:
                self._accumulation.begin_pass()
                self._discards.note_gradient(parameter, self._accumulation.earlier)
                if self._updated or not self._accumulation.is_continued:
                    self._step_weight = None
            self._guard.objection = NOT_SUMMED if is_summing else NOT_SYNCHRONIZED
            if is_summing:
                self._begin()
            self._pass = private.Pass(self._finish if is_summing else self._finish_accumulating)
            self._gradient_hooks.collect(self._bucket(self._pass, is_summing))
        # If a hook of the script's has yet to run, the gradient waits for the end of the pass.
        if is_summing and not self._is_repeat and self._gradient_hooks.is_final(parameter):
            self._exchange.add(parameter, self._accumulation.added(parameter, parameter.grad))

    def _bucket(self, backward: private.Pass, is_summing: bool) -> _core.Bucket | None:
        """Without one, each gradient comes to `_on_gradient`."""
        if self._is_repeat or not is_summing:
            return ignoring(backward.running)
        return None if self._accumulation.earlier else self._exchange.bucket(backward.running)

    def _begin(self) -> None:
        self._bystanders.clear()
        if self._is_repeat:
            return
        weight = self.follower.before_step(is_applied=bool(self._updated or not self.last_step))
        self.ringsum_state.check_weights()
        if self.ring.bits < 32:
            self._scaling.check_alone()
        self.ring.make_owed_round()  # Ctrl-C may have come before it.
        self._discards.before_pass()
        self._flushes.before_pass(self.ring, self.step + (not self.progress.passes))
        self._tell_step()
        given = self._step_weight if self._weight is None else self._weight
        if weight and given is not None:
            weight = given
        self._pass_weight = weight
        self._exchange.begin(weight, self._scaling.loss_scale())

    def _end_pass(self) -> _core.Bucket | None:
        """A graph or a traceback that the script holds may make it look as if it went on."""
        hook = self._gradient_hooks.hook
        bucket, hook.bucket, self._pass = hook.bucket, None, None  # Ctrl-C cannot part them.
        return bucket

    @torch.compiler.disable
    def _finish_accumulating(self) -> None:
        self._end_pass()

    @torch.compiler.disable
    def _finish(self) -> None:
        if bucket := self._end_pass():
            bucket.send()
        outcome = self.ring.last_outcome
        for parameter in () if self._is_repeat else self._exchange.lacking():
            # As from a pass inside no_sync().
            self._exchange.add(parameter, self._accumulation.added_if_any(parameter))
        ours = self._fingerprint()
        if outcome is None or outcome is self.progress.last_outcome:
            is_sender = self.collectives.rank == self.follower.buffer_sender
            metadata = {"(fingerprint)": ours, **self._buffer_sync.metadata(is_sender, self.step)}
            outcome = self._exchange.finish(lambda: metadata, self.follower.note)
        self._deliver(outcome, ours)

    def _fingerprint(self) -> Array:
        buffers, scaler = self._buffer_sync.at_forward(), self._scaling.scaler
        kept, earlier = len(self._accumulation.earlier), self._accumulation.checksums()
        place = self.follower.place(), self.last_step and len(self._updated), kept
        return self._replica.fingerprint(self.step, place, earlier, buffers, scaler)

    def _deliver(self, outcome: Outcome, ours: Array) -> None:
        exchange, gradients = self._exchange, {}
        if isinstance(outcome, Step):
            is_earlier_alike = self._replica.check(ours, outcome, self.step)
            gradients = exchange.averages(outcome, self._scaling.loss_scale())
            if self._accumulation.is_continued and not outcome.sums["(weight)"][0]:
                raise Unsupported(f"all gave a step's later pass the weight 0, but {ONE_WEIGHT}")
            if not is_earlier_alike:
                self._average_earlier()
            self._accumulation.add_earlier(gradients)
        elif self._scaling.scaler is not None:
            # Only where an optimizer will zero it, or the next step would overflow too.
            held = {*parameters_of(*self._optimizers)}
            updated = (p for p in self._summed if p in held and p.requires_grad)
            gradients = {p: exchange.overflowed(p) for p in updated}
            self._bystanders.watch(gradients.keys(), exchange.culprit(outcome), held)
            logger.info("%s: %s", self.ring.name, str(outcome))
        exchange.set_gradients(gradients)
        self.last_step = step = outcome if isinstance(outcome, Step) else None
        unshared, stream = self._buffer_sync.adopt(step), _current_stream(self._summed[0].device)
        averages = gradients if step else {}
        self._discards.note_step(step, averages)
        self._accumulation.note_step(averages)
        self._moments.note_step(step, self.ring.shapes, self._accumulation.earlier)
        if self._weight is not None:
            self._step_weight = self._weight
        self._weight, self._updated = None, set()
        self.after_step()
        self._guard.objection = None

        def count() -> None:
            if unshared is not None:
                with stream:
                    sender = self.follower.buffer_sender
                    self._buffer_sync.broadcast(unshared, self.collectives, sender)
            self.progress.count_pass(self.ring.last_outcome)  # Of a refusal, that is a copy.
            self.follower.after_step(step)

        # After Ctrl-C, all of the above can be done again. A collective or a loader's move cannot.
        if unshared is None and type(self.follower) is Follower:
            count()
        else:
            _core.uninterrupted(count)
        self._accumulation.earlier = {}
        if self.ring.make_owed_round() and step:
            self.last_step = replace(step, flushed=True)
        if isinstance(outcome, BadInput):
            self._refuse(outcome)

    def _average_earlier(self) -> None:
        """Only once, though after Ctrl-C one worker may deliver the step again."""

        def average(weight: float) -> None:
            with stream:
                self._accumulation.average_earlier(self.collectives, weight)
            self._pass_weight = None

        if self._pass_weight is not None:
            stream = _current_stream(self._summed[0].device)
            _core.uninterrupted(partial(average, self._pass_weight))

    def _refuse(self, refusal: BadInput) -> None:
        if self._scaling.scaler is not None:
            self._guard.objection = refusal
            return
        message, *details = refusal.args
        if self._scaling.is_untold and not self.progress.has_trained:
            message += f". If the script has a GradScaler, {_NAME_THE_SCALER}"
        raise BadInput(message, *details)  # The ring keeps its own, which must get no traceback.


def _current_stream(device: torch.device) -> AbstractContextManager[object]:
    """For another thread to enter, since each has a current stream of its own."""
    if device.type != "cuda":
        return nullcontext()
    return torch.cuda.stream(torch.cuda.current_stream(device))


def _call(function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
    """Where `torch.compile` starts tracing, if it was given the wrapper."""
    return function(*args, **kwargs)
