"""Under another number of workers, a `Job` that has finished goes on only if it is told to."""

import os
import subprocess
import sys

SCRIPT = """
import os, torch
from ringsum.torch import Batches, Job
size, model = int(os.environ["WORLD_SIZE"]), torch.nn.Linear(2, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.1 * size if os.getenv("SCALES") else 0.01)
job = Job(model, optimizer, checkpoints="exp")
job.run(lambda batch: model(batch).sum(), Batches(torch.ones(64, 2), 2), steps=8 // size)
print("ended at", job.step)
"""


def test_an_ended_job_is_not_resumed_with_another_world_size_unless_that_is_accepted(tmp_path):
    def run(workers, **variables):
        command = [sys.executable, "-m", "ringsum", "run", f"-n{workers}", sys.executable, "-c"]
        options = {"cwd": tmp_path, "env": os.environ | variables, "text": True}
        return subprocess.run([*command, SCRIPT], capture_output=True, **options)

    def ends_at(workers, **variables):
        done = run(workers, **variables)
        assert not done.returncode, done.stderr
        return {line.split()[-1] for line in done.stdout.splitlines() if "ended at" in line}

    assert ends_at(2) == {"4"}
    fresh = run(1)
    assert fresh.returncode == 70 and "ended at" not in fresh.stdout
    assert "RINGSUM_ACCEPT=steps" in fresh.stderr and "RINGSUM_ACCEPT=finished" in fresh.stderr
    assert ends_at(1, RINGSUM_RESTART_COUNT="1", SCALES="1") == {"4"}
    assert ends_at(1, RINGSUM_ACCEPT="finished") == {"4"}
    assert ends_at(1, RINGSUM_ACCEPT="steps") == {"8"}
