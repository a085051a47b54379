"""A member that the ring is skipping gets no duty for which the others must wait."""

import threading
import time
from contextlib import suppress

import numpy as np
import ringsum
from threaded_job import Job, crash

SHAPES, ONES = {"w": (8,)}, {"w": np.ones(8, np.float32)}
STANDS_STILL_AFTER_SECONDS = 5


def goes_on_during_a_restart(job):
    """None if a busy machine has spoilt the scene, as by having the hung worker evicted."""

    def join(name):
        state = [np.zeros(1 << 18, np.float32)]
        return job.join(name, SHAPES, workers=6, state=state, straggler_wait="auto")

    def train(ring, stops):
        while not (stops.wait(0.02) and ring.next_step > 5):
            with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
                list(ring.catch_up())
                ring.allreduce(ONES)

    def makes_steps(count, patience):
        for _ in range(count):
            step, deadline = watched.next_step, time.monotonic() + patience
            while watched.next_step == step:
                if time.monotonic() > deadline:
                    return False
                time.sleep(0.01)
        return True

    watched, hung, killed, *rest = job.each([f"w{rank}" for rank in range(6)], join)
    soon, at_the_end = threading.Event(), threading.Event()
    soon.set()
    try:
        for ring in watched, *rest:
            job.start(train, ring, at_the_end)
        job.each([hung, killed], lambda ring: train(ring, soon))
        if not makes_steps(5, patience=30):
            return None
        crash(killed)
        restart, goes_on = job.start(join, killed.name), True
        job.start(lambda: train(restart.result(), at_the_end))
        while goes_on and not restart.done():
            goes_on = makes_steps(10, STANDS_STILL_AFTER_SECONDS)
        is_evicted = hung.name not in watched.members
        hung.close()
        restart.result()
        return None if is_evicted else goes_on
    finally:
        at_the_end.set()


def test_a_ring_that_skips_a_hung_worker_goes_on_while_another_restarts(tmp_path_factory):
    goes_on = None
    while goes_on is None:
        with Job(tmp_path_factory.mktemp("residuals")) as job:
            goes_on = goes_on_during_a_restart(job)
    assert goes_on
