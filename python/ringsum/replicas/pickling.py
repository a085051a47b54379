"""Finds the sharded tensors in whatever can be pickled, so that no file holds only a part."""

import copyreg
import pickle
from collections import deque
from collections.abc import Mapping
from types import FunctionType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ringsum.replicas.shards import is_dtensor
from ringsum.torch.errors import Unsupported

_ATOMS = str, bytes, int, float, type(None), type, FunctionType
_PROTOCOL = torch.serialization.DEFAULT_PROTOCOL


def sharded_tensors(state: Any, not_in: tuple[type, ...] = ()) -> list[Any]:
    """In the same order in every process, though a dict that was made from a set has its own."""
    seen: dict[int, tuple[int, Any]] = {}  # It holds each, or an id could be used again.
    stack, by_tensor = [state], deque[dict[Any, Any]]()
    while stack or by_tensor:
        if not stack:  # As an optimizer's state, whose keys have by now been met in its groups.
            pairs = by_tensor.popleft().items()
            stack += sorted(pairs, key=lambda pair: seen.get(id(pair[0]), (-1,))[0])
        if isinstance(value := stack.pop(), (_ATOMS, not_in)) or id(value) in seen:
            continue
        seen[id(value)] = len(seen), value
        if type(value) is dict and any(isinstance(key, Tensor) for key in value):
            by_tensor.append(value)
        else:
            stack += _parts(value)
    return [value for _, value in seen.values() if is_dtensor(value)]


def save(state: Any, path: str, wholes: Mapping[int, Tensor]) -> None:
    """As `torch.save`, with each sharded tensor replaced by what `wholes` has for its id."""

    class Pickler(pickle.Pickler):
        def reducer_override(self, value: Any) -> Any:
            if not is_dtensor(value):
                return NotImplemented
            if id(value) not in wholes:
                raise Unsupported(
                    f"a sharded tensor of shape {tuple(value.shape)} is in a set, or is made only "
                    "as the state is pickled, so it cannot be made whole. Put it in a dict"
                )
            return wholes[id(value)].__reduce_ex__(_PROTOCOL)

    torch.save(state, path, pickle_module=SimpleNamespace(__name__="pickle", Pickler=Pickler))


def _parts(value: Any) -> list[Any]:
    """What pickle would go on to. A set has no order that processes share, so it is not entered."""
    if type(value) in (list, tuple):
        return list(value)
    if type(value) is dict:
        return [part for key in sorted(value, key=_name) for part in (key, value[key])]
    is_plain_array = isinstance(value, np.ndarray) and not value.dtype.hasobject
    if is_plain_array or isinstance(value, Tensor | set | frozenset):
        return []
    try:
        reduce = copyreg.dispatch_table.get(type(value))
        reduced: Any = reduce(value) if reduce else value.__reduce_ex__(_PROTOCOL)
    except Exception:  # Only the first process's state must be fit to pickle, and `save` says so.
        return []
    if isinstance(reduced, str):
        return []
    _, arguments, attributes, items, pairs = [*reduced, None, None, None][:5]
    return [arguments, attributes, list(items or ()), dict(pairs or ())]


def _name(key: Any) -> str:
    """An address differs between processes, so such keys stay in their order."""
    return "" if " at 0x" in (text := repr(key)) else text
