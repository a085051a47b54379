"""A worker enters a running job only with its weights, or if its script says that it needs none."""

from concurrent import futures

import pytest
import ringsum
from support import until
from threaded_job import SHAPES, crash, gradient


@pytest.fixture(autouse=True)
def stateless():
    """The default, in place of the other tests' setting."""


def test_a_restart_without_state_is_refused_and_the_others_go_on(job):
    *rest, lost = rings = job.each(["w0", "w1", "w2"], lambda name: job.join(name, workers=3))
    job.step(rings)
    crash(lost)
    job.step(rest)
    restart = job.start(job.join, "w2", workers=3)
    while not restart.done():
        steps = job.each(rest, lambda ring: ring.allreduce(gradient(SHAPES)))
        assert "w2" not in steps[0].members
    with pytest.raises(ringsum.JoinError, match=r"other weights.*state=.*stateless=True"):
        restart.result()
    job.step(rest)


def test_a_worker_that_says_it_needs_no_state_enters_a_running_job(job):
    first = job.join("w0", workers=1)
    job.step([first])

    def first_step():
        with job.join("w1", workers=1, stateless=True) as ring:
            return ring.next_step

    late = job.start(first_step)
    while not late.done():
        job.step([first])
    assert late.result() > 0


def test_refused_newcomers_do_not_raise_the_quorum(job):
    rings = job.found(2)
    job.step(rings)
    errors = job.errors(["w2", "w3", "w4", "w5"], lambda name: job.join(name, workers=2))
    assert all(isinstance(error, ringsum.JoinError) for error in errors)
    job.step(rings)
    assert rings[0].min_workers == 2


def test_a_relaunch_without_state_outwaits_the_last_member_of_a_blocked_ring(job):
    last, *others = rings = job.found(5)
    job.step(rings)
    crash(others.pop())
    job.step([last, *others])
    job.each(others, crash)
    until(last.survivors)
    first = job.start(job.join, "w1", workers=5)
    assert not futures.wait([first], 2).done
    crash(last)
    rest = job.each(["w0", "w2", "w3", "w4"], lambda name: job.join(name, workers=5))
    job.step([first.result(), *rest])
