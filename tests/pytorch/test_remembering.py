"""A sampler whose passes are drawn in a child is refused if it would miss what it forgets."""

import array
import logging
import random
import time
from collections import deque
from itertools import count, cycle
from pathlib import Path
from random import shuffle
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from ringsum.torch import Unsupported, remembering, shards
from ringsum.torch.reading import digest_of
from test_own_loaders import agreed, reader_of
from torch.utils.data import RandomSampler, SubsetRandomSampler, WeightedRandomSampler

PASSES, ROWS = 0, [*range(96)]


class Sampler:
    """`draw` makes a pass of 64 samples of 96."""

    passes = 0

    def __init__(self, draw, **state):
        vars(self).update(state, draw=draw)

    def __len__(self):
        return 64

    def __iter__(self):
        return iter([int(x) for x in self.draw(self)[:64]])


def third(turn):
    """Half of the data, and a third of the rest."""
    return random.sample([*range(48), *range(at := 48 + int(turn) % 3 * 16, at + 16)], 64)


def by_a_global(_):
    global PASSES
    PASSES += 1
    return third(PASSES // 1000)


def by_its_class(own):
    type(own).passes += 1
    return third(own.passes // 1000)


def by_a_closure(turns):
    return Sampler(lambda _: third(next(turns) // 1000))


def by_a_helper(own):
    own.helper.share += 1e-4
    return third(own.helper.share)


def by_rotating(own):
    own.rest.rotate(16)
    return random.sample([*range(48), *[*own.rest][:16]], 64)


def from_a_pool(own):
    own.pool = own.pool or [*range(48, 96)]
    shuffle(own.pool)
    return random.sample([*range(48), *(own.pool.pop() for _ in range(16))], 64)


def by_visits(own):
    own.visits[chosen := third(own.visits[48:].reshape(3, 16).sum(1).argmin())] += 1
    return chosen


def warming_up(own):
    is_first, own.is_first = own.is_first, False
    return third(0 if is_first else random.randrange(3))


def shuffling_for_the_next(own):
    chosen = random.sample(own.rows[:64], 64)
    shuffle(own.rows)
    return chosen


def shuffling_and_jumping(own):
    shuffle(own.rows)
    own.at[0] += random.randint(1, 9)
    return own.rows[:48] + third(own.at[0])


KEEPING = {
    "global": lambda: Sampler(by_a_global),
    "class": lambda: Sampler(by_its_class),
    "closure": lambda: by_a_closure(count()),
    "helper": lambda: Sampler(by_a_helper, helper=SimpleNamespace(share=0.0)),
    "cycle": lambda: Sampler(lambda own: third(next(own.turns)), turns=cycle(range(3))),
    "generator": lambda: Sampler(lambda own: third(next(own.at)), at=(x // 2 for x in count())),
    "rotation": lambda: Sampler(by_rotating, rest=deque(range(48, 96))),
    "pool": lambda: Sampler(from_a_pool, pool=[]),
    "visits": lambda: Sampler(by_visits, visits=np.zeros(96)),
    "flag": lambda: Sampler(warming_up, is_first=True),
    "late shuffle": lambda: Sampler(shuffling_for_the_next, rows=[*range(96)]),
    "shuffle and cursor": lambda: Sampler(shuffling_and_jumping, rows=[*range(96)], at=[0]),
}


def in_place(own):
    (np.random.shuffle if isinstance(own.rows, np.ndarray) else shuffle)(own.rows)
    own.last, own.at = [*own.rows[:64]], 64
    return own.last


def reindexing(own):
    own.rows = own.rows[torch.randperm(96)]
    return own.rows


def in_buckets(own):
    shuffle(own.buckets)
    for bucket in own.buckets:
        shuffle(bucket.rows)
    return [x for bucket in own.buckets for x in bucket.rows]


def by_class(own):
    own.classes = {name: own.dice.permutation(rows) for name, rows in own.classes.items()}
    return np.stack([*own.classes.values()]).T.ravel()


def in_a_global(_):
    shuffle(ROWS)
    return ROWS


def timed(own):
    own.began, own.rows = time.monotonic(), own.rows or [*range(96)]
    logging.getLogger("sampler").info("a pass")
    return random.sample(own.rows, 64)


def with_two_halves(own):
    shuffle(own.halves)
    return [x for half in own.halves for x in random.sample(half, 32)]


ORDINARY = {
    "random": lambda: RandomSampler(range(96), num_samples=64),
    "subset": lambda: SubsetRandomSampler(torch.arange(96), torch.Generator()),
    "weighted": lambda: WeightedRandomSampler([1.0] * 96, 64, replacement=False),
    "list": lambda: Sampler(in_place, rows=[*range(96)]),
    "array": lambda: Sampler(in_place, rows=np.arange(96)),
    "tensor": lambda: Sampler(reindexing, rows=torch.arange(96)),
    "global": lambda: Sampler(in_a_global),
    "buckets": lambda: Sampler(
        in_buckets, buckets=[SimpleNamespace(rows=[x, x + 48]) for x in range(48)]
    ),
    "classes": lambda: Sampler(
        by_class, classes={x: range(x, 96, 2) for x in (0, 1)}, dice=np.random.default_rng(0)
    ),
    "clock and cache": lambda: Sampler(timed, rows=None),
    "two halves": lambda: Sampler(with_two_halves, halves=[range(48), range(48, 96)]),
}


@pytest.mark.parametrize("kind", KEEPING)
def test_a_sampler_is_refused_wherever_it_keeps_its_place(kind):
    random.seed(0)  # With so few samples, it takes some luck to see that the ranks are in step.
    with pytest.raises(Unsupported, match="from one pass to the next"):
        agreed(KEEPING[kind], "accelerate")


def test_a_sampler_with_short_passes_is_refused_by_an_unlucky_seed_too():
    random.seed(18)
    with pytest.raises(Unsupported, match="from one pass to the next"):
        agreed(KEEPING["cycle"], "accelerate")


@pytest.mark.parametrize("cut", ["accelerate", "lightning"])
@pytest.mark.parametrize("kind", ORDINARY)
def test_a_sampler_may_shuffle_in_place_and_keep_what_it_does_not_go_by(kind, cut):
    sampler = reader_of(1, ORDINARY[kind](), cut).sampler
    assert shards.in_a_child(lambda: remembering.remembered(sampler, digest_of)) is None


class Row:
    __slots__ = ("index",)

    def __init__(self, index):
        self.index = index

    def __int__(self):
        return self.index


@pytest.mark.parametrize("kind", ["slots", "objects", "array"])
def test_a_shuffle_in_place_is_seen_whatever_holds_the_items(kind):
    rows = array.array("i", ROWS) if kind == "array" else [*map(Row, ROWS)]
    rows = np.array(rows, object) if kind == "objects" else rows
    sampler = Sampler(lambda own: shuffle(own.rows) or own.rows, rows=rows)
    assert shards.in_a_child(lambda: remembering.remembered(sampler, digest_of)) is None


def test_a_helper_may_have_attributes_that_are_not_named_by_strings():
    vars(helper := SimpleNamespace())[1] = 2
    sampler = Sampler(in_place, rows=[*ROWS], helper=helper)
    assert shards.in_a_child(lambda: remembering.remembered(sampler, digest_of)) is None


def test_a_sampler_may_shuffle_paths_in_place():
    def draw(own):
        shuffle(own.rows)
        return [str(each) for each in own.rows]

    sampler = Sampler(draw, rows=[Path(str(each)) for each in ROWS])
    assert shards.in_a_child(lambda: remembering.remembered(sampler, digest_of)) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no list was there to be put back")
def test_a_sampler_may_make_its_list_in_its_first_pass():
    def draw(own):
        own.rows = own.rows or [*ROWS]
        return in_place(own)

    sampler = Sampler(draw, rows=None)
    assert shards.in_a_child(lambda: remembering.remembered(sampler, digest_of)) is None
