"""Hooks on the steps of all optimizers, which may be removed at any moment.

PyTorch raises if its own global hooks change during a step, as when the garbage collector removes
one. So it is given two that stay for good, and each runs a copy of a list of ours.
"""

from collections.abc import Callable

from torch.optim import Optimizer
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)
from torch.utils.hooks import RemovableHandle


class _Hooks(dict[int, Callable[[Optimizer], None]]):
    def add(self, hook: Callable[[Optimizer], None]) -> RemovableHandle:
        handle = RemovableHandle(self)
        self[handle.id] = hook
        return handle

    def run(self, optimizer: Optimizer, *_: object) -> None:
        # Not `copy()`, which a collection during it leaves with a wrong length.
        for hook in [*self.values()]:
            hook(optimizer)


before_any_update, after_any_update = _Hooks(), _Hooks()
register_optimizer_step_pre_hook(before_any_update.run)
register_optimizer_step_post_hook(after_any_update.run)
