"""Workers' names, as people read them."""

from collections.abc import Iterable

_SHOWN = 8


def by_number(name: str) -> tuple[int, str]:
    """Sorts w2 before w10."""
    return len(name), name


def some_of(names: Iterable[str]) -> str:
    """For a message."""
    names = sorted(names, key=by_number)
    shown = ", ".join(names[:_SHOWN])
    return shown if len(names) <= _SHOWN else f"{shown} and {len(names) - _SHOWN} more"
