"""The scripts and checkpoints of the release before lockstep."""

import subprocess
import sys
from pathlib import Path

import pytest
import released_replicas
import torch
from released_replicas import LAYOUTS, SAVE_STEP, STEPS

RELEASED = Path(__file__).with_name("released")


def run(folder, replicas, processes, *script):
    launcher = [sys.executable, "-m", "ringsum", "run", f"-n{replicas}", f"--processes={processes}"]
    command = [*launcher, "--", sys.executable, *script]
    return subprocess.run(command, cwd=folder, stderr=subprocess.PIPE, text=True)


def test_the_released_guides_script_stops_with_an_upgrade_step_that_makes_it_run(tmp_path):
    ended = run(tmp_path, 2, 2, guide := RELEASED / "guide.txt")
    assert ended.returncode and "give DataParallel own_ranks=True" in ended.stderr
    upgraded = guide.read_text().replace("(model, optimizer)", "(model, optimizer, own_ranks=True)")
    ended = run(tmp_path, 2, 2, "-c", upgraded)
    assert ended.returncode == 0, ended.stderr
    assert (torch.load(tmp_path / "trained.pt")["module.weight"].diag() > 0.5).all()


@pytest.mark.parametrize(("replicas", "processes"), [(2, 2), (1, 3)])
def test_a_released_checkpoint_resumes_in_every_layout(tmp_path, replicas, processes):
    subprocess.run(["tar", "xf", RELEASED / "checkpoints.tar.gz"], cwd=tmp_path, check=True)
    unbroken = [torch.load(tmp_path / f"{layout}.pt") for layout in LAYOUTS]
    ended = run(tmp_path, replicas, processes, released_replicas.__file__, ".")
    assert ended.returncode == 0, ended.stderr
    for layout, theirs in zip(LAYOUTS, unbroken, strict=True):
        ours = torch.load(tmp_path / f"{layout}.pt")
        assert min(ours) == SAVE_STEP and torch.equal(ours[SAVE_STEP], theirs[SAVE_STEP])
        moved = (theirs[STEPS] - theirs[SAVE_STEP]).norm()
        assert (ours[STEPS] - theirs[STEPS]).norm() < 0.15 * moved
