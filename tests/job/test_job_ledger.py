"""The ledger alone, under far more faults than real processes have time for."""

import random
import time
from collections import Counter
from copy import deepcopy
from itertools import count

import numpy as np
import pytest
from ringsum.job import Batches, BatchId, JobError, Stream
from ringsum.job.data import Catalogue
from ringsum.job.ledger import Ledger
from ringsum.job.seeds import Permutation

LENGTHS = [1, 9, 3, 30, 1, 1, 7, 12, 2, 5, 18]


class Table:
    """Plays rounds as a job does. A shard is the number of its batches."""

    def __init__(self, data, draws=2, turns=1, epochs=3, **way):
        self.catalogue = Catalogue(data, 0, "train", is_training=True)
        self.ledger = Ledger(self.catalogue, draws, turns, epochs, **way)
        self.turns, self.step, self.turn = turns, 0, 0

    def play(self, crew, present, takes=lambda name, most: most, seconds=lambda name: 0.0):
        """Returns the batches that the workers drew, once the ledger has derived the same."""
        ledger, catalogue = self.ledger, self.catalogue

        def is_last(batch):
            return batch.position + 1 == catalogue.unit(batch)

        taken = {name: takes(name, ledger.quota(name)) for name in present}
        draws = {name: ledger.draw(name, self.turn, is_last, taken[name]) for name in present}
        draws = {name: each for name, each in draws.items() if each[0]}
        self.members = {name: due for name, (due, _) in draws.items()}
        ended = np.zeros((len(draws), max(taken.values(), default=0)), bool)
        for row, (_, each) in zip(ended, draws.values(), strict=True):
            row[: len(each)] = each
        played = ledger.seats_of(draws), np.array([*map(taken.get, draws)], int)
        if not self.turn:
            ledger.quotas.time(ledger.hands, *played, np.array([*map(seconds, draws)], float))
        counted = ledger.count(*played, ended, self.turn)
        if not self.turn:
            ledger.quotas.hear(self.step, counted, ledger.flags_of(present))
        derived = sorted((ledger.seats[seat], BatchId(*batch)) for seat, *batch in counted.tolist())
        assert derived == sorted((k, b) for k, (due, _) in draws.items() for b in due)
        ledger.seat(crew, present, [*taken.values()])
        self.step, self.turn = divmod(self.step * self.turns + self.turn + 1, self.turns)
        ledger.deal(self.step)
        return [batch for _, batch in derived]


def data_of(kind, lanes=0):
    if kind == "batches":
        return Batches(range(len(LENGTHS) * 7), 2)
    stream = Stream(LENGTHS, range, key=int, min_items=0, num_workers=lanes)
    return (
        stream
        if kind == "stream"
        else Stream.mix({stream: 3, Stream([4, 2], range, key=int, min_items=0): 1})
    )


@pytest.mark.parametrize("turns", [1, 2, 3])
@pytest.mark.parametrize("kind", ["batches", "stream", "mix"])
def test_each_batch_counts_once_in_each_turn_whoever_is_late_leaves_or_resumes(kind, turns):
    for seed in range(8):
        dice, names, counted = random.Random(seed), map("w{}".format, count()), Counter()
        crew = [next(names) for _ in range(dice.choice([1, 3, 8, 50]))]
        table = Table(data_of(kind, dice.randrange(4)), dice.randint(1, 4), turns)
        for _ in range(5000):
            if dice.random() < 0.15:
                crew = [n for n in crew if dice.random() < 0.8] + [next(names)]
            if dice.random() < 0.02:
                old, table = (
                    table,
                    Table(data_of(kind, dice.randrange(4)), dice.randint(1, 4), turns),
                )
                table.step, table.turn = old.step, old.turn
                table.ledger.load_state_dict(deepcopy(old.ledger.state_dict()))
                table.ledger.resume(has_new_data=False)
            turn = table.turn
            for batch in table.play(crew, [name for name in crew if dice.random() < 0.8]):
                assert counted[batch] == turn, "each turn has a batch once, and in order"
                counted[batch] += 1
            if table.ledger.epoch >= 3:
                break
        each_epoch = {"batches": 39, "stream": sum(LENGTHS), "mix": sum(LENGTHS) + 6}[kind]
        whole = Counter(batch.epoch for batch, times in counted.items() if times == turns)
        assert [whole[epoch] for epoch in range(3)] == [each_epoch] * 3
        assert kind == "mix" or len(counted) == 3 * each_epoch


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_the_last_batches_do_not_wait_for_a_worker_that_stays_late(kind):
    table = Table(data_of(kind))
    for _ in range(100):
        table.play(["w0", "w1", "w2"], ["w0", "w2"])
    assert table.ledger.epoch == 3


@pytest.mark.parametrize(("workers", "draws"), [(1, 12), (3, 4), (4, 3), (12, 1)])
def test_a_healthy_step_has_the_next_batches_of_its_epoch_at_any_size(workers, draws):
    table, crew = Table(Batches(range(29), 1), draws), [f"w{rank}" for rank in range(workers)]
    steps = [sorted(table.play(crew, crew)) for _ in range(10)][1:]
    spans = range(12), range(12, 24), range(24, 29)
    assert steps == [[(epoch, unit, 0) for unit in span] for epoch in range(3) for span in spans]


@pytest.mark.parametrize("workers", [1, 5, 64])
def test_sources_mixed_80_to_20_give_that_whatever_their_shards_lengths(workers):
    mixed = Stream.mix(
        {
            Stream([1, 2, 3], range, key=int, min_items=0): 80,
            Stream([500] * 40, range, key=int, min_items=0): 20,
        }
    )
    table, crew = Table(mixed, epochs=None), [f"w{rank}" for rank in range(workers)]
    batches = [batch for _ in range(2 + 500 // workers) for batch in table.play(crew, crew)]
    assert np.mean([batch.unit % 2 == 0 for batch in batches]) == pytest.approx(0.8, abs=0.01)


def test_a_rollback_skips_exactly_as_many_batches_as_it_was_asked_to():
    table, crew, rest = Table(data_of("batches"), turns=2, epochs=1), ["a", "b", "c"], []
    table.play(crew, crew)
    table.ledger.to_skip = 17
    table.ledger.skip_indexed()
    while table.ledger.epoch < 1:
        rest += table.play(crew, crew)
    assert len(rest) == 2 * len(set(rest)) == 2 * (39 - 17)


@pytest.mark.parametrize("size", [1, 2, 1000, 65_537, 300_007])
def test_a_shuffle_has_every_item_once_and_keeps_no_neighbours(size):
    order = Permutation(size, 0, 0).between(0, size)
    assert np.array_equal(np.sort(order), np.arange(size))
    if size > 2:
        other = Permutation(size, 0, 1).between(0, size)
        for pair in (order, np.arange(size)), (order[1:], order[:-1]), (order, other):
            assert abs(np.corrcoef(*pair)[0, 1]) < 4 / size**0.5


def test_duration_buckets_hold_every_item_once_within_the_limit_and_pad_little():
    seconds = np.random.default_rng(0).gamma(4, 3, 20_000).clip(0.3, 40)
    data = Batches.by_duration(range(len(seconds)), seconds, 200.0)
    catalogue = Catalogue(data, 0, "train", is_training=True)
    epochs = [
        [catalogue.unit(BatchId(epoch, at, 0)) for at in range(catalogue.count(0, epoch))]
        for epoch in range(2)
    ]
    padded = [seconds[batch].max() * len(batch) for batch in epochs[0]]
    assert sorted(item for batch in epochs[0] for item in batch) == list(range(len(seconds)))
    assert max(padded) <= 200 and sum(padded) < 1.06 * seconds.sum()
    assert len({*map(frozenset, epochs[0])} & {*map(frozenset, epochs[1])}) < 10


@pytest.mark.parametrize("kind", ["batches", "stream", "mix"])
def test_a_worker_that_is_always_late_starves_no_data_though_the_job_has_no_last_epoch(kind):
    table, crew = Table(data_of(kind), epochs=None), ["w0", "w1", "w2"]
    counted = Counter(table.play(crew, crew))
    for _ in range(400):
        counted.update(table.play(crew, crew[1:]))
    assert table.ledger.epoch >= 3 and set(counted.values()) == {1}


def test_an_epoch_of_thirty_million_utterances_starts_within_a_second():
    began, crew = time.process_time(), [f"w{rank}" for rank in range(1000)]
    table = Table(Batches(range(30_000_000), 16), draws=4)
    table.catalogue.fingerprint()
    table.play(crew, [])
    assert len(table.catalogue.unit(table.play(crew, ["w7"])[0])) == 16
    assert time.process_time() - began < 1


@pytest.mark.parametrize(
    ("make", "advice"),
    [
        (lambda: Batches(iter([1]), 2), "use Stream"),
        (lambda: Batches([1], 0), "at least 1"),
        (lambda: Batches.by_duration([1, 2], [3.0, 50.0], 40), "max_duration"),
        (lambda: Stream("shards-{0..9}.tar", iter), "a list of shards"),
        (lambda: Stream.mix({Stream([1], range, key=int, min_items=0): 0}), "above 0"),
        (lambda: Stream([1], range), "key=lambda"),
        (
            lambda: Table(Stream([], range, key=int, min_items=0)).catalogue.fingerprint(),
            "is empty",
        ),
        (lambda: Table([1, 2]), "Give Batches"),
    ],
)
def test_data_that_cannot_be_dealt_is_refused_with_advice(make, advice):
    with pytest.raises(JobError, match=advice):
        make()


def units_of(data, *, is_training=True):
    catalogue = Catalogue(data, 0, "data", is_training=is_training)
    return [[*catalogue.unit(BatchId(0, at, 0))] for at in range(catalogue.count(0, 0))]


def test_an_evaluation_by_duration_keeps_the_datasets_order_and_the_limit():
    seconds = np.random.default_rng(0).gamma(4, 3, 500).clip(0.3, 40)
    batches = units_of(Batches.by_duration(range(500), seconds, 100.0), is_training=False)
    assert [item for batch in batches for item in batch] == [*range(500)]
    assert 90 < max(seconds[batch].max() * len(batch) for batch in batches) <= 100


def test_an_order_may_yield_one_list_that_it_fills_again():
    def order(*_):
        batch = []
        for first in 0, 2:
            batch[:] = first, first + 1
            yield batch

    assert units_of(Batches(range(4), order)) == [[0, 1], [2, 3]]


def test_the_endless_sources_of_a_mix_are_given_different_seeds():
    mixed = Stream.mix({Stream.endless(lambda seed: [seed]): 1 for _ in range(3)})
    catalogue = Catalogue(mixed, 0, "train", is_training=True)
    firsts = (mixed.sources[at % 3].read(catalogue.unit(BatchId(0, at, 0))) for at in range(300))
    assert len({*map(next, firsts)}) == 300


@pytest.mark.parametrize("turns", [(1, 2), (2, 1)])
@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_a_resume_with_another_number_of_losses_has_the_rest_of_the_epoch(kind, turns):
    crew = ["w0", "w1"]
    old, new = (Table(data_of(kind), turns=each, epochs=1) for each in turns)
    before = Counter(batch for _ in range(6) for batch in old.play(crew, crew))
    new.ledger.load_state_dict(deepcopy(old.ledger.state_dict()))
    new.ledger.resume(has_new_data=False)
    after = Counter(batch for _ in range(200) for batch in new.play(crew, crew))
    assert not before & after and {*after.values()} == {turns[1]}
    assert len(before + after) == (39 if kind == "batches" else sum(LENGTHS))
