"""What ringsum asks of a script's optimizers."""

import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from typing import Any

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from ringsum.torch import private

_FEW_VALUES = 1 << 16
_ROWS_LOOKED_AT = 1, 1 << 8, 1 << 12, 1 << 16
_listeners: list["weakref.WeakMethod[Callable[[Optimizer], None]]"] = []


def as_list(optimizer: Optimizer | Sequence[Optimizer]) -> list[Optimizer]:
    return [*map(_unwrap, optimizer if isinstance(optimizer, Sequence) else [optimizer])]


def parameters_of(*optimizers: Optimizer) -> Iterator[Tensor]:
    return (p for each in optimizers for group in each.param_groups for p in group["params"])


def with_inner(each: object) -> list[Optimizer]:
    """An optimizer and those that it holds, as ZeRO does, or those that another object holds."""
    found = [each]
    for outer in found:
        held = getattr(outer, "__dict__", {}).values()
        found += {x: x for x in held if isinstance(x, Optimizer) and x not in found}
    return [x for x in found if isinstance(x, Optimizer)]


def is_zero_redundancy(optimizer: Optimizer) -> bool:
    """Such an optimizer has another part of its state in each process."""
    return hasattr(optimizer, "consolidate_state_dict")


def has_gradient(parameters: Iterable[Tensor]) -> bool:
    return holds_any(p.grad for p in parameters if p.grad is not None)


def holds_any(gradients: Iterable[Tensor]) -> bool:
    """Whether some value is not zero. A small tensor, or a large one's first rows, usually tell."""
    large = []
    for shard in map(private.local, gradients):
        shard = shard.coalesce().values() if shard.is_sparse else shard.to_dense()
        if shard.numel() > _FEW_VALUES:
            large.append(shard.tensor_split(_ROWS_LOOKED_AT))
            shard = large[-1][0]
        if shard.any():
            return True
    return any(part.any() for parts in [*zip(*large, strict=True)][1:] for part in parts)


def before_any_update(method: Callable[[Optimizer], None]) -> None:
    """For optimizers that ringsum was not given. It lasts for as long as the method's object."""
    _listeners.append(weakref.WeakMethod(method, _listeners.remove))
    _listen()


@cache
def _listen() -> None:
    """The hook stays, since PyTorch raises if a collection removes one during an update."""

    def tell(optimizer: Optimizer, *_: object) -> None:
        for listener in [*_listeners]:
            if method := listener():
                method(optimizer)

    register_optimizer_step_pre_hook(tell)


def _unwrap(optimizer: Any) -> Any:
    """The optimizer inside wrappers such as Accelerate's and Lightning's, which does the work."""
    for attribute in ("optimizer", "_optimizer"):
        inner = getattr(optimizer, "__dict__", {}).get(attribute)
        if isinstance(inner, Optimizer):
            return _unwrap(inner)
    return optimizer
