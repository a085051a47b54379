"""The size of the error on large real rings, in ordinary steps and in extreme ones."""

import numpy as np
import pytest

from benchmarks.accuracy.members import Members
from benchmarks.accuracy.optimizers import AdamW

SHAPES = {"weight": (32, 256)}
SETTLING_STEPS = 12
SCHEDULES = pytest.mark.parametrize("schedule", ["nested", "direct"])


def energy(values):
    return float(np.square(values, dtype=np.float64).sum())


def relative_error(members):
    """Takes a step. Returns its squared error over the energy of the true sum."""
    true_sum = members.gradients.sum(axis=0, dtype=np.float64)
    return energy(members.sum() - true_sum) / energy(true_sum)


def gaussian_errors(members, rng, steps, sizes=1.0):
    errors = []
    for _ in range(steps):
        members.gradients[:] = sizes * rng.standard_normal(members.gradients.shape, np.float32)
        errors.append(relative_error(members))
    return np.array(errors)


def usual_error(members, rng):
    return gaussian_errors(members, rng, SETTLING_STEPS + 6)[SETTLING_STEPS:].mean()


@pytest.mark.parametrize(("schedule", "limit"), [("nested", 0.55), ("direct", 0.35)])
def test_error_is_a_fraction_of_the_sum_and_hardly_grows_with_the_ring(schedule, limit):
    rng = np.random.default_rng(0)
    errors = {}
    for workers in (256, 1000):
        with Members(SHAPES, workers, schedule=schedule, bits=2) as members:
            errors[workers] = usual_error(members, rng)
    assert errors[256] <= limit
    assert errors[1000] < 1.2 * errors[256]


@SCHEDULES
def test_a_thousand_workers_overflow_nothing_whether_identical_or_lopsided(schedule):
    rng = np.random.default_rng(0)
    with Members(SHAPES, 1000, schedule=schedule, bits=2) as members:
        # The sum comes within a hundredth of the largest float32.
        members.gradients[:] = 1e33 * rng.standard_normal(members.gradients.shape[1])
        identical = [relative_error(members) for _ in range(4)]
        sizes = np.full((1000, 1), 1e33)
        sizes[617] *= 1000
        lopsided = gaussian_errors(members, rng, 4, sizes)
    assert max(identical) < 0.55
    assert max(lopsided) < 1


@SCHEDULES
def test_a_small_tensor_beside_huge_ones_keeps_its_own_relative_error(schedule):
    rng = np.random.default_rng(0)
    # Neither neighbour ends where a block does.
    shapes, small = {"a": (31, 250), "b": (100,), "c": (31, 250)}, slice(7750, 7850)
    with Members(shapes, 256, schedule=schedule) as members:
        errors = []
        for _ in range(SETTLING_STEPS):
            members.gradients[:] = 1e12 * rng.standard_normal(members.gradients.shape, np.float32)
            members.gradients[:, small] *= 1e-24
            true_sum = members.gradients[:, small].sum(axis=0)
            errors.append(energy(members.sum()[small] - true_sum) / energy(true_sum))
    assert np.mean(errors) < 0.55


@SCHEDULES
def test_a_spike_spoils_no_later_step_and_its_error_is_kept_until_a_drain(schedule):
    rng = np.random.default_rng(0)
    with Members(SHAPES, 256, schedule=schedule, tuning={"drains": True}) as members:
        usual = usual_error(members, rng)
        usual_residual = energy(members.residuals())
        owed = members.residuals().sum(axis=0, dtype=np.float64)

        def step(size):
            members.gradients[:] = size * rng.standard_normal(members.gradients.shape, np.float32)
            error = members.sum() - members.gradients.sum(axis=0, dtype=np.float64)
            owed[:] -= error
            return energy(error) / members.gradients.size

        step(300)
        debt = energy(members.residuals())
        assert max(step(1) for _ in range(100)) < 2 * usual
        assert energy(members.residuals()) < debt + usual_residual

        for _ in range(15):
            step(0)
        assert energy(members.residuals()) < 1e-6 * usual_residual
        assert energy(owed) < 1e-6 * usual_residual


def test_embedding_rows_that_no_worker_touches_do_not_drift_under_adamw():
    rng = np.random.default_rng(0)
    workers, rows, width, rate = 32, 256, 64, 1e-3
    # Four rows share a block, so the unused among the first 192 lie beside rows that are used.
    used, neighbours = np.split(rng.permutation(192), [128])
    zipf = 1 / np.arange(1, 129)
    signal = rng.normal(0, 0.1, (rows, width))
    optimizer = AdamW(np.zeros(rows * width, np.float32))
    table = optimizer.values.reshape(rows, width)
    moved = []
    with Members({"embedding": (rows, width)}, workers) as members:
        gradients = members.gradients.reshape(workers, rows, width)
        for _ in range(800):
            words = rng.choice(used, (workers, 8), p=zipf / zipf.sum())
            gradients[:] = 0
            gradients[np.arange(workers)[:, None], words] = rng.normal(signal[words])
            optimizer.step(members.sum() / workers, rate)
            moved.append(table[neighbours].std() / rate)
    assert not any(moved)
    assert table[used].std() > 50 * rate
    assert not table[192:].any()
