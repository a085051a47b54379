"""One worker of the comparison: the speech example's loop, with its gradients summed some way."""

import json
import os
import sys
import time

import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.nn.functional import cross_entropy
from torch.nn.parallel import DistributedDataParallel

from examples.speech.conformer import Conformer
from examples.speech.recordings import FEATURES, UNITS, Recordings

CLIPS = 16
# DDP's default would put this whole model in one bucket, and so overlap nothing.
BUCKET_MB = 0.5


def wrap(method: str, module: nn.Module, optimizer: torch.optim.Optimizer) -> nn.Module:
    if method == "alone":
        return module
    if method == "ringsum":
        return ringsum.torch.DataParallel(module, optimizer)
    if method.startswith("powersgd"):
        # On Gloo, the chained allreduces of several buckets can start in different orders.
        model = DistributedDataParallel(module, bucket_cap_mb=25)
        state = powerSGD_hook.PowerSGDState(
            None,
            matrix_approximation_rank=int(method.partition("-")[2] or 4),
            start_powerSGD_iter=2,
            batch_tensors_with_same_shape=True,
        )
        model.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
        return model
    model = DistributedDataParallel(module, bucket_cap_mb=BUCKET_MB)
    if method == "gloo-fp16":
        model.register_comm_hook(None, default_hooks.fp16_compress_hook)
    if method == "ringsum-hook":
        model.register_comm_hook(ringsum.torch.HookState(model), ringsum.torch.ddp_hook)
    return model


def train(method: str, steps: int, seed: int, recordings: Recordings) -> dict[str, float]:
    torch.manual_seed(seed)
    module = Conformer(FEATURES, UNITS)
    optimizer = torch.optim.AdamW(module.parameters(), betas=(0.9, 0.98), fused=True)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.006, steps, cycle_momentum=False)
    model = wrap(method, module, optimizer)
    dist.barrier()
    began = time.perf_counter()
    for step in range(steps):
        speech, hidden, units = recordings.batch(CLIPS, seed, dist.get_rank(), step)
        cross_entropy(model(speech, hidden), units).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        if method == "alone":
            dist.barrier()  # A step's compute is its slowest worker's.
    dist.barrier()
    seconds = time.perf_counter() - began
    speech, hidden, units = recordings.validation()
    with torch.no_grad():
        loss = cross_entropy(module.eval()(speech, hidden), units).item()
    return {"steps": steps, "seconds": seconds, "loss": loss}


def allreduce(steps: int) -> dict[str, float]:
    """Gloo's communication by itself."""
    values = torch.zeros(sum(p.numel() for p in Conformer(FEATURES, UNITS).parameters()))
    dist.all_reduce(values)
    began = time.perf_counter()
    for _ in range(steps):
        dist.all_reduce(values)
    return {"steps": steps, "seconds": time.perf_counter() - began}


if __name__ == "__main__":
    method, steps, seed = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    dist.init_process_group("gloo")
    result = allreduce(steps) if method == "allreduce" else train(method, steps, seed, Recordings())
    if os.environ["RANK"] == "0":
        print(json.dumps(result))
    dist.destroy_process_group()
