"""Pairs the values of workers' dicts by their keys.

A framework makes one call for each value, in the dict's order. A restarted worker's dict has
another order if a key first came in a later epoch.
"""

import copy
from collections.abc import Callable
from enum import Enum
from typing import Any

from ringsum.collectives import Collectives
from ringsum.integrations.job import overriding


def by_key(calls: Collectives, combine: Callable[[Any], Any], values: Any) -> Any:
    """A worker that has another number of keys raises `CallMismatch`."""
    counts: list[int] = []

    def in_order(each: Any) -> Any:
        if isinstance(each, dict):
            counts.append(len(each))
            keys = sorted(each, key=repr) if all(map(_reads_alike, each)) else each
            return _refilled(each, [(key, in_order(each[key])) for key in keys])
        return type(each)(map(in_order, each)) if type(each) in (list, tuple) else each

    def gather(data: bytes, kind: str, *timeout: Any) -> dict[str, bytes]:
        return usual(data, f"{kind}, under one of {sum(counts)} keys", *timeout)

    usual, ordered = calls.gather_bytes, in_order(values)
    if not counts:
        return combine(values)
    with overriding(calls, gather_bytes=gather):
        return _like(values, combine(ordered))


def _reads_alike(key: object) -> bool:
    """In every process. An object's `repr` may hold its address."""
    if isinstance(key, tuple):
        return all(map(_reads_alike, key))
    return key is None or isinstance(key, str | int | float | Enum)


def _like(given: Any, result: Any) -> Any:
    if isinstance(given, dict):
        return _refilled(result, [(key, _like(each, result[key])) for key, each in given.items()])
    return type(given)(map(_like, given, result)) if type(given) in (list, tuple) else result


def _refilled(old: Any, items: list[tuple[Any, Any]]) -> Any:
    (new := copy.copy(old)).clear()
    for key, value in items:
        new[key] = value
    return new
