"""Right scripts whose collectives come from one inner loop, after a missed step or a restart."""

from contextlib import suppress

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import crash

SHAPES = {"w": (8,)}
ONES = {"w": np.ones(8, np.float32)}
NEVER_APART = pytest.mark.xfail(
    strict=True, raises=ringsum.CallMismatch, reason="no answer has had both branches' sites"
)


@pytest.mark.parametrize(
    "first_tasks", [(0, 1), pytest.param((0, 0), marks=NEVER_APART)], ids=["apart", "alike"]
)
def test_a_worker_that_has_missed_a_step_may_take_another_branch(job, first_tasks):
    first, late = rings = job.found(2, SHAPES, min_workers=1, straggler_wait=0.05)
    groups = [ringsum.Collectives(ring, timeout=5) for ring in rings]

    def validate(worker):
        group, own_task = worker
        totals = []
        for task in range(2):
            if task == own_task:
                totals.append(group.sum(1.0))
            else:
                totals.append(group.sum(0.0))
        return totals

    job.each(rings, lambda ring: ring.allreduce(ONES))
    job.each(zip(groups, first_tasks, strict=True), validate)
    first.allreduce(ONES)
    until(lambda: late.behind)
    next(late.catch_up())
    assert job.each([(groups[1], 1), (groups[0], 0)], validate) == [[1, 1]] * 2


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_call_after_a_stale_begin_is_not_given_the_answer_from_before_it(job, goes_back):
    def join(name):
        weights = np.zeros(8, np.float32)
        ring = job.join(name, SHAPES, workers=2, state=[weights])
        return ring, ringsum.Collectives(ring), weights

    def attempt(ring, group):
        group.begin_step()
        means, pending = [], None
        for value in (1.0, 2.0):
            means.append(group.mean(value))
            while pending is None:
                with suppress(*[ringsum.StaleGradient] * (not goes_back)):
                    pending = ring.begin()
        pending.add("w", ONES["w"])
        while True:
            with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
                pending.finish()
                return means

    def turn(worker):
        while True:
            with suppress(ringsum.StaleGradient):
                return attempt(*worker[:2])

    first, lost = workers = job.each(["w0", "w1"], join)
    job.each(workers, turn)
    crash(lost[0])
    waiting = job.start(turn, first)
    *_, weights = restart = join("w1")
    weights += 1
    assert turn(restart) == waiting.result() == [1, 2]
