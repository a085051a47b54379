"""A worker whose gradient turns out not to be finite takes it back, and the rest lose no work."""

import math
from collections import Counter

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, check_against_plain_pytorch, check_each_item_once, variant
from ringsum.torch import Batches
from ringsum.torch.bridges import simulated
from support import until
from torch import nn

ON_EACH_BRIDGE = pytest.mark.parametrize(
    "environment", [{}, {simulated.VARIABLE: "1e10"}], ids=["cpu", "device"]
)


class Spoilt(Script):
    """The batch with one item has a NaN gradient. Its pass lasts until the ring has found that."""

    epochs, options = 1, {"straggler_wait": 120}
    item, is_lasting, is_spoilt = 41, True, False

    def make_model(self):
        return nn.Sequential(nn.Linear(8, 128), nn.Tanh(), nn.Linear(128, 128), nn.Linear(128, 4))

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), 0.1, momentum=0.9)

    def data(self):
        return Batches(range(ITEMS), 4, shuffle=False)

    def loss(self, items):
        loss, weight = super().loss(items)
        if not self.is_replay:
            self.is_spoilt &= self.model[0].weight.grad is not None
            if self.item in items and (self.is_lasting or self.once("nan")):
                self.is_spoilt = True
                self.record("spoilt")
                loss.register_hook(lambda gradient: gradient * torch.nan)
        return loss, weight

    def add_tasks(self):
        self.model[0].weight.register_hook(self.wait_for_the_ring)

    def wait_for_the_ring(self, _):
        exchange = self.job._running[2]._exchange
        if self.is_spoilt and exchange._is_handing_in:
            until(lambda: has_found_a_nan(exchange.ring))


def has_found_a_nan(ring):
    try:
        return not ring._core.check_finite()
    except FloatingPointError:
        return True


def check_only_spoilt_work_was_lost(crew):
    def turns(kind):
        return Counter((event["worker"], event["step"]) for event in crew.events(kind))

    counted = {
        (name, event["step"]): len(batches)
        for event in crew.events("update")
        for name, batches in event["members"].items()
    }
    spoilt = turns("spoilt")
    assert max(turns("loss").values()) == Script.micro_batches
    assert spoilt and {k: n for k, n in turns("loss").items() if k not in spoilt} == counted


@ON_EACH_BRIDGE
def test_a_passing_nan_costs_no_batch_and_no_other_workers_work(launch, environment):
    crew = launch(variant(Spoilt, is_lasting=False), **environment).ends()
    assert "sits out step" in crew.output() and "has failed" not in crew.output()
    check_only_spoilt_work_was_lost(crew)
    check_each_item_once(crew, epochs=1)
    check_against_plain_pytorch(crew)


@ON_EACH_BRIDGE
@pytest.mark.parametrize("item", [24, 44], ids=["first", "last"])
def test_a_bad_micro_batch_is_dropped_and_costs_no_other_workers_work(launch, item, environment):
    crew, bad = launch(variant(Spoilt, item=item), **environment).ends(), range(item, item + 4)
    assert f"dropped the batch of train with the items {list(bad)}" in crew.output()
    check_only_spoilt_work_was_lost(crew)
    check_each_item_once(crew, epochs=1, items=set(range(ITEMS)) - set(bad))
    check_against_plain_pytorch(crew)


def test_a_machine_that_keeps_sitting_out_leaves_and_costs_no_batch(launch):
    class Faulty(Spoilt):
        epochs = 2

        def loss(self, items):
            self.item = items[0] if self.name == "w2" and self.job.step >= 2 else -1
            return super().loss(items)

    crew = launch(Faulty).ends(0, 0, 1)
    assert "Check its machine" in crew.output("w2")
    check_each_item_once(crew, epochs=2)
    check_against_plain_pytorch(crew)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_batch_whose_nan_the_ring_has_refused_is_not_taken_for_a_good_one(launch, workers):
    """With no skipping, every NaN is found late. Each worker's only batch has one."""

    class Refused(Spoilt):
        micro_batches, options = 1, {"straggler_wait": math.inf}

        def loss(self, items):
            self.item = items[0] if items[0] in bad else -1
            return super().loss(items)

        def add_tasks(self):
            pass

    bad = range(24, 24 + 4 * workers)
    crew = launch(Refused, workers).ends()
    assert "a batch that was good" not in crew.output()
    check_each_item_once(crew, epochs=1, items=set(range(ITEMS)) - set(bad))
