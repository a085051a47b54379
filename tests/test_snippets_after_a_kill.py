"""Each whole script in the documents ends rightly, or says why not, if one worker is killed."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from test_snippets import BLOCK, ROOT

BEFORE = """
import os, pathlib, time, numpy, ringsum
_rank, _steps = os.environ["RANK"], []

def _may_die(*_):
    _steps.append(0)
    if (_rank, len(_steps)) == ("1", {step}) and os.path.exists("die"):
        os.unlink("die")
        os.kill(os.getpid(), 9)

if {uses_torch}:
    import torch
    from torch.optim.optimizer import register_optimizer_step_pre_hook
    torch.manual_seed(int(_rank))
    register_optimizer_step_pre_hook(_may_die)
else:
    _sum = ringsum.Ring.allreduce
    ringsum.Ring.allreduce = lambda *args, **named: _may_die() or _sum(*args, **named)
"""
AFTER = """
if {uses_torch}:
    weight = next(model.parameters()).detach()
    weight = weight.to_local() if hasattr(weight, "to_local") else weight
numpy.save(_rank, globals().get("weight", ring.next_step if "ring" in globals() else None))
"""


def scripts():
    for document in [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]:
        for number, block in enumerate(BLOCK.finditer(document.read_text())):
            excuse, language, code = block.groups()
            if language == "python" and not excuse and "import " in code:
                yield pytest.param(code, id=f"{document.name}:{number}")


def results(code, folder, *, is_killed):
    folder.mkdir()
    how = {"uses_torch": "torch" in code, "step": 1 if "ddp_hook" in code else 3}
    (folder / "train.py").write_text(BEFORE.format(**how) + code + AFTER.format(**how))
    if is_killed:
        (folder / "die").touch()
    command = [Path(sys.executable).with_name("ringsum"), "run", "-n", "4", "--restarts", "1", "--"]
    env = os.environ | {"OMP_NUM_THREADS": "1"}
    command += [sys.executable, "train.py"]
    ended = subprocess.run(command, cwd=folder, env=env, text=True, stderr=subprocess.PIPE)
    assert not (folder / "die").exists()
    # The others may finish so short a job before the restart has joined them.
    is_late = is_killed and not (folder / "1.npy").exists()
    assert not ended.returncode or (is_late and "no ring can form" in ended.stderr), ended.stderr
    return {rank: np.load(folder / f"{rank}.npy") for rank in range(4) if rank != 1 or not is_late}


@pytest.mark.parametrize("code", list(scripts()))
def test_a_script_ends_as_an_unbroken_run_does(tmp_path, code):
    unbroken = results(code, tmp_path / "unbroken", is_killed=False)
    killed = results(code, tmp_path / "killed", is_killed=True)
    for rank, result in killed.items():
        if "Job(" in code:  # Fewer workers make more steps, so only the weights' direction is kept.
            assert np.array_equal(result, killed[0])
            assert np.corrcoef(result.ravel(), unbroken[rank].ravel())[0, 1] > 0.98
        elif "note=" in code:  # It runs until the killed worker is back to stop it.
            assert result == killed[0] >= unbroken[rank]
        elif "request_owed_round" in code:
            assert np.array_equal(result, killed[0])
            assert result.mean() == pytest.approx(1 - 0.9**6, abs=0.005), "six steps of a tenth"
        elif "state=[" in code:  # Fewer workers round otherwise.
            assert np.array_equal(result, killed[0])
            assert result.mean() == pytest.approx(-0.1, abs=0.005), "ten steps of 0.01"
        else:
            assert np.array_equal(result, unbroken[rank])
