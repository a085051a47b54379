"""Which block of a tensor each of a replica's processes holds, whatever its placements."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import torch.distributed as dist
from torch import Tensor

from ringsum.checkpoints import blocks
from ringsum.replicas.processes import Processes
from ringsum.torch import private


def is_dtensor(tensor: object) -> bool:
    return isinstance(tensor, Tensor) and private.local(tensor) is not tensor


def block_of(tensor: Any) -> blocks.Block:
    """This process's, as `torch.distributed.checkpoint` finds it."""
    if not is_dtensor(tensor):
        return blocks.whole(tensor.shape)
    chunk = tensor.__create_chunk_list__()[0]
    return tuple((at, at + size) for at, size in zip(chunk.offsets, chunk.sizes, strict=True))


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
