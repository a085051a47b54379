"""A script that crashed after a checkpoint goes on from it, and is not let start from step 0."""

import contextlib
import copy

import pytest
import ringsum
import torch
from ringsum.torch import DataParallel


def test_a_script_that_crashed_after_a_checkpoint_must_resume_from_it(job):
    saved = {}

    def run(crashes_at, resumes=False):
        net = torch.nn.Linear(4, 4)
        optimizer = torch.optim.SGD(net.parameters(), 0.1)
        if resumes:
            net.load_state_dict(saved["model"])
            optimizer.load_state_dict(saved["optimizer"])
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(net, optimizer, name="w0", workers=1, **place)
        with contextlib.closing(model):
            for step in model.steps(6):
                if step == crashes_at:
                    raise MemoryError
                model(torch.ones(2, 4)).sum().backward()
                optimizer.step()
                if model.step % 3 == 0:
                    state = {"model": net.state_dict(), "optimizer": optimizer.state_dict()}
                    saved.update(copy.deepcopy(state), step=model.step)

    for crashes_at in (2, 4):  # The first has nothing to lose.
        with pytest.raises(MemoryError):
            run(crashes_at)
    with pytest.raises(ringsum.Error, match="would start from step 0"):
        run(None)
    run(None, resumes=True)
    assert saved["step"] == 6
    run(None)  # That one finished.
