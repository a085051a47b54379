"""Trains the cases of `parity_cases` and a few more, unsharded, sharded and with ZeRO.

It uses ringsum, or DDP and HSDP. Each process saves what it saw.
"""

import contextlib
import sys
from pathlib import Path

import parity_cases as usual
import ringsum.replicas
import torch
import torch.distributed as dist
from parity_cases import STEPS, WIDTH
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import DTensor, Shard
from torch.nn.parallel import DistributedDataParallel


class ManyBuckets(usual.LayerDrop):
    def __init__(self):
        super().__init__()
        self.layers = nn.ModuleList(
            nn.Sequential(nn.Linear(WIDTH, 1501), nn.Tanh(), nn.Linear(1501, WIDTH))
            for _ in range(3)
        )


class UnusedByAll(ManyBuckets):
    def uses(self, layer, rank, step, micro):
        return layer != 1 or step % 2 == 0


class MixedPrecision(usual.Plain):
    is_mixed = True


class WithoutGradientSync(usual.NoSync):
    """FSDP's own way to accumulate."""


class UnevenShards(usual.Plain):
    """Some processes hold nothing of `gain`, and `table` is cut along its columns."""

    def __init__(self):
        super().__init__()
        self.gain, self.table = nn.Parameter(torch.ones(1)), nn.Parameter(torch.randn(5, WIDTH))

    def forward(self, x, *where):
        return super().forward(x + self.table.mean(0), *where) * self.gain


_OWN = [ManyBuckets, UnusedByAll, MixedPrecision, WithoutGradientSync, UnevenShards]
CASES = usual.CASES | {case.__name__: case for case in _OWN}
LAYOUTS = {
    "whole": [
        *(name for name in usual.CASES if "Sparse" not in name and "Compiled" not in name),
        *("ManyBuckets", "MixedPrecision"),
    ],
    "compiled": ["CompiledInside", "CompiledOutside"],
    "compiled-sharded": ["CompiledInside", "CompiledOutside"],
    "zero": ["NoSync", "ManyBuckets", "Overflow", "BatchNorm"],
    "sharded": [
        *("Plain", "NoSync", "AccumulationWithoutNoSync", "WithoutGradientSync", "ZeroedInPlace"),
        *("FrozenAndTied", "UnusedByAll", "UnevenShards", "Bfloat16", "MixedPrecision"),
        *("Checkpointing", "ReentrantCheckpointing"),
    ],
}


def shard(case, mesh):
    policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    options = {"mesh": mesh, **({"mp_policy": policy} if hasattr(case, "is_mixed") else {})}
    for layer in () if isinstance(case, usual.FrozenAndTied) else case.layers:
        fully_shard(layer, **options)
    table = getattr(case, "table", None)
    fully_shard(case, **options, shard_placement_fn=lambda p: Shard(1) if p is table else None)


@contextlib.contextmanager
def switched_off(switch):
    switch(False)
    yield
    switch(True)


def train(name, layout, rank, world, mesh, device, replica):
    is_ours, is_sharded = replica is not None, layout.endswith("sharded")
    torch.manual_seed(0 if is_sharded else rank)  # HSDP does not make its replicas alike.
    case = CASES[name]().to(device, CASES[name].dtype)
    torch.manual_seed(rank)
    if is_sharded:
        shard(case, mesh)
    optimizer = case.optimizer()
    if layout == "zero":
        optimizer = ZeroRedundancyOptimizer(
            case.parameters(), type(optimizer), replica, **optimizer.defaults
        )
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    scaler = torch.amp.GradScaler(device, 1024, growth_interval=2, enabled=case.is_scaled)
    if is_ours:
        model = ringsum.replicas.DataParallel(
            case.before_wrapping(),
            optimizer,
            bits=32,
            replica=replica,
            scaler=scaler,
            quorum_timeout=30,
            job=f"{name}-{layout}",
        )
    elif is_sharded:
        model = case
        model.no_sync = lambda: switched_off(case.set_requires_all_reduce)
    else:
        model = DistributedDataParallel(case, find_unused_parameters=case.has_unused)
    if name == "WithoutGradientSync":
        model.no_sync = lambda: switched_off(case.set_requires_gradient_sync)

    torch.compiler.reset()
    forward, gradients, scales = case.after_wrapping(model) if is_ours else model, [], []
    for step in range(STEPS):
        frames = [case.frames(each, step) for each in range(world)]
        for micro in range(case.micro_batches):
            defers = case.uses_no_sync and micro < case.micro_batches - 1
            with model.no_sync() if defers else contextlib.nullcontext():
                x = torch.randn(frames[rank], WIDTH).to(device, case.dtype)
                is_cast = hasattr(case, "is_mixed") and not is_sharded
                with torch.autocast(device, torch.bfloat16, enabled=is_cast):
                    loss = case.loss(forward(x, rank, step, micro), rank, step)
                if not is_ours:
                    loss = loss * (frames[rank] * world / sum(frames))
                elif len(set(frames)) > 1:
                    model.weigh(frames[rank])
                scaler.scale(loss).backward()
        seen = {key: whole(p.grad) for key, p in case.named_parameters()}
        if all(each is None or each.isfinite().all() for each in seen.values()):
            gradients.append(seen)
        if name != "OddParameters":  # Under DDP, two of them would be clipped twice.
            scaler.unscale_(optimizer)
            nn.utils.clip_grad_norm_(case.parameters(), 0.1)
        scaler.step(optimizer)
        scaler.update()
        scheduler.step()
        scales.append(scaler.get_scale())
        optimizer.zero_grad(set_to_none=case.sets_to_none)
    if is_ours:
        assert len(model.collectives.barrier()) == world
        assert model.collectives.sum(rank) == sum(range(world))
        assert model.is_leader == (rank == 0)
        model.close()
    elif not is_sharded:
        with torch.no_grad():  # DDP hands out rank 0's buffers only in the next forward pass.
            model.eval()(x, rank, 0, 0)
    weights = {key: whole(value) for key, value in case.state_dict().items()}
    return {"gradients": gradients, "scales": scales, "weights": weights}


def whole(tensor):
    if isinstance(tensor, DTensor) and tensor.is_cuda:  # `full_tensor()` crashes there on Gloo.
        group = tensor.device_mesh.get_group(tensor.device_mesh.ndim - 1)
        shards = [None] * group.size()
        dist.all_gather_object(shards, tensor.to_local().detach().cpu(), group)
        return torch.cat(shards, tensor.placements[-1].dim)
    tensor = tensor.full_tensor() if isinstance(tensor, DTensor) else tensor
    return None if tensor is None else tensor.cpu().clone()


def main(directory, whose, device, sizes, *layouts):
    """`sizes` has each replica's number of processes, as in 2,2."""
    sizes = [*map(int, sizes.split(","))]
    dist.init_process_group("gloo")
    rank, replica = dist.get_rank(), None
    if whose == "ours":
        ranks = [part.tolist() for part in torch.arange(sum(sizes)).split(sizes)]
        replica, _ = dist.new_subgroups_by_enumeration(ranks)
    for layout in layouts:
        mesh = None
        if layout.endswith("sharded"):
            mesh = init_device_mesh(device, (len(sizes), sizes[0]), mesh_dim_names=("r", "s"))
            mesh = mesh["s"] if replica else mesh
        for name in LAYOUTS[layout]:
            result = train(name, layout, rank, sum(sizes), mesh, device, replica)
            torch.save(result, Path(directory, f"{name}-{layout}-{rank}.pt"))
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
