"""Which block of a tensor each of a replica's processes holds, whatever its placements."""

from collections.abc import Sequence
from itertools import accumulate
from operator import mul
from typing import Any, NamedTuple

import torch.distributed as dist
from torch import Tensor

from ringsum.checkpoints import blocks
from ringsum.replicas.processes import Processes
from ringsum.torch import private
from ringsum.torch.errors import Unsupported

PACKED = (
    "is packed, so each process has several separate runs of it. Make each packed part a tensor of "
    "its own, with a plain Shard, or leave this one whole"
)


def is_dtensor(tensor: object) -> bool:
    return isinstance(tensor, Tensor) and private.local(tensor) is not tensor


def block_of(tensor: Any) -> blocks.Block:
    """This process's. Each cut divides what the cuts before it have left, as `torch.chunk` does.

    `torch.distributed.checkpoint` has a function for it, which misplaces uneven and packed shards.
    """
    block = [(0, length) for length in tensor.shape]
    cuts = cuts_of(tensor) if is_dtensor(tensor) else []
    if cuts is None:
        raise Unsupported(f"a tensor of shape {[*tensor.shape]} {PACKED}")
    for axis in cuts:
        mesh, dimension = tensor.device_mesh, tensor.placements[axis].dim
        (start, stop), place = block[dimension], mesh.get_coordinate()[axis]
        each = -((start - stop) // mesh.size(axis))
        block[dimension] = min(start + place * each, stop), min(start + (place + 1) * each, stop)
    return tuple(block)


def cuts_of(tensor: Any) -> list[int] | None:
    """The mesh's axes that cut it, in their order. None if a shard is not one block.

    A placement with a `split_factor` cuts each of so many parts. That gives one block only if
    later axes have made those parts, as when `fully_shard` follows tensor parallelism.
    """
    cuts: dict[int, list[int]] = {}
    for axis, placement in reversed([*enumerate(tensor.placements)]):
        if hasattr(placement, "dim") and tensor.device_mesh.size(axis) > 1:
            later = cuts.setdefault(placement.dim, [])
            parts = [*accumulate(map(tensor.device_mesh.size, later), mul, initial=1)]
            if (factor := getattr(placement, "split_factor", 1)) not in parts:
                return None
            later.insert(parts.index(factor), axis)
    return [axis for axes in cuts.values() for axis in axes]


def blocks_of(processes: Processes, tensors: Sequence[Tensor]) -> list[tuple[blocks.Block, ...]]:
    """For each tensor, every process's."""
    return [*zip(*processes.gather("the shards", [*map(block_of, tensors)]), strict=True)]


class Part(NamedTuple):
    """What this process's gradient for a parameter is to the replica's sum."""

    block: tuple[slice, ...]
    is_reduced: bool
    """`fully_shard` has made it the mean over all the replica's batches."""
    counts: bool
    """No other process hands in the very same values."""
    is_first: bool
    """Of those that count for this block. They come from the highest rank down."""


def parts_of(processes: Processes, parameters: Sequence[Any], teams: Sequence[int]) -> list[Part]:
    """Processes that have the same number in `teams` work on the same batches."""
    parts, rank = [], processes.rank
    for parameter, held in zip(parameters, blocks_of(processes, parameters), strict=True):
        mesh = parameter.device_mesh.mesh.flatten().tolist() if is_dtensor(parameter) else ()
        is_reduced = len({teams[dist.get_group_rank(processes.group, at)] for at in mesh}) > 1
        holders = [at for at, block in enumerate(held) if block == held[rank]]
        counted = {None if is_reduced else teams[at]: at for at in holders}.values()
        index = tuple(slice(*each) for each in held[rank])
        parts.append(Part(index, is_reduced, rank in counted, rank == holders[-1]))
    return parts
