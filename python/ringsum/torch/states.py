"""Reads the state of a script's object, and loads one into it.

A resume, a joiner's copy, `start_from` and the wrapper's first copy all load by these rules:

- An object is given what was saved, in its order, as `torch.load` would give it.
- The lists and dicts that a script can name stay the same objects, `param_groups` among them.
- Only the tensors of a module or an optimizer, and those that were declared, are written in place.
  A job also knows which tensors another object has had from the start, and fills those.
- An object's own load may thus be handed its own tensors. If it changes one, it is loaded again.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack
from copy import copy
from functools import partial
from itertools import count
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum.torch import private
from ringsum.torch.optimizers import parameters_of, with_inner
from ringsum.torch.trees import Keys, are_equal, dense_parts, memory_of, with_parts


def state_of(each: Any) -> Any:
    """Of a dict, a list, a tensor, an array, or anything with a `state_dict`."""
    if isinstance(each, nn.Module):
        return each.state_dict(keep_vars=True)
    if hasattr(each, "state_dict"):
        return each.state_dict()
    return dict(each) if isinstance(each, dict) else each


def rooms_of(each: Any) -> Any:
    """As much of its state as a load may write into, before `load_into` is called.

    Any other tensor that a `state_dict` gives may be one of the script's constants.
    """
    if isinstance(each, nn.Module):
        return {k: v for k, v in state_of(each).items() if not k.endswith(private.EXTRA_STATE)}
    is_opaque = hasattr(each, "state_dict") and not isinstance(each, Optimizer)
    return None if is_opaque else state_of(each)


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
        if isinstance(each, nn.Module)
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
    if not hasattr(each, "load_state_dict"):
        homes = _present_homes(each, value) if homes is None else homes
        _fill(each, _with_parts_at_home(value, (), homes))
        return
    if homes:
        fit = ((at, x) for at, x in dense_parts(value) if form_of(homes.get(at)) == form_of(x))
        value = with_parts(value, {at: _at_home(homes[at], part) for at, part in fit})
    _load_unspoilt(partial(_load, each, former or {}), value, _at_risk(each, value))


def _at_home(home: Any, part: Any) -> Any:
    """Contiguous memory has been written already, under the first of the keys that share it."""
    is_contiguous = home.is_contiguous() if isinstance(home, Tensor) else home.flags.c_contiguous
    if not is_contiguous and _is_writable(home):
        _fill(home.data if isinstance(home, Tensor) else home, part)
    return home if are_equal(home, part) else part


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


def _at_risk(each: Any, value: Any) -> dict[Keys, Any]:
    """The saved tensors that lie in the object's own memory, and that a script's code will load."""
    parts = dict(dense_parts(value))
    if _is_pytorchs(each.load_state_dict):
        layers = each.named_modules() if isinstance(each, nn.Module) else ()
        own = tuple(name for name, it in layers if not _is_pytorchs(private.loader_of(it)))
        paths = {at: str(at[0]) for at in parts if at}
        parts = {
            at: parts[at]
            for at, path in paths.items()
            if path.startswith(own) or path.endswith(private.EXTRA_STATE)
        }
    ours = {memory_of(part)[0] for _, part in dense_parts(state_of(each))} if parts else ()
    return {at: part for at, part in parts.items() if memory_of(part)[0] in ours}


def _is_pytorchs(method: Any) -> bool:
    return str(getattr(method, "__module__", "")).startswith("torch.")


def _load_unspoilt(load: Callable[[Any], None], value: Any, at_risk: Mapping[Keys, Any]) -> None:
    """A load may zero a tensor before it reads the saved one, or copy two into each other."""
    spares = {at: _spare(part) for at, part in at_risk.items()}
    apart: dict[Keys, Any] = {}
    while True:
        load(with_parts(value, apart) if at_risk else value)
        if not (spoilt := [at for at in spares if not are_equal(at_risk[at], spares[at])]):
            return
        for at in spoilt:
            spare = spares.pop(at)
            apart[at] = spare.to(at_risk[at].device) if isinstance(spare, Tensor) else spare


def _spare(part: Any) -> Any:
    """On the host, since a device may have no room for it."""
    if isinstance(part, np.ndarray):
        return part.copy()
    return part.to("cpu", copy=True) if private.local(part) is part else part.clone()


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
        for key, value in saved.get(index, {}).items():
            loaded = optimizer.state.get(parameter, {}).get(key)
            if isinstance(value, deque):
                optimizer.state[parameter][key] = value  # It would lose its `maxlen`.
            if not isinstance(value, Tensor) or not isinstance(loaded, Tensor):
                continue
            if value.layout is not torch.strided:
                continue
            is_count = key == "step" or value.dim() == 0 < parameter.dim()
            follows = value.dtype == former.get(parameter) and not is_count
            dtype = parameter.dtype if follows else value.dtype
            if value.shape == parameter.shape and not parameter.is_contiguous():
                like = torch.empty_like(parameter, dtype=dtype)
                optimizer.state[parameter][key] = like.copy_(value)
            elif loaded.dtype != dtype:
                optimizer.state[parameter][key] = value.to(loaded.device, dtype)
