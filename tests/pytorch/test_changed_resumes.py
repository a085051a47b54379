"""An exact checkpoint's owed sum, in a launch that has other rings or widths."""

from copy import deepcopy

import pytest
import torch
from open_bugs import given, is_open
from ringsum import WorkerLost
from ringsum.integrations.hooks import Hooks
from torch import nn


def step(model):
    model(torch.randn(8, 256)).square().mean().backward()
    model.optimizer.step()
    model.optimizer.zero_grad()


def flushed(wrap):
    torch.manual_seed(0)
    model = wrap(nn.Linear(256, 256), workers=1, job="first")
    for _ in range(3):
        step(model)
    model.flush()
    given(owes(model), "the flush has left a sum")
    return model


def owes(model):
    codec = model.ringsum_state.state_dict()["codec"]
    return isinstance(codec, tuple) and any(each.any() for each in codec[1].values())


def twin_of(model, wrap, **settings):
    twin = wrap(nn.Linear(256, 256), job="second", **settings)
    twin.load_state_dict(model.state_dict())
    return twin


def test_a_resume_with_one_more_ring_keeps_the_owed_sum_or_says_so(wrap, caplog):
    before, after = Hooks({}), Hooks({})
    before.states = [model := flushed(wrap)]
    after.states = [twin := twin_of(model, wrap), wrap(nn.Linear(4, 4), job="third")]
    after.load_state_dict(deepcopy(before.state_dict()))
    assert owes(twin) or "written off" in caplog.text


@is_open("a-resume-in-float32-loses-the-owed-sum")
def test_an_exact_checkpoint_resumes_in_float32_with_no_write_off(wrap):
    twin = twin_of(model := flushed(wrap), wrap, bits=32)
    twin.ringsum_state.load_state_dict(model.ringsum_state.state_dict())
    step(twin)
    assert not twin.ring.write_offs


def test_a_load_that_meets_a_lost_worker_says_so(wrap, monkeypatch):
    def lose(_ring, _state):
        raise WorkerLost("the job has lost w2")

    state = (model := flushed(wrap)).ringsum_state.state_dict()
    state["codec"] = state["codec"][0].split()[0]  # As 0.3.0 saved it.
    monkeypatch.setattr(type(model.ring), "load_state_dict", lose)
    with pytest.raises(WorkerLost):
        model.ringsum_state.load_state_dict(state)
