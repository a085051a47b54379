"""A worker that is told to go gives up on a silent ring, but not on its own long work."""

import subprocess
import sys

import pytest
from ringsum.checkpoints import Folder

SCRIPT = """
import signal, sys, time, torch
from ringsum.job import watchdog
from ringsum.torch import Batches, Job
watchdog._SECONDS_AFTER_A_SIGNAL = 5.0
model, places = torch.nn.Linear(1, 1), [sys.argv[1]]
job = Job(model, torch.optim.SGD(model.parameters(), 0.01), checkpoints="exp", progress=False)

def pass_by(place):
    if place in places:
        places.clear()
        signal.raise_signal(signal.SIGTERM)
        time.sleep(10)
    return {"items": 1}

data = Batches(torch.ones(4, 1), 1)
job.evaluate("valid", lambda _: pass_by("score"), data, then=lambda _: pass_by("then"), steps=3)
job.run(lambda batch: model(batch).square().sum(), data, steps=10**6)
"""


@pytest.mark.long
@pytest.mark.parametrize("place", ["score", "then"])
def test_sigterm_in_a_long_evaluation_saves_after_it(tmp_path, place):
    done = subprocess.run([sys.executable, "-c", SCRIPT, place], cwd=tmp_path)
    assert done.returncode == 75 and Folder(tmp_path / "exp").find("paused").step >= 3
