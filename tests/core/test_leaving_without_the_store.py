"""A worker wants to leave while the store is down."""

import math

import ringsum
from threaded_job import SHAPES, gradient


def test_the_others_train_on_while_a_leaver_waits_for_the_store(job):
    *rings, leaver = job.found(3)
    job.step([*rings, leaver])
    job.coordinator.close()
    leaving = job.start(leaver.leave, math.inf)

    def train(ring):
        return ring.allreduce(gradient(SHAPES, ring.next_step))

    for _ in range(5):
        job.each(rings, train)
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    while not leaving.done():
        job.each(rings, train)
    assert leaving.result() and not rings[0].write_offs
