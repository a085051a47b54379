"""Who holds what in a replica, where the replica is in the job, and what is refused."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch.distributed as dist
from torch import Tensor, nn
from torch.utils.data import Sampler

from ringsum.core.settings import SettingError
from ringsum.torch import backend, discovery, private
from ringsum.torch.support import Unsupported, check_parameters

_asked: set[str] = set()
"""Whether the script has called `rank` and `world_size`."""


def rank() -> int:
    """This process's among all replicas', as for a DistributedSampler. They must be of one size."""
    _asked.add("rank")
    return index() * dist.get_world_size() + dist.get_rank()


def world_size() -> int:
    """The processes of all the job's first replicas. They must be of one size."""
    _asked.add("world_size")
    return _variable("RINGSUM_WORKERS", "the number of replicas") * dist.get_world_size()


def index() -> int:
    return _variable("RINGSUM_REPLICA", "this replica's number, from 0")


class Layout:
    def __init__(self, module: nn.Module, optimizers: Sequence[Any]) -> None:
        if not dist.is_initialized() or dist.get_backend() == backend.NAME:
            raise Unsupported(
                "a replica is the default group, so first call init_process_group with nccl or gloo"
            )
        self.processes = dist.get_world_size()
        self.sharded_modules = private.sharded_modules(module)
        self.zero = [each for each in optimizers if hasattr(each, "consolidate_state_dict")]
        """Its ZeroRedundancyOptimizers."""
        self.is_split = bool(self.sharded_modules or self.zero)
        self.marks: list[str] = []
        """Tensors to add to the job's, whose names tell `join` how the state is split."""
        self.common_bytes: Callable[[], int] | None = None
        if self.sharded_modules:
            self.marks = _marks_of_shards(module, self.processes)
            self.common_bytes = lambda: 0
        elif self.zero:
            self.marks = [f"(ZeroRedundancyOptimizer over {self.processes} processes)"]
            self.common_bytes = lambda: _bytes_of(module)
        for optimizer in self.zero:
            _check_zero(optimizer, bool(self.sharded_modules))
        for name, layer in module.named_modules():
            if type(layer).__name__ == "FullyShardedDataParallel":
                raise Unsupported("a replica cannot use the first FSDP; shard with fully_shard")
            if isinstance(layer, nn.Embedding | nn.EmbeddingBag) and layer.sparse:
                raise Unsupported(
                    f"a replica cannot sum sparse gradients; give {name} sparse=False"
                )


def check_shards(parameters: Mapping[str, Any]) -> None:
    """A DTensor that `fully_shard` did not make has been refused, or is refused here."""
    is_sharded = all(private.is_fully_sharded(each) for each in parameters.values())
    check_parameters({k: private.local(p) if is_sharded else p for k, p in parameters.items()})


def check_data(own_ranks: bool) -> None:
    """Whatever asks the default group or `RANK` would give every replica the same samples."""
    if own_ranks or os.environ.get("RINGSUM_WORKERS") == "1":
        return
    are_local = [
        size == dist.get_world_size() or (index() and each.rank == dist.get_rank())
        for each in discovery._live(Sampler)
        if hasattr(each, "rank")
        and (size := getattr(each, "num_replicas", getattr(each, "world_size", None)))
    ]
    if "rank" not in _asked or (are_local and all(are_local)):
        raise Unsupported(
            "torch.distributed and RANK count only this replica's processes, so all replicas would "
            "train on the same samples. Give samplers and seeds ringsum.replicas.rank() and "
            "world_size(). If the script tells replicas apart by itself, give own_ranks=True"
        )


def check_sizes(processes: float, members: int) -> None:
    if _asked and processes != members * dist.get_world_size():
        raise Unsupported(
            "the replicas have different numbers of processes, so ringsum.replicas.rank() and "
            "world_size() would give some the same data. Number them yourself, with own_ranks=True"
        )


def _marks_of_shards(module: nn.Module, processes: int) -> list[str]:
    marks = [f"(fully_shard over {processes} processes)"]
    if module not in private.sharded_modules(module):
        raise Unsupported("apply fully_shard to the whole model too, after its layers")
    parameter: Any
    for name, parameter in module.named_parameters():
        is_whole_group = private.is_fully_sharded(parameter) and (
            parameter.device_mesh.mesh.tolist() == list(range(processes))
        )
        if not is_whole_group and parameter.requires_grad:
            raise Unsupported(
                f"parameter {name} is not sharded by fully_shard alone, over the whole default "
                "group. Give it no mesh, or one of one dimension: ringsum is the replicated one"
            )
        if is_whole_group and (dimension := parameter.placements[0].dim):
            marks.append(f"({name} sharded along dimension {dimension})")
    return marks


def _check_zero(optimizer: Any, is_sharded: bool) -> None:
    is_plain = hasattr(optimizer, "optim") and optimizer.world_size == dist.get_world_size()
    if is_sharded or not is_plain:
        raise Unsupported(
            "a ZeroRedundancyOptimizer must span the default group, with neither overlap_with_ddp "
            "nor fully_shard"
        )
    if not any(group["params"] for group in optimizer.optim.param_groups):
        raise Unsupported("a ZeroRedundancyOptimizer needs a parameter for every process")


def _bytes_of(module: nn.Module) -> int:
    """A replica's state begins with its module's tensors."""
    return sum(each.nbytes for each in module.state_dict().values() if isinstance(each, Tensor))


def _variable(name: str, meaning: str) -> int:
    if not os.environ.get(name, "").isdigit():
        raise SettingError(f"set {name} to {meaning}, or use `ringsum run --processes`")
    return int(os.environ[name])


if "RINGSUM_REPLICA" in os.environ:
    private.keep_restarts_apart()
