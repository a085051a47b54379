"""A restarted worker that is left alone before its first step saves the job's state."""

import subprocess

import pytest
from launching import command


@pytest.mark.parametrize("loop", ["steps", "range", "begin_step"])
def test_a_restart_that_is_left_alone_saves_nothing_that_its_set_up_has_loaded(tmp_path, loop):
    case = command("lone_restarts.py", tmp_path, "save_before_the_first_backward_pass", loop)
    assert subprocess.run(case).returncode == 0


def test_a_lone_restart_saves_nothing_that_it_has_loaded_after_a_forward_pass(tmp_path):
    case = "save_before_the_first_backward_pass", "range", "tries the model"
    assert subprocess.run(command("lone_restarts.py", tmp_path, *case)).returncode == 0


def test_a_lone_restart_refuses_a_save_that_comes_before_its_loops_forward_pass(tmp_path):
    case = "save_before_the_first_backward_pass", "range", "tries the model", "saves first"
    assert subprocess.run(command("lone_restarts.py", tmp_path, *case)).returncode == 0


@pytest.mark.parametrize("name", ["last.pt", "step-{step}.pt", "epoch-{epoch}.pt"])
def test_a_restart_takes_no_save_over_in_an_earlier_epochs_turn(tmp_path, name):
    case = command("lone_restarts.py", tmp_path, "take_over_at_an_epochs_end", name)
    assert subprocess.run(case).returncode == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it cannot tell its turn")
def test_a_restart_takes_a_save_over_once_it_comes_to_the_jobs_epoch(tmp_path):
    case = command("lone_restarts.py", tmp_path, "take_over_at_an_epochs_end", "last.pt")
    assert subprocess.run(case).returncode == 0
    if (tmp_path / "errors.notes").exists():
        pytest.fail("the job has ended, and must resume from its last checkpoint")
