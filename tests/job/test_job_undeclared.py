"""A scheduler that would be lost in a fault is refused before the job's first step has counted."""

from types import SimpleNamespace

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from open_bugs import is_open
from ringsum.job.undeclared import refusing_undeclared_schedulers
from torch.optim import lr_scheduler


class Forgetting(Script):
    period = 1

    def make_state(self):
        self.scheduler = lr_scheduler.LambdaLR(self.optimizer, lambda at: 0.5**at)
        return {}

    def update(self):
        self.optimizer.step()
        if (self.job.step + 1) % self.period == 0:
            self.scheduler.step()


def test_an_undeclared_scheduler_is_refused_in_the_first_step(launch):
    crew = launch(Forgetting, 2).ends(70, 70)
    assert "steps a LambdaLR that is not in the job's state" in crew.output()
    assert {event["step"] for event in crew.events("update")} == {0}


@is_open("undeclared-state-is-lost")
def test_an_undeclared_scheduler_that_steps_seldom_resumes_or_is_refused(launch):
    if launch(variant(Forgetting, period=2, steps=2), 1).codes() == [0]:
        result = launch(variant(Forgetting, period=2, steps=4), 1).ends().result()
        assert result[0]["param_groups"][0]["lr"] == 0.01 / 4


@pytest.mark.parametrize(
    "way",
    [
        "declared",
        "nested",
        "wrapped",
        "owned",
        "told",
        "exponential",
        "idle",
        "another optimizer's",
    ],
)
def test_a_scheduler_that_loses_nothing_is_not_refused(way):
    optimizer, other = (torch.optim.SGD([torch.zeros(1)], 1.0) for _ in range(2))
    inner = lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 4)
    outer = lr_scheduler.SequentialLR(optimizer, [inner, lr_scheduler.StepLR(optimizer, 2)], [3])
    declared, step = {
        "declared": (inner, lambda: inner.step()),
        "nested": (outer, lambda: outer.step()),
        "wrapped": (SimpleNamespace(state_dict=inner.state_dict), lambda: inner.step()),
        "owned": (SimpleNamespace(state_dict=dict, inner=inner), lambda: inner.step()),
        "told": ({}, lambda: inner.step(1)),
        "exponential": ({}, lambda: exponential.step()),
        "idle": ({}, tuple),
        "another optimizer's": ({}, lambda: foreign.step()),
    }[way]
    exponential, foreign = lr_scheduler.ExponentialLR(optimizer, 0.5), lr_scheduler.StepLR(other, 2)
    recipe = SimpleNamespace(optimizers=[optimizer], objects={"part": declared})
    with refusing_undeclared_schedulers(recipe):
        optimizer.step(), other.step(), step()
    assert sum(each.last_epoch for each in (inner, exponential, foreign)) == (way != "idle")
    assert "step" not in inner.state_dict()
