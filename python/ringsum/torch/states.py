"""Reads the state of a script's object, and loads one into it in place."""

from collections import OrderedDict, deque
from collections.abc import Iterator, Mapping
from copy import copy
from itertools import count
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum.torch.optimizers import parameters_of

Keys = tuple[Any, ...]
"""The way to a part of a dict or a list."""


def state_of(each: Any) -> Any:
    """Of a dict, a list, a tensor, an array, or anything with a `state_dict`."""
    if isinstance(each, nn.Module):
        return each.state_dict(keep_vars=True)
    if not hasattr(each, "state_dict"):
        return dict(each) if isinstance(each, dict) else each
    if type(value := each.state_dict()) is dict:
        # Attributes come in the order in which they were first set, and a load changes that.
        return dict(sorted(value.items(), key=lambda item: str(item[0])))
    return value


@torch.no_grad()
def load_into(each: Any, value: Any, homes: Mapping[Keys, Any] | None = None) -> None:
    """The parts of a dict or a list go into `homes`, which by default are its present ones."""
    if isinstance(each, nn.Module):
        # Without the versions that its own state_dict carries, a layer takes this for an old one.
        versioned = OrderedDict(value)
        vars(versioned).update(getattr(each.state_dict(), "__dict__", {}))
        each.load_state_dict(versioned)
    elif isinstance(each, Optimizer):
        each.load_state_dict(value)
        _undo_casts(each, value.get("state", {}))
    elif hasattr(each, "load_state_dict"):
        each.load_state_dict(value)
    else:
        homes = dict(mutable_parts(each)) if homes is None else homes
        _fill(each, _with_parts_at_home(value, (), homes))


def mutable_parts(value: Any, keys: Keys = ()) -> Iterator[tuple[Keys, Any]]:
    """All within a dict or a list that a variable of the script's may also name."""
    if isinstance(value, dict | list | tuple | deque):
        for key, part in value.items() if isinstance(value, dict) else enumerate(value):
            if isinstance(part, dict | list | deque | set) or _is_writable(part):
                yield (*keys, key), part
            if isinstance(part, dict | list | tuple | deque):
                yield from mutable_parts(part, (*keys, key))


def form_of(part: Any) -> tuple[Any, ...]:
    """What a part must share with another to be loaded into it."""
    kind = Tensor if isinstance(part, Tensor) else type(part)
    return kind, *(getattr(part, name, None) for name in ("shape", "dtype", "maxlen"))


def _is_writable(part: Any) -> bool:
    if isinstance(part, np.ndarray):
        return part.flags.writeable
    return isinstance(part, Tensor) and part.layout is torch.strided and 0 not in part.stride()


def _with_parts_at_home(value: Any, keys: Keys, homes: Mapping[Keys, Any]) -> Any:
    def placed(key: Any, part: Any) -> Any:
        if not isinstance(part, dict | list | tuple | deque | set | Tensor | np.ndarray):
            return part
        part, home = _with_parts_at_home(part, (*keys, key), homes), homes.get((*keys, key))
        return _fill(home, part) if form_of(home) == form_of(part) else part

    if isinstance(value, dict):
        return _fill(copy(value), {key: placed(key, part) for key, part in value.items()})
    if type(value) in (list, tuple):
        return type(value)(map(placed, count(), value))
    return deque(map(placed, count(), value), value.maxlen) if type(value) is deque else value


def _fill(home: Any, value: Any) -> Any:
    if value is home:
        return home
    if isinstance(home, Tensor):
        home.copy_(torch.as_tensor(value))
    elif isinstance(home, np.ndarray):
        home[...] = value
    else:
        home.clear()
        home.update(value) if isinstance(home, dict | set) else home.extend(value)
    return home


def _undo_casts(optimizer: Optimizer, saved: Mapping[int, Any]) -> None:
    """A load gives each moment its parameter's type, and fused kernels want its strides instead."""
    for index, parameter in enumerate(parameters_of(optimizer)):
        for key, value in saved.get(index, {}).items():
            loaded = optimizer.state.get(parameter, {}).get(key)
            if isinstance(value, deque):
                optimizer.state[parameter][key] = value  # It would lose its `maxlen`.
            elif not isinstance(value, Tensor) or not isinstance(loaded, Tensor) or value.is_sparse:
                continue
            elif value.shape == parameter.shape and not parameter.is_contiguous():
                like = torch.empty_like(parameter, dtype=value.dtype)
                optimizer.state[parameter][key] = like.copy_(value)
            elif loaded.dtype != value.dtype:
                optimizer.state[parameter][key] = value.to(loaded.device)
