"""Which of earlier runs' saves a script's restarts leave on the disk."""

import errno
import os

import pytest
import torch
from open_bugs import is_open
from torch import nn


def kept(folder):
    return sorted(torch.load(each)["step"] for each in folder.glob(".ringsum-kept-*"))


@pytest.fixture
def launch(wrap, tmp_path):
    def launch(steps, *, resumes=True, save=None):
        model, path = wrap(nn.Linear(4, 1)), tmp_path / "last.pt"
        if resumes:
            model.load_state_dict((saved := torch.load(path))["model"])
            model.step = saved["step"]
        for _ in range(steps):
            model(torch.ones(4)).backward()
            model.optimizer.step()
            (save or model.save)({"model": model.state_dict(), "step": model.step}, path)
        model.close()

    return launch


def test_restarts_that_resume_do_not_fill_the_disk_or_push_another_runs_save_out(launch, tmp_path):
    launch(20, resumes=False), launch(1, resumes=False)
    for _ in range(5):
        launch(2)
    assert kept(tmp_path) == [5, 7, 9, 20]


def test_a_scripts_own_save_is_kept_only_by_a_restart_that_has_not_resumed(
    launch, tmp_path, monkeypatch
):
    (working := tmp_path / "working").mkdir()
    monkeypatch.chdir(working)
    launch(2, resumes=False, save=torch.save)
    monkeypatch.setenv("TORCHELASTIC_RESTART_COUNT", "1")
    launch(2, save=torch.save)
    launch(3, resumes=False, save=torch.save)
    assert kept(working) == [4] and not kept(tmp_path)
    assert torch.load(tmp_path / "last.pt")["step"] == 3


@is_open("each-restart-keeps-one-more-save")
def test_restarts_do_not_fill_a_disk_that_has_no_extended_attributes(launch, tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.ENOTSUP, os.strerror(errno.ENOTSUP))

    monkeypatch.setattr(os, "setxattr", refuse)
    for number in range(5):
        launch(1, resumes=number > 0)
    assert len(kept(tmp_path)) == 3
