"""What restarts leave on the disk when no limit is set."""

import errno
import os

import torch
from open_bugs import given, is_open
from torch import nn


@is_open("each-restart-keeps-one-more-save")
def test_restarts_do_not_each_keep_one_more_save_without_extended_attributes(
    wrap, tmp_path, monkeypatch
):
    def refuse(*_, **__):
        raise OSError(errno.ENOTSUP, os.strerror(errno.ENOTSUP))

    monkeypatch.setattr(os, "setxattr", refuse)
    path, files = tmp_path / "saves/last.pt", []
    path.parent.mkdir()
    for _ in range(12):
        model = wrap(nn.Linear(4, 1))
        if path.exists():
            model.load_state_dict((saved := torch.load(path))["model"])
            model.step = saved["step"]
        model(torch.ones(4)).backward()
        model.optimizer.step()
        model.save({"model": model.state_dict(), "step": model.step}, path)
        model.close()
        files.append(sum(each.is_file() for each in path.parent.rglob("*")))
    given(torch.load(path)["step"] == 12, "each launch has gone on from the last")
    assert files[-1] <= files[-4], files
