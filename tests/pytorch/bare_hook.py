"""Writes how much of a sum arrives at once, under a hook that was not given its optimizer."""

import sys
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel

dist.init_process_group("ringsum")
torch.manual_seed(0)
model = DistributedDataParallel(layer := nn.Linear(128, 128, bias=False))
state = ringsum.torch.HookState(model, tuning={"early_steps": 0})
model.register_comm_hook(state, ringsum.torch.ddp_hook)
optimizer = type("FusedAdam", (torch.optim.AdamW,), {})(model.parameters())
for slopes in torch.randn(3, 128, 128):
    optimizer.zero_grad()
    (model(torch.eye(128)).T * slopes).sum().backward()
    optimizer.step()
if dist.get_rank() == 0:
    share = (layer.weight.grad * slopes).sum() / slopes.square().sum()
    Path(sys.argv[1], "share").write_text(str(float(share)))
state.close()
dist.destroy_process_group()
