"""No wait is without an end: for a step, a donor, or members that disagree on a rollback."""

import socket
import threading
from contextlib import suppress

import numpy as np
import ringsum
from support import until
from threaded_job import SHAPES, crash, gradient

PATIENCE = 60


def at_once(job, rings, call):
    return [it.result(PATIENCE) for it in [job.start(call, ring) for ring in rings]]


def count(ring):
    return len(ring.allreduce(gradient(SHAPES, 1)).members)


def test_a_step_goes_on_without_a_worker_that_closed_and_whose_machine_is_gone(job):
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        address = "{}:{}".format(*reserved.getsockname())
        listen = [{}, {}, {"listen": address}]
        rings = job.each(range(3), lambda i: job.join(f"w{i}", workers=3, **listen[i]))
        job.step(rings)
        rings[2].close()
        # It accepts nothing, and so is silent. If the port is not yet free, it soon refuses.
        with suppress(OSError):
            reserved.listen()
        assert at_once(job, rings[:2], count) == [2, 2]


def test_a_member_that_misses_a_rollback_straight_after_a_spike_is_told_so(job):
    """The next step travels at other widths, unless a load has made the worker forget the spike."""
    rings = job.found(3)
    for _ in range(5):
        job.step(rings)
    saved = rings[0].state_dict()
    spike = {name: 300 * values for name, values in gradient(SHAPES, 9).items()}
    job.step(rings, [spike] * 3)
    job.each(rings[:2], lambda ring: ring.load_state_dict(saved))

    calls = [job.start(ring.allreduce, gradient(SHAPES, 1)) for ring in rings]
    assert [call.result(PATIENCE).members for call in calls[:2]] == [("w0", "w1")] * 2
    assert "load_state_dict that was not made alike" in str(calls[2].exception(PATIENCE))


def test_a_joiner_turns_to_another_member_when_its_donor_hangs(job):
    may_return, is_hung = threading.Event(), threading.Event()

    def save_state():
        if not is_hung.is_set():
            is_hung.set()
            may_return.wait()
        return b"the model"

    loaded = []
    settings = {"save_state": save_state, "load_state": loaded.append, "same_start": False}
    settings |= {"min_workers": 3, "step_timeout": 1}
    rings = job.found(3, **settings)
    job.step(rings)
    crash(rings[2])

    def wait_for_a_step(ring):
        while not may_return.is_set():
            with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
                return ring.allreduce(gradient(SHAPES, 1))

    calls = [job.start(wait_for_a_step, ring) for ring in rings[:2]]
    try:
        restarted = job.start(job.join, "w2", workers=3, **settings).result(PATIENCE)
        assert is_hung.is_set() and loaded == [b"the model"]
        calls.append(job.start(wait_for_a_step, restarted))
        calls[-1].result(PATIENCE)
    finally:
        may_return.set()
    assert all(call.result(PATIENCE) for call in calls)


def test_harmless_steps_commit_after_gradients_near_the_limit_of_float32(job):
    """The residuals' sum may no longer fit. They are then written off aloud."""

    def diverge(seed):
        shape = (16, 256)
        rings = job.found(8, {"w": shape}, job=f"job{seed}")
        randoms = {ring: np.random.default_rng([seed, rank]) for rank, ring in enumerate(rings)}

        def is_refused(size):
            drawn = {ring: size * randoms[ring].standard_normal(shape) for ring in rings}
            clipped = {ring: it.clip(-3e38, 3e38).astype(np.float32) for ring, it in drawn.items()}
            errors = job.errors(rings, lambda ring: ring.allreduce({"w": clipped[ring]}))
            assert {type(error) for error in errors} in [{ringsum.BadInput}, {type(None)}]
            return any(errors)

        size = 4e36
        for _ in range(130):
            size *= 0.97 if is_refused(size) else 1.06
        assert not any([is_refused(1.0) for _ in range(20)][10:])
        return lambda: not is_refused(1.0) and bool(rings[0].write_offs)

    have_written_off = [diverge(seed) for seed in range(12)]
    until(lambda: any(each() for each in have_written_off))
