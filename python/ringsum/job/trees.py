"""A state as JSON and named tensors. There is no pickle, since it comes from a network or a disk."""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ringsum.job.errors import JobError

_MAPPINGS = {kind.__name__: kind for kind in (dict, OrderedDict, Counter)}
_SEQUENCES = {kind.__name__: kind for kind in (list, tuple, set, frozenset, torch.Size)}
_PLAIN = {type(None), bool, int, float, str}

Room = Callable[[str, torch.dtype, tuple[int, ...], bool], Tensor]
"""Finds memory for a tensor, from its path, type and shape, and whether it was on the CPU."""


def encode(value: Any, path: str, tensors: dict[str, Tensor]) -> Any:
    """Tensors are only described. They go into `tensors` by their paths, uncopied."""
    kind = type(value)
    if kind in _PLAIN:
        return value
    if isinstance(value, np.generic) and type(value.item()) in _PLAIN:
        return ["scalar", value.dtype.str, value.item()]
    if kind is bytes:
        return ["bytes", value.hex()]
    is_array = kind is np.ndarray and value.dtype.kind in "biufc"
    if is_array or (isinstance(value, Tensor) and value.layout == torch.strided):
        if path in tensors:
            raise JobError(f"two tensors of the state are both named {path}; rename a key")
        tensor = torch.from_numpy(np.require(value, requirements="CW")) if is_array else value
        tensors[path] = tensor
        return ["array" if is_array else "tensor", dtype_name(tensor), tensor.shape, tensor.is_cpu]
    if kind in _MAPPINGS.values():
        pairs = [[encode(k, path, {}), encode(v, f"{path}/{k}", tensors)] for k, v in value.items()]
        return [kind.__name__, pairs]
    if kind in _SEQUENCES.values() or kind is deque:
        ordered = sorted(value, key=repr) if kind in (set, frozenset) else value
        items = [encode(each, f"{path}/{at}", tensors) for at, each in enumerate(ordered)]
        return ["deque", items, value.maxlen] if kind is deque else [kind.__name__, items]
    raise JobError(
        f"{path} is a {kind.__name__}, which a checkpoint cannot hold. Keep to dense tensors, "
        "arrays, numbers, strings, and plain lists, tuples, sets and dicts of them"
    )


def decode(code: Any, path: str, room: Room) -> Any:
    if not isinstance(code, list):
        return code
    kind, content, *rest = code
    if kind == "scalar":
        return np.dtype(content).type(rest[0])
    if kind == "bytes":
        return bytes.fromhex(content)
    if kind in ("tensor", "array"):
        tensor = room(path, getattr(torch, content), tuple(rest[0]), rest[1])
        return tensor if kind == "tensor" else tensor.numpy()
    if kind in _MAPPINGS:
        pairs = ((decode(key, path, room), value) for key, value in content)
        return _MAPPINGS[kind]({key: decode(value, f"{path}/{key}", room) for key, value in pairs})
    items = [decode(each, f"{path}/{at}", room) for at, each in enumerate(content)]
    return deque(items, rest[0]) if kind == "deque" else _SEQUENCES[kind](items)


def dtype_name(tensor: Tensor) -> str:
    return str(tensor.dtype).removeprefix("torch.")
