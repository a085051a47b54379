"""Which of a replica's processes holds what, and the layouts that are refused."""

from collections.abc import Mapping, Sequence
from typing import Any

import torch.distributed as dist
from torch import nn

from ringsum.replicas import fsdp
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.optimizers import is_zero_redundancy
from ringsum.torch.packing import pack
from ringsum.torch.replica import Replica
from ringsum.torch.support import check_parameters


class Layout:
    def __init__(self, module: nn.Module, optimizers: Sequence[Any], group: Any) -> None:
        ranks = dist.get_process_group_ranks(group)
        self.module, self.sharded = module, fsdp.sharded_modules(module)
        self.zero = [each for each in optimizers if is_zero_redundancy(each)]
        self.marks: list[str] = []
        """Tensors to add to the job's, whose names tell `join` how the state is split."""
        if self.sharded:
            self.marks = _marks_of_shards(module, ranks)
        elif self.zero:
            self.marks = [f"(ZeroRedundancyOptimizer over {len(ranks)} processes)"]
        for optimizer in self.zero:
            _check_zero(optimizer, ranks, bool(self.sharded))
        self.check_options()
        check_layers(module)

    def common_bytes(self, replica: Replica) -> int | None:
        """Those at the start of its state that are alike in all processes. None stands for all."""
        if self.zero:
            return sum(each.nbytes for each in pack(replica.state()["module"])[1])
        return 0 if self.sharded else None

    def check_options(self) -> None:
        """Also at the first step, since a script may set FSDP's after wrapping."""
        if any(map(fsdp.has_own_divisor, self.sharded)):
            raise Unsupported(
                "ringsum averages over all the processes, so leave out "
                "set_gradient_divide_factor(), and scale the loss or use model.weigh()"
            )


def check_layers(module: nn.Module) -> None:
    for name, layer in module.named_modules():
        if type(layer).__name__ == "FullyShardedDataParallel":
            raise Unsupported("a replica cannot use the first FSDP; shard with fully_shard")
        if isinstance(layer, nn.Embedding | nn.EmbeddingBag) and layer.sparse:
            raise Unsupported(f"a replica cannot sum sparse gradients; give {name} sparse=False")


def check_shards(parameters: Mapping[str, Any]) -> None:
    """A DTensor that `fully_shard` did not make has been refused, or is refused here."""
    is_sharded = all(fsdp.is_fully_sharded(each) for each in parameters.values())
    check_parameters({k: private.local(p) if is_sharded else p for k, p in parameters.items()})


def _marks_of_shards(module: nn.Module, ranks: list[int]) -> list[str]:
    marks = [f"(fully_shard over {len(ranks)} processes)"]
    if module not in fsdp.sharded_modules(module):
        raise Unsupported("apply fully_shard to the whole model too, after its layers")
    parameter: Any
    for name, parameter in module.named_parameters():
        is_whole_group = fsdp.is_fully_sharded(parameter) and (
            parameter.device_mesh.mesh.tolist() == ranks
        )
        if not is_whole_group and parameter.requires_grad:
            raise Unsupported(
                f"parameter {name} is not sharded by fully_shard alone, over this replica. Give "
                "it a mesh of one dimension, as mesh['shard']: ringsum is the replicated one"
            )
        if is_whole_group and (dimension := parameter.placements[0].dim):
            marks.append(f"({name} sharded along dimension {dimension})")
    return marks


def _check_zero(optimizer: Any, ranks: list[int], is_sharded: bool) -> None:
    spans_replica = dist.get_process_group_ranks(optimizer.process_group) == ranks
    if is_sharded or not spans_replica or not hasattr(optimizer, "optim"):
        raise Unsupported(
            "a ZeroRedundancyOptimizer must have this replica as its process_group, with neither "
            "overlap_with_ddp nor fully_shard"
        )
    if not any(group["params"] for group in optimizer.optim.param_groups):
        raise Unsupported("a ZeroRedundancyOptimizer needs a parameter for every process")
