"""Keeps an optimizer from using gradients that are not a step's averages."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer

from ringsum.core.errors import BadInput
from ringsum.torch import private
from ringsum.torch.support import Unsupported, check_optimizers

NOT_SUMMED = "the last backward pass raised, and so was not summed"
NOT_SYNCHRONIZED = (
    "the last backward pass before a step was inside no_sync(), or went round the wrapper in a "
    "script that otherwise calls it; make that forward pass with model.call(function, ...)"
)
DRY_RUN = "the model has had this update already"


class _Snapshot:
    """An optimizer's weights, settings and state, with the tensors' values in the host's memory."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._groups = [dict(group) for group in optimizer.param_groups]
        self._state = {key: private.in_new_containers(x) for key, x in optimizer.state.items()}
        held = private.leaves([self._groups, [*self._state.values()]])
        self._values = {
            each: private.local(each).detach().to("cpu", copy=True)
            for each in held
            if torch.is_tensor(each)
        }

    @torch.no_grad()
    def restore(self) -> None:
        for tensor, values in self._values.items():
            private.local(tensor).copy_(values)
        for group, was in zip(self._optimizer.param_groups, self._groups, strict=False):
            group.clear()
            group.update(was)
        self._optimizer.state.clear()
        self._optimizer.state.update(self._state)


class Guard:
    def __init__(self, summed: Sequence[nn.Parameter]) -> None:
        self.objection: str | BadInput | None = None
        """Why `.grad` must not be used."""
        self.is_empty = False
        """The last step had no member, so `.grad` holds zeros that must not move the weights."""
        self._carriers: Sequence[Optimizer] = ()
        """But these have earlier steps' gradients to apply."""
        self._on_all: Callable[[bool], bool] | None = None
        """Asks this worker's processes. None unless the script may have kept such gradients."""
        self._summed = set(summed)
        self._hidden: dict[torch.Tensor, torch.Tensor | None] = {}
        self._undo: _Snapshot | None = None
        self._depth = 0
        """Calls of `step()` under way, since a subclass's may call that of its parent."""

    @torch.compiler.disable
    def before_update(self, optimizer: Optimizer, args: Any, kwargs: Any) -> Any:
        if private.is_running():
            raise Unsupported("an optimizer cannot step inside backward(), before the sum is made")
        check_optimizers([optimizer], self._summed)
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

    def after_update(self) -> None:
        hidden, self._hidden = self._hidden, {}
        for parameter, gradient in hidden.items():
            parameter.grad = gradient
        self._depth -= 1
        if self._depth <= 0 and self._undo is not None:
            self._undo.restore()
            self._undo = None

    def note_step(
        self, is_empty: bool, carriers: Sequence[Optimizer], on_all: Callable[[bool], bool] | None
    ) -> None:
        """An update that raised has left its traces here."""
        self.is_empty, self._hidden, self._undo, self._depth = is_empty, {}, None, 0
        self._carriers, self._on_all = carriers, on_all

    def _is_given_a_sum(self, optimizer: Optimizer) -> bool:
        """Not what comes of dividing an empty step's zeros by their norm, or by no frames."""
        if self._on_all is None:
            return False
        held = (p.grad for group in optimizer.param_groups for p in group["params"])
        shards = (private.local(each) for each in held if each is not None)
        values = [each.coalesce().values() if each.is_sparse else each for each in shards]
        is_finite = self._on_all(all(each.isfinite().all() for each in values))
        return is_finite and not self._on_all(not any(each.any() for each in values))

    def _hold(self, optimizer: Optimizer) -> None:
        """PyTorch's own optimizers pass over a `.grad` that is None. Any other may crash on it, so
        it makes its update, and that is taken back."""
        if type(optimizer).step.__module__.startswith("torch.optim."):
            groups = optimizer.param_groups
            held = (p for group in groups for p in group["params"] if p not in self._hidden)
            self._hidden |= {parameter: parameter.grad for parameter in held}
            for parameter in self._hidden:
                parameter.grad = None
        elif self._undo is None:
            self._undo = _Snapshot(optimizer)

    def _check(self, optimizer: Optimizer) -> None:
        self._depth += 1
        is_idle = self.is_empty and not self.objection and optimizer not in self._carriers
        if is_idle and not self._is_given_a_sum(optimizer):
            self._hold(optimizer)
        if (objection := self.objection) is DRY_RUN:
            return optimizer.zero_grad()
        # A scaler calls a fused optimizer even after an overflow, and tells it so.
        is_skipping = isinstance(objection, BadInput) and hasattr(optimizer, "found_inf")
        if objection and not is_skipping and any(p.grad is not None for p in self._summed):
            raise Unsupported(objection) if isinstance(objection, str) else objection
