"""Batches that only fill a step leave no trace in the model."""

import sys
from itertools import islice

import pytest
import test_right_data
import torch
from launching import HERE
from ringsum.lab import Fleet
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
        seen = [train(model, batch) or int(model.module.last) for batch in loader]
        return seen[0]

    monkeypatch.setattr(test_right_data, "Marks", Remembers)
    with start(2) as models:
        assert job.each(range(2), run) == [1 if restarted == [0] else -1] * 2


@pytest.mark.parametrize("ahead", [0, 1, 3], ids=["each in turn", "one ahead", "all first"])
@pytest.mark.parametrize("samples", [81, 65])
def test_with_drop_last_a_short_last_step_has_full_batches_and_counts_each_once(
    job, start, samples, ahead
):
    def run(rank):
        model, plain = models[rank], DataLoader(range(samples), 4, drop_last=True)
        loader, counts = Loader(model, plain, accumulation=4), torch.zeros(200)
        batches = iter(loader)
        for _ in range(loader.steps_per_epoch):
            held = [*islice(batches, ahead)]
            for index in range(4):
                held += islice(batches, len(held) < 4)
                assert len(held[index]) == 4
                model.require_backward_grad_sync = index == 3
                model(held[index]).backward()
            gradient = model.module.weight.grad
            counts += gradient / gradient.max()
            model._replica.optimizers[0].step()
            model.zero_grad()
        return counts.tolist()

    with start(3, min_workers=3) as models:
        kept = samples // 12 * 12
        assert job.each(range(3), run) == [[1] * kept + [0] * (200 - kept)] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one pass cannot be half taken back")
def test_a_short_last_step_counts_each_batch_once_if_the_script_makes_one_pass_of_them_all(start):
    with start(1) as (model,):
        batches = iter(Loader(model, DataLoader(test_right_data.Stream(range(5))), accumulation=3))
        for _ in range(2):
            train(model, torch.cat([*islice(batches, 3)]))
        assert model.module.weight[:5].tolist() == [-1] * 5


LIGHTNING = """
import lightning, torch
from ringsum.integrations.lightning import RingsumStrategy
from test_right_data import Marks, Stream

class Module(lightning.LightningModule):
    def training_step(self, batch):
        return self.net(batch)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 3.0)

(module := Module()).net = Marks()
options = {"logger": False, "enable_checkpointing": False, "accumulate_grad_batches": 3}
trainer = lightning.Trainer(strategy=RingsumStrategy(), accelerator="cpu", max_epochs=2, **options)
trainer.fit(module, torch.utils.data.DataLoader(Stream(range(5))))
assert module.net.weight[:5].tolist() == [-2] * 5, module.net.weight[:5]
"""


def test_lightning_counts_each_batch_once_when_a_stream_ends_inside_a_step():
    env = {"PYTHONPATH": str(HERE), "RINGSUM_BITS": "32"}
    with Fleet([sys.executable, "-c", LIGHTNING], 1, env=env) as fleet:
        fleet.start()
        assert fleet.wait() == 0
