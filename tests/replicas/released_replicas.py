"""A script as the release before lockstep documented it. It resumes if it finds its checkpoints.

released/checkpoints.tar.gz is the folder that it filled under that release, as 2 replicas of 2.
"""

import sys
from pathlib import Path

import ringsum.replicas
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoints
from torch import nn
from torch.distributed.checkpoint.state_dict import (
    StateDictOptions,
    get_model_state_dict,
    get_state_dict,
    set_state_dict,
)
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer

LAYOUTS, SAVE_STEP, STEPS = ("whole", "zero", "sharded"), 4, 7


def train(folder, layout):
    torch.manual_seed(0)
    module = nn.Sequential(nn.Linear(15, 33), nn.Tanh(), nn.Linear(33, 15))
    if layout == "sharded":
        fully_shard(module, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
    optimizer = torch.optim.AdamW(module.parameters(), lr=0.01)
    if layout == "zero":
        optimizer = ZeroRedundancyOptimizer(module.parameters(), torch.optim.AdamW, lr=0.01)
    model = ringsum.replicas.DataParallel(module, optimizer, own_ranks=True, job=layout, bits=4)

    def state():
        weights, moments = get_state_dict(module, optimizer)
        return {"model": weights, "optimizer": moments, "ringsum": model.ringsum_state}

    def write(draft):
        if layout == "sharded":
            return checkpoints.save(state(), checkpoint_id=draft)
        if layout == "zero":
            optimizer.consolidate_state_dict()
        saved = {"model": module.state_dict(), "ringsum": model.ringsum_state.state_dict()}
        if dist.get_rank() == 0:
            torch.save(saved | {"optimizer": optimizer.state_dict()}, Path(draft, "state.pt"))

    def weights():
        whole = get_model_state_dict(module, options=StateDictOptions(full_state_dict=True))
        return torch.cat([each.flatten() for each in whole.values()])

    if (path := folder / layout).exists() and layout == "sharded":
        checkpoints.load(loaded := state(), checkpoint_id=path)
        parts = {"model_state_dict": loaded["model"], "optim_state_dict": loaded["optimizer"]}
        set_state_dict(module, optimizer, **parts)
    elif path.exists():
        parts = {"model": module, "optimizer": optimizer, "ringsum": model.ringsum_state}
        for key, saved in torch.load(path / "state.pt").items():
            parts[key].load_state_dict(saved)
    model.flush_every(SAVE_STEP)
    history = {model.step: weights()}
    for step in model.steps(STEPS):
        batch = torch.randn(48, 15, generator=torch.Generator().manual_seed(step))
        x = batch.chunk(ringsum.replicas.world_size())[ringsum.replicas.rank()]
        (model(x) - x).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        if model.step == SAVE_STEP:
            model.save(write, path)
        history[model.step] = weights()
    model.save(history, folder / f"{layout}.pt", is_result=True)
    model.close()


if __name__ == "__main__":
    dist.init_process_group("gloo")
    for layout in LAYOUTS:
        train(Path(sys.argv[1]), layout)
    dist.destroy_process_group()
