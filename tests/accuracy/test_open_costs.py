"""What compression still loses, or spends beyond a sixteenth of float32's bytes."""

import numpy as np
import pytest

SHAPES = {"weight": (64, 256)}


def bytes_of_a_step(job, rings, factor=1.0):
    before, rng = rings[0].bytes_sent, np.random.default_rng(rings[0].next_step)
    given = np.float32(factor) * rng.standard_normal((len(rings), *SHAPES["weight"]), "f4")
    job.each(zip(rings, given, strict=True), lambda it: it[0].allreduce({"weight": it[1]}))
    return rings[0].bytes_sent - before


SPOILS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its error would spoil a later step"
)


@pytest.mark.parametrize("steps", [6, 16, pytest.param(17, marks=SPOILS)])
def test_a_large_spike_loses_no_residual_with_the_wrappers_tuning(job, steps):
    rings = job.found(2, SHAPES, tuning={"stale_above": 16})
    for size in [1] * 10 + [1e6] * steps + [1] * 40:
        bytes_of_a_step(job, rings, size)
    assert not rings[0].write_offs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mask takes a bit for each value")
def test_random_pruning_costs_little_more_than_the_entropy_of_its_mask(job):
    rings, kept = job.found(2, SHAPES), np.random.default_rng(0).random(SHAPES["weight"]) > 0.3
    dense, pruned = (sum(bytes_of_a_step(job, rings, it) for _ in range(20)) for it in (1, kept))
    assert pruned < 1.3 * dense


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other steps pass for bursts")
@pytest.mark.parametrize("tiny", [range(0, 50, 10), (0, 5, 30)], ids=str)
def test_under_join_frequent_tiny_steps_cost_no_more_than_8_bits(job, tiny):
    rings = job.found(2, SHAPES)
    steady = sum(bytes_of_a_step(job, rings) for _ in range(50))
    sizes = [1e-6 if step in tiny else 1 for step in range(50)]
    assert sum(bytes_of_a_step(job, rings, size) for size in sizes) < 4 * steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="many of them travel as float32")
def test_steps_of_widely_scattered_sizes_cost_little_more_than_8_bits(job):
    rings = job.found(2, SHAPES, bits=2, tuning={"stale_above": 16})
    sizes = np.random.default_rng(0).lognormal(sigma=2, size=300).tolist()
    sent = [bytes_of_a_step(job, rings, size) for size in sizes]
    assert 8 * np.mean(sent[100:]) / np.prod(SHAPES["weight"]) < 10.5
