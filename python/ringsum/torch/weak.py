"""A hook that neither keeps its worker alive, nor goes with a copy of what it is hooked to."""

import weakref
from collections.abc import Callable
from typing import Any


class WeakHook:
    def __init__(self, method: Callable[..., None] | None = None) -> None:
        self._method = method and weakref.WeakMethod(method)

    def __call__(self, *args: Any) -> None:
        if method := self._method and self._method():
            method(*args)

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return WeakHook, ()
