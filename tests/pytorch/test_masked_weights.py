"""Weights whose gradient is zero on all workers stay, whichever way the job is trained."""

import subprocess
import sys

import pytest

SCRIPT = """
import os, sys, torch, torch.distributed as dist, ringsum.torch as rt
from torch import nn
from torch.nn.utils import prune

torch.set_num_threads(1)
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(90, 70), nn.Tanh(), nn.Linear(70, 300), nn.Linear(300, 40))
prune.random_structured(model[0], "weight", 0.3, dim=0)
prune.random_structured(model[2], "weight", 0.3, dim=1)
prune.random_unstructured(model[3], "weight", 0.6)
layers = [model[0], *model[2:]]
starts = [layer.weight_orig.detach().clone() for layer in layers]
optimizer, data = torch.optim.Adam(model.parameters()), torch.randn(3 * 8 * 20, 90)

if sys.argv[1] == "Job":
    job = rt.Job(model, optimizer, checkpoints="exp")
    job.run(lambda x: model(x).square().mean(), rt.Batches(data, 8), epochs=1)
else:
    if sys.argv[1] == "hook":
        dist.init_process_group("gloo")
        wrapped = nn.parallel.DistributedDataParallel(model)
        wrapped.register_comm_hook(rt.HookState(wrapped), rt.ddp_hook)
    else:
        wrapped = rt.DataParallel(model, optimizer)
    torch.manual_seed(int(os.environ["RANK"]))
    for _ in range(20):
        optimizer.zero_grad()
        wrapped(torch.randn(8, 90)).square().mean().backward()
        optimizer.step()

for layer, start in zip(layers, starts):
    moved, live = layer.weight_orig != start, layer.weight_mask.bool()
    assert not moved[~live].any()
    # A pruned column also cuts the gradient off from a row of the layer below.
    assert moved[live].float().mean() > 0.5
print("only the live weights have moved")
"""


@pytest.mark.parametrize("way", ["DataParallel", "hook", "Job"])
def test_pruned_rows_columns_and_single_weights_stay_as_they_were(tmp_path, way):
    line = [sys.executable, "-m", "ringsum", "run", "-n", "3", "--", sys.executable, "-c", SCRIPT]
    done = subprocess.run([*line, way], cwd=tmp_path, capture_output=True, text=True)
    output = done.stdout + done.stderr
    assert done.returncode == 0 and output.count("only the live weights have moved") == 3, output
