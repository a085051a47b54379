"""What 16x still harms or misses under `join`."""

import numpy as np
import pytest
from open_bugs import given, is_open


def summed(job, rings, gradients):
    pairs = zip(rings, gradients, strict=True)
    return job.each(pairs, lambda it: it[0].allreduce({"weight": it[1]}))[0].sums["weight"].copy()


@pytest.mark.parametrize(
    "settings",
    [
        {"tuning": {"shrink": 0}},
        pytest.param({}, marks=is_open("an-unknown-optimizer-keeps-the-holdback")),
    ],
    ids=["no holdback", "default"],
)
def test_under_join_a_game_settles_as_it_does_in_float32(job, settings):
    """Each of two players' gradients is the other's weights, and a weak pull towards zero."""
    rings = job.found(2, {"weight": (128, 64)}, **settings)

    def distance(sum_of):
        weights = np.random.default_rng(0).standard_normal((128, 64), "f4")
        for _ in range(500):
            first, second = np.split(weights, 2)
            weights -= 0.015 * sum_of(np.vstack([second, -first]) + 0.05 * weights)
        return np.linalg.norm(weights)

    assert distance(lambda it: summed(job, rings, [it, it])) < 1.2 * distance(lambda it: 2 * it)


@pytest.mark.parametrize(
    "shape",
    [
        (16, 8192),
        pytest.param((1, 8192), marks=is_open("a-matrix-of-one-row-has-no-column-scales")),
        pytest.param((16, 40_000), marks=is_open("a-very-wide-matrix-has-no-column-scales")),
    ],
    ids=["usual", "one row", "very wide"],
)
def test_quiet_columns_get_noise_near_their_own_size(job, shape):
    rings, sizes = job.found(2, {"weight": shape}), np.resize(np.float32([1, 0.03]), shape[1])
    gradients = sizes * np.random.default_rng(0).standard_normal((2, *shape), "f4")
    errors = (summed(job, rings, gradients) - gradients.sum(0)) / sizes
    given(np.mean(errors[:, ::2] ** 2) < 2, "the loud values have their usual error")
    assert np.mean(errors[:, 1::2] ** 2) < 20


@is_open("some-steps-miss-15x")
def test_a_matrix_of_four_rows_gets_15x(job):
    rings, rng = job.found(2, {"weight": (4, 8192)}), np.random.default_rng(0)
    before = rings[0].bytes_sent + rings[1].bytes_sent
    for _ in range(20):
        summed(job, rings, rng.standard_normal((2, 4, 8192), "f4"))
    assert 15 * (rings[0].bytes_sent + rings[1].bytes_sent - before) < 20 * 2 * 4 * 4 * 8192
