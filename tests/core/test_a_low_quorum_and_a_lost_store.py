"""Fewer than half of the workers die while the store comes back empty."""

from concurrent.futures import wait

import ringsum
from open_bugs import is_open
from threaded_job import SHAPES, crash, gradient


@is_open("a-low-min-workers-makes-one-death-fatal")
def test_a_ring_with_a_low_min_workers_restores_the_store_after_one_death(job):
    *rings, victim = job.found(5, min_workers=1)
    job.step([*rings, victim])
    address = job.coordinator.url.removeprefix("ringsum://")
    job.coordinator.close()
    crash(victim)
    job.coordinator = ringsum.Coordinator(address)
    wait([job.start(ring.allreduce, gradient(SHAPES, 0)) for ring in rings], 5)
    assert [ring.next_step for ring in rings] == [2] * 4
