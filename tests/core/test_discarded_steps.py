"""A step that the script throws away does not come back through the residuals."""

import concurrent.futures
import math
import os
import subprocess
import sys

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import crash

SHAPES = {"a": (300, 700), "b": (300, 512)}
JUNK = 500.0
"""The size of the first step, which has no past to be a spike against."""


def train(ring):
    rng = np.random.default_rng([ring.next_step, int(ring.name[1:])])
    size = np.float32(JUNK if ring.next_step == 0 else 1)
    return ring.allreduce({name: size * rng.standard_normal(s, "f4") for name, s in SHAPES.items()})


def is_clean(step, name="a"):
    return np.abs(step.sums[name]).max() < 30


def throw_first_step_away(job, rings, tensors=None):
    job.each(rings, lambda ring: ring.discard(train(ring), tensors))


@pytest.mark.parametrize("is_flush", [False, True])
def test_a_discarded_step_is_written_off_aloud_and_never_delivered(job, is_flush):
    rings = job.found(3, SHAPES)
    rings[0].request_flush(1 if is_flush else 9)
    throw_first_step_away(job, rings)
    assert all(is_clean(job.each(rings, train)[0]) for _ in range(4))
    job.step(rings)
    for ring in rings:
        assert [(lost.worker, lost.step) for lost in ring.write_offs] == [("*", 1)]


def test_a_discard_holds_for_a_worker_that_the_others_are_already_waiting_for(job):
    *others, slow = rings = job.found(3, SHAPES, straggler_wait=math.inf)
    job.each(rings, train)
    received = slow._core.payload_received()
    steps = [job.start(lambda ring: ring.discard(0) or train(ring), ring) for ring in others]
    until(lambda: slow._core.payload_received() > received)
    slow.discard(0)
    assert is_clean(train(slow)) and all(is_clean(step.result()) for step in steps)
    assert is_clean(job.each(rings, train)[0])
    assert all(len(ring.write_offs) == 1 for ring in rings)


def test_a_step_can_still_be_discarded_after_a_refusal(job):
    rings = job.found(3, SHAPES)
    job.each(rings, train)
    assert all(job.errors(rings, lambda ring: ring.allreduce({})))
    job.each(rings, lambda ring: ring.discard(0))
    assert is_clean(job.each(rings, train)[0])


def test_only_the_named_tensors_are_discarded(job):
    rings = job.found(3, SHAPES)
    throw_first_step_away(job, rings, ["a"])
    owed = [ring.residuals()["b"] for ring in rings]
    job.each(rings, lambda ring: ring.begin().finish())
    assert np.array_equal(owed, [ring.residuals()["b"] for ring in rings])
    assert is_clean(job.each(rings, train)[0], "a")
    rings[0].request_flush(rings[0].next_step + 1)
    job.each(rings, train)
    step = job.each(rings, train)[0]
    assert is_clean(step, "a") and not is_clean(step, "b")


@pytest.mark.parametrize("schedule", ["direct", "flat"])
@pytest.mark.parametrize("flush", [1, 2, 99])
def test_a_discard_holds_for_late_workers_that_relay_before_they_hear_of_it(job, schedule, flush):
    rings = job.found(5, SHAPES, min_workers=3, straggler_wait=1.0, schedule=schedule)
    rings[0].request_flush(flush)
    assert len(job.each(rings, train)[0].members) == 5
    for ring in rings[:3]:
        ring.discard(0)
    assert all(is_clean(job.each(rings[:3], train)[0]) for _ in range(1 + (flush == 2)))
    for ring in rings[3:]:
        ring.discard(0)
        assert all(map(is_clean, ring.catch_up()))
    assert all(is_clean(job.each(rings, train)[0]) for _ in range(3))


@pytest.mark.parametrize("steps_away", [0, 1, 3])
def test_a_discard_holds_for_a_worker_that_died_before_it_and_takes_a_copy(job, steps_away):
    def join(rank):
        state = [np.zeros(10, "f4")]
        settings = {"min_workers": 2, "straggler_wait": math.inf}
        return job.join(f"w{rank}", SHAPES, workers=3, state=state, **settings)

    def train_until_all_are_back(ring):
        whole = 0
        while whole < 3:
            step = train(ring)
            assert is_clean(step)
            whole += len(step.members) == 3

    *others, victim = rings = job.each(range(3), join)
    job.each(rings, train)
    crash(victim)
    for ring in others:
        ring.discard(0)
    for _ in range(steps_away):
        job.each(others, train)
    restart = job.start(lambda: (ring := join(2), list(ring.catch_up()))[0])
    job.each([*others, None], lambda ring: train_until_all_are_back(ring or restart.result()))


@pytest.mark.parametrize("last", [3, 6])
def test_a_discard_holds_for_a_restart_that_is_back_before_the_others_decide(job, last):
    def join(rank):
        settings = {"min_workers": 2, "straggler_wait": math.inf}
        return job.join(f"w{rank}", SHAPES, workers=3, **settings)

    def gradient(name, step):
        rng = np.random.default_rng([step, int(name[1:])])
        return rng.standard_normal(SHAPES["a"], "f4")

    def surplus_by_the_flush(ring):
        surplus = 0
        while ring.next_step <= last:
            step = train(ring)
            assert len(step.members) == 3
            surplus += step.sums["a"] - sum(gradient(name, step.number) for name in step.members)
        assert step.flushed
        return np.abs(surplus).max()

    *others, victim = rings = job.each(range(3), join)
    rings[0].request_flush(last)
    throw_first_step_away(job, rings)
    job.each(rings, lambda ring: [train(ring) for _ in range(2)])
    crash(victim)
    restart = join(2)
    until(lambda: all(len(ring.members) == 3 for ring in (*others, restart)))
    for ring in others:
        ring.discard(2)
    assert max(job.each([*others, restart], surplus_by_the_flush)) < 1e-4


RESTART = """
import math, sys, numpy, ringsum
coordinator, state_dir = sys.argv[1:]
settings = {"min_workers": 2, "straggler_wait": math.inf, "schedule": "direct"}
settings |= {"name": "w2", "workers": 3, "state_dir": state_dir}
ring = ringsum.join({"a": (256,)}, coordinator, **settings)
ring.allreduce({"a": numpy.ones(256, "f4")})
"""


def test_a_discard_holds_if_that_restart_dies_as_soon_as_it_has_contributed(job):
    settings = {"min_workers": 2, "straggler_wait": math.inf, "schedule": "direct"}
    *others, victim = rings = job.found(3, {"a": (256,)}, **settings)
    rings[0].request_flush(2)
    for _ in range(2):
        job.step(rings)
    crash(victim)
    until(lambda: all(len(ring.members) == 2 for ring in others))
    command = [sys.executable, "-c", RESTART, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, env=os.environ | {"RINGSUM_FAILPOINT": "sent@2"}):
        until(lambda: all(len(ring.members) == 3 for ring in others))
        for ring in others:
            ring.discard(1)
        step, _ = job.each(others, ones)
    assert is_a_flush_of_ones_alone(step)


def ones(ring):
    return ring.allreduce({name: np.ones(shape, "f4") for name, shape in ring.shapes.items()})


def is_a_flush_of_ones_alone(step):
    return step.flushed and np.abs(step.sums["a"] - len(step.members)).max() < 1e-4


def give_time_to_end(call):
    concurrent.futures.wait([call], timeout=1)


def test_a_leaver_does_not_flush_a_step_that_the_others_have_yet_to_judge(job):
    judge, leaver = rings = job.found(2, SHAPES, min_workers=1, straggler_wait=0.3)
    judge.request_flush(2)
    job.each(rings, train)
    leaving = job.start(leaver.leave)
    step = train(judge)
    give_time_to_end(leaving)
    judge.discard(step)
    assert is_a_flush_of_ones_alone(ones(judge)) and leaving.result()


def test_a_restart_does_not_go_on_alone_from_a_step_that_is_yet_to_be_judged(job):
    settings = {"min_workers": 1, "straggler_wait": 0.3}
    judge, victim = rings = job.found(2, SHAPES, **settings)
    judge.request_flush(1)
    step, _ = job.each(rings, train)
    crash(victim)
    going_on = job.start(ones, job.join("w1", SHAPES, workers=2, **settings))
    give_time_to_end(going_on)
    judge.discard(step)
    assert is_a_flush_of_ones_alone(ones(judge))


def test_a_discard_holds_for_a_late_worker_that_relays_a_newcomers_gradient(job):
    settings = {"schedule": "flat", "straggler_wait": 1}
    late, *others = rings = job.found(4, SHAPES, **settings)
    late.request_flush(1)
    job.each(rings, train)
    newcomer = job.join("w4", SHAPES, workers=4, **settings)
    until(lambda: all(len(ring.members) == 5 for ring in (*rings, newcomer)))
    for ring in others:
        ring.discard(0)
    step = job.each([*others, newcomer], ones)[0]
    assert late.name in step.skipped and is_a_flush_of_ones_alone(step)


def test_a_restart_does_not_go_on_alone_while_the_only_judge_sits_steps_out(job):
    settings = {"min_workers": 1, "straggler_wait": 0.3}
    judge, victim = rings = job.found(2, SHAPES, **settings)
    victim.request_flush(3)
    job.each(rings, ones)
    assert [train(victim).skipped for _ in range(2)] == [("w0",)] * 2
    until(lambda: judge.behind == 3)  # It abstains from the next step unasked.
    crash(victim)
    going_on = job.start(ones, job.join("w1", SHAPES, workers=2, **settings))
    give_time_to_end(going_on)
    for step in judge.catch_up():
        if step.number == 2:
            judge.discard(step)
    assert is_a_flush_of_ones_alone(ones(judge))


@pytest.mark.parametrize("closes", [True, False])
def test_a_late_workers_dropped_residual_is_listed_though_the_store_is_down(job, closes):
    *others, late = rings = job.found(3, SHAPES, straggler_wait=1)
    job.each(rings, train)
    job.coordinator.close()
    for ring in others:
        ring.discard(0)
    for _ in range(4):
        job.each(others, train)
    if closes:
        others[0].close()
    assert late.name in [lost.worker for lost in others[0].write_offs]


def test_a_dropped_residual_is_listed_once_and_before_a_checkpoint_is_exact(job):
    *others, late = rings = job.found(3, SHAPES, straggler_wait=1)
    others[0].request_flush(2)
    job.each(rings, train)
    for ring in others:
        ring.discard(0)
    job.each(others, train)

    def losses(ring):
        return [(lost.worker, lost.step) for lost in ring.write_offs]

    seen = job.each(others, lambda ring: train(ring) and (losses(ring), ring.state_dict()["exact"]))
    assert seen == [([("*", 1), (late.name, 2)], True)] * 2
    others[1].close()
    # After a close, the rest form no ring until a step needs one.
    job.each([others[0], late], lambda ring: until(lambda: train(ring).number == 3))
    assert len(others[0].members) == 2
    assert losses(others[0]) == seen[0][0]
    newcomer = job.join("w3", SHAPES, workers=3, straggler_wait=1)
    assert until(lambda: losses(newcomer)) == [(late.name, 2)]


def test_a_discard_that_comes_too_late_or_names_no_tensor_is_refused(job):
    (ring,) = job.found(1, SHAPES)
    first, second = train(ring), train(ring)
    with pytest.raises(ringsum.Error, match="straight after"):
        ring.discard(first)
    with pytest.raises(ValueError, match="no such tensor"):
        ring.discard(second, ["c"])
    ring.begin()
    with pytest.raises(ringsum.Error, match="straight after"):
        ring.discard(second)
    assert not ring.write_offs


def test_an_uncompressed_job_has_nothing_to_write_off(job):
    rings = job.found(2, SHAPES, bits=32)
    throw_first_step_away(job, rings)
    job.step(rings)
    assert not any(ring.write_offs for ring in rings)


def test_a_large_spike_that_the_script_skips_in_silence_does_not_come_back(job):
    def norms_of_sums(ring):
        random = np.random.default_rng(int(ring.name[1:]))
        values = (random.standard_normal(20_000, np.float32) for _ in range(22))
        scaled = (each * (1e4 if step == 20 else 1) for step, each in enumerate(values))
        return [np.linalg.norm(ring.allreduce({"w": each}).sums["w"]) for each in scaled]

    norms = job.each(job.found(3, {"w": (20_000,)}), norms_of_sums)[0]
    assert norms[21] < 3 * max(norms[:20])
