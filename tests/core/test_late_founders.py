"""A worker that has missed its first step takes a copy, and nothing of its old state counts."""

import threading
from concurrent.futures import wait
from contextlib import suppress

import numpy as np
import ringsum
from open_bugs import given
from support import until

ONES = {"w": np.ones(500_000, "f4")}
"""So many values that each member owns a chunk."""


def found(job, weights):
    settings = {"workers": 2, "min_workers": 1, "step_timeout": 2, "bits": 32}
    shapes = {"w": ONES["w"].shape}
    return job.each(range(2), lambda i: job.join(f"w{i}", shapes, state=[weights[i]], **settings))


def test_a_gradient_from_before_a_copy_does_not_count_in_a_repeated_call(job):
    weights = np.zeros((2, 4))
    first, late = found(job, weights)
    first.allreduce(ONES)
    weights[0] += 1
    until(lambda: late.behind)
    call = job.start(late.allreduce, ONES)
    until(lambda: not list(first.catch_up()) and weights[1].all() and len(first.members) == 2)
    wait([call], 0.3)
    late.cancel()
    given(isinstance(call.exception(), ringsum.Cancelled), "the call is interrupted")

    def repeat():
        with suppress(ringsum.StaleGradient):
            return late.allreduce(ONES)
        return late.begin().finish()

    repeated = job.start(repeat)
    wait([repeated], 0.2)
    assert first.allreduce(ONES).members == ("w0",)


def test_a_late_worker_does_not_replay_over_later_weights_if_the_first_step_was_empty(job):
    weights = np.zeros((2, 4))
    first, late = found(job, weights)
    given(not first.begin().finish().members, "the first step has no gradient")
    first.allreduce(ONES)
    weights[0] += 1
    until(lambda: late.behind == 2)
    weights[1] = weights[0]
    is_level = threading.Event()

    def give_a_copy():
        while not is_level.wait(0.01):
            list(first.catch_up())

    giving = job.start(give_a_copy)
    for step in late.catch_up():
        weights[1] += bool(step.members)
    is_level.set()
    giving.result()
    assert weights[1].tolist() == weights[0].tolist()
