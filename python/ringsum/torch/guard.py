"""Keeps an optimizer from using gradients that are not a step's averages."""

from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from ringsum.core.errors import BadInput
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.support import check_optimizer

NOT_SUMMED = "the last backward pass raised, and so was not summed"
NOT_SYNCHRONIZED = (
    "the last backward pass before a step was inside no_sync(), or went round the wrapper in a "
    "script that otherwise calls it; make that forward pass with model.call(function, ...)"
)


class Guard:
    def __init__(self, summed: Iterable[Tensor]) -> None:
        self.objection: str | BadInput | None = None
        """Why `.grad` must not be used."""
        self._summed = set(summed)

    @torch.compiler.disable
    def before_update(self, optimizer: Optimizer, args: Any, kwargs: Any) -> Any:
        if private.is_running():
            raise Unsupported("an optimizer cannot step inside backward(), before the sum is made")
        check_optimizer(optimizer, self._summed)
        return self.check_gradients(optimizer, args, kwargs)

    @torch.compiler.disable
    def check_gradients(self, optimizer: Optimizer, args: Any, kwargs: Any) -> Any:
        """The part of `before_update` that raises the `objection`."""
        position = next((at for at, each in enumerate(args) if callable(each)), None)
        closure: Callable[[], Any] | None = args[position] if position else kwargs.get("closure")
        if closure is None:
            self._check(optimizer)
            return None

        def checked() -> Any:
            """The gradients that the optimizer will use are those that its closure leaves."""
            loss = closure()
            self._check(optimizer)
            return loss

        if position:
            return (*args[:position], checked, *args[position + 1 :]), kwargs
        return args, {**kwargs, "closure": checked}

    def _check(self, optimizer: Optimizer) -> None:
        objection = self.objection
        # A scaler calls a fused optimizer even after an overflow, and tells it so.
        is_skipping = isinstance(objection, BadInput) and getattr(optimizer, "found_inf", False)
        if objection and not is_skipping and any(p.grad is not None for p in self._summed):
            raise Unsupported(objection) if isinstance(objection, str) else objection
