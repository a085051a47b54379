"""Under a framework, a loader that the script has split or shuffled itself has each sample once."""

import random
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from accelerate.data_loader import BatchSamplerShard
from lightning.fabric.utilities.distributed import DistributedSamplerWrapper
from ringsum.torch import Unsupported
from ringsum.torch.lanes import Lanes
from ringsum.torch.reading import Reader
from test_lost_writers import check
from torch.utils.data import BatchSampler, DataLoader, SubsetRandomSampler


@pytest.mark.parametrize(
    "case",
    [
        "trainer_evaluates_a_split_loader",
        "trainer_trains_on_without_a_ranks_shard",
        "trainer_evaluates_all_of_a_stream_that_shards_itself",
        "accelerate_shards_one_random_order",
        "lightning_tells_shards_from_copies",
    ],
)
def test_a_job_with_a_loader_of_its_own_has_the_right_outcome(tmp_path, case):
    check("own_loaders.py", tmp_path, case)


SAMPLES = 98


class InPlace:
    def __init__(self, generator=None):
        self.samples, self.generator = [*range(SAMPLES)], generator

    def __len__(self):
        return SAMPLES

    def __iter__(self):
        (self.generator or random).shuffle(self.samples)
        return iter(self.samples)


class Counting(InPlace):
    passes = 0

    def __iter__(self):
        self.passes += 1
        return iter(random.Random(self.passes).sample(self.samples, SAMPLES))


SAMPLERS = {
    "global": lambda: SubsetRandomSampler(range(SAMPLES)),
    "generator": lambda: SubsetRandomSampler(range(SAMPLES), torch.Generator().manual_seed(1)),
    "in place": InPlace,
    "numpy": lambda: InPlace(np.random.default_rng(0)),
}


def reader_of(rank, sampler, cut):
    if cut == "of many":
        wrapper = DistributedSamplerWrapper(sampler, 3, rank, shuffle=False)
        return Reader(DataLoader(range(100 * SAMPLES), 8, sampler=wrapper), 1)
    if cut == "accelerate":
        shard = BatchSamplerShard(BatchSampler(sampler, 8, False), 3, rank)
        return Reader(DataLoader(range(SAMPLES), batch_sampler=shard), 1)
    wrapper = DistributedSamplerWrapper(sampler, 3, rank, shuffle=False)
    return Reader(DataLoader(range(SAMPLES), 8, sampler=wrapper), 1)


def agreed(make, cut):
    """Three workers' calls so far, and what makes one of them. It is run until all have spoken."""
    calls = []

    def agree(rank, is_restart=False):
        answers = iter(range(9))

        def gather_bytes(own, _):
            if (at := next(answers)) == len(calls):
                calls.append({})
            calls[at].setdefault(f"w{rank}", own)
            if len(calls[at]) < 3:
                raise BlockingIOError
            return calls[at]

        set_up = SimpleNamespace(is_complete=is_restart, ring=None)
        collectives = SimpleNamespace(name=f"w{rank}", _set_up=set_up, gather_bytes=gather_bytes)
        reader = reader_of(rank, make(), cut)
        return reader, reader.agree(collectives, 1, True, may_seed=True)

    for rank in 0, 1, 2, 0, 1, 2:
        try:
            agree(rank)
        except BlockingIOError:
            continue
    return agree


@pytest.mark.parametrize(
    ("kind", "cut"), [*zip(SAMPLERS, ["accelerate", "lightning"] * 2, strict=True)]
)
def test_a_restart_has_the_others_order_of_a_random_sampler(kind, cut):
    agree, epochs = agreed(SAMPLERS[kind], cut), []
    for epoch in range(2):
        epochs.append(samples := [])
        for rank in range(3):
            torch.rand(1), random.random()  # Each process's generators are elsewhere.
            reader, layout = agree(rank, is_restart=True)
            lanes = Lanes(layout, 1, False)
            lanes.epoch, task = epoch, lanes.task_of(f"w{rank}")
            count, _ = reader.look(lanes, task, SAMPLES)
            samples += [x for index in range(count) for x in reader.take(index)[0]]
        assert {*samples} == {*range(SAMPLES)} and max(Counter(samples).values()) <= 2
    assert epochs[0] != epochs[1]


class Sparse:
    """Each pass has few of many samples, by a generator that a restart begins again."""

    def __init__(self):
        self.generator = random.Random(0)

    def __len__(self):
        return SAMPLES

    def __iter__(self):
        return iter(self.generator.sample(range(100 * SAMPLES), SAMPLES))


def test_a_restart_does_not_repeat_the_first_pass_of_a_sampler_that_draws_few_of_many():
    agree, passes = agreed(Sparse, "of many"), []
    for epoch in range(2):
        reader, layout = agree(0, is_restart=True)
        lanes = Lanes(layout, 1, False)
        lanes.epoch = epoch
        reader.look(lanes, lanes.task_of("w0"), 1)
        passes.append(reader.take(0)[0])
    assert passes[0] != passes[1]


def test_a_sampler_that_goes_by_a_hidden_count_is_refused():
    with pytest.raises(Unsupported, match="out of step"):
        agreed(Counting, "accelerate")


class Rotating(InPlace):
    """Each pass has the first 90 samples, and the next two of the rest."""

    def __init__(self, cursors):
        self.cursors = cursors

    def __len__(self):
        return 92

    def __iter__(self):
        self.cursors[0] = at = (self.cursors[0] + 2) % 8
        return iter(random.sample([*range(90), 90 + at, 91 + at], 92))


@pytest.mark.parametrize("cut", ["accelerate", "lightning"])
def test_a_sampler_that_goes_by_a_count_and_a_generator_is_refused(cut):
    with pytest.raises(Unsupported, match="out of step"):
        agreed(lambda: Rotating({0: 0}), cut)


def test_a_sampler_with_a_cursor_in_a_list_is_refused():
    with pytest.raises(Unsupported, match="out of step"):
        agreed(lambda: Rotating([0]), "accelerate")


@pytest.mark.parametrize("start", [float, torch.tensor])
def test_a_sampler_with_a_cursor_that_is_no_plain_integer_is_refused(start):
    class Moving(Rotating):
        def __iter__(self):
            self.cursors = (self.cursors + 2) % 8
            at = 90 + int(self.cursors)
            return iter(random.sample([*range(90), at, at + 1], 92))

    with pytest.raises(Unsupported, match="out of step"):
        agreed(lambda: Moving(start(0)), "accelerate")
