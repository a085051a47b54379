"""A scheduler that would be lost in a fault is refused before a new job's first step."""

from types import SimpleNamespace

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from ringsum.job.hyperparameters import check_schedulers_declared
from ringsum.torch import JobError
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


@pytest.mark.parametrize("period", [1, 20])
def test_an_undeclared_scheduler_is_refused_before_the_first_step(launch, period):
    crew = launch(variant(Forgetting, period=period), 2).ends(70, 70)
    assert "a scheduler that is not in the job's state" in crew.output()
    assert not crew.events("update")


@pytest.mark.parametrize("way", ["declared", "nested", "wrapped", "owned", "listed"])
def test_a_scheduler_that_the_state_holds_is_not_refused(way):
    optimizer, other = (torch.optim.SGD([torch.zeros(1)], 1.0) for _ in range(2))
    inner = lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 4)
    outer = lr_scheduler.SequentialLR(optimizer, [inner, lr_scheduler.StepLR(optimizer, 2)], [3])
    declared = {
        "declared": inner,
        "nested": outer,
        "wrapped": SimpleNamespace(state_dict=inner.state_dict),
        "owned": SimpleNamespace(state_dict=dict, inner=inner),
        "listed": SimpleNamespace(state_dict=dict, parts=[inner]),
    }[way]
    check_schedulers_declared(objects := {"optimizer": optimizer, "other": other, "part": declared})
    lr_scheduler.StepLR(other, 2)
    with pytest.raises(JobError, match="other has a scheduler"):
        check_schedulers_declared(objects)
