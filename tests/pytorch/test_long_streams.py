"""A stream that takes hours to read up to its place holds up no other worker."""

import itertools
import random
import sqlite3
import threading
from collections.abc import Mapping

import pytest
import test_right_data
import torch
from ringsum.torch import Loader
from ringsum.torch.lanes import ANEW, MARKS, Lanes, Layout
from ringsum.torch.passing import Passing
from ringsum.torch.reading import Reader
from test_right_data import Stream, names, train
from torch.utils.data import DataLoader, IterableDataset

start = test_right_data.start
PLACE = 40


class Slow(IterableDataset):
    """The way to its place takes 20 s, unless it is hurried."""

    def __init__(self):
        self.hurry, self.is_there = threading.Event(), False

    def __iter__(self):
        for sample in itertools.count():
            self.hurry.wait(0.5)
            self.is_there = sample >= PLACE - 1
            yield torch.tensor(sample % 200)


@pytest.mark.parametrize("how", ["restarted", "resumed"])
def test_the_others_sums_go_on_while_a_worker_reads_up_to_its_place(job, start, how):
    def run(rank):
        loader, counted = Loader(model := models[rank], DataLoader(streams[rank])), []
        loader.resume_at(PLACE)
        if rank == 2 and how == "restarted":
            loader._joined_late, model.ring._step_timeout = True, 0.1
        elif rank == 2:
            is_behind = model._is_behind
            model._is_behind = lambda: is_behind() or (is_skipped and is_skipped.pop())
        for batch in loader:
            train(model, batch)
            counted += batch.tolist() * len(loader.counted)
            if rank == 2 and model.step >= 3 and not streams[2].hurry.is_set():
                was_there.append(streams[2].is_there)
                streams[2].hurry.set()
            if model.collectives.sum(len(counted) >= 3) == 3:
                return counted[:3], loader.lost

    streams, was_there, is_skipped = [Slow() for _ in range(3)], [], [True, False]
    for stream in streams[:2]:
        stream.hurry.set()
    with start(3, min_workers=2) as models:
        assert job.each(range(3), run) == [([PLACE, PLACE + 1, PLACE + 2], 0)] * 3
    assert was_there == [False]


def test_a_worker_that_is_long_before_most_at_its_place_waits_for_them(job, start):
    def run(rank):
        loader = Loader(models[rank], DataLoader(streams[rank]))
        loader.resume_at(1000)
        try:
            train(models[rank], next(batches := iter(loader)))
            batches.close()
        finally:
            for stream in streams:
                stream.hurry.set()

    (streams := [Slow() for _ in range(3)])[0].hurry.set()
    with start(3, min_workers=2, step_timeout=0.5, quorum_timeout=0.1) as models:
        if error := job.errors(range(3), run)[0]:
            raise error


def test_an_error_on_the_way_to_a_streams_place_reaches_the_script():
    passing = Passing(1 / left for left in (2, 1, 0))
    assert not passing.wait(is_late=lambda: True)
    with pytest.raises(ZeroDivisionError):
        passing.wait()


def test_the_way_to_an_endless_streams_place_can_be_left():
    passing = Passing(itertools.count())
    assert not passing.wait(is_late=lambda: True)
    assert not passing.wait(0)
    passing.stop()
    assert not passing._thread.is_alive()


def test_a_stream_that_draws_its_seed_once_in_each_process_counts_its_repeats_as_lost(start):
    def run(seed, state=None):
        with start(1) as (model,):
            loader = Loader(model, DataLoader(Stream(random.Random(seed).sample(range(8), 8))))
            if state:
                loader.load_state_dict(state)
            steps = [train(model, batch) or (int(batch), loader.state_dict()) for batch in loader]
        return steps, loader.lost

    before = run(0)[0][:4]
    after, lost = run(1, before[-1][1])
    assert 8 - len({sample for sample, _ in before + after}) <= lost


class Drawn(IterableDataset):
    """It seeds a generator that the script may draw from too, as dropout does."""

    def __init__(self, dice):
        self.dice = dice

    def __iter__(self):
        self.dice.seed(0)
        left = [*range(16)]
        while left:
            yield left.pop(self.dice.randrange(len(left)))


@pytest.mark.parametrize("draws", [0, 5])
def test_a_stream_that_shares_its_generator_with_the_script_counts_its_repeats(start, draws):
    def run(state=None):
        with start(1) as (model,):
            loader, steps = Loader(model, DataLoader(Drawn(dice := random.Random()))), []
            if state:
                loader.load_state_dict(state)
            for batch in loader:
                train(model, batch)
                dice.randbytes(4 * draws)
                steps.append((int(batch), loader.state_dict()))
        return steps, loader.lost

    before = run()[0][:8]
    after, lost = run(before[-1][1])
    missed = 16 - len({sample for sample, _ in before + after})
    assert 0 < missed <= lost if draws else missed == lost == 0


@pytest.mark.parametrize("workers", [1, 88, 89, 256, 1000])
def test_every_worker_has_its_turn_to_mark_a_batch_and_spoils_no_note(workers):
    ranks = {name: rank for rank, name in enumerate(names(workers))}
    lanes = Lanes(Layout("stream", ranks, None, {}, 0), 1, False)
    while not all(task.mark for task in lanes.plan):
        marks = {name: MARKS - ranks[name] for name in lanes.markers}
        sums = sum(lanes.write(name, ANEW, marks.get(name, 0)) for name in ranks)
        assert lanes.read(sums) == dict.fromkeys(ranks, ANEW)
        lanes.keep_marks(sums)
        lanes.advance(ranks, [], {})
        assert lanes.steps <= 84
    assert [task.mark for task in lanes.plan] == [MARKS - rank for rank in range(workers)]


def test_a_stream_that_is_bound_to_its_thread_is_read_up_to_its_place():
    class Rows(IterableDataset):
        def __iter__(self):
            rows = sqlite3.connect(":memory:", check_same_thread=True)
            return (rows.execute("select ?", [at]).fetchone()[0] for at in range(8))

    (lanes := Lanes(Layout("stream", {"w0": 0}, None, {}, 0), 1, False)).skip(4)
    reader = Reader(DataLoader(Rows()), 1)
    reader.read_towards(lanes, lanes.plan[0], 0, is_late=lambda: True)
    reader.look(lanes, lanes.plan[0], 1)
    assert reader.take(0)[1] == 4


def test_a_stream_that_is_bound_to_the_scripts_thread_is_read_between_steps(monkeypatch):
    class Rows(IterableDataset):
        def __iter__(self):
            return (rows.execute("select ?", [at]).fetchone()[0] for at in range(8))

    rows = sqlite3.connect(":memory:", check_same_thread=True)
    monkeypatch.setattr("ringsum.torch.passing._LONGEST_TURN_SECONDS", -1)
    (lanes := Lanes(Layout("stream", {"w0": 0}, None, {}, 0), 1, False)).skip(4)
    reader = Reader(DataLoader(Rows()), 1)
    reader.read_towards(lanes, lanes.plan[0], 0, is_late=lambda: True)
    reader._passing._thread.join()
    turns = [reader.read_towards(lanes, lanes.plan[0], 0, bool) for _ in range(5)]
    assert turns == [False] * 4 + [True]
    reader.look(lanes, lanes.plan[0], 1)
    assert reader.take(0)[1] == 4 and not reader.is_anew


def test_an_error_is_not_taken_for_the_end_of_a_stream_that_cannot_be_opened_again():
    once = (1 / left for left in (2, 1, 0))
    passing = Passing(once, again=lambda: once)
    assert not passing.wait(is_late=lambda: True)
    with pytest.raises(ZeroDivisionError):
        passing.wait()


class Closed(Mapping):
    """As `np.load` gives, once its file is closed."""

    __len__ = __iter__ = __getitem__ = lambda *_: None.open()


@pytest.mark.parametrize(
    "more",
    [
        lambda life: dict([("audio", 1), ("text", 2)][:: 1 - 2 * life]),
        lambda life: Closed(),
    ],
    ids=["keys from a set", "lazy"],
)
def test_a_stream_resumes_with_nothing_lost_whatever_its_batches_hold(start, more):
    def run(life, state=None):
        with start(1) as (model,):
            loader = Loader(model, [(torch.tensor([at]), more(life)) for at in range(4)])
            if state:
                loader.load_state_dict(state)
            return [train(model, batch) or loader.state_dict() for batch, _ in loader], loader.lost

    states, lost = run(1, run(0)[0][1])
    assert (len(states), lost) == (2, 0)
