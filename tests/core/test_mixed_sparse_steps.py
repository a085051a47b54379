"""Absences, masks, spikes, flushes, refusals and restarts in any order break no promise."""

import math

import numpy as np
import pytest
from threaded_job import assert_conserved, bits_of, crash

SHAPES = {"a": (200, 700), "b": (300, 512), "c": (5,), "d": (20, 7, 3), "e": (0, 4)}
SETTINGS = {"min_workers": 4, "straggler_wait": math.inf}


def draw(rng):
    """What each of four workers adds."""
    given = [{} for _ in range(4)]
    for name, shape in SHAPES.items():
        mask = rng.random([side if rng.random() < 0.6 else 1 for side in shape])
        mask = mask < rng.choice([1, 1, 0.7, 0.05, 0])
        size, presence = rng.choice([1, 1, 1, 1, 9, 300, 1e-4, 1e20]), rng.choice([1, 1, 0.4, 0])
        for own in given:
            if rng.random() < presence:
                own[name] = rng.standard_normal(shape, "f4") * mask * np.float32(size)
                own[name][rng.random(shape, "f4") < 1e-5] *= 2.0**32
    return given


@pytest.mark.parametrize(("schedule", "bits"), [("direct", None), ("nested", 1), ("flat", 4)])
def test_a_random_run_of_sparse_steps_agrees_conserves_and_keeps_its_zeros(job, schedule, bits):
    settings, rng = (
        {**SETTINGS, "schedule": schedule, "bits": bits},
        np.random.default_rng(bits or 0),
    )
    rings = job.found(4, SHAPES, **settings)
    zeros = {name: np.zeros(shape, "f4") for name, shape in SHAPES.items()}

    def hand_in(ring):
        pending = ring.begin()
        for name, values in given[int(ring.name[1:])].items():
            pending.add(name, values)
        return pending.finish()

    for _ in range(40):
        before, rank = [ring.residuals() for ring in rings], rng.integers(4)
        match rng.integers(10):
            case 0:
                rings[rank].request_flush()
            case 1:
                assert all(job.errors(rings, lambda ring: ring.allreduce({})))
            case 2:
                crash(rings[rank])
                rings[rank] = job.join(f"w{rank}", SHAPES, workers=4, **settings)
                assert not list(rings[rank].catch_up())
        given = draw(rng)
        step, *_ = steps = job.each(rings, hand_in)
        assert len({(each.absent, each.flushed, bits_of(each.sums)) for each in steps}) == 1
        assert step.absent - {"e"} == {*"abcd"}.difference(*given)
        whole = [zeros | own for own in given]
        assert_conserved(step.sums, whole, before, [ring.residuals() for ring in rings])
        for name, sums in step.sums.items():
            assert step.flushed or not sums[~np.any([own[name] for own in whole], axis=0)].any()
    assert not any(ring.write_offs for ring in rings)
