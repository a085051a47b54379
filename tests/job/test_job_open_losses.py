"""Residuals that a job is known to lose."""

import os
import shutil
from signal import SIGKILL

from crews import launch  # noqa: F401
from job_scripts import Script
from open_bugs import given, is_open
from ringsum.checkpoints import Folder
from torch import nn


class KilledAfterASave(Script):
    epochs, options = None, {"bits": 2, "save_every": 3}

    def make_model(self):
        return nn.Sequential(nn.Linear(8, 4096), nn.Tanh(), nn.Linear(4096, 4))

    def at(self, place):
        if place == "loss" and self.job.step > 3 and Folder("exp").newest() and self.once("kill"):
            os.kill(os.getpid(), SIGKILL)


@is_open("a-resume-from-a-frequent-save-loses-the-residuals")
def test_a_resume_from_a_frequent_save_writes_nothing_off(launch, tmp_path):
    given(launch(KilledAfterASave, 1).codes() == [-SIGKILL], "the job is killed after its save")
    shutil.rmtree(tmp_path / "exp/_ringsum/leases")
    crew = launch(KilledAfterASave, 1)
    crew.release()
    given(crew.codes() == [0], crew.output())
    assert "written off" not in crew.output()
