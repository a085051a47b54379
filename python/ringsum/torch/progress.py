"""`model.step`: how it is counted, and how a run that resumes is told it."""

import logging
import re
import sys
import weakref
import zlib
from collections.abc import Iterator, Sequence
from typing import Any, Literal

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook

from ringsum.core.errors import BadInput
from ringsum.core.step import Step
from ringsum.torch.discovery import unwrap
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_NO_STEP = (
    "the optimizer has been trained before, and its state does not say for how many steps; set "
    "model.step, give model.steps() a start, or save and load model.ringsum_state with it"
)
STEP_KEY = "ringsum_step"
"""In the first group of a saved optimizer. PyTorch keeps a group's unknown keys when it loads one,
so this reaches us even if the script loads its checkpoint before it wraps the model."""
_STOP_KEY = "ringsum_stop"
"""Beside it, that of the last `model.steps()`. It tells a resume from another job's warm start."""
_ORIGIN_KEY = "ringsum_origin"
"""And a checksum of the command that saved it. It is odd if the job has had several loops, and
negative if its only loop was over."""

_COPIED = (
    *("step", "first_step", "saved_step", "source", "in_loop", "passes", "top"),
    *("uses_leader", "uses_save", "has_own_files", "needs_graph", "_has_many_loops"),
    *("carries", "owes_an_update"),
)

Source = Literal["counting", "script", "ringsum_state", "nowhere"]

_attached: "weakref.WeakValueDictionary[int, Progress]" = weakref.WeakValueDictionary()


class Progress:
    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self.step = 0
        """Turns of `model.steps()` so far, and synchronized backward passes outside it."""
        self.first_step: int | None = 0
        """What that was before any dry run. None once the job has applied a step."""
        self.saved_step: int | None = None
        """That of an optimizer's state which has been loaded since the last update."""
        self.stop = 0
        """That of the latest `model.steps()`."""
        self.saved_stop: int | None = None
        self.saved_origin = 0
        self.job = ""
        """Its name, unless the launcher made one up."""
        self._has_many_loops = False
        """A `model.steps()` has gone on from one with another stop, in this run or an earlier."""
        self.is_resumed = False
        """The script has come to the loop that the loaded optimizer was saved in."""
        self.source: Source = "counting"
        """Who has set the step since then. "nowhere" is an optimizer with a history and no step."""
        self.last_outcome: Step | BadInput | None = None
        """The ring's last one that the script has been given."""
        self.in_loop = False
        """The script is inside `model.steps()`, or a `Loader` has begun."""
        self.passes: int | None = None
        """The synchronized backward passes of this turn of `model.steps()`. None outside it."""
        self.top = 0
        """The step of the first turn after those passes, or of that turn if it has had none."""
        self._last_passes = 1
        self.passes_owed = 0
        """How many more the job had made when it gave out this worker's copy."""
        self.uses_leader = self.uses_save = False
        self.carries = False
        """A pass has come, or been about to, before every optimizer had applied the last."""
        self.owes_an_update = True
        """Some optimizer has not been called since the last step, which may be an earlier run's."""
        self.has_own_files = False
        """Rank 0 has taken the model's state between two steps, and not for `save`."""
        self.needs_graph = False
        """`torch.autograd.grad` has gone through the model's outputs, on a worker of the job."""
        self.is_new = False
        """This worker has joined a running job, and its optimizer has yet to apply a step."""
        self.yet_to_update: set[Optimizer] = set()
        """Those that have not been called since a step filled `.grad`."""
        self.carried: dict[int, Tensor] | None = None
        """What `Carrying` has kept for this step, by the parameters' places."""
        self._rates = [str(getattr(each, "defaults", {}).get("lr")) for each in optimizers]
        self._optimizers, self._warnings = optimizers, set[str]()
        for optimizer in sorted(optimizers, key=lambda each: STEP_KEY in each.param_groups[0]):
            if STEP_KEY in optimizer.param_groups[0] or _has_history(optimizer):
                self._read(optimizer)

    @property
    def is_overridden(self) -> bool:
        """Whether the step is that of a running job, whatever the script's set-up says."""
        return self.is_new and self.last_outcome is None

    @property
    def is_untried(self) -> bool:
        """Whether the job is training, and this worker's passes may all have been dry runs."""
        return self.is_new and self.first_step is None

    @property
    def has_gradients(self) -> bool:
        """A step has filled `.grad`, and no optimizer has been called since."""
        return len(self.yet_to_update) == len(self._optimizers) > 0

    @property
    def have_updated(self) -> list[Optimizer]:
        return [each for each in self._optimizers if each not in self.yet_to_update]

    @property
    def is_update_due(self) -> bool:
        """Not if the script has cleared the gradients instead, to skip the step."""
        return self.has_gradients and any(map(has_gradient, self.parameters()))

    @property
    def steps_applied(self) -> int:
        """Where a checkpoint that is saved now must resume."""
        if self.first_step is not None and not self.in_loop:
            return self.first_step
        return self.step - self.is_update_due

    @property
    def step_after_next_pass(self) -> int | None:
        """Not the one that is beginning. None unless it will end a turn, by the last one's look."""
        if self.passes is None:
            return self.step + 2
        updates, is_mid_turn = divmod(self.passes + 2, self._last_passes)
        steps = self._counts_after_a_pass()[0] - self.top
        return None if is_mid_turn else self.top + steps * updates

    def parameters(self) -> Iterator[Tensor]:
        """Those that an optimizer updates."""
        groups = (group for each in self._optimizers for group in each.param_groups)
        return (parameter for group in groups for parameter in group["params"])

    def attach(self) -> list[Any]:
        """Returns its hooks. Until now it has changed nothing, so wrapping can be tried again."""
        hooks, _attached[id(self)] = [], self
        for optimizer in self._optimizers:
            forget_step(optimizer.param_groups[0])
            hooks += [
                optimizer.register_state_dict_post_hook(self._after_saving),
                optimizer.register_load_state_dict_post_hook(self._after_loading),
                optimizer.register_step_post_hook(self._after_update),
            ]
        return hooks

    def detach(self) -> None:
        """Leaves the step in the optimizers, for a script that saves them after this."""
        _attached.pop(id(self), None)
        for optimizer in self._optimizers:
            self._after_saving(optimizer, {"param_groups": optimizer.param_groups})

    def tell(self, step: int, source: Source = "script") -> None:
        if not self.is_overridden:
            self.step, self.source, self.yet_to_update = step, source, set()
            self.first_step, self.top = None if self.first_step is None else step, step

    def count(self, outcome: Step | BadInput | None) -> None:
        due = set(self._optimizers if isinstance(outcome, Step) else ())
        self.owes_an_update |= bool(due)
        now = *self._counts_after_a_pass(), outcome, due, None
        # One assignment, which not even a second Ctrl-C can cut in two.
        self.step, self.passes, self.last_outcome, self.yet_to_update, self.carried = now

    def count_dry_run(self) -> None:
        if self.passes is not None:
            self.step, self.passes = self._counts_after_a_pass()
            self.passes_owed -= 1

    def begin_pass(self) -> None:
        if self.yet_to_update and self.first_step is None and not self.in_loop:
            self.warn_once(
                "a backward pass comes before every optimizer has applied the last. A restarted "
                "worker cannot find its place among such passes, unless the loop around them is "
                "over model.steps(), or it is model.step that tells them apart"
            )
        self.yet_to_update = set()

    def note_top(self) -> None:
        """A worker that still owes passes has gone another way, and will need another copy."""
        if self.passes:
            self._last_passes, self.top = self.passes, self.step
            self.passes = self.passes_owed = 0

    def enter_loop(self) -> None:
        for optimizer in self._optimizers:
            if STEP_KEY in optimizer.param_groups[0]:
                self._after_loading(optimizer)  # Its own `load_state_dict` calls no hook.
        if self.first_step is not None and not self.is_overridden:
            self.step = self.first_step
        self.in_loop, self.yet_to_update = True, set()

    def begin_turns(self, stop: int) -> None:
        self._has_many_loops = self.step > 0 and (
            self._has_many_loops or self.stop not in (0, stop) or self.saved_origin % 2 == 1
        )
        self.passes, self.top, self.stop = 0, self.step, stop
        if self.source == "nowhere":
            raise Unsupported(_NO_STEP)

    def leave_loop(self, was_in_loop: bool) -> None:
        """A script that joins later may skip this loop, and must not wait to come to it."""
        self.in_loop, self.passes = was_in_loop, None
        self.first_step = None if self.first_step is None else self.step

    def undo_loop(self) -> None:
        """It made no step, so an optimizer that was loaded meanwhile brings its own after all."""
        self.leave_loop(False)
        if self.saved_step is not None and self.source == "counting":
            self.tell(self.saved_step, "counting")

    def state_dict(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in _COPIED} | {"carried": self.carried or {}}

    def load_state_dict(self, state: dict[str, Any], is_final: bool) -> None:
        """Until `is_final`, the script has yet to go from the job's top to the job's pass."""
        self.passes_owed = (state["passes"] or 0) - (self.passes or 0)
        vars(self).update(state, in_loop=self.in_loop, passes=self.passes)
        if not is_final and state["passes"] is not None:
            self.step = self.top

    def _counts_after_a_pass(self) -> tuple[int, int | None]:
        return self.step + (not self.passes), None if self.passes is None else self.passes + 1

    def warn_once(self, warning: str) -> None:
        if warning not in self._warnings:
            self._warnings.add(warning)
            logger.warning(warning)

    def _read(self, optimizer: Optimizer) -> None:
        self.saved_step = saved = optimizer.param_groups[0].get(STEP_KEY)
        self.saved_stop = optimizer.param_groups[0].get(_STOP_KEY)
        self.saved_origin = optimizer.param_groups[0].get(_ORIGIN_KEY, 0)
        self.stop = self.stop or self.saved_stop or 0
        # Inside the loop, loading a checkpoint no more moves the step than it would move `range`.
        if not self.in_loop and self.source not in ("script", "ringsum_state"):
            is_known = saved is not None or not _has_history(optimizer)
            self.tell(int(saved or 0), "counting" if is_known else "nowhere")

    def _after_loading(self, optimizer: Optimizer) -> None:
        self._read(optimizer)
        forget_step(optimizer.param_groups[0])

    def _after_saving(self, _: Optimizer, state: dict[str, Any]) -> None:
        """Not at step 0: `torch.distributed.checkpoint` would then demand it of DDP's files."""
        if self.source != "nowhere" and (step := self.steps_applied):
            sign = 1 if self._has_many_loops or self.in_loop else -1
            origin = sign * (self._origin(self.stop) + self._has_many_loops) if self.stop else 0
            state["param_groups"][0] |= {STEP_KEY: step, _STOP_KEY: self.stop, _ORIGIN_KEY: origin}

    def is_own_checkpoint(self, stop: int, is_unfinished: bool) -> bool:
        """Whether this same command saved the loaded optimizer, on its way to later steps.

        What a run saves after its only loop is a result, unless that run `is_unfinished`. Another
        stop may come from settings that we cannot see, and that make it another job. So the command
        line must give it, or it must be that of the next of several loops.
        """
        has_many_loops = self.saved_origin % 2
        saved = abs(self.saved_origin) - has_many_loops
        now, then = self._origin(stop), self._origin(self.saved_stop or 0)
        if saved not in (now, then) or (self.saved_origin < 0 and not is_unfinished):
            return False
        is_next = bool(has_many_loops) and self.saved_step == self.saved_stop
        return is_unfinished or is_next or stop == self.saved_stop or saved == now != then

    def _origin(self, stop: int) -> int:
        """Of the job's name, its first rates, and its command line less the stop and the rank."""
        line = re.sub(rf"--local[-_]rank[= ]\d+ ?|(?<=[= ]){stop}(?= |$)", "", " ".join(sys.argv))
        return 2 + 2 * zlib.crc32(repr((self.job, line.strip(), self._rates)).encode())

    def note_any_update(self, optimizer: Optimizer) -> None:
        if not self.has_gradients or unwrap(optimizer) in self._optimizers:
            return
        theirs = {parameter for group in optimizer.param_groups for parameter in group["params"]}
        if not theirs.isdisjoint(self.parameters()):
            self.warn_once(
                f"the model is updated by a {type(optimizer).__name__} that DataParallel was not "
                "given. A restarted worker will lack its state, and so raise Diverged. Make every "
                "optimizer before wrapping, and give them as a list"
            )
            for each in self._optimizers:
                self._after_update(each)

    def _after_update(self, optimizer: Optimizer, *_: object) -> None:
        if self.has_gradients:
            if self.source == "nowhere":
                logger.warning("model.step counts from 0, since %s", _NO_STEP)
            self.first_step = self.saved_step = None
            self.source, self.is_new = "counting", False
        if self.yet_to_update == {optimizer}:
            self.owes_an_update = False
        self.yet_to_update.discard(optimizer)


@register_optimizer_step_post_hook
def _after_any_update(optimizer: Optimizer, *_: object) -> None:
    """It stays for good: PyTorch raises if its hooks change, as by a collection, during a step."""
    for reference in _attached.valuerefs():
        if progress := reference():
            progress.note_any_update(optimizer)


def forget_step(group: dict[str, Any]) -> None:
    group.pop(STEP_KEY, None)
    group.pop(_STOP_KEY, None)
    group.pop(_ORIGIN_KEY, None)


def has_gradient(parameter: Tensor) -> bool:
    return parameter.grad is not None and bool(parameter.grad.to_dense().any())


def _has_history(optimizer: Optimizer) -> bool:
    """Adagrad has a state from the start, with a count of 0."""
    return any(state.get("step", 1) > 0 for state in optimizer.state.values() if state)
