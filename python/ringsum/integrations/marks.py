"""A worker's place in a pass over its loader, as a framework's checkpoint keeps it."""

import sys
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields, replace
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch.utils._pytree import tree_map_only

from ringsum.integrations.generators import State

_SAMPLED = 64
"""About so many values of a tensor, or items of a list, go into a digest."""


@dataclass(frozen=True)
class Mark:
    batches: int = 0
    """Those of this worker that have counted."""
    between: State | None = None
    """The generators, if it was made between two epochs."""
    opening: State = field(default_factory=dict)
    first: State = field(default_factory=dict)
    """The generators as the pass was opened, and at its first draw."""
    now: State = field(default_factory=dict)
    draws: int = 0
    """The generators as the mark was made, and how far the loader had read ahead by then."""
    digests: Sequence[int] = ()
    """Of the first batch, and of all that have counted."""
    has_deep_digests: bool = False
    """They cover the tensors in a batch object's dicts, which those of 0.3.0 do not."""
    seed: int | None = None
    """By which a release from before lockstep drew the order."""
    deals: Sequence[Sequence[int]] = ()
    """Under `lengths=`, each time that the epoch went on at another size: the workers, the batch
    size and the batches that had counted before, and the batch at which it went on."""
    early: State = field(default_factory=dict)
    told: int | None = None
    """Only in an earlier release's: the generators as Accelerate began a stateful loader's first
    pass, and the number that the script had given to `set_epoch`."""

    def moved_to(self, batches: int) -> "Mark":
        """Another place in the same order."""
        return replace(self, batches=batches, now={}, draws=0, digests=())


def gathered(marks: Sequence[Mark]) -> list[Any]:
    """All call it, with a mark for each loader. Rank 0 gets each loader's marks, by rank."""
    parts: Any = [None] * dist.get_world_size() if dist.get_rank() == 0 else None
    dist.gather_object([vars(each) for each in marks], parts)
    # A state that the ranks share is then stored once.
    shared = tree_map_only(str, sys.intern, parts or [])
    return [list(each) for each in zip(*shared, strict=True)]


def own(saved: Sequence[Mapping[str, Any]]) -> Mark:
    """This worker's, out of one loader's. On other workers it still has the old ones' count."""
    names = {each.name for each in fields(Mark)}
    marks = [Mark(**{name: each[name] for name in names & each.keys()}) for each in saved]
    if len(marks) == dist.get_world_size():
        return marks[dist.get_rank()]
    first = marks[0]

    def shared(name: str) -> State:
        """Rank 0 may read for all. Another worker must not take on what was rank 0's alone."""
        states = [getattr(each, name) or {} for each in (marks if dist.get_rank() else [first])]
        return {k: v for k, v in states[0].items() if all(each.get(k) == v for each in states)}

    between = None if first.between is None else shared("between")
    states: Any = {name: shared(name) for name in ("opening", "first", "early")}
    return replace(first.moved_to(first.batches), between=between, **states)


def digest(
    item: Any, before: int = 0, *, may_wait: bool = False, depth: int = 5, is_deep: bool = True
) -> int:
    """Of a batch, or of the indices of one. It reads a GPU's tensor only if it `may_wait`."""
    if isinstance(item, torch.Tensor):
        if item.layout != torch.strided or item.is_nested or not (item.is_cpu or may_wait):
            return before
        item = item.reshape(-1)[:: item.numel() // _SAMPLED | 1].tolist()
    elif isinstance(item, np.ndarray) and item.dtype != object:
        item = item.flat[:: item.size // _SAMPLED | 1].tolist()
    elif depth and (inner := _items_of(item, is_deep=is_deep)) is not None:
        item = inner[:: len(inner) // _SAMPLED | 1]
        if not all(type(each) is int for each in item):
            for each in item:
                before = digest(each, before, may_wait=may_wait, depth=depth - 1, is_deep=is_deep)
            return before
    elif not isinstance(item, int | float | str | np.generic):
        return before  # Its repr may hold an address.
    return zlib.crc32(repr(item).encode(), before)


def _items_of(item: Any, *, is_deep: bool) -> Sequence[Any] | None:
    if isinstance(item, list | tuple | range):
        return item
    if isinstance(item, Mapping):
        return [item[key] for key in sorted(item, key=str)]
    if type(item).__name__ == "CutSet":  # lhotse's samplers give those.
        return [*item.ids]
    names = [*getattr(item, "__dict__", ()), *getattr(type(item), "__slots__", ())]
    # A batch of the script's own class may also hold a tokenizer, or its whole dataset.
    values = [getattr(item, name, None) for name in names]
    small = [x for x in values if is_deep and isinstance(x, Mapping) and len(x) <= _SAMPLED]
    values += [x for each in small for x in each.values() if isinstance(x, torch.Tensor)]
    return [
        x for x in values if isinstance(x, torch.Tensor | np.ndarray | list | tuple | str | int)
    ] or None
