"""Loss scaling: the GradScaler that ringsum is told of, and the steps that overflow.

Residuals are kept unscaled, so that they outlive a change of scale. A scaler that ringsum was not
told of would spoil them in silence, so it is stopped when it first comes to an optimizer.
"""

import enum
from collections.abc import Set
from typing import NoReturn

from torch import Tensor
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from ringsum.torch.errors import Unsupported
from ringsum.torch.private import ASKED_BY_SCALERS


class Untold(enum.Enum):
    """The default of `scaler=`. None says that there is no scaler."""

    UNTOLD = enum.auto()


class Scaling:
    def __init__(self, scaler: GradScaler | Untold | None, advice: str) -> None:
        self._told, self._refusal = scaler, _Refusal(advice)
        self._guarded: dict[Optimizer, object] = {}
        self._replaced: dict[GradScaler, object] = {}
        """Each with the state that it had then."""

    @property
    def scaler(self) -> GradScaler | None:
        """None unless it is enabled."""
        told = self._told
        return None if told is None or isinstance(told, Untold) or not told.is_enabled() else told

    @property
    def is_untold(self) -> bool:
        return isinstance(self._told, Untold)

    def loss_scale(self) -> float:
        return 1.0 if (scaler := self.scaler) is None else scaler.get_scale()

    def tell(self, scaler: GradScaler | None) -> None:
        if (old := self.scaler) is not None and old is not scaler:
            self._replaced[old] = old.state_dict()
        self._told = scaler
        self.remove()

    def check_alone(self) -> None:
        """Residuals can follow only one scale."""
        others = (item for item in self._replaced.items() if item[0] is not self._told)
        if any(scaler.state_dict() != then for scaler, then in others):
            raise Unsupported(
                "the script still uses a GradScaler that another has replaced. Use one for all "
                "losses and optimizers, and call its update() once in each turn"
            )

    def guard(self, optimizer: Optimizer) -> None:
        """Until `tell`, a GradScaler that steps this optimizer raises."""
        if self.is_untold and optimizer not in self._guarded:
            self._guarded[optimizer] = getattr(optimizer, ASKED_BY_SCALERS, False)
            setattr(optimizer, ASKED_BY_SCALERS, self._refusal)

    def remove(self) -> None:
        while self._guarded:
            optimizer, answer = self._guarded.popitem()
            setattr(optimizer, ASKED_BY_SCALERS, answer)


class _Refusal:
    def __init__(self, advice: str) -> None:
        self._advice = advice

    def __bool__(self) -> NoReturn:
        raise Unsupported(f"ringsum must be told of the script's GradScaler: {self._advice}")


class Bystanders:
    """Parameters that are given a gradient of NaN only so that their optimizer skips a step.

    If optimizers take turns, the script may never clear those. So they last until the next pass.
    The one that did overflow keeps its own, as under DDP. If no optimizer has that one, they last
    until the script clears any of them, or the step would be applied without its earlier passes.
    """

    def __init__(self) -> None:
        self._hooks: dict[Tensor, RemovableHandle] = {}
        self._are_all = False

    def watch(self, filled: Set[Tensor], culprit: Tensor | None, held: Set[Tensor]) -> None:
        """`held` are all the optimizers' parameters, with those that are frozen for a turn."""
        parameters, self._are_all = filled - {culprit}, culprit not in held
        self._hooks = {parameter: parameter.register_hook(self.clear) for parameter in parameters}

    def clear(self, *_: object) -> None:
        """Before autograd adds to any of them."""
        is_same_step = self._are_all and all(map(_has_overflowed, self._hooks))
        while self._hooks:
            parameter, hook = self._hooks.popitem()
            hook.remove()
            if not is_same_step and _has_overflowed(parameter):
                parameter.grad = None


def _has_overflowed(parameter: Tensor) -> bool:
    return parameter.grad is not None and not parameter.grad.to_dense().isfinite().all()
