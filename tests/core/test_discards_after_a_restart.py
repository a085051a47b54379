"""A restart that has missed one discard does not let the next one's step come back."""

import numpy as np
from open_bugs import given
from support import until
from threaded_job import crash

SHAPES = {"a": (300, 700), "b": (300, 512)}
SETTINGS = {"schedule": "flat", "straggler_wait": 1}


def train(ring, size=1):
    rng = np.random.default_rng([ring.next_step, int(ring.name[1:])])
    return ring.allreduce({k: size * rng.standard_normal(s, "f4") for k, s in SHAPES.items()})


def test_a_discard_holds_for_a_restart_that_was_away_for_an_earlier_one(job):
    *rings, victim = job.found(5, SHAPES, **SETTINGS)
    job.each([*rings, victim], train)
    crash(victim)
    job.each(rings, lambda ring: ring.discard(train(ring)))
    job.each(rings, train)
    late, *judges = rings
    late.request_flush(4)
    job.each(rings, lambda ring: train(ring, 500))
    restart = job.join("w4", SHAPES, workers=5, **SETTINGS)
    until(lambda: all(len(ring.members) == 5 for ring in (*rings, restart)))
    for ring in judges:
        ring.discard(3)
    step = job.each([*judges, restart], train)[0]
    given(step.flushed and step.skipped == (late.name,), "a flush that skips the late worker")
    assert max(np.abs(sums).max() for sums in step.sums.values()) < 30
