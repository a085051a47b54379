"""Pairs the values of workers' dicts by their keys.

A framework makes one call for each value, in the dict's order. A restarted worker's dict has
another order if a key first came in a later epoch.
"""

import copy
from collections.abc import Callable, Mapping
from dataclasses import fields, is_dataclass
from enum import Enum
from typing import Any

from ringsum.core.collectives import Collectives
from ringsum.integrations.job import overriding


def by_key(calls: Collectives, combine: Callable[[Any], Any], values: Any) -> Any:
    """A worker that has another number of keys raises `CallMismatch`."""
    counts: list[int] = []

    def in_order(each: Any) -> Any:
        if _is_keyed(each):
            counts.append(sum(not _is_text(each[key]) for key in each))
            keys = sorted(each, key=repr) if all(map(_reads_alike, each)) else each
            return _refilled(each, [(key, in_order(each[key])) for key in keys])
        return _mapped(in_order, each)

    def gather(data: bytes, kind: str, *timeout: Any) -> dict[str, bytes]:
        return usual(data, f"{kind}, under one of {sum(counts)} keys", *timeout)

    usual, ordered = calls.gather_bytes, in_order(values)
    if not counts:
        return combine(values)
    with overriding(calls, gather_bytes=gather):
        return _like(values, combine(ordered))


def _is_text(value: object) -> bool:
    """No call is made for it, so each worker may have its own."""
    if isinstance(value, list | tuple):
        return all(map(_is_text, value))
    return isinstance(value, str)


def _reads_alike(key: object) -> bool:
    """In every process. An object's `repr` may hold its address."""
    if isinstance(key, tuple):
        return all(map(_reads_alike, key))
    return key is None or isinstance(key, str | int | float | Enum)


def _like(given: Any, result: Any) -> Any:
    if _is_keyed(given):
        return _refilled(result, [(key, _like(each, result[key])) for key, each in given.items()])
    return _mapped(lambda ours, theirs: _like(theirs, ours), result, given)


def _is_keyed(values: Any) -> bool:
    return isinstance(values, dict) or (isinstance(values, Mapping) and not is_dataclass(values))


def _mapped(change: Callable[..., Any], holder: Any, *alike: Any) -> Any:
    """A list, tuple or dataclass with its items changed, or else `holder` itself."""
    if type(holder) in (list, tuple):
        return type(holder)(map(change, holder, *alike))
    if isinstance(holder, tuple) and hasattr(holder, "_make"):
        return holder._make(map(change, holder, *alike))
    if is_dataclass(holder) and not isinstance(holder, type):
        new = copy.copy(holder)
        for name in (field.name for field in fields(holder) if field.init):
            object.__setattr__(new, name, change(*(getattr(x, name) for x in (holder, *alike))))
        return new
    return holder


def _refilled(old: Any, items: list[tuple[Any, Any]]) -> Any:
    if not isinstance(old, dict):
        return type(old)(dict(items))  # As the frameworks do. Its copy might share its items.
    (new := copy.copy(old)).clear()
    for key, value in items:
        new[key] = value
    return new
