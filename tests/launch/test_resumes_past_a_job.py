"""A `Job` that has finished stays finished, however many workers run its script again."""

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
    def ends_at(workers, **variables):
        command = [sys.executable, "-m", "ringsum", "run", f"-n{workers}", sys.executable, "-c"]
        env = os.environ | variables
        output = subprocess.check_output([*command, SCRIPT], cwd=tmp_path, env=env, text=True)
        return {line.split()[-1] for line in output.splitlines() if "ended at" in line}

    assert ends_at(2) == ends_at(1) == ends_at(1, SCALES="1") == {"4"}
    assert ends_at(1, RINGSUM_ACCEPT="steps") == {"8"}
