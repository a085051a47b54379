"""The drill must not resume just where an undeclared counter has come round."""

import os
import subprocess
import sys

from open_bugs import given

SCRIPT = """
import itertools, torch
from ringsum.torch import Batches, Job
model, average, count = torch.nn.Linear(2, 1), torch.zeros(1), itertools.count(1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
job = Job(model, optimizer, state={"average": average}, checkpoints="exp")
job.every(lambda: None if next(count) % 3 else average.lerp_(model.bias.detach(), 0.1), steps=1)
job.run(lambda x: model(x).mean(), Batches(torch.ones(64, 2), 2), steps=200)
"""


def test_an_undeclared_counter_that_acts_in_every_third_step_is_found(tmp_path):
    drill = [sys.executable, "-m", "ringsum", "drill", "-n1", "--unconfined"]
    options = {"cwd": tmp_path, "env": os.environ | {"TMPDIR": str(tmp_path)}, "text": True}
    done = subprocess.run([*drill, sys.executable, "-c", SCRIPT], capture_output=True, **options)
    given("a resume from step" in done.stdout, "the drill has resumed the script")
    assert "these differ: average" in done.stdout
