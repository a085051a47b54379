"""Reads the state of a script's object, and loads one into it in place."""

from collections import OrderedDict, deque
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum.torch.optimizers import parameters_of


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
def load_into(each: Any, value: Any) -> None:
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
    elif isinstance(each, dict):
        each.clear()
        each.update(value)
    elif value is not each:
        each[slice(None) if isinstance(each, list) else ...] = value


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
