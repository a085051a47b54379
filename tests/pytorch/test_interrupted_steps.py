"""Ctrl-C while a step is being delivered disturbs neither the buffers nor the place in the data."""

import itertools
from contextlib import nullcontext, suppress

import pytest
import ringsum
import torch
from launching import assert_identical
from ringsum.torch import DataParallel, Loader
from support import Interruption
from torch import nn
from torch.utils.data import DataLoader


class Model(nn.Module):
    """Its buffer is too large to ride in a step, and differs between workers in each."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(4))
        self.register_buffer("seen", torch.zeros(20_000))

    def forward(self, samples):
        self.seen[samples] = 1
        return self.weight.sum()


class AfterTheSum(Interruption):
    def _on_event(self, frame, *event):
        if frame.f_code is DataParallel._deliver.__code__:
            self.is_summed = True
        if getattr(self, "is_summed", False):
            super()._on_event(frame, *event)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("factor", [1.0, torch.inf], ids=["committed", "refused"])
def test_an_interrupt_at_any_point_after_the_sum_loses_no_buffer_and_no_batch(job, wrap, factor):
    def start(rank):
        model = wrap(Model(), None, rank, 2)
        inner = DataLoader(range(20_000), batch_sampler=[[at] for at in range(rank, 20_000, 2)])
        return model, iter(Loader(model, inner, is_whole=False))

    def step(model, batches, interruption):
        before, samples = model.step, next(batches)
        assert samples // 2 == before
        loss = model(samples) * factor
        with suppress(ringsum.BadInput), interruption:
            loss.backward()
        if model.step == before:
            model.optimizer.zero_grad()
            with suppress(ringsum.BadInput):
                (model(samples) * factor).backward()
        model.optimizer.step()
        model.optimizer.zero_grad()
        assert model.step == before + 1
        return model.state_dict()

    ours, theirs = job.each(range(2), start)
    for point in itertools.count():
        other = job.start(step, *theirs, nullcontext())
        assert_identical([step(*ours, interruption := AfterTheSum(point)), other.result()])
        if not interruption.has_struck:
            break
    assert point > 10
