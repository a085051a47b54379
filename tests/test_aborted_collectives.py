"""A collective that was given up, or that a worker slept through, still has only one answer."""

import os
import signal
import subprocess
import sys
import threading

import numpy as np
import pytest
import ringsum
from ringsum.core import exchanges
from support import until
from threaded_job import SHAPES, crash, gradient

PATIENCE = 120
NO_ANSWER = (
    "a collective has no answer yet: this worker has been evicted, and cannot reach any member of "
    "the ring; if the others have finished, the job is over"
)

SLEEPS_THROUGH_A_SUM = """
import sys, ringsum, numpy as np
url, state_dir, timeout = sys.argv[1:]
ring = ringsum.join({"w": (8,)}, name="w2", coordinator=url, state_dir=state_dir, workers=3,
                    min_workers=2)
ring.allreduce({"w": np.ones(8, np.float32)})
print(flush=True)
input()
try:
    print(ringsum.Collectives(ring, timeout=float(timeout)).sum(100), flush=True)
except ringsum.StepAborted as error:
    print(error, flush=True)
"""

STEPS_ON = """
import contextlib, sys, ringsum, numpy as np
url, state_dir = sys.argv[1:]
ring = ringsum.join({"w": (8,)}, name="w1", coordinator=url, state_dir=state_dir, workers=2,
                    min_workers=2)
ring.allreduce({"w": np.ones(8, np.float32)})
print(flush=True)
input()
while True:
    with contextlib.suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
        ring.allreduce({"w": np.ones(8, np.float32)})
"""

LEADS_FOUR = """
import sys, ringsum, numpy as np
url, state_dir = sys.argv[1:]
ring = ringsum.join({"w": (8,)}, url, name="w0", state_dir=state_dir, workers=4, min_workers=4)
while True:
    ring.allreduce({"w": np.ones(8, np.float32)})
"""


def test_a_call_is_not_given_the_answer_of_one_that_was_aborted(job, monkeypatch):
    rings = job.found(2)
    job.step(rings)
    both = [ringsum.Collectives(ring) for ring in rings]
    exchange = exchanges.exchange

    def give_up_just_too_soon(*arguments):
        exchange(*arguments)
        raise ringsum.StepAborted("a collective has no answer yet")

    with monkeypatch.context() as patch:
        patch.setattr(exchanges, "exchange", give_up_just_too_soon)
        assert all(job.errors(both, lambda it: it.sum(1)))

    errors = job.errors(both, lambda it: it.sum(1000))
    assert [type(error) for error in errors] == [ringsum.CallMismatch] * 2
    assert job.each(both, lambda it: [it.sum(1), it.sum(1000)]) == [[2, 2000]] * 2


@pytest.mark.parametrize("is_evicted", [True, False])
def test_an_evicted_worker_that_finds_its_old_ring_dead_does_not_answer_alone(job, is_evicted):
    """One that is still a member does, so only its eviction stands in the way."""
    command = [sys.executable, "-c", SLEEPS_THROUGH_A_SUM, job.coordinator.url, str(job.state_dir)]
    command.append(str(1 if is_evicted else PATIENCE))
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sleeper:
        try:
            settings = {"workers": 3, "min_workers": 2}
            rings = job.each(["w0", "w1"], lambda name: job.join(name, {"w": (8,)}, **settings))
            job.each(rings, lambda ring: ring.allreduce({"w": np.ones(8, np.float32)}))
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            if is_evicted:
                assert job.each(rings, lambda ring: ringsum.Collectives(ring).sum(1)) == [2, 2]
            job.each(rings, crash)
            sleeper.send_signal(signal.SIGCONT)
            answer, _ = sleeper.communicate(b"\n", PATIENCE)
        finally:
            sleeper.kill()
    assert answer.decode().strip() == (NO_ANSWER if is_evicted else "100")


def test_gradients_that_overflow_cost_no_ordinary_residual(job):
    rings = job.found(3)
    job.step(rings)
    huge = {name: np.full(shape, 3e38, np.float32) for name, shape in SHAPES.items()}
    for _ in range(5):
        errors = job.errors(rings, lambda ring: ring.allreduce(huge))
        assert {type(error) for error in errors} == {ringsum.BadInput}
    for _ in range(3):
        job.step(rings)
    assert not rings[0].write_offs


def test_a_job_outlives_the_members_of_a_short_view_if_an_evicted_worker_has_the_model(job):
    def join(**more):
        return job.join("w0", {"w": (8,)}, workers=2, min_workers=2, **more)

    command = [sys.executable, "-c", STEPS_ON, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sleeper:
        try:
            ring = join()
            ring.allreduce({"w": np.ones(8, np.float32)})
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            ringsum.Collectives(ring).barrier()
            crash(ring)
            sleeper.send_signal(signal.SIGCONT)
            sleeper.stdin.write(b"\n")
            sleeper.stdin.flush()
            assert join(join_timeout=10).next_step == 1
        finally:
            sleeper.kill()


def test_a_call_is_not_given_the_answer_of_one_that_was_interrupted(job, monkeypatch):
    calls, exchange = ringsum.Collectives(*job.found(1)), exchanges.exchange

    def interrupt(*arguments):
        exchange(*arguments)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(exchanges, "exchange", interrupt)
        calls.sum(1)
    second = job.start(calls.sum, 1000)
    assert second.exception() or second.result() == 1000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it from a repeat")
def test_a_call_with_the_same_values_is_not_given_the_answer_of_an_interrupted_one(
    job, monkeypatch
):
    source, receiver = map(ringsum.Collectives, job.found(2))
    exchange = exchanges.exchange

    def interrupt(ring, *arguments):
        answer = exchange(ring, *arguments)
        if ring.name == receiver.name:
            raise KeyboardInterrupt
        return answer

    with monkeypatch.context() as patch:
        patch.setattr(exchanges, "exchange", interrupt)
        job.errors([source, receiver], lambda it: it.broadcast(1, source.name))
    second = job.start(receiver.broadcast, 1, source.name)
    source.timeout = 1
    job.start(source.broadcast, 1000, source.name).exception()
    assert second.exception() or second.result() == 1000


def test_a_large_call_that_is_interrupted_at_its_last_piece_can_be_made_again(job, monkeypatch):
    job.step(rings := job.found(2))
    both = [ringsum.Collectives(ring) for ring in rings]
    own, exchange = np.ones(45_000_000, np.uint8), exchanges.exchange

    def interrupt(ring, round, index, data, wait):
        answer = exchange(ring, round, index, data, wait)
        if ring is rings[1] and len(data) < exchanges._PIECE_BYTES // 2:
            raise KeyboardInterrupt
        return answer

    with monkeypatch.context() as patch:
        patch.setattr(exchanges, "exchange", interrupt)
        done, interrupted = job.errors(both, lambda it: it.gather(own))
    assert done is None and isinstance(interrupted, KeyboardInterrupt)
    assert [np.array_equal(own, each) for each in both[1].gather(own).values()] == [True, True]


def test_a_sum_and_a_save_in_the_handler_of_an_aborted_step_wait_for_all(job, caplog, tmp_path):
    def train(rank):
        if rank:
            until(lambda: "w0: step 1 cannot go on" in caplog.text)
        with pytest.raises(ringsum.StepAborted):
            rings[rank].allreduce(gradient(SHAPES, rank))
        total = groups[rank].sum(10**rank)
        groups[rank].save(lambda to: np.save(to, total), tmp_path / "last.npy")
        return total

    job.step(rings := job.found(4, min_workers=4))
    groups = [*map(ringsum.Collectives, rings)]
    crash(rings[3])
    totals = job.each(range(3), train)
    job.each(rings[:3], crash)
    assert totals == [111] * 3 and np.load(tmp_path / "last.npy") == 111


@pytest.mark.xfail(strict=True, raises=ringsum.CallMismatch, reason="only an abort makes it wait")
def test_a_sum_in_the_handler_of_a_step_in_doubt_waits_for_all(job):
    """The root dies with every vote. The others are still in that step when w1 makes its sum."""
    ones, has_ended = {"w": np.ones(8, np.float32)}, threading.Event()

    def train(ring, tries):
        for _ in range(tries):
            with pytest.raises(ringsum.OutcomeUnknown):
                ring.allreduce(ones)
            if has_ended.is_set():
                return None
        return ringsum.Collectives(ring).sum(1)

    command = [sys.executable, "-c", LEADS_FOUR, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, env=os.environ | {"RINGSUM_FAILPOINT": "decided@1"}) as root:
        names, rings = ["w1", "w2", "w3"], []
        try:
            rings = job.each(names, lambda it: job.join(it, {"w": (8,)}, workers=4, min_workers=4))
            job.each(rings, lambda ring: ring.allreduce(ones))
            calls = [job.start(train, ring, 1 if ring is rings[0] else 5) for ring in rings]
            assert [call.result(PATIENCE) for call in calls] == [3] * 3
        finally:
            has_ended.set()
            root.kill()
            job.each(rings, crash)
