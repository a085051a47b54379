"""Batches that a loop, a `set_epoch` or a resize passes over are trained on, or counted as lost."""

import random
from itertools import islice

import pytest
import test_right_data
import torch
from ringsum.torch import Loader
from test_place_in_the_data import endless
from test_right_data import train
from torch.utils.data import DataLoader, IterableDataset

start = test_right_data.start


def loader_of(model, kind):
    batches = [[at, at + 1] for at in range(0, 24, 2)]
    order = {"batch_size": 2} if kind == "plain" else {"batch_sampler": batches}
    return Loader(model, DataLoader(range(24), **order))


def counted_in(batches, model, loader, late):
    counted = []
    for batch in batches:
        model._is_idle |= model.step in late
        train(model, batch)
        counted += batch.tolist() * bool(loader.counted)
    return counted


@pytest.mark.parametrize("late", [(), (2, 5, 8)])
@pytest.mark.parametrize("kind", ["plain", "list"])
def test_a_loop_that_stops_at_the_loaders_len_counts_what_it_leaves(start, caplog, kind, late):
    with start(1) as (model,):
        loader, counted = loader_of(model, kind), []
        for _ in loader.epochs(2):
            counted += counted_in(islice(loader, len(loader)), model, loader, late)
        assert loader.lost == (48 - len(counted)) / 2 == len(late)
        assert ("len(loader)" in caplog.text) == bool(late)
    with start(1) as (model,):
        (resumed := loader_of(model, kind)).load_state_dict(loader.state_dict())
        assert resumed.lost == len(late)


@pytest.mark.parametrize("kind", ["plain", "list"])
def test_a_loop_that_means_to_stop_early_loses_nothing(start, kind):
    with start(1) as (model,):
        loader = loader_of(model, kind)
        for _ in loader.epochs(4):
            counted_in(islice(loader, 11), model, loader, ())
        assert not loader.lost


@pytest.mark.xfail(strict=True, reason="it looks like a loop that only pauses there")
def test_a_loop_that_stops_at_the_loaders_len_outside_epochs_loses_no_epoch(start):
    with start(1) as (model,):
        loader, counted = loader_of(model, "plain"), []
        for _ in range(2):
            counted += counted_in(islice(loader, len(loader)), model, loader, [2])
        assert len(counted) + 2 * loader.lost == 48


class Queue:
    def __init__(self):
        self.set_epoch(0)

    def set_epoch(self, epoch):
        self.epoch, self.queue = epoch, random.Random(epoch).sample(range(12), 12)

    def __len__(self):
        return 12

    def __iter__(self):
        while self.queue:
            yield self.queue.pop()


class QueueStream(Queue, IterableDataset):
    pass


@pytest.mark.parametrize("kind", ["sampler", "stream"])
def test_a_frameworks_set_epoch_does_not_rewind_an_epoch_that_a_fault_has_made_late(start, kind):
    source, counted = Queue() if kind == "sampler" else QueueStream(), []
    plain = DataLoader(range(12), sampler=source) if kind == "sampler" else DataLoader(source)
    with start(1) as (model,):
        loader = endless(model, plain)
        for epoch in range(4):
            source.set_epoch(epoch)
            for batch in islice(loader, 12):
                model._is_idle = model.step in (2, 4, 6, 8, 10)
                train(model, batch)
                counted += batch.tolist() * len(loader.counted)
    assert [sorted(counted[at : at + 12]) for at in (0, 12, 24)] == [[*range(12)]] * 3


@pytest.mark.parametrize("kind", [Queue, QueueStream])
def test_a_loop_that_goes_on_with_an_epoch_may_set_that_epoch_again(start, kind):
    """As Accelerate does at the top of each loop."""
    source, counted = kind(), []
    plain = DataLoader(range(12), sampler=source) if kind is Queue else DataLoader(source)
    with start(1) as (model,):
        loader = Loader(model, plain)
        for _ in range(3):
            source.set_epoch(0)
            counted += counted_in(islice(loader, 4), model, loader, ())
    assert sorted(counted) == [*range(12)]


def test_a_pass_that_was_not_rewound_keeps_its_order_whatever_the_script_changes(start):
    order, counted = [*range(12)], []

    class Copying(Queue):
        def __iter__(self):
            return iter([*order])

    with start(1) as (model,):
        loader = endless(model, DataLoader(range(12), sampler=Copying()))
        for _ in range(2):
            order.reverse()
            counted += counted_in(islice(loader, 12), model, loader, (2, 4, 6))
    assert sorted(counted[:12]) == [*range(12)]


class Batches(IterableDataset):
    max_cuts = None

    def __init__(self, samples, size, name):
        self.batches = torch.tensor(samples).split(size)
        vars(self)[name] = size

    def __iter__(self):
        return iter(self.batches)


@pytest.mark.parametrize(
    ("name", "workers"), [("batch_size", 1), ("batch_size", 2), ("max_duration", 1), ("other", 1)]
)
@pytest.mark.parametrize("steps", [5, 6])
def test_a_resize_of_a_stream_that_cuts_its_own_batches_hides_no_loss(
    job, start, name, workers, steps
):
    def run(workers, size, state=None):
        def work(rank):
            stream = Batches(range(rank, 48, workers), size, name)
            loader, seen = Loader(models[rank], DataLoader(stream, None)), []
            if state:
                loader.load_state_dict(state)
            for batch in islice(loader, None if state else steps):
                train(models[rank], batch)
                seen += batch.tolist() * bool(loader.counted)
            return seen, loader.state_dict(), loader.lost

        with start(workers) as models:
            results = job.each(range(workers), work)
        return {sample for seen, *_ in results for sample in seen}, *results[0][1:]

    first, state, _ = run(2, 2)
    second, _, lost = run(workers, 4, state)
    assert 48 - len(first | second) <= (4 * lost if name == "other" else 0)
