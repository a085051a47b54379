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

from ringsum.job.errors import JobError
from ringsum.torch import private
from ringsum.torch.states import InPlace, bare, is_container, own_tensors, state_of
from ringsum.torch.trees import Keys, dense_parts, memory_of, path_of

_OWNERS = nn.Module, Optimizer, Tensor
"""Training writes into their tensors."""


class Sharing:
    def __init__(self, declared: Mapping[str, Any]) -> None:
        self._declared = {k: v for k, v in declared.items() if not isinstance(v, LRScheduler)}
        self._shared = self._find_shared(states := self._states())
        self._kept = {
            (name, *at): part
            for name, each in self._declared.items()
            if isinstance(each, InPlace)
            for at, part in own_tensors(each).items()
        }
        """The tensors that the objects which are `InPlace` had at the start."""
        self._twins = self._find_twins(states)
        self._first_overlaps = {*self._find_overlaps(states)}
        self._overlaps: dict[tuple[Keys, Keys], tuple[Tensor, int]] = {}

    def note_load(self) -> None:
        """A tensor that was only a placeholder, of another shape, is now the job's."""
        parts = dict(dense_parts(self._states())) if self._kept else {}
        self._kept = {at: parts[at] for at in self._kept if at in parts}

    def check(self) -> None:
        states = self._states()
        parts = dict(dense_parts(states)) if self._kept else {}
        for at, first in self._kept.items():
            if at not in parts or memory_of(parts[at]) != memory_of(first):
                raise JobError(
                    f"the state's {path_of(at)} was replaced, though {at[0]} is InPlace. Write "
                    f"into it with copy_(), or declare ByValue({at[0]}) if nothing else holds it"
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
                    "been written to, and a load would part them. Keep only one, or clone it"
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

    def _find_overlaps(
        self, states: Mapping[str, Any]
    ) -> dict[tuple[Keys, Keys], tuple[Tensor, int]]:
        """Tensors of dicts and lists that overlap, each pair with one of them and its version.

        That is harmless until they are written to. One tensor twice in one container is loaded so.
        """
        held = {name: state for name, state in states.items() if is_container(self._declared[name])}
        parts = [(at, x) for at, x in dense_parts(held) if type(x) is Tensor and x.is_contiguous()]
        parts.sort(key=lambda item: item[1].data_ptr())
        return {
            (at, other): (x, private.version(x))
            for (at, x), (other, y) in pairwise(parts)
            if y.data_ptr() < x.data_ptr() + x.nbytes and not (x is y and at[0] == other[0])
        }


def _storage(part: Any) -> int:
    """The address of the memory of which a tensor or an array is a view."""
    while isinstance(part, np.ndarray) and hasattr(part.base, "dtype"):
        part = part.base
    if isinstance(part, np.ndarray):
        return part.ctypes.data
    return int(private.local(part).untyped_storage().data_ptr())
