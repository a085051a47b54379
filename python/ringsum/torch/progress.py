"""`model.step`: how it is counted, and how a run that resumes is told it."""

import logging
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Literal

from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from ringsum.torch.errors import Unsupported
from ringsum.torch.optimizers import with_inner

logger = logging.getLogger("ringsum")

_STEP_KEY = "ringsum_step"
"""In the first group of a saved optimizer. PyTorch keeps a group's unknown keys when it loads one,
so this reaches us even if the script loads its checkpoint before it wraps the model."""
_KEYS = _STEP_KEY, "ringsum_first_stop", "ringsum_stop", "ringsum_origin"
"""With those that 0.1.0 saved beside it."""
_MOST_REPEATS = 1000
_NO_STEP = (
    "the optimizer has been trained before, and its state does not say for how many steps; set "
    "model.step, give model.steps() a start, or save and load model.ringsum_state with it"
)

Source = Literal["counting", "script", "ringsum_state", "optimizer", "nowhere"]


class Progress:
    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self.step = 0
        """Turns of `model.steps()` so far, and synchronized backward passes outside it."""
        self.source: Source = "counting"
        """What has set it since the last update. "nowhere" is a trained optimizer with no step."""
        self.saved_step: int | None = None
        """That of an optimizer's state which has been loaded since the last update."""
        self.has_trained = False
        """An optimizer has applied a step. Until then, backward passes may be dry runs."""
        self.in_loop = False
        """The script is inside `model.steps()`, or a `Loader` has begun."""
        self.passes: int | None = None
        """The synchronized backward passes of this turn of `model.steps()`. None outside it."""
        self.last_outcome: object = None
        """The ring's last one that has been counted."""
        self.before_loop: Callable[[], None] = lambda: None
        self.is_update_due: Callable[[], bool] = bool
        self._optimizers = optimizers
        self._start = 0
        """The step before any dry run."""
        self._inherited = 0
        """The step that a loaded optimizer has set, until the script says where it stands."""
        self._whole_loop = 0
        """The stop of a loop that has run from step 0 to its end."""
        for optimizer in sorted(optimizers, key=lambda each: _STEP_KEY in each.param_groups[0]):
            if _STEP_KEY in optimizer.param_groups[0] or _has_history(optimizer):
                self._read(optimizer)

    def attach(self) -> list[RemovableHandle]:
        """Returns its hooks. Until now it has changed nothing, so wrapping can be tried again."""
        return [hook for optimizer in self._optimizers for hook in self.watch(optimizer)]

    def watch(self, optimizer: Optimizer) -> list[RemovableHandle]:
        _forget_steps(optimizer)
        return [
            optimizer.register_state_dict_post_hook(self._after_saving),
            optimizer.register_load_state_dict_post_hook(self._after_loading),
            optimizer.register_step_post_hook(self._after_update),
        ]

    def detach(self) -> None:
        """Leaves the step in the optimizers, for a script that saves them after this."""
        for optimizer in self._optimizers:
            self._after_saving(optimizer, {"param_groups": optimizer.param_groups})

    def tell(self, step: int, source: Source = "script") -> None:
        self.step = self._start = step
        self.source, self._inherited = source, step if source == "optimizer" else 0

    def as_loaded(self) -> list[Any]:
        """What the optimizers said when they were wrapped, for the other workers to `adopt`."""
        return [self.step, self.source, self.saved_step]

    def adopt(self, loaded: Sequence[Any]) -> None:
        step, source, self.saved_step = loaded
        self.tell(step, source)

    def count_pass(self, outcome: object) -> None:
        passes = None if self.passes is None else self.passes + 1
        # One assignment, which Ctrl-C cannot cut in two.
        self.step, self.passes, self.last_outcome = self.step + (not self.passes), passes, outcome

    @property
    def steps_applied(self) -> int:
        """Where a checkpoint that is saved now must resume."""
        if not (self.has_trained or self.in_loop):
            return self._start
        return self.step - self.is_update_due()

    def end_dry_runs(self) -> None:
        """Before a loop. Takes back the passes that no optimizer has applied."""
        if self.in_loop:
            return
        for optimizer in self._optimizers:
            if _STEP_KEY in optimizer.param_groups[0]:
                self._after_loading(optimizer)  # Its own `load_state_dict` calls no hook.
        self.before_loop()
        if not self.has_trained:
            self.step = self._start

    def turns(self, stop: int, has_accumulated: Callable[[], bool]) -> Iterator[int]:
        """`model.steps()`."""
        self.end_dry_runs()
        self._check_start(stop)
        was_in_loop, start, repeats = self.in_loop, self.step, 0
        self.in_loop, self.passes = True, 0
        try:
            while (step := self.step) < stop:
                yield step
                if self.passes:
                    self.passes = 0
                else:
                    self.step += has_accumulated()
                if (repeats := repeats + 1 if self.step == step else 0) == _MOST_REPEATS:
                    raise Unsupported(
                        f"step {step} has come {repeats} times with no backward pass. To leave "
                        "steps out, give model.steps() a start, or set model.step on every worker"
                    )
        finally:
            self._whole_loop = stop if start == 0 < stop <= self.step else self._whole_loop
            self.in_loop, self.passes, self._start = was_in_loop, None, self.step

    def _check_start(self, stop: int) -> None:
        if self.source == "nowhere":
            raise Unsupported(_NO_STEP)
        if self._inherited:
            raise Unsupported(
                f"the optimizer was saved at step {self._inherited}, and no ringsum_state came "
                f"with it, so model.steps({stop}) may be a resume or a warm start. Write "
                f"model.steps(model.step, {stop}) to go on, or model.steps(0, {stop}) to count "
                "afresh"
            )
        if self.step >= stop > 0:
            why = f"model.steps({stop}) has nothing to do, since it goes on from step {self.step}"
            if stop <= self._whole_loop:
                raise Unsupported(f"{why}. Give it the step to stop at, as (epoch + 1) * {stop}")
            logger.warning("%s. To count afresh, give it a start", why)

    def _read(self, optimizer: Optimizer) -> None:
        group = optimizer.param_groups[0]
        self.saved_step = group.get(_STEP_KEY)
        # Inside the loop, loading a checkpoint no more moves the step than it would move `range`.
        if not self.in_loop and self.source not in ("script", "ringsum_state"):
            is_known = self.saved_step is not None or not _has_history(optimizer)
            self.tell(int(self.saved_step or 0), "optimizer" if is_known else "nowhere")

    def _after_loading(self, optimizer: Optimizer) -> None:
        self._read(optimizer)
        _forget_steps(optimizer)

    def _after_saving(self, _: Optimizer, state: dict[str, Any]) -> None:
        """Not at step 0: `torch.distributed.checkpoint` would then demand it of DDP's files."""
        if self.source != "nowhere" and (step := self.steps_applied):
            state["param_groups"][0][_STEP_KEY] = step

    def _after_update(self, *_: object) -> None:
        if self.last_outcome is not None:
            if self.source == "nowhere":
                logger.warning("model.step counts from 0, since %s", _NO_STEP)
            self.has_trained, self.source, self.saved_step = True, "counting", None


def forget_step(group: dict[str, Any]) -> None:
    for key in _KEYS:
        group.pop(key, None)


def _forget_steps(optimizer: Optimizer) -> None:
    """ZeRO copies its settings into an inner optimizer, and back after each update."""
    for each in with_inner(optimizer):
        for group in each.param_groups[:1]:
            forget_step(group)


def _has_history(optimizer: Optimizer) -> bool:
    """Adagrad has a state from the start, with a count of 0."""
    return any(state.get("step", 1) > 0 for state in optimizer.state.values() if state)
