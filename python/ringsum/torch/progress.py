"""`model.step`: how it is counted, and how a run that resumes is told it."""

import logging
from collections.abc import Iterator, Sequence
from typing import Any

from torch import Tensor
from torch.optim import Optimizer

from ringsum.errors import BadInput
from ringsum.step import Step
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_NO_STEP = (
    "the optimizer has been trained before, and its state does not say for how many steps; set "
    "model.step, give model.steps() a start, or save and load model.ringsum_state with it"
)
STEP_KEY = "ringsum_step"
"""In the first group of a saved optimizer. PyTorch keeps a group's unknown keys when it loads one,
so this reaches us even if the script loads its checkpoint before it wraps the model."""

_COPIED = ("step", "first_step", "saved_step", "is_known", "has_updated", "in_loop")


class Progress:
    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self.step = 0
        """Synchronized backward passes so far. Unlike the ring's numbers, it counts refusals."""
        self.last_outcome: Step | BadInput | None = None
        """The ring's last one that the script has been given."""
        self.first_step = 0
        """What that was before any dry run."""
        self.saved_step: int | None = None
        """That of an optimizer's state which has been loaded since the last update."""
        self.is_known = True
        """False if the optimizer has a history, and nobody has said of how many steps."""
        self.told_by: str | None = None
        """Who has set the step since the last update. That overrides `saved_step`."""
        self.is_overridden = False
        """The step is that of a running job, whatever the script's set-up says."""
        self.in_loop = False
        """The script is inside `model.steps()`, or a `Loader` has begun."""
        self.has_updated = False
        """An optimizer has applied a step of this job."""
        self.is_untried = False
        """That was on other workers. This one's passes so far may all have been dry runs."""
        self.has_gradients = False
        """A step has filled `.grad`, and no optimizer has been called since."""
        self._optimizers = optimizers
        for optimizer in sorted(optimizers, key=lambda each: STEP_KEY in each.param_groups[0]):
            if STEP_KEY in optimizer.param_groups[0] or _has_history(optimizer):
                self._read(optimizer)

    @property
    def is_update_due(self) -> bool:
        """Not if the script has cleared the gradients instead, to skip the step."""
        return self.has_gradients and any(map(has_gradient, self.parameters()))

    @property
    def steps_applied(self) -> int:
        """Where a checkpoint that is saved now must resume."""
        if not (self.has_updated or self.in_loop):
            return self.first_step
        return self.step - self.is_update_due

    def parameters(self) -> Iterator[Tensor]:
        """Those that an optimizer updates."""
        groups = (group for each in self._optimizers for group in each.param_groups)
        return (parameter for group in groups for parameter in group["params"])

    def attach(self) -> list[Any]:
        """Returns its hooks. Until now it has changed nothing, so wrapping can be tried again."""
        hooks = []
        for optimizer in self._optimizers:
            optimizer.param_groups[0].pop(STEP_KEY, None)
            hooks += [
                optimizer.register_state_dict_post_hook(self._after_saving),
                optimizer.register_load_state_dict_post_hook(self._after_loading),
                optimizer.register_step_post_hook(self._after_update),
            ]
        return hooks

    def leave_in_optimizers(self) -> None:
        """For a script that saves them after it has closed the wrapper."""
        for optimizer in self._optimizers:
            self._after_saving(optimizer, {"param_groups": optimizer.param_groups})

    def tell(self, step: int, by: str = "the script") -> None:
        if not self.is_overridden:
            self.step = self.first_step = step
            self.has_gradients = False
            self.is_known, self.told_by = True, by

    def count(self, outcome: Step | BadInput | None) -> None:
        is_step = isinstance(outcome, Step)
        # One assignment, which not even a second Ctrl-C can cut in two.
        self.step, self.last_outcome, self.has_gradients = self.step + 1, outcome, is_step

    def enter_loop(self) -> None:
        for optimizer in self._optimizers:
            if STEP_KEY in optimizer.param_groups[0]:
                self._after_loading(optimizer)  # Its own `load_state_dict` calls no hook.
        if not (self.has_updated or self.is_overridden):
            self.step = self.first_step
        self.in_loop, self.has_gradients = True, False

    def check_start(self, stop: int) -> None:
        if not self.is_known:
            raise Unsupported(_NO_STEP)
        if self.step >= stop and self.step == self.saved_step:
            logger.warning(
                "the optimizer was saved at step %d, so model.steps(%d) has none to make. To count "
                "afresh, give it a start",
                *(self.step, stop),
            )

    def leave_loop(self, was_in_loop: bool) -> None:
        """A script that joins later may skip this loop, and must not wait to come to it."""
        self.in_loop, self.first_step = was_in_loop, self.step

    def state_dict(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in _COPIED}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.is_untried |= state["has_updated"] and not self.has_updated
        vars(self).update(state, in_loop=self.in_loop)

    def _read(self, optimizer: Optimizer) -> None:
        self.saved_step = saved = optimizer.param_groups[0].get(STEP_KEY)
        # Inside the loop, loading a checkpoint no more moves the step than it would move `range`.
        if not (self.in_loop or self.told_by or self.is_overridden):
            self.step = self.first_step = int(saved or 0)
            self.has_gradients = False
            self.is_known = saved is not None or not _has_history(optimizer)

    def _after_loading(self, optimizer: Optimizer) -> None:
        self._read(optimizer)
        optimizer.param_groups[0].pop(STEP_KEY, None)

    def _after_saving(self, _: Optimizer, state: dict[str, Any]) -> None:
        """Not at step 0: `torch.distributed.checkpoint` would then demand it of DDP's files."""
        if self.is_known and (step := self.steps_applied):
            state["param_groups"][0][STEP_KEY] = step

    def _after_update(self, *_: object) -> None:
        if self.has_gradients:
            if not self.is_known:
                logger.warning("model.step counts from 0, since %s", _NO_STEP)
            self.has_updated, self.is_known, self.is_untried = True, True, False
            self.told_by = self.saved_step = None
        self.has_gradients = False


def has_gradient(parameter: Tensor) -> bool:
    return parameter.grad is not None and bool(parameter.grad.to_dense().any())


def _has_history(optimizer: Optimizer) -> bool:
    """Adagrad has a state from the start, with a count of 0."""
    return any(state.get("step", 1) > 0 for state in optimizer.state.values() if state)
