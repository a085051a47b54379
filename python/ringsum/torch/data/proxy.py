"""Stands in for a script's loader or sampler, with another `iter` and some names of its own."""

from collections.abc import Callable, Iterator
from typing import Any


class Proxy:
    __wrapped__: Any

    def __init__(self, wrapped: Any, iterate: Callable[[], Iterator[Any]], **own: Any) -> None:
        vars(self).update(own, __wrapped__=wrapped, _iterate=iterate)

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """Frameworks and scripts ask `isinstance`."""
        return self.__wrapped__.__class__

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__wrapped__, name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(self.__wrapped__, name, value)

    def __len__(self) -> int:
        return len(self.__wrapped__)

    def __bool__(self) -> bool:
        return bool(self.__wrapped__)

    def __reduce_ex__(self, protocol: Any) -> Any:
        """A copy is one of the script's own object."""
        return self.__wrapped__.__reduce_ex__(protocol)

    def __iter__(self) -> Any:
        return self._iterate()
