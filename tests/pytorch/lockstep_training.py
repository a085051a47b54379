"""One script under DDP, the wrapper or the hook, which resumes from its last checkpoint.

The arguments are a folder, the way, and faults as `action:rank:place:step`, each of which strikes
once. A worker that is to be paused or cut off says so, and the test does that.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn

STEPS, SAVE_EVERY = 12, 4


def strike(place):
    for fault in faults:
        action, *where = fault.split(":")
        if where == [str(rank), place, str(step)] and not (folder / fault).exists():
            (folder / fault).touch()
            if action == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            print("waiting for", action, flush=True)
            while not (folder / action).exists():
                time.sleep(0.01)


def write(path):
    torch.save({"step": step + 1} | {key: part.state_dict() for key, part in parts.items()}, path)
    strike("save")


def wrap():
    if way == "wrapper":
        model = ringsum.torch.DataParallel(module, optimizer, scaler=scaler, bits=32)
        return model, model
    dist.init_process_group("gloo")
    model = nn.parallel.DistributedDataParallel(module)
    if way == "ddp":
        return model, None
    state = ringsum.torch.HookState(model, scaler=scaler, bits=32)
    model.register_comm_hook(state, ringsum.torch.ddp_hook)
    return model, state


folder, way, faults = Path(sys.argv[1]), sys.argv[2], sys.argv[3:]
torch.manual_seed(rank := int(os.environ["RANK"]))
module = nn.Sequential(nn.Linear(32, 32), nn.Tanh(), nn.BatchNorm1d(32), nn.Linear(32, 32))
module[0].weight.register_hook(lambda _: strike("backward"))
optimizer = torch.optim.SGD(module.parameters(), lr=0.1, momentum=0.9)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEPS)
scaler = torch.amp.GradScaler("cpu", 1024, growth_interval=3)
model, worker = wrap()
parts = {"module": module, "optimizer": optimizer, "scheduler": scheduler, "scaler": scaler}
parts |= {"ringsum": worker.ringsum_state} if worker else {}
first, checkpoint, mean_losses = 0, folder / "checkpoint.pt", []
if checkpoint.exists():
    first = (saved := torch.load(checkpoint))["step"]
    for key, part in parts.items():
        part.load_state_dict(saved[key])

for step in range(first, STEPS):
    for micro in range(2):
        x = torch.randn(16, 32, generator=torch.manual_seed(100 * step + 10 * rank + micro))
        with contextlib.nullcontext() if micro else model.no_sync():
            loss = (model(x) - x.flip(1)).square().mean()
            scaler.scale(loss * (torch.inf if (rank, step) == (1, 5) else 1)).backward()
    scaler.unscale_(optimizer)
    nn.utils.clip_grad_norm_(module.parameters(), 0.5)
    scaler.step(optimizer)
    scaler.update()
    scheduler.step()
    optimizer.zero_grad()
    total = torch.tensor(
        float(model.collectives.sum(loss.item())) if model is worker else loss.item()
    )
    if model is not worker:
        dist.all_reduce(total)
    mean_losses.append(total / int(os.environ["WORLD_SIZE"]))
    if (step + 1) % SAVE_EVERY == 0 and worker:
        worker.save(write, checkpoint)
    elif (step + 1) % SAVE_EVERY == 0 and rank == 0:
        write(draft := folder / "draft")
        draft.replace(checkpoint)

if rank == 0:
    result = {"losses": torch.stack(mean_losses), "scale": scaler.get_scale()}
    torch.save(module.state_dict() | result, folder / "result.pt")
if way == "ddp":  # Gloo's threads can abort an interpreter that is ending, with no ringsum in it.
    dist.barrier()
    os._exit(0)
if dist.is_initialized():
    dist.destroy_process_group()
