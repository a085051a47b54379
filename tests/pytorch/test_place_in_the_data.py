"""The data keeps its place through a resize, and while a framework's epochs run ahead of it."""

import random
from collections import Counter
from itertools import islice
from types import SimpleNamespace

import pytest
import test_right_data
import torch
from ringsum.torch import Diverged, Loader, Unsupported
from ringsum.torch.lanes import Lanes
from ringsum.torch.loader import EndlessLoader
from ringsum.torch.reading import Reader
from test_right_data import Stream, train
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

start = test_right_data.start


def endless(model, plain, accumulation=1):
    settings = {"accumulation": accumulation, "sharding": "padded", "is_whole": True}
    loader = EndlessLoader(model.collectives, plain, **settings)
    loader.follow(model)
    return loader


def counted_in(steps, model, loader):
    """The samples that counted."""
    counted, batches = [], iter(loader)
    for _ in range(steps):
        for index in reversed(range(loader._dealer.batch_count)):
            batch, model.require_backward_grad_sync = next(batches), not index
            model(batch).backward() if index else train(model, batch)
        counted += loader.counted
    return counted


@pytest.mark.parametrize("accumulation", [1, 2])
@pytest.mark.parametrize("is_listed", [False, True], ids=["plain", "list"])
@pytest.mark.parametrize(("before", "after"), [(2, 3), (3, 2), (2, 2)])
def test_a_frameworks_count_does_not_move_the_place_that_was_loaded(
    job, start, before, after, is_listed, accumulation
):
    """On as many workers, Lightning has stopped in mid-epoch, and resumes in the next."""

    def run(workers, state=None):
        def work(rank):
            sampler = DistributedSampler(range(30), workers, rank)
            order = {"batch_sampler": [[x] for x in range(30)]} if is_listed else {}
            plain = DataLoader(range(30), **order or {"sampler": sampler})
            loader = endless(models[rank], plain, accumulation)
            if state is None:
                steps = loader.steps_per_epoch + 2
                return counted_in(steps, models[rank], loader), loader.state_dict()
            loader.load_state_dict(state)
            loader._resume_in(*(place := (2, 0) if before == after else (1, 2)))
            assert loader.place() == place
            counted = []
            while loader._dealer.epoch == 1:
                counted += counted_in(1, models[rank], loader)
            return counted, None

        with start(workers) as models:
            results = job.each(range(workers), work)
        return [sample for counted, _ in results for sample in counted], results[0][1]

    first, state = run(before)
    assert Counter(first + run(after, state)[0]) == dict.fromkeys(range(30), 2)


class Cut:
    """It cuts its batches from the order as it goes."""

    def __init__(self):
        self.set_epoch(0)

    def set_epoch(self, epoch):
        self.epoch, self.order = epoch, random.Random(epoch).sample(range(12), 12)

    def __len__(self):
        return 12

    def __iter__(self):
        return (self.order[at] for at in range(12))


class CutStream(Cut, IterableDataset):
    def set_epoch(self, epoch):
        self.order = random.Random(epoch).sample(range(12), 12)


@pytest.mark.parametrize("kind", ["sampler", "stream"])
def test_a_framework_does_not_reshuffle_an_epoch_that_a_fault_has_made_late(start, kind):
    source, counted = Cut() if kind == "sampler" else CutStream(), []
    plain = DataLoader(range(12), sampler=source) if kind == "sampler" else DataLoader(source)
    with start(1) as (model,):
        loader = endless(model, plain)
        for epoch in range(3):
            source.set_epoch(epoch)
            for batch in islice(loader, 12):
                model._is_idle = model.step in (2, 4, 6, 8, 10)
                train(model, batch)
                counted += batch.tolist() * len(loader.counted)
    assert sorted(counted[:12]) == sorted(counted[12:24]) == [*range(12)]


@pytest.mark.parametrize("kind", ["trimmed", "list", "stream"])
@pytest.mark.parametrize(("before", "after"), [((2, 2), (1, 4)), ((1, 4), (2, 2))])
def test_a_resize_with_another_batch_size_goes_on_at_the_same_share(
    job, start, before, after, kind
):
    def run(workers, size, state=None):
        def work(rank):
            sampler = DistributedSampler(range(48), workers, rank, drop_last=True)
            batches = [[*range(at, at + size)] for at in range(0, 48, size)]
            plain = {
                "trimmed": DataLoader(range(48), size, sampler=sampler),
                "list": DataLoader(range(48), batch_sampler=batches),
                "stream": DataLoader(Stream(range(rank, 48, workers)), size),
            }[kind]
            loader, seen = Loader(models[rank], plain), []
            if state:
                loader.load_state_dict(state)
            for batch in islice(loader, None if state else 4):
                train(models[rank], batch)
                seen += batch.tolist() * bool(loader.counted)
            return seen, loader.state_dict()

        with start(workers) as models:
            results = job.each(range(workers), work)
        return [sample for seen, _ in results for sample in seen], results[0][1]

    first, state = run(*before)
    assert sorted(first + run(*after, state)[0]) == [*range(48)]


@pytest.mark.parametrize("is_seeded", [False, True])
@pytest.mark.parametrize("kind", ["own", "whole"])
def test_a_restart_whose_sampler_has_another_order_counts_that_or_is_refused(kind, is_seeded):
    """Its list was shuffled once, as it was made."""

    def reader(seed):
        return Reader(DataLoader(range(12), sampler=random.Random(seed).sample(range(12), 12)), 1)

    def recall(said, _):
        answers.append(said)
        return {"w0": answers[0]}

    answers, is_whole = [], kind == "whole"
    set_up = SimpleNamespace(is_complete=False, ring=None)
    collectives = SimpleNamespace(_set_up=set_up, gather_bytes=recall, name="w0")
    lanes = Lanes(reader(0).agree(collectives, 1, is_whole), 1, False)
    assert lanes.layout.kind == kind
    lanes.skip(5)
    set_up.is_complete, restarted = True, reader(0 if is_seeded else 1)
    if is_whole and not is_seeded:
        with pytest.raises(Unsupported, match="Seed"):
            restarted.agree(collectives, 1, is_whole)
        return
    restarted.agree(collectives, 1, is_whole)
    restarted.look(lanes, lanes.plan[0], 1)
    assert restarted.is_anew != is_seeded
    lanes.cut_epoch_short()
    restarted.look(lanes, lanes.plan[0], 1)
    assert not restarted.is_anew


@pytest.mark.parametrize("accumulation", [1, 2])
@pytest.mark.parametrize("is_wrapped", [False, True], ids=["bare", "DataLoader"])
def test_a_stream_may_refill_one_tensor(job, start, is_wrapped, accumulation):
    class Refilling(IterableDataset):
        def __init__(self, rank):
            self.rank, self.buffer = rank, torch.zeros(2, dtype=torch.int64)

        def __iter__(self):
            return map(self.buffer.copy_, torch.arange(24).view(6, 2, 2)[:, self.rank])

    def work(rank):
        model, stream, seen = models[rank], Refilling(rank), []
        plain = DataLoader(stream, None) if is_wrapped else stream
        for at, batch in enumerate(Loader(model, plain, accumulation=accumulation), 1):
            seen += batch.tolist()
            model.require_backward_grad_sync = is_last = at % accumulation == 0
            train(model, batch) if is_last else model(batch).backward()
        return seen

    with start(2) as models:
        first, second = job.each(range(2), work)
    assert sorted(first + second) == [*range(24)]


def test_a_batch_sampler_may_refill_one_list(job, start):
    class Refilling:
        def __len__(self):
            return 12

        def __iter__(self):
            batch = []
            for first in range(0, 24, 2):
                batch[:] = first, first + 1
                yield batch

    def work(rank):
        model, seen = models[rank], []
        for batch in Loader(model, DataLoader(range(24), batch_sampler=Refilling())):
            seen += batch.tolist()
            train(model, batch)
        return seen

    with start(2) as models:
        first, second = job.each(range(2), work)
    assert sorted(first + second) == [*range(24)]


def test_a_stream_of_slices_is_not_copied_with_all_that_they_are_cut_from(job, start):
    class Slices(IterableDataset):
        def __iter__(self):
            return ({"x": [each]} for each in torch.arange(24).split(2))

    with start(1) as (model,):
        for at, batch in enumerate(Loader(model, Slices())):
            (samples,) = batch["x"]
            assert samples.tolist() == [2 * at, 2 * at + 1]
            assert samples.untyped_storage().nbytes() == samples.nbytes
            train(model, samples)
    assert at == 11


def test_a_seed_that_is_raised_in_each_epoch_is_right_after_a_load(start):
    """A restart takes the job's place by such a load."""

    def run(state=None):
        sampler, batches, states = DistributedSampler(range(16), 1, 0), [], []
        with start(1) as (model,):
            loader = Loader(model, DataLoader(sampler.dataset, 4, sampler=sampler))
            if state:
                loader.load_state_dict(state)
            for _ in loader.epochs(3):
                sampler.seed += 1
                for batch in loader:
                    train(model, batch)
                    batches.append(batch.tolist())
                    states.append(loader.state_dict())
        return batches, states

    batches, states = run()
    assert run(states[5])[0] == batches[6:]


class Seeded(DistributedSampler):
    def __iter__(self):
        return iter(random.Random(self.seed).sample(range(16), 16))


NO_TOP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no top has noted the seed")
AWAY = {"a load": 3, "a copy": 3, "a load, then a new seed": 101}


@pytest.mark.parametrize(
    "how", [*AWAY, *(pytest.param(x, marks=NO_TOP) for x in ("between epochs", "a framework"))]
)
def test_a_worker_that_leaves_epochs_out_has_the_jobs_raised_seed(start, how):
    def run(state=None):
        sampler, states = Seeded(range(16), 1, 0), []
        with start(1) as (model,):
            plain = DataLoader(sampler.dataset, 4, sampler=sampler)
            loader = endless(model, plain) if how == "a framework" else Loader(model, plain)
            if state and how != "a copy":
                loader.load_state_dict(state)
                sampler.seed += 100 * (how == "a load, then a new seed")
            first = loader.epoch
            for epoch in range(first, 3) if how == "a framework" else loader.epochs(3):
                sampler.seed += 1
                if state and how == "a copy" and not epoch:
                    loader._dealer.load_state_dict(state)
                    continue
                for batch in islice(loader, 4) if how == "a framework" else loader:
                    train(model, batch)
                    states.append(loader.state_dict())
                states.append(loader.state_dict())
        return sampler.seed, states

    state = run()[1][9 if how == "between epochs" else 11]
    assert run(state)[0] == AWAY.get(how, 3)


@pytest.mark.parametrize("shuffle", [True, False])
def test_a_seed_that_a_restart_has_not_raised_is_noticed_with_drop_last_too(job, start, shuffle):
    def run(rank):
        sampler = DistributedSampler(range(36), 3, rank, shuffle, drop_last=True)
        loader = Loader(models[rank], DataLoader(sampler.dataset, 3, sampler=sampler))
        sampler.seed += rank < 2
        for batch in islice(loader, 2):
            train(models[rank], batch)

    with start(3) as models:
        errors = job.errors(range(3), run)
    assert [isinstance(each, Diverged) for each in errors] == [False, False, shuffle]
    assert errors[:2] == [None, None]


def test_a_copy_from_a_later_epoch_has_the_jobs_seed_until_the_script_sets_it(start):
    def lanes_in(epochs):
        sampler = DistributedSampler(range(16), 1, 0, drop_last=True)
        with start(1) as (model,):
            loader = Loader(model, DataLoader(sampler.dataset, 4, sampler=sampler))
            for sampler.seed in loader.epochs(epochs):
                for batch in loader:
                    train(model, batch)
                    if model.step == 4 * epochs - 2:
                        return loader._dealer

    paused, ahead = lanes_in(1), lanes_in(2)
    paused.load_state_dict(ahead.state_dict())
    assert paused.fingerprint() == ahead.fingerprint()


def test_a_loop_that_has_gone_back_to_an_earlier_epochs_top_has_the_seed_of_a_restart(start):
    def fingerprint(goes_back):
        sampler = DistributedSampler(range(16), 1, 0, drop_last=True)
        with start(1) as (model,):
            loader = Loader(model, DataLoader(sampler.dataset, 4, sampler=sampler))
            first = loader.state_dict()
            for _ in loader.epochs(2):
                for batch in loader:
                    train(model, batch)
                    if model.step == 5:
                        loader.load_state_dict(first)
                    if model.step == (7 if goes_back else 2):
                        return loader._dealer.fingerprint()

    assert fingerprint(goes_back=True) == fingerprint(goes_back=False)
