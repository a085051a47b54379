"""What uneven steps and pruning cost, in bytes and in residuals that are written off."""

import numpy as np
import pytest

SHAPES = {"weight": (64, 256)}


def bytes_of_a_step(job, rings, factor=1.0):
    before, rng = rings[0].bytes_sent, np.random.default_rng(rings[0].next_step)
    given = np.float32(factor) * rng.standard_normal((len(rings), *SHAPES["weight"]), "f4")
    job.each(zip(rings, given, strict=True), lambda it: it[0].allreduce({"weight": it[1]}))
    return rings[0].bytes_sent - before


@pytest.mark.parametrize("steps", [1, 17])
@pytest.mark.parametrize("size", [5, 1e6])
def test_stale_above_writes_off_only_a_debt_far_above_the_steps(job, size, steps):
    rings = job.found(2, SHAPES, tuning={"stale_above": 16})
    for each in [1] * 10 + [size] * steps + [1] * 40:
        bytes_of_a_step(job, rings, each)
    for ring in rings:
        expected = [(each.name, 10 + steps + 32) for each in rings if size > 16]
        assert [(lost.worker, lost.step) for lost in ring.write_offs] == expected
        assert np.abs(ring.residuals()["weight"]).max() < 100


@pytest.mark.parametrize(
    "sizes", [[40] * 5 + [1] * 60, [1] * 10 + [1e6] + [1] * 50], ids=["a fall", "a spike"]
)
def test_a_job_keeps_every_debt_through_owed_rounds_and_spoils_no_step(job, sizes):
    rings, rng = job.found(3, SHAPES, bits=2), np.random.default_rng(0)
    put_off = np.zeros(SHAPES["weight"])
    for number, size in enumerate(sizes):
        if number % 45 == 12:
            rings[0].request_owed_round()
        given = np.float32(size) * rng.standard_normal((3, *SHAPES["weight"]), "f4")
        pairs = zip(rings, given, strict=True)
        step = job.each(pairs, lambda it: it[0].allreduce({"weight": it[1]}))[0]
        if not step.is_owed:
            error = given.sum(0, dtype=float) - step.sums["weight"]
            assert np.sum(error**2) < np.sum(given.astype(float) ** 2)
            put_off += error
    kept = sum(ring.residuals()["weight"].astype(float) for ring in rings)
    assert np.linalg.norm(put_off - kept) < 1e-4 * np.linalg.norm(put_off)
    assert not any(ring.write_offs for ring in rings)


def test_random_pruning_costs_little_more_than_the_entropy_of_its_mask(job):
    rings, kept = job.found(2, SHAPES), np.random.default_rng(0).random(SHAPES["weight"]) > 0.3
    dense, pruned = (sum(bytes_of_a_step(job, rings, it) for _ in range(20)) for it in (1, kept))
    assert pruned < 1.3 * dense


@pytest.mark.parametrize("tiny", [range(0, 50, 10), (0, 5, 30)], ids=str)
def test_under_join_frequent_tiny_steps_cost_no_more_bytes(job, tiny):
    rings = job.found(2, SHAPES)
    steady = sum(bytes_of_a_step(job, rings) for _ in range(50))
    sizes = [1e-6 if step in tiny else 1 for step in range(50)]
    assert sum(bytes_of_a_step(job, rings, size) for size in sizes) < 1.1 * steady


def test_steps_of_widely_scattered_sizes_cost_no_more_bytes(job):
    rings = job.found(2, SHAPES, bits=2, tuning={"stale_above": 16})
    sizes = np.random.default_rng(0).lognormal(sigma=2, size=300).tolist()
    sent = [bytes_of_a_step(job, rings, size) for size in sizes]
    assert 8 * np.mean(sent[100:]) / np.prod(SHAPES["weight"]) < 2.5
