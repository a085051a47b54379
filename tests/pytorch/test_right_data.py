"""A script trains on all of its data, at its own rate, however it samples and wherever it resumes.

Workers are threads. One is away if it has been closed, and late if it is marked as idle.
"""

import copy
import json
import random
from array import array
from collections import Counter, deque
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice

import pytest
import torch
from ringsum import BadInput, WorkerMissing
from ringsum.torch import DataParallel, EvalLoader, Loader, Unsupported
from ringsum.torch.dealing import Dealer, Rules
from ringsum.torch.lanes import LAST, RESTARTED, Lanes, Layout
from ringsum.torch.loader import EndlessLoader
from ringsum.torch.reading import Reader
from torch.optim import lr_scheduler
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    SequentialSampler,
)


def names(count):
    return [f"w{rank}" for rank in range(count)]


class Marks(torch.nn.Module):
    """The gradient is 1 at each of a batch's samples."""

    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(200))

    def forward(self, samples):
        return self.weight[samples].sum()


@pytest.fixture
def start(job):
    """Starts a job of so many workers, for a `with` block."""
    jobs = iter(range(100))

    @contextmanager
    def start(workers, **settings):
        settings |= {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        settings |= {"workers": workers, "bits": 32, "job": f"job-{next(jobs)}"}

        def wrap(name):
            optimizer = torch.optim.SGD((module := Marks()).parameters(), 1.0)
            return DataParallel(module, optimizer, name=name, **settings)

        models = job.each(names(workers), wrap)
        try:
            yield models
        finally:
            job.each(models, vanish)

    return start


def vanish(model):
    model.ring._detach()


def optimizer_of(model):
    return model._replica.optimizers[0]


def train(model, batch):
    model(batch).backward()
    optimizer_of(model).step()
    optimizer_of(model).zero_grad()


def counted_in_each(model, loader, epochs, before=lambda epoch: None):
    counted = [[] for _ in range(epochs)]
    for epoch in loader.epochs(epochs):
        before(epoch)
        for batch in loader:
            train(model, batch)
            counted[epoch] += loader.counted
    return counted


def joined(workers):
    return [sorted(x for each in epoch for x in each) for epoch in zip(*workers, strict=True)]


@pytest.mark.parametrize(("kind", "away"), [("ranked", 0), ("ranked", 2), ("own", 2), ("plain", 2)])
def test_a_worker_that_is_away_while_the_loader_is_made_keeps_its_data(job, start, kind, away):
    def run(rank):
        sampler = DistributedSampler(range(24), 3, rank, drop_last=kind == "ranked")
        plain = DataLoader(range(24), 2, sampler=[*sampler] if kind == "own" else sampler)
        loader = Loader(models[rank], plain)
        return counted_in_each(models[rank], loader, 2), loader.lost, len(loader)

    with start(3, min_workers=2) as models:
        vanish(models[away])
        counted, lost, lengths = zip(*job.each({0, 1, 2} - {away}, run), strict=True)
    assert lengths == (4, 4)
    assert [len(set(each)) for each in joined(counted)] == [24 - lost[0]] * 2
    assert lost[0] == (8 if kind == "own" else 0)


CHANGES = {
    "shuffle": lambda plain, _: setattr(plain.sampler, "shuffle", False),
    "seed": lambda plain, _: setattr(plain.sampler, "seed", 9),
    "collate_fn": lambda plain, _: setattr(plain, "collate_fn", lambda x: torch.tensor(x) + 50),
    "on-the-loader": lambda _, ours: setattr(ours, "collate_fn", lambda x: torch.tensor(x) + 50),
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kind", ["plain", "ranked", "framework's"])
def test_a_loader_follows_what_the_script_changes_between_epochs(job, start, kind, change):
    def run(rank):
        model, sampler = models[rank], DistributedSampler(range(24), 2, rank, True, 0)
        sampler.drop_last = kind == "ranked"
        plain = DataLoader(sampler.dataset, 3, sampler=sampler)
        if kind == "framework's":
            (loader := EndlessLoader(model.collectives, plain, sharding="padded")).follow(model)
        else:
            loader = Loader(model, plain)
        for epoch in range(3):
            sampler.set_epoch(epoch)
            if epoch == 1:
                CHANGES[change](plain, loader)
            usual, ours = [batch.tolist() for batch in plain], []
            for batch in islice(loader, len(plain) if kind == "framework's" else None):
                ours.append(batch.tolist())
                train(model, batch)
            assert ours == usual
        assert min(map(min, ours)) >= 50 or change in ("shuffle", "seed")

    with start(2) as models:
        job.each(range(2), run)


@pytest.mark.parametrize("steps", [4, 6, 8])
def test_a_resume_goes_on_in_an_order_that_was_changed_after_the_first_epoch(job, start, steps):
    def run(state=None):
        sampler = DistributedSampler(range(16), 1, 0, shuffle=False)
        batches, states = [], []
        with start(1) as (model,):
            loader = Loader(model, DataLoader(sampler.dataset, 4, sampler=sampler))
            if state:
                loader.load_state_dict(state)
            for epoch in loader.epochs(3):
                sampler.shuffle = epoch > 0
                for batch in loader:
                    train(model, batch)
                    batches.append(batch.tolist())
                    states.append(loader.state_dict())
        return batches, states

    batches, states = run()
    assert batches[4:8] != batches[:4]
    assert run(states[steps - 1])[0] == batches[steps:]


def test_a_batch_size_that_is_changed_once_the_loader_is_made_is_refused(start):
    plain = DataLoader(range(16), 2)
    plain.batch_sampler.batch_size = 4
    with start(1) as (model,):
        loader = Loader(model, plain)
        assert len(loader) == 4
        plain.batch_sampler.batch_size = 8
        with pytest.raises(Unsupported, match=r"batch_sampler\.batch_size"):
            next(iter(loader))


@dataclass(slots=True)
class Clip:
    path: str


class Clips:
    def __init__(self, rows):
        self.rows, self.names = rows, ["alike"] * len(rows)

    def __len__(self):
        return len(self.rows)


@pytest.mark.parametrize(
    "table", [lambda x: [Clip(f"{at}.wav") for at in x], deque, partial(array, "i")]
)
def test_shards_are_refused_whatever_holds_their_rows(job, start, table):
    def make(rank, shards):
        Loader(models[rank], DataLoader(Clips(table(range(24)[rank % shards :: shards])), 2))

    with start(2) as models:
        errors = job.errors(range(2), lambda rank: make(rank, 2))
        assert all("as if each had a shard" in str(error) for error in errors)
        job.each(range(2), lambda rank: make(rank, 1))


def test_distributed_samplers_that_are_not_the_jobs_are_refused_unless_told(job, start):
    def make(rank, **settings):
        shard = range(8 * rank, 8 * rank + 8)
        plain = DataLoader(shard, 2, sampler=DistributedSampler(shard, 1, 0))
        return Loader(models[rank], plain, **settings)

    with start(2) as models:
        assert all("is_whole=False" in str(error) for error in job.errors(range(2), make))
        assert job.each(range(2), lambda rank: len(make(rank, is_whole=False))) == [4, 4]


@pytest.mark.parametrize("has_sampler", [False, True])
def test_a_collate_fn_that_keeps_a_ranks_part_is_refused(job, start, has_sampler):
    batches = [[*range(at, at + 4)] for at in range(0, 16, 4)]
    order = {"batch_sampler": batches} if has_sampler else {"batch_size": 4}

    def sliced(rank):
        plain = DataLoader(range(16), **order, collate_fn=lambda x: torch.tensor(x)[rank::2])
        Loader(models[rank], plain)

    def noisy(rank):
        dice = random.Random(rank)
        plain = DataLoader(range(16), **order, collate_fn=lambda x: [*x, dice.random()])
        Loader(models[rank], plain)
        return dice.random() == random.Random(rank).random()

    with start(2) as models:
        assert all("keeps another part" in str(error) for error in job.errors(range(2), sliced))
        assert all(job.each(range(2), noisy))


def test_trying_out_a_collate_fn_leaves_an_open_file_where_it_was(start, tmp_path):
    (tmp_path / "samples").write_bytes(bytes(range(8)))
    with start(1) as (model,), open(tmp_path / "samples", "rb", buffering=0) as file:
        Loader(model, DataLoader(range(8), 2, collate_fn=lambda _: file.read(2)))
        assert file.tell() == 0


class Packed:
    def __init__(self, rank):
        self.rank, self.num_replicas = rank, 2
        self.set_epoch(0)

    def set_epoch(self, epoch):
        size = 2 if epoch else 6
        self.batches = [[*range(at, at + size)] for at in range(0, 24, size)]
        self.total_size = len(self.batches)

    def __len__(self):
        return self.total_size // self.num_replicas

    def __iter__(self):
        return iter(self.batches[self.rank : self.total_size : self.num_replicas])


def test_a_samplers_sizes_may_change_with_the_epoch(job, start):
    def run(rank):
        loader = Loader(models[rank], DataLoader(range(24), batch_sampler=Packed(rank)))
        return counted_in_each(models[rank], loader, 2, loader.batch_sampler.set_epoch)

    with start(2) as models:
        assert joined(job.each(range(2), run)) == [[*range(24)]] * 2


class Counting:
    """It shuffles by the passes that it has finished."""

    def __init__(self, rank, counter):
        self.rank, self.world_size, self.counter = rank, 2, counter
        setattr(self, counter, 0)

    def __len__(self):
        return 24

    def __iter__(self):
        passes = getattr(self, self.counter)
        yield from random.Random(passes).sample(range(48), 48)[self.rank :: 2]
        setattr(self, self.counter, passes + 1)


def test_a_sampler_that_counts_its_own_epochs_has_the_jobs_count_or_is_refused(job, start):
    def make(rank, counter):
        return Loader(models[rank], DataLoader(range(48), 4, sampler=Counting(rank, counter)))

    def run(rank):
        model, loader, counted = models[rank], make(rank, "epoch"), [[], []]
        for epoch in loader.epochs(2):
            for batch in loader:
                model._is_idle |= rank == 1 and epoch == 0  # It never finishes that pass.
                train(model, batch)
                counted[epoch] += loader.counted
        return counted

    with start(2) as models:
        errors = job.errors(range(2), lambda rank: make(rank, "passes"))
        assert all(isinstance(error, Unsupported) for error in errors)
        counted = job.each(range(2), run)
    assert joined(counted) == [[*range(48)]] * 2
    assert counted[1][1] == random.Random(1).sample(range(48), 48)[1::2]


@pytest.mark.parametrize("has_sampler", [False, True])
@pytest.mark.parametrize("loop", ["epochs", "range", "own"])
def test_a_resume_from_an_epochs_last_step_runs_that_epochs_end_once(start, loop, has_sampler):
    def run(saved=None):
        with start(1) as (model,):
            loader = Loader(model, DataLoader(range(2), sampler=[0, 1] if has_sampler else None))
            first, state = saved or (0, None)
            if state:
                loader.load_state_dict(json.loads(state))
            first = loader.epoch if loop == "range" else first
            events = []
            for epoch in loader.epochs(2) if loop == "epochs" else range(first, 2):
                for batch in loader:
                    train(model, batch)
                    events.append((int(batch), (epoch, json.dumps(loader.state_dict()))))
                events.append((f"end {epoch}", (epoch + 1, json.dumps(loader.state_dict()))))
        return zip(*events, strict=True) if events else ((), ())

    whole, checkpoints = run()
    for done, checkpoint in enumerate(checkpoints, 1):
        if loop == "own" and done in (2, 5):
            with pytest.raises(Unsupported, match=r"loader\.epochs"):
                run(checkpoint)
        else:
            assert next(iter(run(checkpoint))) == whole[done:]


def test_a_resume_on_many_more_workers_puts_off_no_sample():
    before = Dealer(Rules(160, 8), names(2))
    for _ in range(9):
        before.advance(names(2))
    (after := Dealer(Rules(160, 8), names(17))).resume(before.state_dict())
    assert (after.epoch, after.samples_left, after.postponed) == (0, 16, [])


def test_no_sample_is_put_off_unless_the_script_has_said_that_an_epoch_follows(start):
    with start(1) as (model,):
        loader = Loader(model, DataLoader(range(64), 4))
        dealer = loader._dealer = Dealer(Rules(64, 4), names(16))
        next(iter(loader))
        dealer.advance(names(15), ["w15"])
    assert (dealer.epoch, dealer.samples_left) == (0, 4)


@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize("killed_at", [2, 5])
def test_one_kill_makes_no_batch_of_one_and_with_drop_last_only_full_ones(killed_at, drop_last):
    dealer, sizes, counts = (
        Dealer(Rules(768, 8, 2, drop_last=drop_last), names(8)),
        set(),
        Counter(),
    )
    while not dealer.epoch:
        members = {*names(8)} - ({"w5"} if dealer.steps >= killed_at else set())
        for share in (dealer.share_of(name, dealer.position) for name in members):
            for batch in dealer.plan.batches(share, dealer.position) if len(share) else ():
                sizes.add(len(batch))
                counts.update(batch)
        dealer.advance(members)
    assert counts == Counter(range(768))
    assert sizes == {8} if drop_last else min(sizes) > 1


def test_with_drop_last_a_bad_sample_is_found_with_full_batches():
    dealer = Dealer(Rules(64, 8, drop_last=True), names(8))
    dealer.last_epoch = 0
    while not dealer.epoch:
        shares = {name: dealer.share_of(name, dealer.position) for name in names(8)}
        assert all(len(dealer.plan.batches(x)[0]) == 8 for x in shares.values() if len(x))
        dealer.advance([name for name, share in shares.items() if 5 not in share])
        dealer.resume(dealer.state_dict())  # All are back at once.
    assert dealer.dropped == [5]


def test_workers_that_are_drained_in_order_take_no_sample_with_them():
    dealer = Dealer(Rules(400, 4), names(10))
    dealer.last_epoch = 0
    while not dealer.epoch:
        dealer.advance(names(10)[min(4, max(0, dealer.steps - 8)) :])
    assert not dealer.dropped


@pytest.mark.parametrize("is_batch_bad", [False, True])
def test_a_batch_is_let_go_only_if_it_kills_several_workers(is_batch_bad):
    layout = Layout("ranked", {name: rank for rank, name in enumerate(names(4))}, 20, {}, 0)
    lanes, counted = Lanes(layout, 1, False), set()
    while not lanes.epoch:
        assert lanes.steps < 100
        notes = {}
        for task in lanes.plan:
            is_bad = (task.lane, task.next) == ("w1", 3) if is_batch_bad else task.worker == "w1"
            if is_bad and (is_batch_bad or lanes.steps < 12):
                notes[task.worker] = RESTARTED
            else:
                counted |= {(task.lane, task.next)} if task.next < 20 else set()
                notes[task.worker] = LAST * (task.next + task.stride >= 20)
        lanes.advance(notes, {*names(4)} - notes.keys(), notes)
    assert (len(counted), lanes.lost) == (80 - is_batch_bad, is_batch_bad)


def test_a_batch_is_not_blamed_for_restarts_from_before_it_was_given_to_those_workers():
    lanes = Lanes(Layout("whole", {"w0": 0}, 1, {}, 0), 1, False)
    lanes.advance([], names(5)[1:], {})
    unannounced = {*names(5)[1:]}
    while not lanes.plan[0].next:
        notes = {task.worker: RESTARTED for task in lanes.plan if task.worker in unannounced}
        unannounced -= notes.keys()
        members = [task.worker for task in lanes.plan]
        lanes.advance(members, {*names(5)[1:]}.difference(members), notes)
    assert lanes.lost == 0


def test_a_lane_that_is_longer_than_all_others_is_read_to_its_end():
    lanes = Lanes(Layout("stream", dict.fromkeys(names(9), 0), None, {}, 0), 1, False)
    while not lanes.epoch:
        ends = {task.worker: task.next == (59 if task.lane == "w0" else 9) for task in lanes.plan}
        lanes.advance(ends, {*names(9)} - ends.keys(), {n: LAST * end for n, end in ends.items()})
    assert (lanes.steps, lanes.lost) == (60, 0)


class Stream(IterableDataset):
    def __init__(self, samples):
        self.samples = samples

    def __iter__(self):
        return iter(self.samples)


class Shuffled(Stream):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return iter(random.Random(self.epoch).sample(self.samples, len(self.samples)))


def resumed_at_8(start, stream):
    with start(1) as (model,):
        loader, seen = Loader(model, DataLoader(stream, 4)), []
        loader.resume_at(8)
        for batch in loader:
            train(model, batch)
            seen += batch.tolist()
    return seen, loader.lost


def test_a_stream_that_would_only_repeat_itself_resumes_at_its_place(start):
    assert resumed_at_8(start, Stream(range(48))) == ([*range(32, 48)], 0)


def test_a_stream_that_begins_again_counts_what_it_owed_as_lost(start):
    (stream := Shuffled(range(48))).may_begin_again = True
    _, lost = resumed_at_8(start, stream)
    assert lost >= 4


def test_a_shuffled_stream_that_resumes_in_its_first_epoch_ends_when_it_would_have(start):
    seen, _ = resumed_at_8(start, Shuffled(range(48)))
    assert len(seen) == 16


def test_a_shuffled_stream_resumes_with_the_samples_that_it_owed(start):
    assert resumed_at_8(start, Shuffled(range(48))) == ([*Shuffled(range(48))][32:], 0)


def test_a_stream_begins_again_if_its_worker_keeps_dying_on_the_way_to_its_place():
    lanes, anew = Lanes(Layout("stream", {"w0": 0}, None, {}, 0), 1, False), []
    lanes.advance(["w0"], [], {})
    for _ in range(4):
        lanes.advance(["w0"], [], {"w0": RESTARTED})
        (reader := Reader(DataLoader(Shuffled(range(48))), 1)).look(lanes, lanes.plan[0], 1)
        anew.append(reader.is_anew)
    assert anew == [False, False, False, True]


class Unrepeatable(Stream):
    def __iter__(self):
        self.samples = [*self.samples][::-1]
        return iter(self.samples)


def test_a_stream_that_never_has_the_same_order_ends_in_time_and_counts_the_rest_as_lost(start):
    seen, lost = resumed_at_8(start, Unrepeatable(range(48)))
    assert (len(seen), lost) == (16, 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing says what it had given")
def test_a_stream_that_never_has_the_same_order_resumes_with_the_samples_that_it_owed(start):
    (stream := Unrepeatable(range(48))).samples = [*range(48)][::-1]  # Its first run began at 0.
    assert sorted(resumed_at_8(start, stream)[0]) == [*range(32, 48)]


def test_a_stream_that_resumes_with_other_batches_counts_the_rest_as_lost(start):
    def run(batch_size, state=None):
        with start(1) as (model,):
            loader = Loader(model, DataLoader(Shuffled(range(12)), batch_size))
            if state:
                loader.load_state_dict(state)
            return [train(model, batch) or loader.state_dict() for batch in loader], loader.lost

    state = run(2)[0][1]
    assert [run(batch_size, state)[1] for batch_size in (2, 3)] == [0, 3]


@pytest.mark.parametrize("takes_all_first", [False, True])
def test_a_last_step_that_is_short_of_batches_counts_each_once(start, takes_all_first):
    with start(1) as (model,):
        batches = iter(Loader(model, DataLoader(Stream(range(5))), accumulation=3))
        for _ in range(2):
            step = (next(batches) for _ in range(3))
            for index, batch in enumerate([*step] if takes_all_first else step):
                model.require_backward_grad_sync = index == 2
                model(batch).backward()
            optimizer_of(model).step()
            optimizer_of(model).zero_grad()
        assert model.module.weight[:5].tolist() == [-1] * 5


def test_a_worker_that_only_says_that_it_has_restarted_is_no_member(job, start):
    def run(rank):
        model, sampler = models[rank], DistributedSampler(range(8), 2, rank, drop_last=True)
        loader, metric = Loader(model, DataLoader(range(8), sampler=sampler)), []
        loader._is_unannounced = rank == 1
        for batch in loader:
            train(model, batch)
            metric += batch.tolist() * (model.ring.name in model.last_step.members)
        return [metric]

    with start(2) as models:
        assert joined(job.each(range(2), run)) == [[*range(8)]]


SCHEDULES = [
    lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, 8),
    lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.1, 8),
]


@pytest.mark.parametrize("loop", ["epochs", "range"])
@pytest.mark.parametrize("make", SCHEDULES, ids=["cosine", "one cycle"])
def test_a_rate_is_held_in_added_steps_in_any_loop_and_after_a_resume(start, make, loop):
    def run(saved=None):
        with start(1) as (model,):
            loader, optimizer = Loader(model, DataLoader(range(4))), optimizer_of(model)
            parts, rates, checkpoints = [optimizer, make(optimizer), loader], [], []
            for part, state in zip(parts, saved or (), strict=False):
                part.load_state_dict(state)
            for _ in loader.epochs(2) if loop == "epochs" else range(loader.epoch, 2):
                for batch in loader:
                    rates.append(optimizer.param_groups[0]["lr"])
                    model._is_idle = model.step in (0, 2, 4)
                    train(model, batch)
                    parts[1].step()
                    checkpoints.append(copy.deepcopy([part.state_dict() for part in parts]))
        return rates, checkpoints

    rates, checkpoints = run()
    assert rates[8:] == [min(rates)] * 3
    for done in (7, 8, 9):
        assert run(checkpoints[done - 1])[0] == rates[done:]


def test_an_overflow_in_an_epochs_last_step_adds_no_step_to_a_schedule(start):
    with start(1) as (model,):
        loader = Loader(model, DataLoader(range(4), sampler=[0, 1, 2, 3]))
        scheduler = SCHEDULES[1](optimizer := optimizer_of(model))
        for _ in loader.epochs(2):
            for batch in loader:
                with suppress(BadInput):
                    (model(batch) * (torch.inf if model.step == 3 else 1)).backward()
                optimizer.step()
                optimizer.zero_grad()
                scheduler.step()
        assert model.step == 8


class Wrapper:
    def __init__(self, inner):
        self.sampler, self.rank, self.num_replicas = inner, inner.rank, inner.num_replicas

    def __iter__(self):
        return iter(random.sample([*self.sampler], len(self.sampler)))


@pytest.mark.parametrize("kind", ["plain", "batched", "wrapped"])
def test_a_validation_reads_the_share_of_a_worker_that_is_lost_in_it(job, start, kind):
    def run(rank):
        sampler, read = DistributedSampler(range(24), 3, rank, shuffle=False), []
        order = {"sampler": Wrapper(sampler) if kind == "wrapped" else sampler}
        if kind == "batched":
            order = {"batch_sampler": BatchSampler(sampler, 2, drop_last=False)}
        validation = EvalLoader(models[rank], DataLoader(range(24), **order))
        train(models[rank], torch.tensor([0]))
        for batch in validation:
            if rank == 2:
                vanish(models[rank])
                return [[]]
            read += batch.tolist()
        return [read]

    with start(3, min_workers=2) as models:
        assert joined(job.each(range(3), run)) == [[*range(24)]]


def test_a_worker_that_misses_a_call_of_a_validation_adds_nothing_to_its_sum(job, start):
    def run(rank):
        model, sampler = models[rank], DistributedSampler(range(24), 3, rank)
        validation, count = EvalLoader(model, DataLoader(range(24), sampler=sampler)), 0
        train(model, torch.tensor([0]))
        for batch in validation:
            count += len(batch)
            if rank == 2 and count == 1:
                miss_one_call(model.collectives)
        return int(model.collectives.sum(count))

    def miss_one_call(collectives):
        def missed(*args, **kwargs):
            del collectives.gather_objects
            collectives.only_listen()
            answer = collectives.gather_objects(*args, **kwargs)
            collectives._place = replace(collectives._place, listens=False)
            return answer

        collectives.gather_objects = missed

    with start(3) as models:
        assert job.each(range(3), run) == [24] * 3


def test_a_validation_is_whole_if_a_worker_is_lost_between_its_loop_and_its_sum(job, start):
    def run(rank):
        model, sampler = models[rank], DistributedSampler(range(24), 3, rank)
        validation = EvalLoader(model, DataLoader(range(24), sampler=sampler))
        train(model, torch.tensor([0]))
        count = sum(map(len, validation))
        if rank == 2:
            return vanish(model)
        with pytest.raises(WorkerMissing, match="validate again"):
            model.collectives.sum(count)
        return int(model.collectives.sum(sum(map(len, validation))))

    with start(3, min_workers=2) as models:
        assert job.each(range(3), run) == [24, 24, None]


@pytest.mark.xfail(strict=True, reason="the script cannot be kept from counting a spare batch")
def test_a_scripts_own_sum_over_its_batches_has_each_sample_once(job, start):
    def run(rank):
        count = 0
        for batch in Loader(models[rank], DataLoader(range(5), 1)):
            train(models[rank], batch)
            count += len(batch)
        return int(models[rank].collectives.sum(count))

    with start(2) as models:
        assert job.each(range(2), run) == [5, 5]


@pytest.mark.xfail(strict=True, reason="a script weighs its micro-batches alike, as under DDP")
def test_the_micro_batches_of_a_step_are_of_one_size():
    dealer = Dealer(Rules(7, 4, accumulation=2), names(1))
    assert len({*map(len, dealer.plan.batches(dealer.share_of("w0", 0)))}) == 1


def test_a_sequential_sampler_over_a_part_leaves_the_rest_held_out(job, start):
    def run(model):
        plain = DataLoader(range(20), 2, sampler=SequentialSampler(range(16)))
        return counted_in_each(model, Loader(model, plain), 1)

    with start(2) as models:
        assert joined(job.each(models, run)) == [[*range(16)]]
