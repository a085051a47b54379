"""Lightning, Fabric and SpeechBrain keep their checkpoints, whatever happens to the writer."""

import os
import subprocess

import pytest
from launching import command


def check(script, folder, *case):
    env = os.environ | {"OMP_NUM_THREADS": "1", "CUDA_VISIBLE_DEVICES": ""}
    assert subprocess.run(command(script, folder, *case), env=env).returncode == 0


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("framework", ["lightning", "fabric", "speechbrain"])
def test_no_confirmed_checkpoint_is_lost_at_any_stage_of_a_save_or_a_rotation(
    tmp_path, framework, fault
):
    check("lost_writers.py", tmp_path, "lose_writers", framework, fault)


def test_a_frozen_writer_spoils_no_checkpoint_in_an_object_store(tmp_path):
    check("lost_writers.py", tmp_path, "lose_writers", "an_object_store", "freeze")


@pytest.mark.parametrize("framework", ["lightning", "speechbrain"])
def test_a_full_disk_raises_on_all_and_leaves_the_old_checkpoint(tmp_path, framework):
    check("lost_writers.py", tmp_path, f"fill_{framework}s_disk")


def test_speechbrains_last_epoch_makes_up_for_a_sample_that_its_last_step_lost(tmp_path):
    check("lost_writers.py", tmp_path, "lose_speechbrains_last_batch")
