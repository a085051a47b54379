"""`ringsum run` forgives a job its lost workers, and nothing that the others could not know of."""

import os
import subprocess
import sys

import pytest

SCRIPT = """
import os, pathlib, signal, sys, time
import ringsum.torch, torch

case, layer = sys.argv[1], torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(layer.parameters(), 0.01)
model = ringsum.torch.DataParallel(layer, optimizer)
is_rank_0, frozen = os.environ["RANK"] == "0", pathlib.Path("frozen")
for _ in model.steps(4):
    model(torch.ones(4)).sum().backward()
    optimizer.step()
    assert not (case == "raises in training" and is_rank_0 and model.step == 2)
    if case == "writes late" and model.step in (2, 4) and model.is_leader:
        state = model.state_dict()
        if is_rank_0:
            model._exchange._quorum_timeout = 1.0  # It wakes to find nobody.
            frozen.write_text(str(os.getpid()))
            os.kill(os.getpid(), signal.SIGSTOP)
        torch.save(state, "best.pt")
model.save(model.state_dict(), "final.pt", is_result=True)
assert not (case == "raises in its export" and is_rank_0)
model.close()
if frozen.exists() and os.environ["RANK"] == "1":
    os.kill(int(frozen.read_text()), signal.SIGCONT)
"""


@pytest.mark.parametrize("case", ["raises in training", "raises in its export", "writes late"])
def test_a_declared_result_excuses_only_the_loss_of_rank_0(tmp_path, case):
    (tmp_path / "train.py").write_text(SCRIPT)
    command = [sys.executable, "-m", "ringsum", "run", "-n3", sys.executable, "train.py", case]
    env = os.environ | {"OMP_NUM_THREADS": "1", "RINGSUM_MIN_WORKERS": "2"}
    code = subprocess.run(command, cwd=tmp_path, env=env).returncode
    assert (tmp_path / "final.pt").exists()
    assert (code == 0) == (case == "raises in training")
