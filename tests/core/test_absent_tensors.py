"""A tensor that no member added costs no bytes, sums to zero, and keeps its residual."""

import math

import numpy as np
import pytest
from threaded_job import assert_conserved, bits_of, crash, gradient, norm_of

SHAPES = {"a": (600, 700), "b": (900, 512), "c": (5,)}


def hand_in(ring, names, size=1.0):
    pending = ring.begin()
    for name, values in own_gradient(ring, names, size).items():
        if name in names:
            pending.add(name, values)
    return pending.finish()


def own_gradient(ring, names, size):
    values = gradient(SHAPES, ring.next_step, int(ring.name[1:]))
    return {name: each * np.float32(size * (name in names)) for name, each in values.items()}


def turn(job, rings, names, size=1.0):
    """A checked step in which all add `names`, or each its own if that is a list."""
    each = dict(zip(rings, names if isinstance(names, list) else [names] * len(rings), strict=True))
    given = [own_gradient(ring, each[ring], size) for ring in rings]
    before = [ring.residuals() for ring in rings]
    steps = job.each(rings, lambda ring: hand_in(ring, each[ring], size))
    assert len({(step.absent, step.flushed, bits_of(step.sums)) for step in steps}) == 1
    assert steps[0].absent == SHAPES.keys() - {*"".join(each.values())}
    assert steps[0].flushed or not any(steps[0].sums[name].any() for name in steps[0].absent)
    assert_conserved(steps[0].sums, given, before, [ring.residuals() for ring in rings])
    return steps[0]


@pytest.mark.parametrize("bits", [None, 32])
def test_a_step_sends_bytes_only_for_the_tensors_that_were_added(job, bits):
    rings = job.found(4, SHAPES, bits=bits)

    def sent(names):
        before = sum(ring.bytes_sent for ring in rings)
        turn(job, rings, names)
        return sum(ring.bytes_sent for ring in rings) - before

    _, whole, none, half = map(sent, ["abc", "abc", "", "a"])
    assert none < whole / 50 and 0.4 < half / whole < 0.55


@pytest.mark.parametrize("schedule", ["direct", "nested", "flat"])
def test_a_tensor_that_any_one_member_added_is_not_absent(job, schedule):
    rings = job.found(5, SHAPES, schedule=schedule)
    for rank in range(5):
        turn(job, rings, ["ac" * (other == rank) for other in range(5)])
        assert turn(job, rings, "b", size=0.0).absent == {"a", "c"}


def test_an_absent_tensors_sum_is_zero_whatever_the_script_wrote_there(job):
    rings = job.found(2, SHAPES)
    for names in "abc", "b", "b":
        turn(job, rings, names).sums["a"][...] = 7


@pytest.mark.parametrize("wait", [0.3, math.inf], ids=["skipped", "evicted"])
def test_a_worker_that_was_away_is_told_the_same_absent_tensors(job, wait):
    timeout = 2 if wait == math.inf else 60
    rings = job.found(3, SHAPES, min_workers=2, step_timeout=timeout, straggler_wait=wait)
    job.each(rings, lambda ring: hand_in(ring, "abc"))
    seen = []
    for names in "a", "", "bc", "abc":
        step = job.each(rings[:2], lambda ring, names=names: hand_in(ring, names))[0]
        seen.append((step.absent, bits_of(step.sums)))
    assert [(step.absent, bits_of(step.sums)) for step in rings[2].catch_up()] == seen


def test_a_residual_that_has_waited_outlives_its_process_and_its_ring(job):
    settings = {"workers": 3, "min_workers": 3}
    rings = job.found(3, SHAPES, min_workers=3)
    for turns in ["abc", ""], ["a"], ["b", "", "", "a", "c"], ["abc", ["a", "", "b"]], ["abc"]:
        for names in turns:
            turn(job, rings, names)
        residual = bits_of(rings[1].residuals())
        crash(rings[1])
        rings[1] = job.join("w1", SHAPES, **settings)
        assert not list(rings[1].catch_up())
        assert bits_of(rings[1].residuals()) == residual
    assert not any(ring.write_offs for ring in rings)


def test_a_ring_of_another_size_finds_the_residuals_that_have_waited(job):
    rings = job.found(5, SHAPES, min_workers=2, straggler_wait=math.inf)
    while len(rings) > 2:
        for names in "abc", "a", "", ["b"] + [""] * (len(rings) - 1):
            turn(job, rings, names)
        lost = norm_of(rings[-1])
        rings.pop().close()
        turn(job, rings, "")
        assert rings[0].write_offs[-1].norm == pytest.approx(lost, rel=1e-3)


@pytest.mark.parametrize("size", [10, 30, 1e6, 1e-4])
def test_the_residual_of_a_spike_or_a_fall_waits_for_its_tensor_and_spares_its_next_step(job, size):
    rings = job.found(3, SHAPES)
    for _ in range(5):
        turn(job, rings, "ab")
    turn(job, rings, "ab", size)
    owed = [ring.residuals()["a"] for ring in rings]
    for names in "b", "", "b":
        turn(job, rings, names, min(size, 1))
    assert np.array_equal(owed, [ring.residuals()["a"] for ring in rings])
    exact = sum(own_gradient(ring, "a", min(size, 1))["a"] for ring in rings)
    error = turn(job, rings, "a", min(size, 1)).sums["a"] - exact
    assert np.linalg.norm(error) < np.linalg.norm(exact)


def test_a_flush_on_request_delivers_the_residuals_of_absent_tensors_and_says_so(job):
    rings = job.found(4, SHAPES)
    rings[0].request_flush(2)
    for names in "abc", "b":
        turn(job, rings, names)
    step = turn(job, rings, "b")
    assert step.flushed and step.sums["a"].any() and not step.sums["c"].any()
    assert all(ring.state_dict()["exact"] and not norm_of(ring) for ring in rings)
    for names in "", "a":
        turn(job, rings, names)


def test_zeros_that_drain_one_tensor_leave_the_residual_of_an_absent_one(job):
    rings = job.found(3, SHAPES, tuning={"drains": True})
    turn(job, rings, "ab")
    owed = [ring.residuals()["a"] for ring in rings]
    for _ in range(9):
        turn(job, rings, "b", size=0.0)
    assert np.array_equal(owed, [ring.residuals()["a"] for ring in rings])
    assert not any(ring.residuals()["b"].any() for ring in rings)


def test_steps_without_any_gradient_change_no_bit_of_later_ones(job):
    """A `Job` makes as many of them as its storage and its signals happen to need."""
    shapes, sums = {"w": (40, 300)}, []
    (ring,) = job.found(1, shapes, bits=2)
    start = ring.state_dict()
    for idle_steps in (0, 3):
        ring.load_state_dict(start)
        for number in range(3):
            for _ in range(idle_steps):
                ring.begin().finish()
            step = ring.allreduce(gradient(shapes, number))
        sums.append(step.sums["w"].tobytes())
    assert sums[0] == sums[1]
