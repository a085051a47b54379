"""Nobody waits for a worker that calls `leave()`, and it loses nothing or says so."""

import contextlib
import logging
import math
import time
from collections.abc import Sequence
from concurrent import futures
from typing import Any

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import SHAPES, Job, Tensors, copy, crash, gradient, norm_of, total

CALLBACKS = {"save_state": lambda: b"model", "load_state": lambda state: None}


def train(job: Job, rings: list[ringsum.Ring], leaving: Sequence[Any]) -> np.ndarray:
    """Steps until these calls have returned. Gives what left `rings` beyond their own gradients."""
    given: list[Tensors] = [ring.residuals() for ring in rings]
    sums: list[Tensors] = []
    while not sums or not all(call.done() for call in leaving):
        given += (gradients := [gradient(SHAPES, len(sums), i) for i in range(len(rings))])
        steps = job.each(zip(rings, gradients, strict=True), lambda p: p[0].allreduce(p[1]))
        assert set(steps[0].members) == {ring.name for ring in rings}
        sums.append(copy(steps[0].sums))
    return total([*sums, *(ring.residuals() for ring in rings)]) - total(given)


def assert_they_leave(job: Job, stayers: list[ringsum.Ring], leavers: list[ringsum.Ring]) -> None:
    owed = total(ring.residuals() for ring in leavers)
    leaving = [job.start(ring.leave) for ring in leavers]
    np.testing.assert_allclose(train(job, stayers, leaving), owed, atol=0.02)
    assert abs(owed).max() > 1 and all(call.result() for call in leaving)
    job.step(stayers)
    assert not any(ring.write_offs for ring in stayers + leavers)


@pytest.mark.parametrize(("stay", "go"), [(2, 1), (1, 5)])
def test_those_that_stay_inherit_the_residuals_of_those_that_leave(
    job: Job, stay: int, go: int
) -> None:
    rings = job.found(stay + go, min_workers=1)
    job.step(rings)
    assert_they_leave(job, rings[:stay], rings[stay:])


@pytest.mark.parametrize("callbacks", [{}, CALLBACKS], ids=["no model", "model"])
def test_an_evicted_worker_leaves_without_coming_back(
    job: Job, callbacks: Any, caplog: pytest.LogCaptureFixture
) -> None:
    *others, leaver = rings = job.found(3, step_timeout=2, **callbacks)
    job.step(rings)
    job.step(others)
    caplog.set_level(logging.INFO, "ringsum")
    assert_they_leave(job, others, [leaver])
    until(lambda: "has 2 members" in caplog.text)
    assert "has 3 members" not in caplog.text


def test_a_worker_that_is_too_far_behind_to_replay_still_hands_over(job: Job) -> None:
    *others, leaver = rings = job.found(3, step_timeout=2, history=0, **CALLBACKS)
    job.step(rings)
    for _ in range(4):
        job.step(others)
    assert_they_leave(job, others, [leaver])


@pytest.mark.parametrize("callbacks", [{}, CALLBACKS], ids=["no model", "model"])
@pytest.mark.parametrize("quorum", [{}, {"min_workers": 2}], ids=["majority", "min_workers"])
def test_a_leaver_that_cannot_replay_loses_nothing_though_too_few_would_stay(
    job: Job, quorum: Any, callbacks: Any
) -> None:
    loads: list[bytes] = []
    callbacks = callbacks and {**callbacks, "load_state": loads.append}
    rings = job.found(3, step_timeout=2, history=0, **quorum, **callbacks)
    stayer, victim, leaver = rings
    job.step(rings)
    for _ in range(4):
        job.step([stayer, victim])
    crash(victim)
    loads.clear()
    given, sums = [stayer.residuals(), leaver.residuals()], []
    leaving = job.start(lambda: leaver.leave(60, stay=0))
    while not leaving.done():
        with contextlib.suppress(ringsum.StepAborted):
            step = stayer.allreduce(ours := gradient(SHAPES, len(sums)))
            sums.append(copy(step.sums))
            given.append(ours)
            if step.flushed:
                break
    assert leaving.result() == (not quorum), "False says that the job stands still"
    np.testing.assert_allclose(total([*sums, stayer.residuals()]), total(given), atol=0.02)
    assert not (loads or stayer.write_offs or leaver.write_offs)


@pytest.mark.parametrize(
    ("go", "away", "gap", "bits"),
    [(1, 2, 0, 2), (2, 2, 0, 2), (2, 1, 0, 2), (2, 2, 1, 2), (2, 1, 0, 32)],
)
def test_the_last_members_stay_until_those_that_they_went_on_without_are_back(
    job, go, away, gap, bits
):
    rings = job.found(go + away, min_workers=min(go, away), step_timeout=2, bits=bits)
    leavers, others = rings[:go], rings[go:]
    job.step(rings)
    job.step(leavers)

    def leave(ring: ringsum.Ring) -> bool:
        time.sleep(gap * leavers.index(ring))
        return ring.leave(120)

    leaving = job.start(lambda: all(job.each(leavers, leave)))
    with pytest.raises(futures.TimeoutError):
        leaving.result(1 + gap)

    def come_back(ring: ringsum.Ring) -> None:
        while True:
            assert all(missed.members for missed in ring.catch_up())
            step = ring.allreduce(gradient(SHAPES, ring.next_step), note=b"end" * leaving.done())
            if any(step.notes.values()):
                return

    job.start(job.each, others, come_back).result(45)
    assert leaving.result() and not any(ring.write_offs for ring in rings)


def test_the_last_member_is_told_that_the_job_ends_though_the_other_is_written_off(job: Job):
    leaver, _ = rings = job.found(2, min_workers=1, step_timeout=2, write_off_after=1)
    job.step(rings)
    until(lambda: leaver.allreduce(gradient(SHAPES, 0)) and leaver.write_offs)
    with pytest.raises(ringsum.RingDead, match="the job ends here"):
        leaver.leave(math.inf)
    assert [lost.worker for lost in leaver.write_offs] == ["w1"]


def test_the_last_members_are_told_that_the_job_ends_though_they_need_no_flush(job: Job) -> None:
    *leavers, _ = rings = job.found(3, min_workers=1, step_timeout=2, bits=32)
    job.step(rings)
    job.step(leavers)
    job.coordinator.close()  # So no view can let one go before the other.
    errors = job.errors(leavers, lambda ring: ring.leave(4))
    assert all(isinstance(error, ringsum.RingDead) for error in errors)


def test_only_the_leaver_that_has_the_last_step_is_told_to_save(job: Job) -> None:
    last, early, _ = rings = job.found(3, min_workers=2, step_timeout=2)
    job.step(rings)
    job.step([last, early])
    leaving = job.start(early.leave, math.inf, stay=5)
    assert last.allreduce(gradient(SHAPES, 2)).members == ("w0",)
    with pytest.raises(ringsum.RingDead, match="Save this worker's model"):
        last.leave(math.inf, stay=1)
    assert leaving.result() is False


def test_leavers_make_no_step_while_the_only_other_script_is_late(job: Job) -> None:
    stayer, *leavers = rings = job.found(3, straggler_wait=1.0, min_workers=2)
    job.step(rings)
    job.each(leavers, lambda ring: ring.allreduce(gradient(SHAPES, 1)))
    leaving = [job.start(ring.leave, 120) for ring in leavers]
    futures.wait(leaving, timeout=2)
    assert [step.members for step in stayer.catch_up()] == [("w1", "w2")]
    assert stayer.allreduce(gradient(SHAPES, 2)).members == ("w0",)


@pytest.mark.parametrize("was_skipped", [False, True])
def test_abstainers_make_no_step_while_the_only_gradient_is_late(job: Job, was_skipped: bool):
    late, *abstainers = rings = job.found(3, straggler_wait=0.3, min_workers=2)
    job.step(rings)
    if was_skipped:  # It then sits the next step out unasked.
        job.each(abstainers, lambda ring: ring.allreduce(gradient(SHAPES, 1)))
    for number in (1 + was_skipped, 2 + was_skipped):
        steps = [job.start(ring.begin().finish) for ring in abstainers]
        assert not futures.wait(steps, timeout=1.5).done
        list(late.catch_up())
        assert late.allreduce(gradient(SHAPES, number)).number == number
        assert [step.result().members for step in steps] == [("w0",)] * 2


def test_a_skipped_worker_leaves_with_its_residual(job: Job) -> None:
    *others, leaver = rings = job.found(3, straggler_wait=1.0, min_workers=2)
    job.step(rings)
    steps = job.each(others, lambda ring: ring.allreduce(gradient(SHAPES, 1)))
    assert steps[0].skipped == ("w2",)
    until(lambda: leaver.behind == 2)  # Its residual moves on only once it has heard of the commit.
    assert_they_leave(job, others, [leaver])


def test_a_restarted_worker_leaves_with_the_residual_of_its_last_life(job: Job) -> None:
    *others, leaver = rings = job.found(3)
    job.step(rings)
    crash(leaver)
    job.step(others)
    assert_they_leave(job, others, [job.join("w2", workers=3)])


def test_a_ring_at_min_workers_flushes_for_a_leaver_and_then_waits_for_a_newcomer(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    stayer, leaver = rings = job.found(2, min_workers=2)
    job.step(rings)
    leaving = job.start(leaver.leave, 10)
    until(lambda: stayer.allreduce(gradient(SHAPES, stayer.next_step)).flushed)
    assert leaving.result() is False
    until(lambda: "has left fewer than min_workers" in caplog.text)
    job.step([stayer, job.join("w2", workers=2, min_workers=2)])
    assert stayer.write_offs == []


@pytest.mark.parametrize(("workers", "bits"), [(3, 2), (3, 32), (4, 2), (4, 32)])
def test_leavers_that_min_workers_needs_stay_until_a_newcomer_has_come(
    job: Job, caplog: pytest.LogCaptureFixture, workers: int, bits: int
) -> None:
    settings = {"min_workers": 3, "bits": bits}
    rings = job.found(workers, **settings)
    job.step(rings)
    leaving = [job.start(ring.leave, math.inf) for ring in rings[2:]]
    for _ in range(10):
        job.each(rings[:2], lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    assert not any(call.done() for call in leaving)
    until(lambda: "leave() stays" in caplog.text)

    def train_until_they_have_gone(ring: ringsum.Ring) -> ringsum.Step:
        while True:
            list(ring.catch_up())
            have_gone = all(call.done() for call in leaving)
            step = ring.allreduce(gradient(SHAPES, 0), note=b"end" * have_gone)
            if any(step.notes.values()):
                return step

    training = [job.start(train_until_they_have_gone, ring) for ring in rings[:2]]
    last = train_until_they_have_gone(job.join("x", workers=workers, **settings))
    assert [call.result().members for call in training] == [last.members] * 2
    assert last.members == ("w0", "w1", "x") and rings[0].write_offs == []
    assert all(call.result() for call in leaving)


def test_all_may_leave_one_after_another(job: Job) -> None:
    rings, leaving = job.found(3, min_workers=3), []
    while rings:
        for _ in range(4):
            job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
        leaving.append(job.start(rings.pop().leave, math.inf))
    assert all(call.result() for call in leaving)


def test_a_leaver_that_stays_goes_when_the_job_ends(job: Job) -> None:
    stayer, leaver = job.found(2, min_workers=2)
    leaving = job.start(leaver.leave, math.inf)
    for step in range(4):
        stayer.allreduce(gradient(SHAPES, step))
    stayer.close()
    assert leaving.result() is False
    assert [lost.worker for lost in leaver.write_offs].count("w1") == 1


def test_all_may_leave_at_once(job: Job, caplog: pytest.LogCaptureFixture) -> None:
    rings = job.found(4)
    job.step(rings)
    assert all(job.each(rings, ringsum.Ring.leave))
    assert "restart the job" not in caplog.text


def test_a_worker_with_no_residual_leaves_without_a_step(job: Job) -> None:
    *others, leaver = job.found(3)
    assert leaver.leave() and leaver.leave()
    job.step(others)
    assert others[0].write_offs == []


def test_a_leaver_whose_time_runs_out_is_written_off_on_every_member(job: Job) -> None:
    *others, leaver = rings = job.found(3)
    job.step(rings)
    lost = ("w2", pytest.approx(norm_of(leaver), rel=1e-3), 1)
    assert not leaver.leave(timeout=0.2)
    job.step(others)
    until(lambda: all(ring.write_offs == [lost] for ring in rings))


def test_no_flush_is_made_for_a_leaver_that_has_been_interrupted(job: Job) -> None:
    *others, leaver = rings = job.found(3)
    job.step(rings)
    leaving = job.start(leaver.leave)
    job.each(others, lambda ring: ring.allreduce(gradient(SHAPES, 1)))
    leaver._core.cancel()
    assert leaving.exception()
    assert not job.each(others, lambda ring: ring.allreduce(gradient(SHAPES, 2)))[0].flushed


def test_a_leaver_that_misses_a_rollback_does_not_keep_the_job_from_going_on(job: Job) -> None:
    *others, leaver = rings = job.found(3, **CALLBACKS)
    state = leaver.state_dict()
    job.step(rings)
    leaving = job.start(leaver.leave)
    job.each(others, lambda ring: ring.load_state_dict(state))
    np.testing.assert_allclose(train(job, others, [leaving]), 0, atol=0.02)
    leaving.result()


def test_a_worker_that_has_left_saves_no_state_for_steps_that_it_was_not_given(job: Job) -> None:
    (ring,) = job.found(1)
    job.step([ring])
    ring.leave()
    with pytest.raises(ringsum.Error, match="before that"):
        ring.state_dict()
