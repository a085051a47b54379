"""Finds the script's schedulers and loss scaler, which an optimizer holds no reference to.

A script that forgot to name them would run well until its first restart or change of scale. So we
look among the live objects, once, when training starts.
"""

import gc
import threading
from collections.abc import Sequence
from typing import Any

from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ringsum.torch import private
from ringsum.torch.support import Unsupported

_searching = threading.Lock()
"""One worker's search would keep alive the garbage that another is trying to collect."""


def find_scaler() -> GradScaler | None:
    scalers = [scaler for scaler in _live(GradScaler) if scaler.is_enabled()]
    if len(scalers) > 1:
        raise Unsupported("this process has several GradScalers; name this model's with scaler=")
    return scalers[0] if scalers else None


def unwrap(optimizer: Any) -> Any:
    """The optimizer inside wrappers such as Accelerate's and Lightning's, which does the work."""
    for attribute in ("optimizer", "_optimizer"):
        inner = getattr(optimizer, "__dict__", {}).get(attribute)
        if isinstance(inner, Optimizer):
            return unwrap(inner)
    return optimizer


def is_scheduler(thing: object) -> bool:
    """Those of icefall, timm and fairseq do not derive from PyTorch's."""
    kind, held = type(thing), getattr(thing, "__dict__", {})
    if not hasattr(kind, "state_dict") or issubclass(kind, Optimizer | nn.Module):
        return False
    # A trainer may look the same, except that it holds the model too.
    steers = "optimizer" in held and not any(isinstance(x, nn.Module) for x in held.values())
    is_named = any("Scheduler" in each.__name__ for each in kind.__mro__)
    return is_named or (steers and hasattr(kind, "step") and hasattr(kind, "load_state_dict"))


def find_schedulers(optimizers: Sequence[Optimizer]) -> list[Any]:
    """In an order that is the same in every process."""
    holders = gc.get_referrers(*optimizers)
    holders += gc.get_referrers(*(each for each in holders if type(each) is dict))
    kinds = {type(each) for each in holders if is_scheduler(each)}
    del holders
    live = _live(LRScheduler, *kinds)
    # SequentialLR and ChainedScheduler save and load their parts themselves.
    parts = [part for scheduler in live for part in private.parts_of(scheduler)]
    found = []
    for optimizer in optimizers:
        ours = [
            s for s in live if unwrap(getattr(s, "optimizer", s)) is optimizer and s not in parts
        ]
        by_kind = {type(scheduler).__name__: scheduler for scheduler in ours}
        if len(by_kind) < len(ours):
            raise Unsupported("an optimizer has two schedulers of a kind; list all with scheduler=")
        found += [by_kind[kind] for kind in sorted(by_kind)]
    return found


def _live(*bases: type) -> list[Any]:
    """Instances refer to their class. `gc.get_objects` would also get hold of tuples that other
    threads are half way through building, and make those threads fail."""
    kinds = set[type]().union(*map(_with_subclasses, bases))

    def instances() -> list[Any]:
        return [thing for thing in gc.get_referrers(*kinds) if type(thing) in kinds]

    with _searching:
        if not instances():
            return []
        gc.collect()  # An earlier run in this process may have left its own behind.
        return instances()


def _with_subclasses(kind: type) -> set[type]:
    return {kind}.union(*map(_with_subclasses, kind.__subclasses__()))
