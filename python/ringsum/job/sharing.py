"""Refuses memory that parts of the state begin to share while the job runs.

A restarted script shares only what it shared at its start. After `optimizer.load_state_dict(best)`
each update also changes `best`, but not on a worker that has loaded a copy since.
"""

from collections.abc import Mapping
from itertools import pairwise
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ringsum.job.errors import JobError, blaming
from ringsum.torch import private
from ringsum.torch.packing import Packer
from ringsum.torch.states import (
    ByValue,
    InPlace,
    bare,
    is_container,
    let_go,
    mutable_parts,
    own_tensors,
    reachable_tensors,
    state_of,
    try_load,
)
from ringsum.torch.trees import Keys, dense_parts, path_of

_OWNERS = nn.Module, Optimizer, Tensor
"""Training writes into their tensors."""
_Pairs = dict[tuple[Keys, Keys], tuple[Any, object]]
"""Two keys that share something, with that thing and a value that changes when it is written to."""


class Sharing:
    def __init__(self, declared: Mapping[str, Any]) -> None:
        self._declared = {k: v for k, v in declared.items() if not isinstance(v, LRScheduler)}
        lists = self._find_lists(self._states())
        for name, each in declared.items():
            shares = not is_container(each) and any(name in (a[0], b[0]) for a, b in lists)
            with blaming(f"loading a copy of the state of {name} into it"):
                try_load(name, each, shares_lists=shares)
        if lists and (parted := lists.keys() - self._find_lists(self._states()).keys()):
            at, other = min(parted, key=repr)
            raise JobError(
                f"the state's {path_of(at)} and {path_of(other)} are one object, and a load parts "
                "them. Keep only one in the state, or have load_state_dict fill it in place. If "
                "nothing ever writes to it, declare the object that holds it as ByValue(...)"
            )
        self._shared = self._find_shared(states := self._states())
        self._kept = {
            name: own_tensors(each)
            for name, each in self._declared.items()
            if isinstance(each, InPlace)
        }
        """The tensors that the objects which are `InPlace` had at the start."""
        self._twins = self._find_twins(states)
        self._first_overlaps = {*self._find_overlaps(states)}
        self._overlaps: _Pairs = {}

    def note_load(self) -> None:
        """A tensor that was only a placeholder, of another shape, is now the job's."""
        for name, kept in self._kept.items():
            parts = reachable_tensors(self._declared[name], kept)
            self._kept[name] = {at: parts[at] for at in kept if at in parts}

    def check(self) -> None:
        states = self._states()
        for name, kept in self._kept.items():
            if lost := let_go(self._declared[name], kept):
                raise JobError(
                    f"the state's {path_of((name, *lost[0]))} was replaced, though {name} is "
                    f"InPlace. Write into it with copy_(), or declare ByValue({name}) if nothing "
                    "else holds it"
                )
        if changed := sorted(self._find_shared(states) ^ self._shared, key=repr):
            at, owner = changed[0]
            what = "no longer shares" if changed[0] in self._shared else "now shares"
            raise JobError(
                f"the state's {path_of(at)} {what} memory with {owner}, and after a restart it "
                "would be as at the job's start. Use copy.deepcopy() where you keep a state_dict "
                "and where you load it, and copy_() in place of `.data =`. If an object only "
                f"passes on {owner}.state_dict(), declare it as InPlace(...)"
            )
        if twins := sorted(self._find_twins(states) - self._twins, key=repr):
            raise JobError(
                f"the state's {path_of(twins[0])} is a tensor that {twins[0][0]} has under another "
                f"key too, and a load would part them. Clone it, or declare ByValue({twins[0][0]})"
            )
        before, self._overlaps = self._overlaps, self._find_overlaps(states)
        for pair in sorted(before.keys() & self._overlaps.keys() - self._first_overlaps, key=repr):
            (old, was), (new, now) = before[pair], self._overlaps[pair]
            if old is new and was != now:
                raise JobError(
                    f"the state's {path_of(pair[0])} and {path_of(pair[1])} share memory that has "
                    "been written to, and a load would part them. Keep only one, or copy it"
                )

    def _states(self) -> dict[str, Any]:
        """A large model's takes milliseconds, so it is read only if something may share it."""
        mains = "model", "optimizer"
        states = {k: state_of(v) for k, v in self._declared.items() if k not in mains}
        if next(dense_parts(states), None) is None:
            return states
        return {k: state_of(v) for k, v in self._declared.items() if k in mains} | states

    def _find_shared(self, states: Mapping[str, Any]) -> set[tuple[Keys, str]]:
        """Each tensor's keys, with the name of another part that owns its memory."""
        found = [(at, _storage(part)) for at, part in dense_parts(states)]
        owners: dict[object, set[str]] = {}
        for at, storage in found:
            if storage and isinstance(bare(self._declared[at[0]]), _OWNERS):
                owners.setdefault(storage, set()).add(at[0])
        return {
            (at, owner)
            for at, storage in found
            for owner in owners.get(storage, ())
            if not self._may_share(at[0], owner)
        }

    def _may_share(self, holder: str, owner: str) -> bool:
        """An optimizer may name its parameters, or give the state of one that it wraps."""
        pair = self._declared[holder], self._declared[owner]
        are_trained = all(isinstance(bare(each), nn.Module | Optimizer) for each in pair)
        has_optimizer = any(isinstance(each, Optimizer) for each in pair)
        return holder == owner or isinstance(pair[0], InPlace) or (are_trained and has_optimizer)

    def _find_twins(self, states: Mapping[str, Any]) -> set[Keys]:
        """In an object that is neither `InPlace` nor `ByValue`, the later keys of one tensor."""
        firsts: dict[tuple[str, int], Keys] = {}
        return {
            at
            for name, state in states.items()
            if (each := self._declared[name]) is bare(each)
            and not (is_container(each) or isinstance(each, _OWNERS))
            for at, part in dense_parts(state, (name,))
            if firsts.setdefault((name, id(part)), at) != at
        }

    def _find_overlaps(self, states: Mapping[str, Any]) -> _Pairs:
        """What a load would part. That is harmless until it is written to.

        A load keeps one tensor or array that dicts and lists have twice, but not a view of it.
        """
        kinds = {name: self._declared[name] for name in states}
        containers = {name for name, each in kinds.items() if is_container(each)}
        plain = {name for name, x in kinds.items() if x is bare(x) and not isinstance(x, _OWNERS)}
        held = dense_parts({name: states[name] for name in sorted(containers | plain)})
        parts = [(_bounds(x), at, x) for at, x in held if type(x) in (Tensor, np.ndarray)]
        parts.sort(key=lambda item: item[0])
        return self._find_lists(states) | {
            (at, other): (x, private.version(x) if isinstance(x, Tensor) else hash(x.tobytes()))
            for ((_, end), at, x), ((later, _), other, y) in pairwise(parts)
            if later < end and not (x is y and {at[0], other[0]} <= containers)
        }

    def _find_lists(self, states: Mapping[str, Any]) -> _Pairs:
        """Lists, dicts and sets that an object's `state_dict` has twice, or shares with another."""
        kinds = {name: self._declared[name] for name in states}
        watched = {k: x for k, x in kinds.items() if not isinstance(x, (*_OWNERS, ByValue))}
        if all(map(is_container, watched.values())):
            return {}
        own = {k: x if is_container(x) else states[k] for k, x in watched.items()}
        places: dict[int, list[tuple[Keys, Any]]] = {}
        for at, part in mutable_parts(own):
            if not isinstance(part, Tensor | np.ndarray):
                places.setdefault(id(part), []).append((at, part))
        return {
            (at, other): (part, Packer().encode(part))
            for found in places.values()
            for (at, part), (other, _) in pairwise(found)
            if not (is_container(kinds[at[0]]) and is_container(kinds[other[0]]))
        }


def _bounds(part: Any) -> tuple[int, int]:
    """The addresses between which a tensor or an array lies."""
    if isinstance(part, np.ndarray):
        start, strides = part.ctypes.data, part.strides
    else:
        start, strides = part.data_ptr(), tuple(each * part.itemsize for each in part.stride())
    reaches = [(side - 1) * stride for side, stride in zip(part.shape, strides, strict=True)]
    first, last = (start + sum(end(0, each) for each in reaches) for end in (min, max))
    return first, last + part.itemsize


def _storage(part: Any) -> int:
    """The address of the memory of which a tensor or an array is a view."""
    while isinstance(part, np.ndarray) and hasattr(part.base, "dtype"):
        part = part.base
    if isinstance(part, np.ndarray):
        return part.ctypes.data
    return int(private.local(part).untyped_storage().data_ptr())
