"""Adding a variable can crash another thread's `getenv`, as in a look-up of a host's name."""

import os
import subprocess
import sys

SCRIPT = """
import ctypes, os, pathlib, torch
from ringsum.torch import Batches, Job

class Items:
    def __len__(self):
        return 4

    def __getitem__(self, index):
        assert (os.environ["RANK"], os.environ["WORLD_SIZE"]) == ("0", "1")
        seen.update(key for key in os.environ if ctypes.CDLL(None).getenv(key.encode()))
        return torch.ones(1)

model, seen = torch.nn.Linear(1, 1), set()
job = Job(model, torch.optim.SGD(model.parameters(), 0.1), checkpoints="exp", progress=False)
before = set(os.environ)
job.run(lambda items: model(items).mean(), Batches(Items(), 2, ids=range(4)), epochs=1)
pathlib.Path("added").write_text(" ".join(sorted(seen - before)))
"""


def test_reading_a_batch_adds_no_variable_to_the_environment(tmp_path):
    env = {key: value for key, value in os.environ.items() if key not in ("RANK", "WORLD_SIZE")}
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=tmp_path, env=env, check=True)
    assert (tmp_path / "added").read_text() == ""
