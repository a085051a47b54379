"""Tells whether a pass over a sampler leaves anything behind that a later pass could go by.

A pass that is drawn in a child forgets all that. It may forget only that it has shuffled a list in
place, since to shuffle that list anew is just as random. So such lists are put back, and the pass
is made again by the same seed. It must give the same batches, wherever the sampler keeps its state.
It must also leave the same values behind, since a count may tell only after many passes.
"""

import array
import copy
import copyreg
import inspect
import logging
import time
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import count, islice
from numbers import Number
from pathlib import PurePath
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
import torch

from ringsum.torch.drawing import seeded_pass
from ringsum.torch.shards import in_a_child

_PASSES, _SECONDS = 64, 2
"""So many are compared, or as many as that time allows, and at least two."""
_SEEDS = 16
"""That are tried before a list is taken to move by itself. A short one may by chance."""
_MOST_HOLDERS, _MOST_VALUES, _DEPTH = 1000, 30_000, 6
"""A sampler may refer to a whole dataset. Beyond these, only its batches show its state."""
_ROWS, _ARRAYS = (
    (list, tuple, range, deque, set, frozenset, array.array),
    (torch.Tensor, np.ndarray),
)
_CELL = "cell_contents"
_PLAIN = (Number, str, bytes, np.generic, type(None))

Place = tuple[Any, str]
"""An object and the name of an attribute, or a module's namespace and a global's name."""


def remembered(sampler: Any, digest_of: Callable[[list[Any]], int]) -> str | None:
    """What it keeps from pass to pass, if anything. It spoils the sampler, so run it in a child."""
    places = [*_places(sampler)]

    def draw() -> tuple[int, list[int]]:
        return digest_of(seeded_pass(sampler, 0)), [*map(_digest, places)]

    _, usual = in_a_child(draw)
    moved = {at: usual[at] for at, place in enumerate(places) if _digest(place) != usual[at]}
    shuffled = [places[at] for at in _shuffled(sampler, places, moved)]
    for holder, name in {id(place[0]): place for place in shuffled}.values():
        is_sampler = isinstance(holder, Iterable) and not isinstance(holder, dict)
        if is_sampler and _shuffles_for_later(holder):
            return f"the order of `{name}`"
    held = [*map(_get, shuffled)]
    contents = [(each, _copy(each)) for value in held for each in _containers(value)]

    (batches, values), deadline = draw(), time.monotonic() + _SECONDS
    for _ in range(_PASSES - 1):
        for place, value in zip(shuffled, held, strict=True):
            _set(place, value)
        for container, content in contents:
            _refill(container, content)
        later_batches, later = draw()
        for (_, name), *each in zip(places, usual, values, later, strict=True):
            if each[0] == each[1] != each[2]:  # A clock's reading differs in the first two.
                return "a variable" if name == _CELL else f"`{name}`"
        if later_batches != batches:
            return "some state"
        if time.monotonic() > deadline:
            break
    return None


def _shuffled(sampler: Any, places: list[Place], moved: Mapping[int, int]) -> set[int]:
    """Those that hold the same values after a pass, in an order that depends on its seed."""
    before = {at: _content(_get(places[at])) for at in moved}

    def reordered(seed: int) -> list[int]:
        seeded_pass(sampler, seed)
        if seed:
            return [at for at in unsure if _digest(places[at]) != moved[at]]
        return [at for at in moved if _content(_get(places[at])) == before[at]]

    unsure, shuffled = {*in_a_child(partial(reordered, 0))} if moved else set(), set[int]()
    for seed in range(1, _SEEDS + 1):
        if shuffled != unsure:
            shuffled.update(in_a_child(partial(reordered, seed)))
    return shuffled


def _shuffles_for_later(sampler: Any) -> bool:
    """Whether its second pass has other samples or batches than its first has by any seed."""

    def chosen(*seeds: int) -> int:
        *_, names = (seeded_pass(sampler, seed) for seed in seeds)
        return sum(hash(str(name if type(name) is int else _content(name))) for name in names)

    first = in_a_child(partial(chosen, 0))
    if in_a_child(partial(chosen, 0, 1)) == first:
        return False
    return all(in_a_child(partial(chosen, seed)) == first for seed in range(1, _SEEDS + 1))


def _places(sampler: Any) -> Iterator[Place]:
    """In it, in its helpers and their classes, and in the variables that their code names."""
    holders, seen, turns = deque([sampler]), {id(sampler)}, count()
    while holders and next(turns) < _MOST_HOLDERS:
        holder = holders.popleft()
        found: list[Any] = (
            [] if isinstance(holder, FunctionType | type) else [*type(holder).__mro__]
        )
        for place in _variables(holder):
            value = _get(place)
            value = value.__func__ if isinstance(value, staticmethod | classmethod) else value
            if isinstance(value, MethodType):
                found.append(value.__self__)
            elif isinstance(value, FunctionType | type):
                # Not a library's, such as a progress bar's count of its instances.
                is_named = isinstance(place[0], dict)
                found += [value] * (not is_named or value.__module__ == holder.__module__)
            elif _is_holder(value) and not isinstance(value, (Mapping, *_ROWS)):
                found.append(value)
            else:
                yield place
        for each in found:
            if id(each) not in seen:
                seen.add(id(each))
                holders.append(each)


def _variables(holder: Any) -> list[Place]:
    if not isinstance(holder, FunctionType):
        names = [x for x in getattr(holder, "__dict__", ()) if isinstance(x, str)]
        return [(holder, x) for x in names if x in ("__iter__", "__next__") or x[:2] != "__"]
    codes, scope = [holder.__code__], holder.__globals__
    for code in codes:
        codes += (each for each in code.co_consts if isinstance(each, CodeType))
    names = sorted({name for code in codes for name in code.co_names if name in scope})
    cells = [(cell, _CELL) for cell in holder.__closure__ or ()]
    return [*((scope, name) for name in names), *cells]


def _is_holder(value: object) -> bool:
    if not isinstance(value, (ModuleType, logging.Logger, type, *_ARRAYS)):
        with suppress(AttributeError):
            return isinstance(object.__getattribute__(value, "__dict__"), dict)
    return False


def _get(place: Place) -> Any:
    holder, name = place
    with suppress(KeyError, ValueError):  # It has been deleted, or is an empty cell.
        if name == _CELL:
            return holder.cell_contents
        return (holder if isinstance(holder, dict) else vars(holder))[name]
    return None


def _set(place: Place, value: Any) -> None:
    holder, name = place
    if inspect.isclass(holder) or name == _CELL:
        setattr(holder, name, value)
    else:
        (holder if isinstance(holder, dict) else holder.__dict__)[name] = value


def _digest(place: Place) -> int:
    return zlib.crc32(repr([*islice(_values(_get(place)), _MOST_VALUES)]).encode())


def _content(thing: Any) -> int:
    """The same in any order, within one process and its children."""
    return sum(map(hash, map(repr, _values(thing))))


def _values(thing: Any, depth: int = _DEPTH) -> Iterator[Any]:
    if isinstance(thing, _PLAIN):
        yield thing
    elif isinstance(thing, PurePath):  # Its slots are caches.
        yield str(thing)
    elif _is_array(thing):
        yield len(flat := thing.reshape(-1))
        for at in range(0, len(flat), _MOST_VALUES):
            for each in flat[at : at + _MOST_VALUES].tolist():
                yield from (each,) if isinstance(each, _PLAIN) else _values(each, max(0, depth - 1))
    elif depth and isinstance(thing, (dict, *_ROWS)):
        yield len(thing)
        for each in thing.items() if isinstance(thing, dict) else thing:
            if type(each) in (int, str):
                yield each
            else:
                yield from _values(each, depth - 1)
    elif isinstance(thing, count):
        yield repr(thing)
    elif depth and _is_holder(thing):
        yield from _values(vars(thing), depth - 1)
    elif depth and (slots := copyreg._slotnames(type(thing))):  # type: ignore[attr-defined]
        yield from _values([getattr(thing, name, None) for name in slots], depth - 1)


def _is_array(thing: Any) -> bool:
    """A child cannot read a GPU's."""
    is_tensor = isinstance(thing, torch.Tensor) and thing.is_cpu and thing.layout == torch.strided
    return is_tensor or isinstance(thing, np.ndarray)


def _containers(thing: Any, depth: int = _DEPTH) -> Iterator[Any]:
    """Those in it that could be shuffled in place, or be given a shuffled copy."""
    if isinstance(thing, list | deque | dict | array.array) or _is_array(thing):
        yield thing
    if depth and isinstance(thing, list | tuple | deque | dict):
        for each in thing.values() if isinstance(thing, dict) else thing:
            yield from () if type(each) is int else _containers(each, depth - 1)
    elif depth and _is_holder(thing):
        yield from _containers(vars(thing), depth - 1)


def _copy(container: Any) -> Any:
    return container.clone() if isinstance(container, torch.Tensor) else copy.copy(container)


def _refill(container: Any, content: Any) -> None:
    if isinstance(container, array.array):
        container[:] = content
    elif not _is_array(container):
        container.clear()
        (container.update if isinstance(container, dict) else container.extend)(content)
    elif repr([*_values(container)]) != repr([*_values(content)]):  # It may be a mapped file.
        container[...] = content
