"""All who know that the last step has committed may close before the rest have heard."""

import threading

import numpy as np
import ringsum
from relay import Relay
from threaded_job import Job

SHAPES = {"w": (8,)}


def test_a_worker_learns_the_last_commit_from_those_that_have_closed(job: Job) -> None:
    """The network is slow, and fails for good once rank 0 has the last step."""
    root_has_it, delay = threading.Event(), 0.0

    def join(name: str, relay: Relay) -> ringsum.Ring:
        timing = {"heartbeat_timeout": 5, "step_timeout": 30}
        return job.join(name, SHAPES, workers=2, min_workers=2, **timing, **relay.settings)

    def lets_through() -> bool:
        return not root_has_it.wait(delay)

    with Relay(lets_through) as first, Relay(lets_through) as second:
        root, other = rings = job.each([("w0", first), ("w1", second)], lambda it: join(*it))
        job.step(rings)
        delay, ones = 0.2, {"w": np.ones(8, np.float32)}
        missed = job.start(other.allreduce, ones)
        sums = root.allreduce(ones).sums["w"].copy()
        root_has_it.set()
        root.close()
        assert np.array_equal(missed.result().sums["w"], sums)
