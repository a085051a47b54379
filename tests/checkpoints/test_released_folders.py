"""A folder that an earlier release wrote is read, rolled back, resumed and thinned."""

import shutil
import subprocess
import sys
from pathlib import Path

import torch
from ringsum.checkpoints import Folder
from ringsum.job import load_checkpoint

RELEASED = Path(__file__).with_name("released")


def test_a_folder_of_the_first_format_resumes(tmp_path):
    def train(steps):
        subprocess.run([sys.executable, RELEASED / "job.py", str(steps)], cwd=tmp_path, check=True)
        return torch.load(tmp_path / "weights.pt")

    shutil.unpack_archive(RELEASED / "exp.tar.gz", tmp_path)
    weights, folder = torch.load(tmp_path / "weights.pt"), Folder(exp := tmp_path / "exp")
    (tmp_path / "weights.pt").unlink()
    torch.testing.assert_close(train(35), weights, rtol=0, atol=0)
    assert folder.find("best").name == "step-00000025-run-9-save-1"
    train(60)
    assert {each.name for each in exp.glob("step-*")} == {c.name for c in folder.checkpoints()}
    for each in folder.checkpoints():
        assert load_checkpoint(exp, each.name)["optimizer"]["state"][0]["step"] == each.step
    folder.rollback(next(each.name for each in folder.checkpoints() if each.is_set_aside))
    assert folder.find("best").name == "step-00000025-run-1-save-5"
