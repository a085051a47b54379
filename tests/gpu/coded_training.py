"""Four processes train through the hook, and as replicas: coded_training.py FOLDER DEVICE"""

import sys

import ringsum.replicas
import torch
import torch.distributed as dist
from ringsum.torch import HookState, ddp_hook
from ringsum.torch.bridges import coding
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

SHAPES = [(301, 700), (1,), (77,), (64, 1024)]
WAYS = "hook", "hook on replicas", "whole", "sharded"


class Given(nn.Module):
    def __init__(self):
        super().__init__()
        self.weights = nn.ParameterList(map(torch.zeros, SHAPES))

    def forward(self, gradients):
        return sum((w * g).sum() for w, g in zip(self.weights, gradients, strict=True))


def train(way, device):
    module, (group, _) = Given().to(device), dist.new_subgroups(2)
    if way == "sharded":
        fully_shard(module, mesh=DeviceMesh.from_group(group, device))
    optimizer = torch.optim.SGD(module.parameters(), lr=1.0)
    if "hook" in way:
        model = DistributedDataParallel(module)
        make, more = (
            (HookState, {}) if way == "hook" else (ringsum.replicas.HookState, {"replica": 2})
        )
        model.register_comm_hook(worker := make(model, job=way, **more), ddp_hook)
    else:
        model = worker = ringsum.replicas.DataParallel(module, optimizer, replica=group, job=way)
    torch.manual_seed(dist.get_rank())
    for _ in range(6):
        model([torch.randn(shape).to(device) for shape in SHAPES]).backward()
        optimizer.step()
        optimizer.zero_grad()
    worker.close()
    return [getattr(each, "to_local", each.detach)().cpu() for each in module.parameters()]


if __name__ == "__main__":
    folder, device = sys.argv[1:]
    used, use = [], coding.use
    coding.use = lambda *arguments: used.append(use(*arguments)) or used[-1]
    dist.init_process_group("gloo")
    weights = {way: train(way, device) for way in WAYS}
    counts = [each for gpus in used for each in gpus.counts()]
    torch.save((weights, counts), f"{folder}/{dist.get_rank()}.pt")
    dist.destroy_process_group()
