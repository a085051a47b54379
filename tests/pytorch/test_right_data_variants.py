"""Other loops, samplers and batches than those of `test_right_data`, with the same promises."""

import random
import threading
from contextlib import nullcontext, suppress
from types import SimpleNamespace

import pytest
import test_right_data
import torch
from ringsum import WorkerMissing
from ringsum.torch import EvalLoader, Loader, Unsupported, reading
from ringsum.torch.dealing import Dealer, Rules
from ringsum.torch.reading import _are_in_step, _sketch
from test_right_data import Counting, Stream, joined, names, train, vanish
from torch.utils.data import DataLoader, DistributedSampler

start = test_right_data.start


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(("workers", "samples"), [(2, 3200), (4, 20_000)])
def test_samplers_that_draw_by_themselves_are_not_taken_to_split_the_data(workers, samples):
    dice = random.Random(0)
    for _ in range(100):
        drawn = [[dice.sample(range(samples), 200) for _ in range(2)] for _ in range(workers)]
        assert not _are_in_step([[*map(_sketch, passes)] for passes in drawn])
    orders = [dice.sample(range(samples), samples) for _ in range(2)]
    assert _are_in_step([[_sketch(x[rank::workers]) for x in orders] for rank in range(workers)])


def test_a_collate_fn_that_sorts_and_then_keeps_a_ranks_part_is_refused(job, start):
    def make(rank, stride):
        def collate(samples):
            return torch.tensor(sorted(samples))[rank % stride :: stride]

        Loader(models[rank], DataLoader(range(32), 8, collate_fn=collate))

    with start(2) as models:
        assert all("another part" in str(x) for x in job.errors(range(2), lambda r: make(r, 2)))
        job.each(range(2), lambda rank: make(rank, 1))


def test_a_validation_sampler_that_counts_its_passes_is_put_back_or_refused(job, start):
    def run(rank):
        model = models[rank]
        with pytest.raises(Unsupported, match="other ones each time"):
            EvalLoader(model, DataLoader(range(48), 2, sampler=Counting(rank, "passes")))
        validation = EvalLoader(model, DataLoader(range(48), 2, sampler=Counting(rank, "epoch")))
        train(model, torch.tensor([0]))
        if rank == 1:
            vanish(model)
            return [[]]
        return [[sample for batch in validation for sample in batch.tolist()]]

    with start(2, min_workers=1) as models:
        assert joined(job.each(range(2), run)) == [[*range(48)]]


def test_a_validation_is_read_again_for_a_worker_that_dies_waiting_for_the_others(job, start):
    def run(rank):
        model, sampler = models[rank], DistributedSampler(range(24), 3, rank)
        validation = EvalLoader(model, DataLoader(range(24), sampler=sampler))
        roll_call = validation._roll_call

        def answers_and_dies(read):
            answer = roll_call(read)
            if read:
                vanish(model)
                raise SystemExit
            return answer

        validation._roll_call = answers_and_dies if rank == 2 else roll_call
        train(model, torch.tensor([0]))
        with suppress(SystemExit):
            return int(model.collectives.sum(sum(map(len, validation))))

    with start(3, min_workers=2) as models:
        assert job.each(range(3), run) == [24, 24, None]


@pytest.mark.parametrize("then", ["barrier", "validation", "summed validation", "step"])
def test_only_a_sum_that_may_be_a_validations_needs_its_readers(job, start, then):
    def run(rank):
        model, sampler = models[rank], DistributedSampler(range(6), 3, rank)
        validation = EvalLoader(model, DataLoader(range(6), sampler=sampler))
        train(model, torch.tensor([0]))
        count = sum(map(len, validation))
        if then == "summed validation":
            model.collectives.sum(count)
        if rank == 2:
            return vanish(model)
        model.collectives.begin_step() if then == "step" else model.collectives.barrier()
        count = sum(map(len, validation)) if "validation" in then else count
        with suppress(WorkerMissing):
            return int(model.collectives.sum(count))

    with start(3, min_workers=2) as models:
        total = {"summed validation": 6, "step": 4}.get(then)
        assert job.each(range(3), run) == [total, total, None]


def test_a_validation_set_may_have_fewer_samples_than_there_are_workers(job, start):
    def make(rank):
        sampler = DistributedSampler(range(2), 3, rank)
        EvalLoader(models[rank], DataLoader(range(2), sampler=sampler))

    with start(3) as models:
        job.each(range(3), make)


@pytest.mark.parametrize(("samples", "accumulation", "killed_at"), [(277, 1, 22), (138, 2, 3)])
def test_one_kill_in_a_small_job_makes_no_batch_of_one(samples, accumulation, killed_at):
    dealer = Dealer(Rules(samples, 4, accumulation), names(2))
    while not dealer.epoch:
        share = dealer.share_of("w0", dealer.position)
        assert not len(share) or min(map(len, dealer.plan.batches(share, dealer.position))) > 1
        dealer.advance(names(2 if dealer.steps < killed_at else 1))


def test_with_drop_last_and_accumulation_every_batch_is_full():
    plan = Dealer(Rules(88, 8, 3, drop_last=True), names(1)).plan
    assert {len(batch) for batch in plan.batches(plan.shares(3)[0], 3)} == {8}


@pytest.mark.parametrize("sampler", ["plain", "own", "untold"])
def test_a_script_that_only_logs_the_loaders_epoch_loses_no_epoch(start, sampler):
    def run(step=0, state=None):
        with start(1) as (model,):
            order = DistributedSampler(range(2), 1, 0, drop_last=sampler == "own")
            loader, checkpoints = Loader(model, DataLoader(range(2), sampler=order)), []
            if state:
                loader.load_state_dict(state)
                print("resumed in epoch", loader.epoch)
            for epoch in range(step // len(loader), 2):
                if sampler != "untold":
                    order.set_epoch(epoch)
                for batch in loader:
                    train(model, batch)
                    checkpoints.append((step := step + 1, loader.state_dict()))
        return checkpoints

    checkpoint = run()[1]
    with pytest.raises(Unsupported, match="own count") if sampler == "untold" else nullcontext():
        assert [step for step, _ in run(*checkpoint)] == [3, 4]


def test_an_epochs_end_is_not_run_again_if_the_script_saved_there_with_its_iterator_open(start):
    def run(state=None, closes=True):
        with start(1) as (model,):
            loader, ends = Loader(model, DataLoader(range(2))), {}
            if state:
                loader.load_state_dict(state)
            for epoch in loader.epochs(2):
                batches = iter(loader)
                with suppress(StopIteration):
                    for _ in range(len(loader)):
                        train(model, next(batches))
                if closes:
                    batches.close()
                ends[epoch] = loader.state_dict()
        return ends

    with pytest.raises(Unsupported, match=r"close\(\) the iterator"):
        run(closes=False)
    assert [*run(run()[0])] == [1]


def test_an_epochs_end_is_run_if_the_script_left_both_loops_in_its_last_step_to_save(start):
    def run(state=None):
        with start(1) as (model,):
            loader, ends = Loader(model, DataLoader(range(2))), []
            if state:
                loader.load_state_dict(state)
            for epoch in loader.epochs(2):
                if any(train(model, batch) or (model.step == 2 and not state) for batch in loader):
                    break
                ends.append(epoch)
            return ends, loader.state_dict()

    ends, state = run()
    assert ends + run(state)[0] == [0, 1]


class Augmented(Stream):
    def __iter__(self):
        return ((sample, random.random()) for sample in self.samples)


def test_an_augmented_stream_that_does_not_shuffle_resumes_at_its_place(start):
    with start(1) as (model,):
        loader, seen = Loader(model, DataLoader(Augmented(range(48)), 4)), []
        loader.resume_at(8)
        for batch, _ in loader:
            train(model, batch)
            seen += batch.tolist()
    assert seen == [*range(32, 48)]


class Integrated(Loader):
    _tells_its_sampler = True

    def __iter__(self):
        self.sampler.set_epoch(self._dealer.epoch)
        return super().__iter__()


def test_an_epochs_end_is_run_after_a_resume_though_an_integration_sets_the_samplers_epoch(start):
    def run(state=None):
        with start(1) as (model,):
            plain = DataLoader(range(2), sampler=DistributedSampler([0, 1], 1, 0))
            loader, checkpoints = Integrated(model, plain), []
            if state:
                loader.load_state_dict(state)
            for epoch in range(loader.epoch, 2):
                for batch in loader:
                    train(model, batch)
                    checkpoints.append((epoch, loader.state_dict()))
        return checkpoints

    assert [epoch for epoch, _ in run(run()[1][1])] == [1, 1]


def test_a_sampler_that_splits_by_the_global_generator_is_refused(job, start):
    class Drawn:
        def __init__(self, rank):
            self.part = slice(rank, None, 2)

        def __iter__(self):
            return iter(torch.randperm(400)[self.part].tolist())

    def make(rank):
        Loader(models[rank], DataLoader(range(400), 4, sampler=Drawn(rank)))

    with start(2) as models:
        errors = job.errors(range(2), make)
    assert all("would overlap" in str(error) for error in errors), errors


def test_a_seek_that_is_longer_than_a_step_may_take_goes_on_in_the_next(job, start, monkeypatch):
    class Lazy:
        def __iter__(self):
            for sample in range(12):
                clock.now = getattr(clock, "now", 0) + 100
                yield sample

    def run(rank):
        model, counted, longest = models[rank], [], 0
        loader = Loader(model, DataLoader(range(12), sampler=Lazy()))
        loader.load_state_dict(state)
        clock.now = 0
        for batch in loader:
            longest, clock.now = max(longest, clock.now), 0
            train(model, batch)
            counted += loader.counted
        return counted, longest < 600, loader.lost

    def save(rank):
        loader = Loader(models[rank], DataLoader(range(12), sampler=Lazy()))
        return [train(models[rank], batch) or loader.state_dict() for batch in loader][4]

    clock = threading.local()
    monkeypatch.setattr(reading, "time", SimpleNamespace(monotonic=lambda: clock.now), False)
    with start(2) as models:
        state = job.each(range(2), save)[0]
    with start(2) as models:
        assert job.each(range(2), run) == [([10], True, 0), ([11], True, 0)]
