"""The ledger alone: what each seat is dealt by cost, and under `batches_per_step` or a deadline."""

import random
from collections import Counter
from copy import deepcopy
from itertools import count

import numpy as np
import pytest
from ringsum.job import Batches, JobError, Stream
from test_job_ledger import LENGTHS, Table, data_of

SECONDS = np.random.default_rng(0).gamma(4, 3, 60_000).clip(0.3, 40)


def crew_of(workers):
    return [f"w{rank}" for rank in range(workers)]


def speech(items=None, **options):
    return Batches.by_duration(range(len(SECONDS[:items])), SECONDS[:items], 200.0, **options)


def attention(items, longest, total):
    return items * longest * (10 + longest)


def goodput(table, crew, cost=attention, steps=8, durations=SECONDS):
    def seconds(batch):
        own = durations[table.catalogue.unit(batch)]
        return cost(len(own), own.max(), own.sum())

    table.play(crew, crew)
    times = []
    for _ in range(steps):
        table.play(crew, crew)
        times.append([sum(map(seconds, table.members[name])) for name in crew])
    return np.mean(times) / np.max(times, axis=1).mean()


def in_fours(_, __):
    return np.random.default_rng(1).permutation(len(SECONDS)).reshape(-1, 4).tolist()


@pytest.mark.parametrize("way", [{"draws": 4}, {"per_step": 256}, {"per_step": 275}])
@pytest.mark.parametrize("size", ["buckets", 4, in_fours])
def test_workers_get_steps_of_like_cost(size, way):
    places = range(len(SECONDS))
    data = speech() if size == "buckets" else Batches(places, size, durations=SECONDS)
    assert goodput(Table(data, **way), crew_of(64)) > 0.87
    assert goodput(Table(Batches(places, 4), **way), crew_of(64)) < 0.75


def test_four_batches_of_bucketed_speech_keep_64_workers_busy_whatever_attention_costs():
    for part in 0, 0.05, 0.2:
        table = Table(speech(), 4)
        assert goodput(table, crew_of(64), lambda n, it, _, a=part: n * it * (1 + a * it)) > 0.95


def test_the_costliest_batches_meet_the_cheapest_among_a_thousand_workers():
    def cost(items, longest, _):
        return items * longest * (16 + longest)

    seconds = np.random.default_rng(0).gamma(4, 3, 400_000).clip(0.3, 40)
    data = Batches.by_duration(range(len(seconds)), seconds, 200.0, cost=cost)
    assert goodput(Table(data, 4), crew_of(1000), cost, 4, seconds) > 0.98


def test_a_cost_that_the_script_gives_is_the_one_that_is_levelled():
    def packed(items, longest, total):
        return total

    def table(**options):
        return Table(Batches(range(len(SECONDS)), 4, durations=SECONDS, **options), 4)

    crew = crew_of(64)
    assert goodput(table(), crew, packed) < 0.95 < 0.98 < goodput(table(cost=packed), crew, packed)


@pytest.mark.parametrize("way", [{"draws": 3}, {"per_step": 15}])
def test_a_step_by_cost_has_the_next_batches_of_its_epoch(way):
    table, crew = Table(speech(2000), **way), crew_of(5)
    steps = [sorted(batch.unit for batch in table.play(crew, crew)) for _ in range(8)][1:]
    assert steps == [[*range(15 * step, 15 * step + 15)] for step in range(7)]


@pytest.mark.parametrize("turns", [1, 2])
@pytest.mark.parametrize("kind", ["durations", "batches", "stream", "mix"])
def test_each_batch_counts_once_whoever_is_late_or_leaves_and_however_the_job_resumes(kind, turns):
    def new_table():
        ways = [{"draws": dice.randint(1, 4)}, {"has_deadline": True}]
        ways += [{"per_step": dice.choice([1, 7, 64])}, {"per_step": lambda step: 1 + step % 9}]
        data = speech(600, buckets=4) if kind == "durations" else data_of(kind, dice.randrange(3))
        return Table(data, turns=turns, **dice.choice(ways))

    def seconds(*_):
        return dice.expovariate(1)

    def takes(_, most):
        return dice.randint(min(1, most), most) if dice.random() < 0.3 else most

    for seed in range(12):
        dice, names, counted = random.Random(seed), map("w{}".format, count()), Counter()
        crew, table = [next(names) for _ in range(dice.choice([1, 3, 8, 50]))], new_table()
        while table.ledger.epoch < 3:
            assert table.step < 5000
            if dice.random() < 0.15:
                crew = [name for name in crew if dice.random() < 0.8] + [next(names)]
            if dice.random() < 0.03:
                old, table = table, new_table()
                table.step, table.turn = old.step, old.turn
                table.ledger.load_state_dict(deepcopy(old.ledger.state_dict()))
                table.ledger.quotas.load_state_dict(deepcopy(old.ledger.quotas.state_dict()))
                table.ledger.resume(has_new_data=False)
            turn, present = table.turn, [name for name in crew if dice.random() < 0.8]
            for batch in table.play(crew, present, takes, seconds):
                assert counted[batch] == turn, "each turn has a batch once, and in order"
                counted[batch] += 1
        each_epoch = {"stream": sum(LENGTHS), "mix": sum(LENGTHS) + 6}
        whole = Counter(batch.epoch for batch, times in counted.items() if times == turns)
        expected = each_epoch.get(kind) or table.catalogue.count(0, 0)
        assert [whole[epoch] for epoch in range(3)] == [expected] * 3


def long_data(kind):
    return speech(9000) if kind == "batches" else Stream([20] * 90, range, key=int)


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_the_mean_step_stays_through_deaths_absences_growth_and_epochs(kind):
    table, dice, sizes = Table(long_data(kind), epochs=None, per_step=48), random.Random(0), []
    table.play(crew_of(16), crew_of(16))
    for workers in 16, 10, 3, 29:
        for _ in range(40):
            crew = crew_of(workers)
            sizes.append(len(table.play(crew, [name for name in crew if dice.random() < 0.97])))
    assert table.ledger.epoch > 2 and max(sizes) <= 72
    assert sum(sizes) + table.ledger.quotas.owed == 48 * len(sizes)


def test_a_function_of_the_step_gives_each_steps_size():
    table, crew = Table(speech(), per_step=lambda step: 3 * step + 1), crew_of(7)
    sizes = [len(table.play(crew, crew)) for _ in range(20)]
    assert sizes[1:] == [3 * step + 1 for step in range(1, 20)]


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_a_faster_worker_takes_more_of_a_step(kind):
    data = Batches(range(9000), 1) if kind == "batches" else long_data(kind)
    table, crew, paces = Table(data, per_step=45), crew_of(5), {"w0": 2.0, "w4": 2 / 3}
    for _ in range(25):
        table.play(crew, crew, seconds=lambda name: paces.get(name, 1.0))
    sizes = [len(table.members[name]) for name in crew]
    assert sum(sizes) == 45 and sizes == pytest.approx([4.5, 9, 9, 9, 13.5], abs=1)


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_with_fewer_batches_than_workers_each_has_its_turn(kind):
    table, crew, members = Table(long_data(kind), per_step=3), crew_of(12), Counter()
    for _ in range(40):
        table.play(crew, crew, seconds=lambda name: 1 + int(name[1:]) / 6)
        members.update([*table.members])
    assert members.keys() == {*crew}


def test_a_queue_grows_until_the_deadline_and_not_its_length_ends_a_step():
    table, crew = Table(Batches(range(10**5), 1), has_deadline=True), crew_of(3)
    sizes = [len(table.play(crew, crew, lambda _, most: min(most, 100))) for _ in range(12)]
    assert sizes[-3:] == [300] * 3 and table.ledger.quotas.draws == 150


@pytest.mark.parametrize(
    ("options", "advice"),
    [
        ({"durations": [1.0]}, "one duration for each"),
        ({"durations": [1.0, 0.0]}, "above 0"),
        ({"durations": [1.0, float("nan")]}, "above 0"),
        ({"cost": attention}, "needs durations="),
        ({"durations": [1, 2], "cost": lambda *_: -1}, "above 0 for each batch"),
        ({"durations": [1, 2], "cost": len}, "cost="),
    ],
)
def test_durations_or_a_cost_that_say_nothing_are_refused(options, advice):
    with pytest.raises(JobError, match=advice):
        Batches(range(2), 1, **options)
