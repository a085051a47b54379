"""Each process's shard is taken for the very rows that it holds, or the layout is refused."""

import multiprocessing

import pytest
import torch
import torch.distributed as dist
from meshes import Transformer
from replica_crews import replicas  # noqa: F401
from ringsum.replicas.shards import block_of
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Shard
from torch.distributed.tensor.placement_types import _StridedShard
from torch.testing._internal.distributed.fake_pg import FakeStore


def rows_taken_and_held(rank, rows):
    dist.init_process_group("fake", rank=rank, world_size=8, store=FakeStore())
    mesh = init_device_mesh("cpu", (4, 2), mesh_dim_names=("dp", "tp"))
    numbers, layer = torch.arange(float(rows))[:, None], nn.Module()
    half, form = numbers.chunk(2)[rank % 2], {"shape": numbers.shape, "stride": (1, 1)}
    layer.weight = nn.Parameter(DTensor.from_local(half, mesh["tp"], [Shard(0)], **form))
    fully_shard(layer, mesh=mesh["dp"])
    return [*range(*block_of(layer.weight)[0])], layer.weight.to_local()[:, 0].tolist()


@pytest.mark.parametrize("rows", [3, 25, 51_865])
def test_an_uneven_shard_under_both_kinds_of_sharding_has_its_own_rows(rows):
    """PyTorch remembers a process's place in a mesh, so each rank needs a new process."""
    with multiprocessing.get_context("forkserver").Pool(1, maxtasksperchild=1) as pool:
        for rank in range(8):
            taken, held = pool.apply(rows_taken_and_held, (rank, rows))
            assert taken == held


def test_a_packed_shard_is_refused_before_any_update(replicas):
    class Packed(Transformer):
        def make_optimizer(self):
            optimizer = super().make_optimizer()
            cut = self.options["replica"], [_StridedShard(0, split_factor=2)]
            self.model.fused = nn.Parameter(DTensor.from_local(torch.ones(4, 2), *cut))
            optimizer.add_param_group({"params": [self.model.fused]})
            return optimizer

    crew = replicas(Packed, "tp=2", 1, 2).ends(70, 70)
    assert "model.fused is packed" in crew.output() and not crew.events("update")
