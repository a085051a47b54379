"""The one state of a job: what a joiner copies, what a checkpoint holds, and what workers compare."""

import json
from collections import OrderedDict
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum import checkpoints
from ringsum.core.state import Buffer
from ringsum.job import trees
from ringsum.job.errors import JobError, blaming
from ringsum.torch.memory import as_resizable_array
from ringsum.torch.packing import OnDevice, bytes_of

_CONTAINERS = dict, list, Tensor, np.ndarray


class State:
    def __init__(self, objects: Mapping[str, Any]) -> None:
        self._objects = objects
        self._incoming: dict[str, Any] = {}

    def tensors(self) -> tuple[bytes, Sequence[checkpoints.Tensor]]:
        codes, listed = {}, []
        for name, each in self._objects.items():
            code, tensors = encoded(name, each)
            groups = _tied(tensors) if isinstance(each, nn.Module) else [[path] for path in tensors]
            codes[name] = code, [group for group in groups if len(group) > 1]
            for path, *aliases in groups:
                tensor = tensors[path]
                is_weight = isinstance(each, Optimizer) or isinstance(tensor, nn.Parameter)
                form = trees.dtype_name(tensor), tuple(tensor.shape)
                listed += [checkpoints.Tensor(path, *form, _buffer(tensor), is_weight, (*aliases,))]
        return json.dumps(codes).encode(), listed

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        """Each tensor is written where this worker has the same one, so the state is held once."""
        buffers: list[Buffer] = []
        taken: set[int] = set()
        own: dict[str, Tensor] = {}
        first_of: dict[str, str] = {}

        def room(path: str, dtype: torch.dtype, shape: tuple[int, ...], is_cpu: bool) -> Tensor:
            if path in first_of:
                return own[first_of[path]]
            tensor = own.get(path)
            if tensor is None or not _fits(tensor, dtype, shape) or tensor.data_ptr() in taken:
                tensor = torch.empty(shape, dtype=dtype, device="cpu" if is_cpu else device)
            own[path] = tensor
            taken.add(tensor.data_ptr())
            buffers.append(_buffer(tensor))
            return tensor

        device, self._incoming = next(self._objects["model"].parameters()).device, {}
        for name, (code, ties) in json.loads(header).items():
            own = encoded(name, self._objects[name])[1] if name in self._objects else {}
            first_of = {alias: first for first, *aliases in ties for alias in aliases}
            self._incoming[name] = trees.decode(code, name, room)
        return buffers

    def loaded(self) -> None:
        incoming, self._incoming = self._incoming, {}
        for name, each in self._objects.items():
            if name in incoming:
                with blaming(f"loading the job's {name} into this script's"):
                    put(each, incoming[name])


def check_declared(name: object, each: object) -> None:
    if not isinstance(name, str) or "/" in name:
        raise JobError(f"the keys of state= must be strings with no slash, and one is {name!r}")
    if isinstance(each, torch.amp.GradScaler):
        raise JobError(f"take {name!r} out of state=, and give Job loss_scale=65536 in its place")
    has_methods = hasattr(each, "state_dict") and hasattr(each, "load_state_dict")
    if not has_methods and not isinstance(each, _CONTAINERS):
        raise JobError(
            f"state[{name!r}] is a {type(each).__name__}, which cannot be loaded in place. Keep it "
            "in a dict, or give it state_dict() and load_state_dict()"
        )
    encoded(name, each)


def encoded(name: str, each: Any) -> tuple[Any, dict[str, Tensor]]:
    """One object's state as JSON, and its tensors by their paths."""
    with blaming(f"{name}.state_dict()"):
        if isinstance(each, nn.Module):
            value = each.state_dict(keep_vars=True)
        elif not hasattr(each, "state_dict"):
            value = dict(each) if isinstance(each, dict) else each
        elif type(value := each.state_dict()) is dict:
            # Attributes come in the order in which they were first set, and a load changes that.
            value = dict(sorted(value.items(), key=lambda item: str(item[0])))
    tensors: dict[str, Tensor] = {}
    return trees.encode(value, name, tensors), tensors


@torch.no_grad()
def put(each: Any, value: Any) -> None:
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
    parameters = (each for group in optimizer.param_groups for each in group["params"])
    for index, parameter in enumerate(parameters):
        for key, tensor in saved.get(index, {}).items():
            loaded = optimizer.state.get(parameter, {}).get(key)
            if not isinstance(tensor, Tensor) or not isinstance(loaded, Tensor):
                continue
            if tensor.shape == parameter.shape and not parameter.is_contiguous():
                like = torch.empty_like(parameter, dtype=tensor.dtype)
                optimizer.state[parameter][key] = like.copy_(tensor)
            elif loaded.dtype != tensor.dtype:
                optimizer.state[parameter][key] = tensor.to(loaded.device)


def _tied(tensors: Mapping[str, Tensor]) -> list[list[str]]:
    paths: dict[int, list[str]] = {}
    for path, tensor in tensors.items():
        paths.setdefault(id(tensor), []).append(path)
    return list(paths.values())


def _fits(tensor: Tensor, dtype: torch.dtype, shape: tuple[int, ...]) -> bool:
    return (tensor.dtype, tensor.shape) == (dtype, shape) and tensor.is_contiguous()


def _buffer(tensor: Tensor) -> Buffer:
    raw = bytes_of(tensor.data)
    return as_resizable_array(raw) if raw.is_cpu else OnDevice(raw)
