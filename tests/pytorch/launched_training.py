"""Trains a little under some launcher, and saves the weights and the ring's members."""

import sys
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist
from accelerate import Accelerator
from torch import nn

STEPS = 40


def train(model, optimizer, backward=torch.Tensor.backward):
    losses = []
    for _ in range(STEPS):
        x = torch.randn(32, 64)
        loss = (model(x) - x.flip(1)).square().mean()
        backward(loss)
        optimizer.step()
        optimizer.zero_grad()
        losses.append(loss.item())
    return losses


def with_wrapper(module, optimizer):
    model = ringsum.torch.DataParallel(module, optimizer)
    return model, train(model, optimizer)


def with_hook(module, optimizer):
    dist.init_process_group("gloo")
    model = nn.parallel.DistributedDataParallel(module, bucket_cap_mb=0.001)
    model.register_comm_hook(state := ringsum.torch.HookState(model), ringsum.torch.ddp_hook)
    return state, train(model, optimizer)


def with_accelerate(module, optimizer):
    accelerator = Accelerator(cpu=True)
    model, optimizer = accelerator.prepare(module, optimizer)
    model.register_comm_hook(state := ringsum.torch.HookState(model), ringsum.torch.ddp_hook)
    return state, train(model, optimizer, accelerator.backward)


if __name__ == "__main__":
    torch.seed()
    module = nn.Sequential(nn.Linear(64, 64), nn.Linear(64, 64))
    way = {"wrapper": with_wrapper, "hook": with_hook, "accelerate": with_accelerate}[sys.argv[2]]
    worker, losses = way(module, torch.optim.Adam(module.parameters(), lr=0.01))
    result = {"weights": module.state_dict(), "losses": losses, "members": worker.last_step.members}
    torch.save(result, Path(sys.argv[1], f"{worker.ring.name}.pt"))
    if dist.is_initialized():
        dist.destroy_process_group()
