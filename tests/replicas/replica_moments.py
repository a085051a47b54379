"""Takes steps of Adam in each way that spans processes, and checks its second moments."""

import logging.handlers

import numpy as np
import ringsum.replicas
import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel

WIDTH, STEPS = 128, 10


def slopes(rank, step):
    return torch.from_numpy(
        np.random.default_rng([rank, step]).standard_normal((2, WIDTH, WIDTH), "f4")
    )


class Layers(nn.ModuleList):
    def __init__(self):
        super().__init__(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))

    def forward(self, given):
        return sum(
            (layer(torch.eye(WIDTH)) * it).sum() for layer, it in zip(self, given, strict=True)
        )


def wrapped(way, replica):
    torch.manual_seed(0)
    module = nn.Sequential(Layers())
    if way == "sharded":
        fully_shard(module, mesh=DeviceMesh.from_group(replica, "cpu"))
    optimizer = inner = torch.optim.AdamW(module.parameters())
    if way == "zero":
        optimizer = ZeroRedundancyOptimizer(module.parameters(), type(inner), replica)
        inner = optimizer.optim
    if "hook" not in way:
        model = ringsum.replicas.DataParallel(module, optimizer, replica=replica, job=way)
        return model, optimizer, inner, model
    model = DistributedDataParallel(module)
    # Neither hook is told of the optimizer.
    if way == "hook":
        state = ringsum.torch.HookState(model, job=way)
    else:
        state = ringsum.replicas.HookState(model, replica=replica, job=way)
    model.register_comm_hook(state, ringsum.torch.ddp_hook)
    return model, optimizer, inner, state


def is_warned(kind):
    """Whether a hook that was given no optimizer asks for this one."""
    logging.getLogger("ringsum").addHandler(log := logging.handlers.BufferingHandler(1000))
    model = DistributedDataParallel(nn.Linear(WIDTH, WIDTH))
    state, optimizer = ringsum.torch.HookState(model, job=kind.__name__), kind(model.parameters())
    model.register_comm_hook(state, ringsum.torch.ddp_hook)
    for _ in range(100):
        optimizer.zero_grad()
        model(torch.randn(4, WIDTH)).sum().backward()
        optimizer.step()
    state.close()
    return any("was given no optimizer" in each.getMessage() for each in log.buffer)


def main():
    dist.init_process_group("gloo")
    (replica, _), exact = dist.new_subgroups(2), 0.0
    rank, world = dist.get_rank(), dist.get_world_size()
    for step in range(STEPS):
        average = sum(slopes(each, step) for each in range(world)) / world
        exact += (average.square().mean() - exact) / 1000
    for way in "whole", "zero", "sharded", "replicas-hook", "hook":
        model, optimizer, inner, worker = wrapped(way, replica)
        for step in range(STEPS):
            optimizer.zero_grad()
            model(slopes(rank, step)).backward()
            optimizer.step()
        moments = [state["exp_avg_sq"] for state in inner.state.values()]
        own = torch.cat([it.to_local() if way == "sharded" else it for it in moments])
        dist.all_gather(everyones := [own.clone() for _ in range(world)], own)
        assert own.equal(everyones[(rank + 2) % world]), way
        assert abs(own.mean() / exact - 1) < 0.08, (way, own.mean() / exact)
        worker.close()
    assert [*map(is_warned, (torch.optim.AdamW, torch.optim.SGD))] == [False, True]
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
