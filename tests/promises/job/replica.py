"""Makes a worker a replica: its processes, and a parent that stands for them, as torchrun does."""

import math
import os
import signal
import time
from functools import partial

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh

from job.launch import REFUSED

GRACE = 30


def fork(processes):
    """Returns only in the children, which stay in this process's group."""
    os.environ.update(RINGSUM_REPLICA=os.environ["RINGSUM_NAME"][1:], GLOO_SOCKET_IFNAME="lo")
    rendezvous, running = f"file://{os.getcwd()}/rendezvous-{os.urandom(8).hex()}", set()
    for rank in range(processes):
        if not (pid := os.fork()):
            return dist.init_process_group("gloo", rendezvous, rank=rank, world_size=processes)
        running.add(pid)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    codes, looks_left = [], math.inf
    while running and (looks_left := looks_left - 1):
        if not (ended := os.waitpid(-1, os.WNOHANG))[0]:
            time.sleep(0.02)
            continue
        running.remove(ended[0])
        if code := os.waitstatus_to_exitcode(ended[1]):
            codes.append(code)
            looks_left = min(looks_left, 50 * (GRACE if code > 0 else 1))
    for pid in running:
        os.kill(pid, signal.SIGKILL)
    os._exit(REFUSED if REFUSED in codes else 1 if min(codes, default=0) < 0 else [*codes, 0][0])


def shard(net):
    from torch.distributed.fsdp import fully_shard

    for each in [*(x for x in net.children() if isinstance(x, torch.nn.Linear)), net]:
        fully_shard(each)


def split_into_teams(mesh, net):
    """Each layer takes and gives whole activations, so dropout draws as in one process."""
    from torch.distributed.fsdp import fully_shard
    from torch.distributed.tensor import Replicate
    from torch.distributed.tensor.parallel import (
        ColwiseParallel,
        RowwiseParallel,
        parallelize_module,
    )

    plan = {
        "first": ColwiseParallel(output_layouts=Replicate()),
        "last": RowwiseParallel(input_layouts=Replicate()),
    }
    if hasattr(net, "first"):
        parallelize_module(net, mesh["tp"], plan)
    if mesh["dp"].size() > 1:
        for each in [*(x for x in net.children() if isinstance(x, torch.nn.Linear)), net]:
            fully_shard(each, mesh=mesh["dp"])


def lay_out(processes, sharding):
    """Returns the `replica=` of a `Job`, and what to do to each module."""
    if sharding == "tp":
        mesh = init_device_mesh("cpu", (processes // 2, 2), mesh_dim_names=("dp", "tp"))
        return mesh, partial(split_into_teams, mesh)
    return dist.group.WORLD if processes else None, shard if sharding else lambda module: None


def gathered(value):
    """From each process of this worker, which must all call it."""
    if not dist.is_initialized():
        return [value]
    dist.all_gather_object(values := [None] * dist.get_world_size(), value)
    return values
