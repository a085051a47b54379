"""Tells a sampler or stream its epoch where Lightning does not, unless the script does."""

import functools
import inspect
import weakref
from numbers import Integral
from typing import Any

from ringsum.torch.data.samplers import order_of, seeded_part

_tellers: weakref.WeakSet["Teller"] = weakref.WeakSet()
_watching: weakref.WeakSet[Any] = weakref.WeakSet()


class Teller:
    """For one loader.

    Attributes:
        number: What `set_epoch` was last given, by anyone.
        is_needless: Someone else has called it.
    """

    def __init__(self, loader: Any) -> None:
        self.part = seeded_part(loader)
        self.number: int | None = None
        owners = loader, getattr(loader, "batch_sampler", None)
        self.is_needless = any(self.part is getattr(each, "sampler", None) for each in owners)
        _watch(type(self.part))
        _tellers.add(self)

    def tell(self, epoch: int) -> None:
        """A number that the script gave before the fit shows only in the part's attribute."""
        is_ours = order_of(self.part) in (None, self.number or 0, epoch - 1)
        if is_ours and not self.is_needless and epoch != self.number:
            self._call(epoch)

    def repeat(self, number: int | None) -> None:
        """A resume inside an epoch does not run the hooks in which that number was given."""
        if number is not None and number not in (self.number, order_of(self.part)):
            self._call(number)

    def _call(self, number: int) -> None:
        if _takes_one_number(getattr(self.part, "set_epoch", None)):
            was_needless = self.is_needless
            self.part.set_epoch(number)
            self.number, self.is_needless = number, was_needless


def _takes_one_number(method: Any) -> bool:
    try:
        inspect.signature(method).bind(0)
    except (TypeError, ValueError):
        return False
    return True


def _watch(kind: Any) -> None:
    """On the class, since an attribute of the object would get into its copies and its state."""
    usual = inspect.getattr_static(kind, "set_epoch", None)
    if not inspect.isfunction(usual) or usual in _watching:
        return

    @functools.wraps(usual)
    def set_epoch(part: Any, *arguments: Any, **keywords: Any) -> Any:
        result, given = usual(part, *arguments, **keywords), [*arguments, *keywords.values()]
        number = int(given[0]) if len(given) == 1 and isinstance(given[0], Integral) else None
        for teller in _tellers:
            if teller.part is part:
                teller.number, teller.is_needless = number, True
        return result

    _watching.add(set_epoch)
    kind.set_epoch = set_epoch
