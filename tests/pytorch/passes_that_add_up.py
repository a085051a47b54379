"""Steps of several backward passes under DDP's hook. Each rank writes what it finds to a file."""

import json
import sys
from pathlib import Path

import ringsum.replicas
import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel


def change_by_a_masked_pass(layer, inputs, kind, **settings):
    dist.init_process_group("ringsum" if kind is ringsum.torch.HookState else "gloo")
    model = DistributedDataParallel(layer, find_unused_parameters=True)
    state = kind(model, optimizer=torch.optim.SGD(layer.parameters(), 0.1), **settings)
    model.register_comm_hook(state, ringsum.torch.ddp_hook)
    model(inputs).square().mean().backward()
    before = layer.weight.grad.clone()
    (0 * model(inputs).sum()).backward()
    state.close()
    return float((layer.weight.grad - before).norm() / before.norm())


def in_a_replica():
    inputs = torch.randn(8, 256)
    return change_by_a_masked_pass(
        nn.Linear(256, 256), inputs, ringsum.replicas.HookState, replica=2
    )


def channels_last():
    layer = nn.Conv2d(64, 64, 3).to(memory_format=torch.channels_last)
    return change_by_a_masked_pass(layer, torch.randn(4, 64, 6, 6), ringsum.torch.HookState)


def is_refused():
    from ringsum.integrations.accelerate import Accelerator

    accelerator, layer = Accelerator(), nn.Linear(8, 8)
    model, optimizer = accelerator.prepare(layer, torch.optim.SGD(layer.parameters(), 0.1))
    output = model(torch.randn(4, 8) + accelerator.process_index)
    try:
        accelerator.backward(output.square().mean(), retain_graph=True)
        accelerator.backward(output.abs().mean())
        optimizer.step()
    except ringsum.torch.Unsupported:
        return True
    return False


if __name__ == "__main__":
    torch.manual_seed(0)
    found = globals()[sys.argv[1]]()
    Path(sys.argv[2], f"{dist.get_rank()}.json").write_text(json.dumps(found))
    dist.barrier()
    dist.destroy_process_group()
