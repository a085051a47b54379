"""Batches that only fill a step leave no trace in the model."""

from contextlib import nullcontext

import pytest
import test_right_data
import torch
from ringsum.torch import Loader
from test_right_data import train
from torch.utils.data import DataLoader, DistributedSampler

start = test_right_data.start


class Remembers(test_right_data.Marks):
    def __init__(self):
        super().__init__()
        self.register_buffer("last", torch.tensor([-1]))

    def forward(self, samples):
        self.last.copy_(samples[:1])
        return super().forward(samples)


@pytest.mark.parametrize("restarted", [[0], [0, 1]], ids=["the first", "all"])
def test_buffers_never_come_from_a_member_that_only_says_that_it_has_restarted(
    job, start, monkeypatch, restarted
):
    def run(rank):
        sampler = DistributedSampler(range(8), 2, rank, shuffle=False, drop_last=True)
        loader = Loader(model := models[rank], DataLoader(range(8), sampler=sampler))
        loader._is_unannounced = rank in restarted
        return [train(model, batch) or int(model.module.last) for batch in loader][0]

    monkeypatch.setattr(test_right_data, "Marks", Remembers)
    with start(2) as models:
        assert job.each(range(2), run) == [1 if restarted == [0] else -1] * 2
