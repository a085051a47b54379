"""Which of earlier runs' saves a script's restarts leave on the disk."""

import copy
import errno
import os

import pytest
import torch
from ringsum.core.errors import SettingError
from torch import nn


def kept(folder):
    return sorted(torch.load(each)["step"] for each in folder.glob(".ringsum-kept-*"))


@pytest.fixture
def launch(wrap, tmp_path):
    def launch(steps, *, resumes=True):
        model, path = wrap(nn.Linear(4, 1)), tmp_path / "last.pt"
        if resumes:
            model.load_state_dict((saved := torch.load(path))["model"])
            model.step = saved["step"]
        for _ in range(steps):
            model(torch.ones(4)).backward()
            model.optimizer.step()
            model.save({"model": model.state_dict(), "step": model.step}, path)
        model.close()

    return launch


def test_restarts_that_resume_do_not_fill_the_disk_or_push_another_runs_save_out(launch, tmp_path):
    launch(20, resumes=False), launch(1, resumes=False)
    for _ in range(5):
        launch(2)
    assert kept(tmp_path) == [5, 7, 9, 20]


def test_restarts_do_not_fill_a_disk_that_has_no_extended_attributes(launch, tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.ENOTSUP, os.strerror(errno.ENOTSUP))

    monkeypatch.setattr(os, "setxattr", refuse)
    monkeypatch.setenv("RINGSUM_KEEP_REPLACED", "3")
    for number in range(5):
        launch(1, resumes=number > 0)
    assert kept(tmp_path) == [2, 3, 4]


@pytest.mark.parametrize("text", ["0", "-1", "all"])
def test_a_bad_limit_on_kept_saves_is_refused_before_training(wrap, monkeypatch, text):
    monkeypatch.setenv("RINGSUM_KEEP_REPLACED", text)
    with pytest.raises(SettingError, match="RINGSUM_KEEP_REPLACED"):
        wrap(nn.Linear(4, 1))


def test_a_save_after_a_load_of_other_weights_is_not_outgrown(wrap, launch, tmp_path):
    model = wrap(nn.Linear(4, 1))
    model(torch.ones(4)).backward()
    model.optimizer.step()
    model.module.load_state_dict(nn.Linear(4, 1).state_dict())
    model.save({"model": model.state_dict(), "step": 200}, tmp_path / "last.pt")
    model.close()
    for _ in range(5):
        launch(1)
    assert 200 in kept(tmp_path)


@pytest.mark.parametrize("way", ["copy_", "with ringsum_state", "best is saved late"])
def test_a_save_that_lacks_the_weights_of_a_later_run_is_not_outgrown(wrap, launch, tmp_path, way):
    def step():
        model(torch.ones(4)).backward()
        model.optimizer.step()
        return copy.deepcopy(model.state_dict())

    model = wrap(nn.Linear(4, 1))
    resumed, its_state, saved = step(), model.ringsum_state.state_dict(), step()
    if way == "copy_":
        for name, parameter in model.named_parameters():
            parameter.data.copy_(resumed[name])
    elif way == "with ringsum_state":
        model.load_state_dict(resumed)
        model.ringsum_state.load_state_dict(its_state)
    else:
        resumed, saved = saved, resumed
    model.save({"model": saved, "step": 200}, tmp_path / "last.pt")
    model.close()
    (model := wrap(nn.Linear(4, 1))).load_state_dict(resumed)
    model.save({"model": step(), "step": 1}, tmp_path / "last.pt")
    model.close()
    for _ in range(4):
        launch(1)
    assert kept(tmp_path) == [2, 3, 4, 200]
