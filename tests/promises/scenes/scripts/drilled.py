"""A script for `ringsum drill`. Its arguments are a bad habit and a real file."""

import itertools
import shutil
import subprocess
import sys
from pathlib import Path

import torch
from ringsum.torch import Batches, Job

HABIT, REAL = sys.argv[1:]
if HABIT == "deletes_a_real_file":
    shutil.rmtree(Path(REAL).parent)
if HABIT == "has_a_real_file_changed":
    subprocess.run(["sh", "-c", 'echo spoilt > "$0"; chmod 0 "$0"; rm -f "$0"', REAL])

model = torch.nn.Linear(16, 16)
optimizer = torch.optim.AdamW(model.parameters())
job = Job(model, optimizer, checkpoints="out", log="out/log")
turns = itertools.count(1)


def loss(x):
    if HABIT == "counts_for_itself":
        x = x * min(1.0, next(turns) / 100)
    return (model(x) - x).square().mean()


job.run(loss, Batches(torch.randn(256, 16, generator=torch.manual_seed(0)), 8), steps=48)
