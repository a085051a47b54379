"""A finished `Job` is trained further, and is restarted on fewer workers before its next save."""

import os
import subprocess
import sys

from open_bugs import given

SCRIPT = """
import os, time, torch
from ringsum.torch import Batches, Job
model = torch.nn.Linear(2, 1)
job = Job(model, torch.optim.SGD(model.parameters(), 0.01), checkpoints="exp", quorum_timeout=5)
def die():
    if str(job.step) == os.getenv("DIES_AT"):
        time.sleep(1)  # Or the other worker might miss this step, and wait for a quorum.
        os._exit(9)
job.every(die, steps=1)
data, steps = Batches(torch.ones(64, 2), 2), int(os.environ["STEPS"])
job.run(lambda batch: model(batch).sum(), data, steps=steps)
print("ended at", job.step)
"""


def test_a_restart_on_fewer_workers_keeps_a_raised_limit(tmp_path):
    def run(workers, **variables):
        command = [sys.executable, "-m", "ringsum", "run", f"-n{workers}", sys.executable, "-c"]
        options = {"cwd": tmp_path, "env": os.environ | variables, "text": True}
        return subprocess.run([*command, SCRIPT], capture_output=True, **options)

    given("ended at 4" in run(2, STEPS="4").stdout, "the job has finished")
    given(run(2, STEPS="8", DIES_AT="6").returncode == 9, "it has trained further, and died")
    assert "ended at 8" in run(1, STEPS="8", RINGSUM_RESTART_COUNT="1").stdout
