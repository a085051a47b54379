"""Reads the script's variables, from inside a worker, as numbers and short digests."""

import functools
import gc
import re
import sys
import sysconfig
import threading
import time
import zlib
from argparse import Namespace
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from types import FrameType, FunctionType, SimpleNamespace
from typing import Any

import numpy as np

_LIBRARIES = (sysconfig.get_path("stdlib"), str(Path(__file__).parents[2]), "<")
_VALUES_SAMPLED = 256
_ITEMS_SAMPLED = 32
_GENERATORS: dict[str, Callable[[Any], object]] = {
    "Random": lambda each: str(each.getstate()),
    "RandomState": lambda each: each.get_state(),
    "Generator": lambda each: (
        each.get_state() if hasattr(each, "get_state") else each.bit_generator.state
    ),
}
_CLOCKS = [(clock, clock() - 1) for clock in (time.time, time.monotonic)]


def is_script(file: str) -> bool:
    is_library = file.startswith(_LIBRARIES) or "-packages/" in file
    return file.endswith(".py") and (not is_library or file == sys.argv[0])


def frames() -> Iterator[FrameType]:
    """The main thread's, innermost first. On a GPU, backward runs on another."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame is not None:
        yield frame
        frame = frame.f_back


@functools.cache
def script_modules() -> dict[str, Any]:
    spaces = [getattr(module, "__dict__", {}) for module in list(sys.modules.values())]
    files = {str(space.get("__file__")): space for space in spaces}
    return {file: space for file, space in files.items() if is_script(file) and Path(file).exists()}


@functools.cache
def _words() -> set[str]:
    """Of a library's attributes, only those that the script names can be its state."""
    text = " ".join(Path(file).read_text() for file in script_modules())
    return {"last_epoch", *re.findall(r"\w+", text)}


@functools.cache
def _callbacks() -> dict[str, Any]:
    """A script often gives these to its framework without naming them."""
    things = [thing for space in script_modules().values() for thing in space.values()]
    kinds = [k for k in things if isinstance(k, type) and "Callback" in str(k.__mro__[1:])]
    found = gc.get_referrers(*kinds) if kinds else []
    return {type(each).__name__: each for each in found if type(each) in kinds}


def digest(value: Any, depth: int = 0) -> str:
    if hasattr(type(value), "named_parameters"):
        value = [*value.parameters(), *value.buffers()]
    if hasattr(type(value), "to_dense"):
        flat = value.detach().to_dense().reshape(-1)
        value = flat[:: 1 + len(flat) // _VALUES_SAMPLED].cpu().double().numpy()
    if isinstance(value, np.ndarray):
        data = value.flat[:: 1 + value.size // _VALUES_SAMPLED].tobytes()
    elif isinstance(value, Mapping) and depth < 4:
        return digest([value[key] for key in sorted(value, key=str)], depth)
    elif isinstance(value, list | tuple | deque | set) and depth < 4:
        items = [*value][:: -1 - len(value) // _ITEMS_SAMPLED]
        data = str([len(value), *(digest(item, depth + 1) for item in items)]).encode()
    else:
        data = str(value if isinstance(value, int | float | str | Path) else type(value)).encode()
    return f"{zlib.crc32(data):08x}"


def read(model: Any) -> dict[str, Any]:
    """By names such as `count`, `stats['best']` or `Dropout.p`. A digest starts with its kind."""
    found: dict[str, Any] = {}
    seen = set()
    if model is not None:
        seen = {*map(id, [*model.modules(), *model.parameters(), *model.buffers()])}
        layers = defaultdict(list)
        for layer in model.module.modules():
            layers["Module.training"].append(layer.training)
            for name, value in _parts(type(layer).__name__, layer, 0, seen):
                layers[name].append(value)
        found = {name: v[0] if len(v) == 1 else "#list" + digest(v) for name, v in layers.items()}
    stack = [frame.f_locals for frame in frames() if is_script(frame.f_code.co_filename)]
    for space in [*stack, *script_modules().values(), _callbacks()]:
        for root, value in list(space.items()):
            with suppress(Exception):  # What cannot be read must not end the script.
                found = dict(_flatten(root, value, 0, seen)) | found
    return found


def _flatten(name: str, value: Any, depth: int, seen: set[int]) -> Iterator[tuple[str, Any]]:
    kind = type(value)
    is_tensor = isinstance(value, np.ndarray | np.generic) or hasattr(kind, "to_dense")
    if is_tensor and getattr(value, "ndim", 1) == 0 and id(value) not in seen:
        value = value.item()
    if isinstance(value, float) and any(start < value <= now() for now, start in _CLOCKS):
        return
    if isinstance(value, str) and len(value) > _VALUES_SAMPLED:
        value = f"#text{len(value)}"
    if value is None or isinstance(value, int | float | str):
        yield name, value if value == value else None
    elif id(value) not in seen and depth < 3:
        seen.add(id(value))
        if is_tensor:
            yield name, "#tensor" + digest(value)
        elif isinstance(value, dict | list | tuple) and _are_tensors(value):
            yield name, "#weights" + digest(value)
        elif kind.__name__ in _GENERATORS:
            yield name, "#generator" + digest(_GENERATORS[kind.__name__](value))
        elif isinstance(value, dict) and 0 < len(value) <= _ITEMS_SAMPLED:
            yield name, None
            for key, item in list(value.items()):
                yield from _flatten(f"{name}[{key!r}]", item, depth + 1, seen)
        elif isinstance(value, Mapping | list | tuple | deque | set):
            yield name, "#list" + digest(value)
        elif isinstance(value, FunctionType):
            for cell, inner in zip(
                value.__closure__ or (), value.__code__.co_freevars, strict=True
            ):
                if is_script(value.__code__.co_filename) and "empty" not in repr(cell):
                    yield from _flatten(inner, cell.cell_contents, depth + 1, seen)
        elif hasattr(kind, "named_parameters"):
            if not {*map(id, value.parameters())} <= seen:
                yield name, "#weights" + digest(value)
            yield from _parts(name, value, depth, seen)
        elif _holds_state(kind):
            yield from _parts(name, value, depth, seen)


def _are_tensors(items: Any) -> bool:
    items = [*items.values()] if isinstance(items, dict) else items
    return len(items) > 1 and all(hasattr(type(item), "to_dense") for item in items[:4])


def _parts(name: str, thing: Any, depth: int, seen: set[int]) -> Iterator[tuple[str, Any]]:
    attributes = getattr(thing, "__dict__", {})
    for key in sorted(attributes.keys() & _words() - {"training"}):
        yield from _flatten(f"{name}.{key}", attributes[key], depth + 1, seen)


def _holds_state(kind: Any) -> bool:
    file = str(getattr(sys.modules.get(kind.__module__), "__file__", ""))
    return (
        is_script(file)
        or "LRScheduler" in str(kind.__mro__)
        or kind in (Namespace, SimpleNamespace)
    )
