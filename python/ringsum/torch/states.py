"""Reads the state of a script's object, and loads one into it.

A resume, a joiner's copy, `start_from` and the wrapper's first copy all load by these rules:

- A module, an optimizer or a bare tensor is filled in place. Its `param_groups` stay the same.
- A dict or a list stays the same object, and the parts that the script declared in it are filled.
- Any other object is handed new tensors, as from `torch.load`. If it then lets go of a tensor that
  it had, it is refused until the script says which it means: `InPlace` or `ByValue`.
"""

from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack
from copy import copy
from dataclasses import dataclass
from functools import partial, reduce
from itertools import count
from operator import getitem
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.optimizers import parameters_of, with_inner
from ringsum.torch.tensor_bytes import checksum
from ringsum.torch.trees import Keys, dense_parts, memory_of, path_of, with_parts


@dataclass(frozen=True, eq=False)
class InPlace:
    """Declares that a load fills this object's tensors, so that all who hold one see the values.

    Its `load_state_dict` is then handed its own tensors. If its `state_dict` gives copies, the
    attributes that a load replaces are filled and put back. A `Job` refuses to go on if a tensor
    that the object had at the start is replaced.
    """

    part: Any


@dataclass(frozen=True, eq=False)
class ByValue:
    """Declares that a load hands this object new tensors, as from `torch.load`.

    The old ones keep their values, so they may be constants. Nothing else may follow them.
    """

    part: Any


def bare(each: Any) -> Any:
    """Without its declaration."""
    return each.part if isinstance(each, InPlace | ByValue) else each


def is_container(each: Any) -> bool:
    return isinstance(bare(each), dict | list) and not hasattr(bare(each), "state_dict")


def state_of(each: Any) -> Any:
    """Of a dict, a list, a tensor, an array, or anything with a `state_dict`."""
    each = bare(each)
    if isinstance(each, nn.Module):
        return each.state_dict(keep_vars=True)
    if hasattr(each, "state_dict"):
        return each.state_dict()
    return dict(each) if isinstance(each, dict) else each


def rooms_of(each: Any) -> Any:
    """As much of its state as a load may write into, before `load_into` is called.

    A script's own loading code gets other tensors, since it may clear its own before it reads them.
    """
    part, state = bare(each), state_of(each)
    if isinstance(each, InPlace) or isinstance(part, Tensor | np.ndarray):
        return state
    if is_container(each):
        return None if isinstance(each, ByValue) else state
    if not (isinstance(part, nn.Module | Optimizer) and _is_pytorchs(part.load_state_dict)):
        return None
    if isinstance(part, Optimizer):
        return state
    own = tuple(
        name for name, it in part.named_modules() if not _is_pytorchs(private.loader_of(it))
    )
    return {k: v for k, v in state.items() if not k.startswith(own) and not _is_extra(k)}


def own_tensors(each: Any) -> dict[Keys, Any]:
    """Those that an object or a layer's extra state gives, keyed as in `reachable_tensors`.

    Where an object gives a copy, they are its attributes that have the copy's values.
    """
    part = bare(each)
    if isinstance(part, Optimizer | LRScheduler) or not hasattr(part, "state_dict"):
        return {}
    first = dict(dense_parts(state_of(part)))
    if isinstance(part, nn.Module):
        return _still_held(part, {at: x for at, x in first.items() if _is_extra(at[0])})
    own = _still_held(part, first)
    copies = {_values_of(tensor) for at, tensor in first.items() if at not in own}
    shapes = {shape for shape, *_ in copies}
    held = dense_parts(_attributes_of(part)) if copies else ()
    return own | {at: x for at, x in held if x.shape in shapes and _values_of(x) in copies}


def reachable_tensors(each: Any, wanted: Iterable[Keys]) -> dict[Keys, Any]:
    """Those in an object's state, and in each of its attributes that a wanted key is under."""
    named = {at[0] for at in wanted if at}
    attributes = {key: x for key, x in _attributes_of(bare(each)).items() if key in named}
    return dict(dense_parts(state_of(each))) | dict(dense_parts(attributes))


class _Attribute(str):
    """The name of one, as the first of a tensor's keys. It equals no key of a state."""

    def __eq__(self, other: object) -> bool:
        return type(other) is _Attribute and super().__eq__(other)

    __hash__ = str.__hash__


def _attributes_of(part: Any) -> dict[_Attribute, Any]:
    return {_Attribute(name): each for name, each in getattr(part, "__dict__", {}).items()}


def _values_of(part: Any) -> tuple[Any, ...]:
    """Equal for a tensor or an array, and a copy of it on any device."""
    if isinstance(part, np.ndarray):
        return part.shape, hash(part.tobytes())
    return tuple(part.shape), part.dtype, checksum(private.local(part)).item()


def try_load(name: str, each: Any, *, shares_lists: bool = False) -> None:
    """Loads a copy of an object's state into it, so as to refuse now what a restart would."""
    if not isinstance(each, ByValue) and (shares_lists or own_tensors(each)):
        state, rooms = state_of(each), dict(dense_parts(rooms_of(each)))
        parts = (item for item in dense_parts(state) if item[0] not in rooms)
        copies = {at: x.detach().clone() if isinstance(x, Tensor) else x.copy() for at, x in parts}
        load_strictly(name, each, with_parts(state, copies), own_tensors(each))


def load_strictly(
    name: str,
    each: Any,
    value: Any,
    kept: Mapping[Keys, Any],
    former: Mapping[Tensor, torch.dtype] | None = None,
) -> None:
    """Raises if the load lets go of any of the `kept` tensors, unless that is declared."""
    load_into(each, value, None, former)
    if not isinstance(each, ByValue) and (lost := let_go(each, kept)):
        ways = f"ByValue({name}) if nothing else holds it, or it is a constant"
        if not isinstance(each, InPlace):
            ways += f", and InPlace({name}) if something must follow it"
        raise Unsupported(
            f"a load replaces the tensor {path_of((name, *lost[0]))}, so whatever else holds that "
            f"one would keep its old values. Declare {ways}. Both are in ringsum.torch. An object "
            "whose load uses copy_() needs neither"
        )


def let_go(each: Any, tensors: Mapping[Keys, Any]) -> list[Keys]:
    """The keys of those that the object no longer has."""
    held = _still_held(each, tensors)
    return [at for at in tensors if at not in held]


def _still_held(each: Any, tensors: Mapping[Keys, Any]) -> dict[Keys, Any]:
    now = reachable_tensors(each, tensors) if tensors else {}
    return {k: v for k, v in tensors.items() if k in now and memory_of(now[k]) == memory_of(v)}


def _is_extra(key: object) -> bool:
    return str(key).endswith(private.EXTRA_STATE)


def in_order(state: Any, keys: Iterable[Any]) -> Any:
    """A plain dict with those keys first. Any other state is left as it is."""
    if type(state) is not dict:
        return state
    return {key: state[key] for key in keys if key in state} | state


def former_types(loads: Iterable[tuple[Any, Any]]) -> dict[Tensor, torch.dtype]:
    """Given objects and their saved states, the parameters that were saved in another precision."""
    return {
        ours: saved[key].dtype
        for each, saved in loads
        if isinstance(bare(each), nn.Module)
        for key, ours in state_of(each).items()
        if isinstance(ours, nn.Parameter)
        and isinstance(saved.get(key), Tensor)
        and saved[key].dtype != ours.dtype
    }


@torch.no_grad()
def load_into(
    each: Any,
    value: Any,
    homes: Mapping[Keys, Any] | None = None,
    former: Mapping[Tensor, torch.dtype] | None = None,
) -> None:
    """The parts of a dict or a list go into `homes`, which by default are its present ones.

    An optimizer needs the `former_types` of its parameters.
    """
    if not hasattr(part := bare(each), "load_state_dict"):
        if homes is None:
            homes = {} if isinstance(each, ByValue) else _present_homes(part, value)
        _fill(part, _with_parts_at_home(value, (), homes))
        return
    if not isinstance(each, InPlace):
        return _load(part, former or {}, value)
    own = {at: home for at, home in own_tensors(each).items() if _is_writable(home)}
    fit = ((at, x) for at, x in dense_parts(value) if form_of(own.get(at)) == form_of(x))
    _load(part, former or {}, with_parts(value, {at: _fill(own[at], saved) for at, saved in fit}))
    for at, new in reachable_tensors(part, own).items():
        if at and type(at[0]) is _Attribute and form_of(own.get(at)) == form_of(new):
            *way, last = str(at[0]), *at[1:]
            if isinstance(holder := reduce(getitem, way, vars(part)), dict | list):
                holder[last] = _fill(own[at], new)


def _load(each: Any, former: Mapping[Tensor, torch.dtype], value: Any) -> None:
    if isinstance(each, nn.Module):
        # Without the versions that its own state_dict carries, a layer takes this for an old one.
        versioned = OrderedDict(value)
        vars(versioned).update(getattr(each.state_dict(), "__dict__", {}))
        each.load_state_dict(versioned)
    else:
        _load_keeping_groups(each, value)
    if isinstance(each, Optimizer):
        _undo_casts(each, value.get("state", {}), former)


def _is_pytorchs(method: Any) -> bool:
    return str(getattr(method, "__module__", "")).startswith("torch.")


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


def _present_homes(declared: Any, saved: Any) -> dict[Keys, Any]:
    """One object under two keys, as from `dict.fromkeys`, cannot take two different parts."""
    parts, held = dict(mutable_parts(saved)), dict[int, Any]()
    homes = ((at, home) for at, home in mutable_parts(declared) if at in parts)
    return {at: home for at, home in homes if held.setdefault(id(home), parts[at]) is parts[at]}


def _with_parts_at_home(value: Any, keys: Keys, homes: Mapping[Keys, Any]) -> Any:
    def placed(key: Any, part: Any) -> Any:
        if not isinstance(part, dict | list | tuple | deque | set | Tensor | np.ndarray):
            return part
        part, home = _with_parts_at_home(part, (*keys, key), homes), homes.get((*keys, key))
        fits = form_of(home) == form_of(part) or (type(part) is dict and isinstance(home, dict))
        return _fill(home, part) if fits else part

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
        if isinstance(home, OrderedDict) and isinstance(value, OrderedDict):
            vars(home).clear()
            vars(home).update(vars(value))  # A `state_dict` has its layers' versions there.
    return home


def _load_keeping_groups(each: Any, value: Any) -> None:
    """PyTorch's load replaces an optimizer's containers, so a hook puts the old ones back at once.

    Afterwards would be too late: an optimizer around another passes the new ones on to it.
    """
    with ExitStack() as hooks:
        for optimizer in filter(private.takes_hooks, with_inner(each)):
            put_back = partial(_put_back, optimizer.param_groups, optimizer.state)
            hook = optimizer.register_load_state_dict_post_hook(put_back, prepend=True)
            hooks.callback(hook.remove)
        each.load_state_dict(value)


def _put_back(groups: list[dict[str, Any]], state: Any, optimizer: Optimizer) -> None:
    if len(groups) != len(optimizer.param_groups):
        return  # The script's own load has made other groups.
    written: set[Tensor] = set()
    for group, loaded in zip(groups, optimizer.param_groups, strict=True):
        for key, ours in group.items():
            # A rate may be a tensor, which several groups may share.
            is_home = isinstance(ours, Tensor) and form_of(ours) == form_of(loaded.get(key))
            if is_home and (ours not in written or ours.equal(loaded[key].to(ours.device))):
                loaded[key] = _fill(ours, loaded[key])
                written.add(ours)
        _fill(group, loaded)
    moments = {
        key: _fill(state[key], each) if type(state.get(key)) is type(each) is dict else each
        for key, each in optimizer.state.items()
    }
    optimizer.param_groups, optimizer.state = groups, _fill(state, moments)


def _undo_casts(
    optimizer: Optimizer, saved: Mapping[int, Any], former: Mapping[Tensor, torch.dtype]
) -> None:
    """A load gives each moment its parameter's type, and fused kernels want its strides instead.

    Only a moment that had its parameter's type follows that into another precision.
    """
    for index, parameter in enumerate(parameters_of(optimizer)):
        moments = optimizer.state.get(parameter, {})
        for key, value in saved.get(index, {}).items():
            if key in moments:
                moments[key] = _uncast(key, value, moments[key], parameter, former.get(parameter))


def _uncast(key: Any, saved: Any, loaded: Any, parameter: Tensor, was: torch.dtype | None) -> Any:
    uncast = partial(_uncast, parameter=parameter, was=was)
    if isinstance(saved, deque | str) and type(loaded) is type(saved):
        return saved  # The one has lost its `maxlen`, and the other its text.
    if isinstance(saved, dict) and type(loaded) is dict and saved.keys() == loaded.keys():
        return _fill(copy(saved), {k: uncast(k, saved[k], each) for k, each in loaded.items()})
    if type(saved) in (list, tuple) and type(loaded) is type(saved) and len(saved) == len(loaded):
        return type(saved)(map(partial(uncast, key), saved, loaded))
    if not (isinstance(saved, Tensor) and isinstance(loaded, Tensor)):
        return loaded
    is_count = key == "step" or saved.dim() == 0 < parameter.dim()
    dtype = parameter.dtype if saved.dtype == was and not is_count else saved.dtype
    is_plain = saved.layout is torch.strided and saved.is_contiguous()
    if is_plain and saved.shape == parameter.shape and not parameter.is_contiguous():
        return torch.empty_like(parameter, dtype=dtype).copy_(saved)
    return loaded if loaded.dtype == dtype else saved.to(loaded.device, dtype)
