"""What becomes of a save when all restart, and the script has no code to resume."""

import subprocess
import sys

import torch

SCRIPT = """
import os, sys, torch, ringsum.torch
model = torch.nn.Linear(1, 1)
model = ringsum.torch.DataParallel(model, torch.optim.SGD(model.parameters(), 0.1))
is_first = not os.path.exists("last.pt")
model.save(40 if is_first else 10, "last.pt")
assert not is_first
"""


def test_a_restart_that_does_not_resume_keeps_the_later_save(tmp_path):
    launcher = [sys.executable, "-m", "ringsum", "run", "-n", "1", "--restarts", "1", "--"]
    subprocess.run([*launcher, sys.executable, "-c", SCRIPT], cwd=tmp_path, check=True)
    assert 40 in map(torch.load, tmp_path.glob("*last.pt*"))
