"""Finds the script's schedulers and loss scaler, which an optimizer holds no reference to.

A script that forgot to name them would run well until its first restart or change of scale. So we
look among the live objects when training starts. Schedulers that come later are seen being made.
"""

import functools
import gc
import itertools
import threading
import weakref
from collections.abc import Sequence
from typing import Any

from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer, lr_scheduler
from torch.optim.lr_scheduler import LRScheduler

from ringsum.torch import private
from ringsum.torch.support import Unsupported

_searching = threading.Lock()
"""One worker's search would keep alive the garbage that another is trying to collect."""
_made: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()
"""Schedulers, by numbers that rise."""
_numbers = itertools.count(1)
last_made = 0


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


def optimizer_of(scheduler: Any) -> Any:
    return unwrap(getattr(scheduler, "optimizer", scheduler))


def saved(part: Any) -> Any:
    """A warm-up may hold the scheduler that follows it, which is found and saved by itself."""
    state = part.state_dict()
    if is_scheduler(part) and isinstance(state, dict):
        return {key: value for key, value in state.items() if not is_scheduler(value)}
    return state


def find_schedulers(optimizers: Sequence[Optimizer], takes_latest: bool = False) -> list[Any]:
    """In an order that is the same in every process."""
    holders = gc.get_referrers(*optimizers)
    holders += gc.get_referrers(*(each for each in holders if type(each) is dict))
    kinds = {type(each) for each in holders if is_scheduler(each)}
    del holders
    found = _choose(optimizers, _live(LRScheduler, *kinds), takes_latest)
    for kind in (type(each) for each in found if not isinstance(each, LRScheduler)):
        for base in (base for base in kind.__mro__ if base is kind or "Scheduler" in base.__name__):
            _watch(base)
    return found


def find_later(optimizers: Sequence[Optimizer], known: Sequence[Any]) -> list[Any]:
    """As `find_schedulers`, among those that are `known` and any that were made after them."""
    numbers = _numbered()
    last = max((numbers[id(each)][0] for each in known if id(each) in numbers), default=0)
    later = [each for number, each in numbers.values() if number > last]
    return _choose(optimizers, [*known, *later], takes_latest=True)


def _choose(optimizers: Sequence[Optimizer], live: list[Any], takes_latest: bool) -> list[Any]:
    numbers = _numbered()
    live = sorted(live, key=lambda each: numbers.get(id(each), (0,))[0])
    # SequentialLR and ChainedScheduler save and load their parts themselves.
    parts = [part for scheduler in live for part in private.parts_of(scheduler)]
    found = []
    for optimizer in optimizers:
        ours = [s for s in live if optimizer_of(s) is optimizer and s not in parts]
        by_kind = {type(scheduler).__name__: scheduler for scheduler in ours}
        twice = {type(s).__name__ for s in ours if by_kind[type(s).__name__] is not s}
        if not all(takes_latest and id(by_kind[kind]) in numbers for kind in twice):
            raise Unsupported("an optimizer has two schedulers of a kind; list all with scheduler=")
        found += [by_kind[kind] for kind in sorted(by_kind)]
    return found


def _numbered() -> dict[int, tuple[int, Any]]:
    """By `id`. Another thread may be making one."""
    held = ((reference.key, reference()) for reference in _made.valuerefs())
    return {id(each): (number, each) for number, each in held if each is not None}


def _watch(kind: Any) -> None:
    if (usual := vars(kind).get("__init__")) is None or hasattr(usual, "is_watched"):
        return

    @functools.wraps(usual)
    def make(self: Any, *args: Any, **kwargs: Any) -> None:
        global last_made
        usual(self, *args, **kwargs)
        _made[number := next(_numbers)] = self
        last_made = number

    vars(make)["is_watched"] = True
    kind.__init__ = make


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


# The last three do not call their base's `__init__`.
for _name in ("LRScheduler", "ReduceLROnPlateau", "SequentialLR", "ChainedScheduler"):
    _watch(getattr(lr_scheduler, _name))
