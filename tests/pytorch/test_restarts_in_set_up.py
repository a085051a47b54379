"""Restarts that meet the script's set-up: its collectives, its files and its process group."""

import sys

import pytest
from ringsum.lab import Fleet

START = """
import os, pathlib, sys, time, torch, torch.distributed as dist, ringsum.torch
os.chdir(sys.argv[1])
"""
TRAIN = """
net = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(net.parameters(), 0.1)
model = ringsum.torch.DataParallel(net, optimizer)
for step in model.steps(2):
    model(torch.ones(4)).sum().backward()
    optimizer.step()
"""


def run(program, folder):
    command = [sys.executable, "-c", START + program, str(folder)]
    with Fleet(command, 1, env={"OMP_NUM_THREADS": "1"}) as fleet:
        fleet.start()
        return fleet.wait()


@pytest.mark.xfail(strict=True, reason="it only warns that no restart can succeed")
def test_a_script_that_broadcasts_a_checkpoint_to_restarted_workers_is_refused(tmp_path):
    program = """
dist.init_process_group("ringsum")
torch.save({}, "step-0.pt")
dist.broadcast_object_list(box := ["step-0.pt"])
torch.load(box[0])
"""
    assert run(program + TRAIN, tmp_path) != 0


@pytest.mark.xfail(strict=True, reason="it only warns that a restarted worker would hang")
def test_a_script_whose_default_group_is_gloo_is_refused(tmp_path):
    assert run('dist.init_process_group("gloo")' + TRAIN, tmp_path) != 0
