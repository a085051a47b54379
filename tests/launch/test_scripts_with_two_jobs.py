"""`ringsum run -n` takes a real script through faults at the edges of its two `Job`s."""

import os
import signal
import sys

import pytest
from test_launcher_endings import launch, wait_for

SCRIPT = """
import os, pathlib, shutil, sys, time, torch
from ringsum.torch import Batches, Job
is_first_run = not os.environ.get("RINGSUM_RESTART_COUNT")
model = torch.nn.Linear(2, 1)
def train(folder, steps=3, each=lambda: None):
    job = Job(model, torch.optim.SGD(model.parameters(), 0.01), checkpoints=folder, progress=False)
    job.every(each, steps=2)
    job.run(lambda x: model(x).square().mean(), Batches(torch.ones(64, 2), 2), steps=steps)
def die():
    if is_first_run and os.environ["RANK"] == "0":
        os.kill(os.getpid(), 9)
"""


def start(folder, lines, *options):
    (folder / "train.py").write_text(SCRIPT + lines)
    return launch(folder, f"exec {sys.executable} train.py", *options)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_worker_that_dies_between_them_comes_back_and_begins_the_second(tmp_path, workers):
    lines = 'train("first"); die(); train("second"); open("model" + os.environ["RANK"], "w")'
    with start(tmp_path, lines, f"-n{workers}", "--restarts=1") as launcher:
        assert launcher.wait() == 0 and (tmp_path / "model0").exists()


def test_a_restart_in_a_shells_first_command_lets_its_second_begin(tmp_path):
    (tmp_path / "train.py").write_text(SCRIPT + "train(sys.argv[1], each=die)")
    line = f"{sys.executable} train.py first && {sys.executable} train.py second"
    with launch(tmp_path, line, "-n1", "--restarts=1") as launcher:
        assert launcher.wait() == 0 and (tmp_path / "second").exists()


def test_a_restart_in_the_second_is_still_refused_if_that_folder_has_gone(tmp_path):
    lines = """
train("first")
if not is_first_run:
    shutil.rmtree("second")
train("second", each=die)
"""
    with start(tmp_path, lines, "-n1", "--restarts=1") as launcher:
        assert launcher.wait() == 70


def test_a_job_that_may_not_restart_does_not_succeed_without_rank_0s_export(tmp_path):
    lines = """
train("first", 5, die)
if os.environ["RANK"] == "0":
    open("model", "w")
"""
    with start(tmp_path, lines, "-n3") as launcher:
        assert launcher.wait() == 128 + signal.SIGKILL
    with start(tmp_path, lines, "-n3") as launcher:
        assert launcher.wait() == 0 and (tmp_path / "model").exists()


def test_a_pause_on_sigterm_has_a_fleets_exit_code(tmp_path):
    lines = 'train("first", 10**9, lambda: open("steps", "w").close())'
    with start(tmp_path, lines, "-n1") as launcher:
        wait_for(tmp_path / "steps", launcher)
        os.kill(launcher.pid, signal.SIGTERM)
        assert launcher.wait() == 75


def test_a_script_that_quits_on_a_signal_after_its_first_job_has_not_succeeded(tmp_path):
    lines = """
train("first")
import signal
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
open("between", "w")
time.sleep(600)
"""
    with start(tmp_path, lines, "-n1") as launcher:
        wait_for(tmp_path / "between", launcher)
        launcher.terminate()
        assert launcher.wait() == 128 + signal.SIGTERM
