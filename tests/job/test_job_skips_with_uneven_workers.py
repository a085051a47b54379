"""`rollback --skip-batches` passes over the batches that had followed its step."""

import json
import subprocess
import sys

from open_bugs import given

SCRIPT = """
import json, os, time, torch
from ringsum.torch import Batches, Job
model = torch.nn.Linear(2, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
job = Job(model, optimizer, checkpoints="exp", save_every=12, progress=False)
def loss(batch):
    time.sleep(0.04 * int(os.environ["RANK"]))
    return model(batch).mean()
def update():
    optimizer.step()
    print(json.dumps([job.step + 1, {k: [b.unit for b in v] for k, v in job.members.items()}]))
job.run(loss, Batches(torch.ones(2000, 2), 2), steps=16, update=update, batches_per_step=20)
"""


def test_a_skip_passes_over_the_next_steps_batches_though_a_worker_is_slow(tmp_path):
    def ringsum(*words):
        command = [sys.executable, "-m", "ringsum", *words]
        return subprocess.check_output(command, cwd=tmp_path, text=True).splitlines()

    def train():
        lines = ringsum("run", "-n2", sys.executable, "-c", SCRIPT)
        return dict(json.loads(line[5:]) for line in lines if line.startswith("[w0] "))

    step = train()[13]
    given(len(step["w0"]) > len(step.get("w1", ())) + 2, "the fast worker takes more batches")
    bad = {unit for units in step.values() for unit in units}
    ringsum("rollback", "12", "exp", f"--skip-batches={len(bad)}")
    assert not bad & {unit for each in train().values() for own in each.values() for unit in own}
