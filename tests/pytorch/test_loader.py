"""An indexed dataset: each sample counts once in an epoch, on whatever workers it resumes."""

import itertools
import json
import wave
from contextlib import nullcontext
from pathlib import Path
from random import uniform
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from ringsum.job import seed_everything
from ringsum.torch import Loader, Unsupported
from ringsum.torch.data import partition
from ringsum.torch.data.same_data import check_same_data
from torch import nn
from torch.utils.data import DataLoader, DistributedSampler, Subset


class Counting(nn.Module):
    """Its gradient says how much each sample counted."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(500))
        self.register_buffer("last", torch.tensor(-1))

    def forward(self, samples):
        self.last.copy_(samples[0])
        return self.weight[samples].mean()


def counting(wrap, rank=0, workers=1, **settings):
    return wrap(Counting(), None, rank, workers, bits=32, **settings)


def steps_of(model, batches, accumulation=1):
    """Trains, and yields each step's gradient as a dict of its samples."""
    if isinstance(batches, Loader) and batches.accumulation == accumulation > 1:
        yield from (step_on(model, each, accumulation) for each in batches.steps())
        return
    for index, batch in enumerate(batches, 1):
        with model.no_sync() if index % accumulation else nullcontext():
            (model(batch) / accumulation).backward()
        if not index % accumulation:
            yield update(model)


def step_on(model, batches, accumulation):
    for index, batch in enumerate(batches, 1):
        with model.no_sync() if index < len(batches) else nullcontext():
            (model(batch) / accumulation).backward()
    return update(model)


def update(model):
    gradient = model.module.weight.grad
    shares = {int(at): float(gradient[at]) for at in gradient.nonzero()}
    model.optimizer.step()
    model.optimizer.zero_grad()
    return shares


def flat(steps):
    return sorted(sample for step in steps for sample in step)


def saved(loader):
    return json.loads(json.dumps(loader.state_dict()))


def plain(model, samples=40, batch=4, **settings):
    inner = DataLoader(range(samples), batch, shuffle=True)
    return Loader(model, inner, spare_batches="accumulation" in settings, **settings)


@pytest.mark.parametrize("processes", [0, 1])
def test_a_worker_gets_the_batches_of_its_distributed_sampler(job, wrap, processes):
    def train(rank):
        model, sampler = counting(wrap, rank, 3), DistributedSampler(range(36), 3, rank, seed=5)
        inner = DataLoader(sampler.dataset, 4, sampler=sampler, num_workers=processes)
        loader = Loader(model, inner)
        for epoch in loader.epochs(3):
            sampler.set_epoch(7 * epoch)
            sampler.seed += 1
            found = [loader.counted for _ in steps_of(model, loader)]
            assert found == [*inner.batch_sampler]

    job.each(range(3), train)


@pytest.mark.parametrize("seed", range(12))
def test_each_sample_counts_once_through_resumes_with_other_workers_and_batches(job, wrap, seed):
    random = np.random.default_rng(seed)
    samples, state, counted, ends = int(random.integers(60, 200)), None, [[], []], []
    lengths = random.integers(1, 50, samples).tolist() if seed % 2 else None
    for run in itertools.count():
        workers, batch, accumulation, stop = map(int, random.integers(1, [5, 7, 4, 12]))

        def train(rank, workers, batch, accumulation, stop, state, run):
            model, events = counting(wrap, rank, workers, job=f"run-{run}"), []
            loader = plain(model, samples, batch, accumulation=accumulation, lengths=lengths)
            if state:
                loader.load_state_dict(state)
            for epoch in loader.epochs(2):
                for step in steps_of(model, loader, accumulation):
                    events.append((epoch, step))
                    if model.step == stop:
                        return events, saved(loader)
                events.append((epoch, None))
            return events, None

        arguments = workers, batch, accumulation, stop, state, run
        started = [job.start(train, rank, *arguments) for rank in range(workers)]
        (events, state), *others = [each.result() for each in started]
        assert others == [(events, state)] * (workers - 1)
        for epoch, step in events:
            ends.append(epoch) if step is None else counted[epoch].append(step)
        if state is None:
            break
    assert [*map(flat, counted)] == [[*range(samples)]] * 2
    assert ends == [0, 1]


def test_a_load_on_fewer_workers_ends_no_epoch_unseen_whichever_step_saved(job, wrap):
    def start(rank, workers):
        model = counting(wrap, rank, workers, job=f"of-{workers}")
        lengths = [1 + at * 7919 % 50 for at in range(412)]
        return model, plain(model, 412, 5, accumulation=3, lengths=lengths)

    def first(rank):
        model, loader = start(rank, 4)
        return [(step, saved(loader)) for step in steps_of(model, loader, 3)]

    def resume(rank):
        model, loader = start(rank, 3)
        for done, (_, state) in enumerate(record, 1):
            loader.load_state_dict(state)
            epochs = loader.epochs(2)
            assert (loader.epoch, next(epochs)) == (0, 0)
            rest = [*steps_of(model, loader, 3)]
            assert flat([*(step for step, _ in record[:done]), *rest]) == [*range(412)]
            epochs.close()

    record = job.each(range(4), first)[0]
    job.each(range(3), resume)


@pytest.mark.parametrize("samples", [25, 29, 33])
def test_every_sample_of_an_uneven_last_step_weighs_alike(job, wrap, samples):
    def train(rank):
        model = counting(wrap, rank, 3)
        return [*steps_of(model, plain(model, samples))]

    steps = job.each(range(3), train)[0]
    assert flat(steps) == [*range(samples)] and min(map(len, steps)) >= 2
    assert all([*step.values()] == pytest.approx([1 / len(step)] * len(step)) for step in steps)


def test_the_slowest_of_64_workers_has_at_most_3_percent_more_frames_than_the_mean():
    def frames(path):
        with wave.open(str(path)) as file:
            return file.getnframes() // 160 + 1

    paths = sorted(Path("/usr/share/asterisk/sounds").glob("*_*_*_*/**/*.wav"))
    lengths, rows = np.array([*map(frames, paths)], np.float64), set()
    assert lengths.max() > 20 * lengths.mean()
    sizes = {"samples": len(paths), "workers": 64, "batch_size": 8, "accumulation": 1}
    for epoch in range(3):
        deal = partition.Deal(
            **sizes, drop_last=False, lengths=0, shuffle=True, seed=0, epoch=epoch
        )
        for step in partition.into_steps(deal, partition.order_of(deal), lengths):
            shares = partition.balance(step, lengths, 64)
            totals = [lengths[share].sum() for share in shares]
            assert max(totals) <= 1.03 * np.mean(totals)
            assert frozenset(shares[0].tolist()) not in rows
            rows.add(frozenset(shares[0].tolist()))


@pytest.mark.parametrize("samples", [25, 26, 27, 29, 31])
def test_a_scripts_own_sum_over_its_batches_has_each_sample_once(job, wrap, samples):
    def count(rank):
        model, sizes = counting(wrap, rank, 3), []
        [*steps_of(model, (sizes.append(len(batch)) or batch for batch in plain(model, samples)))]
        return sum(sizes)

    assert sum(job.each(range(3), count)) == samples


@pytest.mark.parametrize(
    ("batching", "settings"),
    [
        ({"batch_size": 1}, {}),
        ({"batch_size": 2}, {"lengths": [90] + [1] * 26}),
    ],
    ids=["batches of one", "a long sample"],
)
def test_a_script_must_say_that_it_knows_of_spare_batches_and_its_sums_are_then_right(
    job, wrap, batching, settings
):
    def count(rank):
        model, inner, seen, trained = (
            counting(wrap, rank, 2),
            DataLoader(range(27), **batching),
            [],
            [],
        )
        with pytest.raises(Unsupported, match="spare_batches=True"):
            Loader(model, inner, accumulation=4, **settings)
        loader = Loader(model, inner, accumulation=4, spare_batches=True, **settings)
        for batches in loader.steps():
            seen.append(torch.cat(batches).tolist() if loader.samples else [])
            assert seen[-1] == loader.samples
            trained.append(step_on(model, batches, 4))
        return flat(trained), seen

    (trained, ours), (_, theirs) = job.each(range(2), count)
    assert [] in ours + theirs or "lengths" in settings
    assert flat(ours + theirs) == trained == [*range(27)]


def test_a_last_step_with_fewer_samples_than_micro_batches_counts_none_twice(wrap):
    model = counting(wrap)
    _, last = steps_of(model, plain(model, 7, 1, accumulation=4), 4)
    assert [*last.values()] == [1 / 4] * 3


def test_unequal_micro_batches_count_alike_as_under_ddp(wrap):
    model = counting(wrap)
    (step,) = steps_of(model, plain(model, 7, accumulation=2), 2)
    assert sorted(step.values()) == pytest.approx([1 / 8] * 4 + [1 / 6] * 3)


def test_a_step_that_has_counted_is_not_made_again_as_after_a_late_ctrl_c(wrap):
    model = counting(wrap)
    batch = next(_open := iter(plain(model)))
    model(batch).backward()
    model.zero_grad()
    with pytest.raises(Unsupported, match="Ctrl-C"):
        model(batch).backward()
    assert model.step == model.ring.next_step == 1


def test_a_look_and_a_dry_run_cost_no_sample_and_no_step(wrap):
    loader = plain(model := counting(wrap))
    model(next(iter(loader))).backward()
    model.zero_grad()
    for _ in loader.epochs(2):
        next(iter(loader))
        steps = [(step, next(iter(loader)))[0] for step in steps_of(model, loader)]
        assert flat(steps) == [*range(40)]
    assert (model.step, loader.progress) == (20, 2)


def test_a_loop_that_stops_at_the_loaders_len_loses_no_epoch(wrap):
    loader = plain(model := counting(wrap))
    for _ in range(3):
        assert flat(steps_of(model, itertools.islice(loader, len(loader)))) == [*range(40)]


def test_leaving_the_loop_over_batches_ends_the_epoch(wrap):
    loader, seen = Loader(model := counting(wrap), DataLoader(range(8))), []
    for epoch in loader.epochs(3):
        seen += [(epoch, *step) for step in itertools.islice(steps_of(model, loader), 2)]
        next(iter(loader))
    assert seen == [(epoch, sample) for epoch in range(3) for sample in range(2)]
    with pytest.raises(Unsupported, match="epoch to stop at"):
        next(loader.epochs(2))


def test_a_rollback_inside_the_loop_deals_those_samples_again(wrap):
    loader, steps = plain(model := counting(wrap)), []
    for step in steps_of(model, loader):
        steps.append(step)
        if len(steps) == 2:
            state = saved(loader)
        elif len(steps) == 5:
            loader.load_state_dict(state)
    assert steps[2:5] == steps[5:8] and flat(steps[:2] + steps[5:]) == [*range(40)]


def resumed_after(wrap, steps, kind=DistributedSampler):
    """A model, its loader and its sampler, resumed from so many of an epoch's 10 steps."""

    def start(name):
        model, sampler = counting(wrap, job=name), kind(range(40), 1, 0)
        return model, Loader(model, DataLoader(sampler.dataset, 4, sampler=sampler)), sampler

    model, loader, _ = start("first")
    states = [saved(loader) for _ in steps_of(model, loader)]
    model, loader, sampler = start("second")
    loader.load_state_dict(states[steps - 1])
    return model, loader, sampler


@pytest.mark.parametrize(("first", "expected"), [(0, [0, 10]), (1, [10])])
def test_a_script_that_tells_its_sampler_the_epoch_resumes_from_a_last_step(wrap, first, expected):
    model, loader, sampler = resumed_after(wrap, 10)
    next(iter(loader))
    found = [sampler.set_epoch(at) or len([*steps_of(model, loader)]) for at in range(first, 2)]
    assert found == expected


class Curriculum(DistributedSampler):
    def set_epoch(self, epoch):
        self.epoch, self.longest = epoch, [5, 30][epoch]


class HidesItsEpoch(DistributedSampler):
    epoch = property(lambda self: self.count, lambda self, epoch: setattr(self, "count", epoch))


def test_a_resume_gives_set_epoch_nothing_that_the_script_did_not(wrap):
    model, loader, sampler = resumed_after(wrap, 10, Curriculum)
    found = [sampler.set_epoch(at) or len([*steps_of(model, loader)]) for at in range(2)]
    assert found == [0, 10]


def test_a_samplers_default_epoch_is_not_taken_for_the_scripts_count(wrap):
    model, loader, _ = resumed_after(wrap, 10, HidesItsEpoch)
    with pytest.raises(Unsupported, match=r"loader\.epochs\(n\)"):
        next(steps_of(model, loader))


def test_a_script_that_counts_epochs_in_secret_cannot_resume_from_a_last_step(wrap):
    model, loader, _ = resumed_after(wrap, 10)
    assert loader.epoch == 0
    with pytest.raises(Unsupported, match=r"loader\.epochs\(n\)"):
        next(steps_of(model, loader))


def test_an_endless_loop_that_resumes_in_an_epoch_has_all_of_the_next(wrap):
    model, loader, _ = resumed_after(wrap, 7)
    steps = steps_of(model, itertools.chain.from_iterable(itertools.repeat(loader)))
    assert flat([next(steps) for _ in model.steps(13)][3:]) == [*range(40)]


@pytest.mark.parametrize("steps", [7, 10])
def test_a_cycle_over_the_rest_of_a_resumed_epoch_is_refused(wrap, steps):
    model, loader, _ = resumed_after(wrap, steps)
    cycle = itertools.cycle(enumerate(batch.numpy() for batch in loader))
    with pytest.raises(Unsupported, match=r"loader\.epochs"):
        [*itertools.islice(steps_of(model, (torch.tensor(each) for _, each in cycle)), 20)]
    assert model.step == 10 - steps


def test_a_loop_over_steps_that_an_empty_cycle_has_ended_cannot_save_its_weights(wrap):
    model, loader, _ = resumed_after(wrap, 10)
    assert not [*zip(model.steps(10), itertools.cycle(loader), strict=False)]
    for saved_part in model, model.module:
        with pytest.raises(Unsupported, match=r"loader\.epochs"):
            saved_part.state_dict()


def test_an_endless_loop_over_steps_resumes_from_an_epochs_last_step_and_saves(wrap):
    model, loader, _ = resumed_after(wrap, 10)
    steps = steps_of(model, itertools.chain.from_iterable(itertools.repeat(loader)))
    assert flat([next(steps) for _ in model.steps(10)]) == [*range(40)]
    assert model.state_dict()


def test_a_save_after_the_loop_over_batches_resumes_in_the_next_epoch(wrap):
    loader = plain(model := counting(wrap))
    for _ in loader.epochs(1):
        [*itertools.islice(steps_of(model, loader), 10)]
        state = saved(loader)
    loader.load_state_dict(state)
    assert next(loader.epochs(2)) == 1


def test_a_script_that_leaves_both_loops_in_a_last_step_resumes_at_that_epochs_end(wrap):
    loader = plain(model := counting(wrap))
    for _ in loader.epochs(2):
        [*itertools.islice(steps_of(model, loader), 10)]
        break
    loader.load_state_dict(saved(loader))
    assert [len([*steps_of(model, loader)]) for _ in loader.epochs(2)] == [0, 10]


@pytest.mark.parametrize(("place", "left"), [(13, [(1, 7)]), (0, [(0, 10), (1, 10)])])
def test_a_resume_that_leaves_the_loader_out_is_refused_until_it_is_told(wrap, place, left):
    loader = plain(model := counting(wrap))
    model.step = 13
    with pytest.raises(Unsupported, match="resume_at"):
        next(loader.epochs(2))
    loader.resume_at(place)
    assert [(epoch, len([*steps_of(model, loader)])) for epoch in loader.epochs(2)] == left


def test_flush_epochs_makes_a_checkpoint_at_an_epochs_end_exact(wrap):
    loader = plain(model := wrap(Counting()), flush_epochs=True)
    assert [model.last_step.flushed for _ in steps_of(model, loader)] == [False] * 9 + [True]


def test_flush_epochs_holds_after_a_resume_just_before_an_epochs_last_step(wrap):
    loader = plain(model := wrap(Counting()), flush_epochs=True)
    model.step = 9
    loader.resume_at(9)
    assert [model.last_step.flushed for _ in steps_of(model, loader)] == [True]


@pytest.mark.parametrize(("said", "done"), [(2, 1), (1, 2)])
def test_a_script_that_accumulates_otherwise_than_it_said_is_refused(wrap, said, done):
    model = counting(wrap)
    with pytest.raises(Unsupported, match="accumulation="):
        next(steps_of(model, plain(model, accumulation=said), done))
    assert model.step == 0


def test_a_second_step_on_one_batch_is_refused(wrap):
    model = counting(wrap)
    with pytest.raises(Unsupported, match="a step on none"):
        [*steps_of(model, (batch for batch in plain(model) for _ in range(2)))]


def test_a_loader_follows_a_new_collate_fn_and_refuses_a_dataset_that_grows(wrap):
    model, dataset = counting(wrap), [*range(8)]
    loader = Loader(model, DataLoader(dataset, 4))
    [*steps_of(model, loader)]
    loader.collate_fn = lambda samples: torch.tensor(samples) + 100
    assert flat(steps_of(model, loader)) == [*range(100, 108)]
    dataset.append(8)
    with pytest.raises(Unsupported, match="now has 9"):
        next(iter(loader))


@pytest.mark.parametrize("case", ["length", "subset", "ranks"])
def test_workers_whose_datasets_differ_are_refused_before_they_train(job, wrap, case):
    def make(rank):
        dataset = Subset(range(40), range(rank * (case == "subset"), 40, 2))
        dataset = range(20 + rank) if case == "length" else dataset
        sampler = DistributedSampler(dataset, 1, 0) if case == "ranks" else None
        Loader(counting(wrap, rank, 2), DataLoader(dataset, 4, sampler=sampler))

    assert all("is_whole=False" in str(error) for error in job.errors(range(2), make))


@pytest.mark.parametrize("picker", ["dataset", "collate_fn", "objects"])
def test_data_that_is_split_by_rank_already_is_not_dealt_out_again(job, wrap, picker):
    def make(rank):
        inner = DataLoader(range(40), 4, collate_fn=lambda batch: {"ids": batch[rank::2]})
        inner = DataLoader(range(rank, 40, 2), 4) if picker != "collate_fn" else inner
        if picker == "objects":
            inner.collate_fn = lambda batch: SimpleNamespace(ids=torch.tensor(batch))
        Loader(counting(wrap, rank, 2), inner)

    assert all("is_whole=False" in str(error) for error in job.errors(range(2), make))


@pytest.mark.parametrize("processes", [0, 1])
def test_the_check_of_the_data_sees_past_augmentation_and_draws_no_random_number(processes):
    def augment(samples):
        return torch.rand(len(samples)) + np.random.rand() + uniform(0, 1)

    inner, checksums = DataLoader(range(40), 4, num_workers=processes, collate_fn=augment), []
    collectives = SimpleNamespace(gather_objects=lambda own, what: checksums.append(own) or {})
    for rank in range(2):
        seed_everything(rank)
        expected = augment(range(4))
        seed_everything(rank)
        check_same_data(collectives, inner)
        assert torch.equal(augment(range(4)), expected)
    assert checksums[0] == checksums[1] != 0
