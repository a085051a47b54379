"""A step that is short of batches counts each once, also when Ctrl-C has it repeated."""

from itertools import islice

import pytest
import test_right_data
import torch
from ringsum.torch import Loader
from test_right_data import Stream, optimizer_of
from torch.utils.data import DataLoader

start = test_right_data.start


class Interrupt(Exception):
    pass


def interrupt(*_):
    raise Interrupt


def make_pass(model, batch, is_last, stop=None, factor=1):
    model.require_backward_grad_sync = is_last
    loss = model(batch) * factor
    if stop == "forward":
        interrupt()
    if stop == "backward":
        loss.register_hook(interrupt)
    if stop == "wait":
        torch.autograd.graph.get_gradient_edge(model.module.weight).node.register_hook(interrupt)
    loss.backward()


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("ahead", [0, 4], ids=["each in turn", "all first"])
def test_a_short_step_that_is_repeated_after_an_interrupt_counts_each_batch_once(
    start, ahead, set_to_none
):
    """Each epoch's second step has two repeats and two batches, and is interrupted elsewhere."""
    places = [(at, stop) for at in range(4) for stop in ("forward", "backward", "wait")]
    with start(1) as (model,):
        loader = Loader(model, DataLoader(Stream(range(6))), accumulation=4)
        for epoch in loader.epochs(len(places)):
            batches = iter(loader)
            for stops in ({}, dict([places[epoch]])):
                held, index = [*islice(batches, ahead)], 0
                while index < 4:
                    held += islice(batches, index == len(held))
                    try:
                        make_pass(model, held[index], index == 3, stops.pop(index, None))
                        index += 1
                    except Interrupt:
                        optimizer_of(model).zero_grad(set_to_none)
                        index = 0
                optimizer_of(model).step()
                optimizer_of(model).zero_grad(set_to_none)
            assert [*batches] == []
            assert model.module.weight[:6].tolist() == [-1 - epoch] * 6, places[epoch]


@pytest.mark.parametrize("how", ["cleared", "zero"])
def test_a_batch_that_is_skipped_in_a_short_step_takes_no_other_with_it(start, how):
    with start(1) as (model,):
        loader = Loader(model, DataLoader(Stream(range(7))), accumulation=4)
        for index, batch in enumerate(loader):
            if index == 5:  # The first after the repeat.
                skipped = int(batch)
            make_pass(model, batch, index % 4 == 3, factor=(index, how) != (5, "zero"))
            if index % 4 == 3:
                optimizer_of(model).step()
            if index % 4 == 3 or (index, how) == (5, "cleared"):
                optimizer_of(model).zero_grad()
        assert model.module.weight[:7].tolist() == [-(n != skipped) for n in range(7)]


def test_a_weight_that_only_the_repeats_used_has_no_gradient(start, monkeypatch):
    class Sometimes(test_right_data.Marks):
        def __init__(self):
            super().__init__()
            self.rare, self.passes = torch.nn.Parameter(torch.zeros(())), 0

        def forward(self, samples):
            self.passes += 1
            return self.rare * 1 if self.passes == 3 else super().forward(samples)

    monkeypatch.setattr(test_right_data, "Marks", Sometimes)
    with start(1) as (model,):
        for index, batch in enumerate(Loader(model, DataLoader(Stream(range(3))), accumulation=2)):
            make_pass(model, batch, index % 2 == 1)
            if index % 2:
                assert model.module.rare.grad is None
                optimizer_of(model).step()
                optimizer_of(model).zero_grad()


class SparseMarks(torch.nn.Embedding):
    def __init__(self):
        super().__init__(200, 1, sparse=True, _weight=torch.zeros(200, 1))

    def forward(self, samples):
        return super().forward(samples).mul(1).sum()


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("stop", [None, "forward"])
def test_the_repeats_of_a_sparse_gradient_are_taken_back(start, monkeypatch, set_to_none, stop):
    monkeypatch.setattr(test_right_data, "Marks", SparseMarks)
    with start(1) as (model,):
        optimizer = optimizer_of(model)
        batches = iter(Loader(model, DataLoader(Stream(range(3))), accumulation=2))
        for first in batches:
            make_pass(model, first, False)
            last = next(batches)
            try:
                make_pass(model, last, True, stop)
            except Interrupt:
                optimizer.zero_grad(set_to_none)
                make_pass(model, first, False)
                make_pass(model, last, True)
            assert model.module.weight.grad.is_sparse
            optimizer.step()
            optimizer.zero_grad(set_to_none)
        assert model.module.weight[:3].tolist() == [[-1]] * 3


def test_a_script_that_makes_no_pass_of_a_repeat_loses_no_real_batch(start):
    with start(1) as (model,):
        for index, batch in enumerate(Loader(model, DataLoader(Stream(range(7))), accumulation=4)):
            if index != 4:
                make_pass(model, batch, index % 4 == 3)
            if index % 4 == 3:
                optimizer_of(model).step()
                optimizer_of(model).zero_grad()
        assert model.module.weight[:7].tolist() == [-1] * 7


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("clears", [True, False])
@pytest.mark.parametrize("ahead", [0, 4], ids=["each in turn", "all first"])
@pytest.mark.parametrize("real", [1, 2, 3])
def test_a_script_that_retries_only_the_pass_that_failed_loses_no_later_batch(
    start, real, ahead, clears, set_to_none
):
    """As under DDP, it loses the batches whose gradients it clears."""
    places = [(at, stop) for at in range(4) for stop in ("forward", "backward")]
    with start(1) as (model,):
        loader = Loader(model, DataLoader(Stream(range(4 + real))), accumulation=4)
        for epoch in loader.epochs(len(places)):
            batches, model.module.weight.data[:] = iter(loader), 0
            for stops in ({}, dict([places[epoch]])):
                held = [*islice(batches, ahead)]
                for index in range(4):
                    held += islice(batches, index == len(held))
                    try:
                        make_pass(model, held[index], index == 3, stops.get(index))
                    except Interrupt:
                        optimizer_of(model).zero_grad(set_to_none) if clears else None
                        make_pass(model, held[index], index == 3)
                optimizer_of(model).step()
                optimizer_of(model).zero_grad(set_to_none)
            assert [*batches] == []
            kept = [-(at >= places[epoch][0] or not clears) for at in range(4 - real, 4)]
            assert model.module.weight[4 : 4 + real].tolist() == kept, places[epoch]
