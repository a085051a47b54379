"""A flush on request, and what becomes of a residual whose gradient is absent."""

import math

import numpy as np
import pytest
import ringsum
from threaded_job import SHAPES, Job, assert_conserved, bits_of, crash, gradient, norm_of, total


def train(ring: ringsum.Ring) -> ringsum.Step:
    return ring.allreduce(gradient(SHAPES, ring.next_step, int(ring.name[1:])))


def flushed(job: Job, rings: list[ringsum.Ring], steps: int) -> list[int]:
    """Takes that many checked steps, and gives the numbers of the flushes among them."""
    numbers = []
    for _ in range(steps):
        job.step(rings)
        outcomes = [ring.last_outcome for ring in rings]
        (is_flush,) = {step.flushed for step in outcomes if isinstance(step, ringsum.Step)}
        assert {norm_of(ring) == 0 for ring in rings} == {is_flush}
        numbers += [rings[0].next_step - 1] * is_flush
    return numbers


@pytest.mark.parametrize("schedule", ["direct", "nested", "flat"])
def test_the_steps_that_any_one_member_asks_for_are_flushes(job: Job, schedule: str) -> None:
    rings = job.found(6, schedule=schedule)
    for rank, step in [(0, 5), (5, 2), (5, 6), (3, 5)]:
        rings[rank].request_flush(step)
    assert flushed(job, rings, 9) == [2, 5, 6]


def test_a_request_that_comes_too_late_gets_the_earliest_step(job: Job) -> None:
    rings = job.found(3)
    rings[1].request_flush(0)
    assert flushed(job, rings, 3) == [1]
    rings[2].request_flush()
    assert flushed(job, rings, 3) == [4]
    rings[0].request_flush(4)
    assert flushed(job, rings, 3) == []


def test_a_request_outlives_refusals_and_the_member_that_made_it(job: Job) -> None:
    rings = job.found(4, min_workers=3)
    rings[3].request_flush(1)
    for _ in range(2):
        errors = job.errors(rings, lambda ring: train(ring) if ring.name > "w0" else refuse(ring))
        assert all(isinstance(error, ringsum.BadInput) for error in errors)
        if rings[0].next_step == 0:
            assert flushed(job, rings, 1) == []
    rings.pop().close()
    assert flushed(job, rings, 2) == [1]


def kinds(job: Job, rings: list[ringsum.Ring], steps: int) -> str:
    """Takes that many steps, and gives a letter for each flush and owed round."""
    taken = [job.each(rings, train)[0] for _ in range(steps)]
    return "".join("o" if step.is_owed else "f" if step.flushed else "." for step in taken)


@pytest.mark.parametrize("step", [2, 3], ids=["on", "after"])
def test_a_flush_beside_an_owed_round_delivers_the_owed_sum(job: Job, step: int) -> None:
    rings = job.found(3)
    rings[0].request_flush(step)
    job.step(rings)
    rings[1].request_owed_round()
    assert kinds(job, rings, 2) == ".o"
    assert flushed(job, rings, 2) == [3]


def test_a_flush_comes_though_owed_rounds_are_asked_for_in_every_step(job: Job) -> None:
    rings, taken = job.found(2), ""
    rings[0].request_flush(1)
    for _ in range(4):
        rings[1].request_owed_round()
        taken += kinds(job, rings, 1)
    assert taken == ".ofo"


def test_a_flush_just_after_a_load_delivers_the_checkpoints_owed_sum(job: Job) -> None:
    rings = job.found(3)
    rings[0].request_owed_round()
    assert kinds(job, rings, 2) == ".o"
    state = rings[0].state_dict()
    rings[0].request_flush()
    job.step(rings)
    job.each(rings, lambda ring: ring.load_state_dict(state))
    assert total([state["owed"]]).any() and flushed(job, rings, 1) == [3]


@pytest.mark.parametrize(("feeds", "due"), [(False, "...f.."), (True, "....o.")])
def test_a_request_for_a_later_step_outlives_the_member_that_made_it(
    job: Job, feeds: bool, due: str
) -> None:
    *others, asker = rings = job.found(3)
    if feeds:
        asker.feed_optimizer()
    asker.request_flush(4)
    job.step(rings)
    crash(asker)
    assert kinds(job, others, 6) == due


def test_the_request_of_a_worker_that_was_away_for_its_step_is_answered_later(job: Job) -> None:
    *others, away = rings = job.found(3, step_timeout=1, straggler_wait=math.inf)
    job.step(rings)
    assert kinds(job, others, 3) == "..."
    away.feed_optimizer()
    away.request_flush(2)
    assert len(list(away.catch_up())) == 3
    assert kinds(job, rings, 3) == ".o."


def test_a_leaver_sends_no_flush_to_another_members_optimizer(job: Job) -> None:
    stayer, leaver = rings = job.found(2, min_workers=2)
    stayer.feed_optimizer()
    job.step(rings)
    leaving = job.start(leaver.leave, math.inf, stay=0)
    while not (step := train(stayer)).is_owed:
        assert not step.flushed
    leaving.result()
    assert not leaver.write_offs


def refuse(ring: ringsum.Ring) -> ringsum.Step:
    return ring.allreduce({})


def test_a_flush_takes_the_residual_of_a_worker_that_it_skips(job: Job) -> None:
    rings = job.found(4, straggler_wait=1.0, min_workers=3)
    rings[3].request_flush(1)
    job.step(rings)
    step = job.each(rings[:3], train)[0]
    late = train(rings[3])
    assert (late.flushed, late.skipped, bits_of(late.sums)) == (True, ("w3",), bits_of(step.sums))
    assert [norm_of(ring) for ring in rings] == [0] * 4


def test_a_flush_waits_for_no_evicted_worker_which_replays_it_and_keeps_its_residual(
    job: Job,
) -> None:
    rings = job.found(3, min_workers=2, step_timeout=1, straggler_wait=math.inf)
    job.step(rings)
    owed = norm_of(rings[2])
    for ring in rings:
        ring.request_flush(2)
    seen = [(s.flushed, bits_of(s.sums)) for s in (job.each(rings[:2], train)[0] for _ in range(3))]
    assert [is_flush for is_flush, _ in seen] == [False, True, False]
    assert [(step.flushed, bits_of(step.sums)) for step in rings[2].catch_up()] == seen
    assert norm_of(rings[2]) == owed and flushed(job, rings, 2) == []


@pytest.mark.parametrize("had_added", [False, True])
def test_a_worker_that_abstains_is_not_a_member_of_the_step(job: Job, had_added: bool) -> None:
    rings = job.found(3, min_workers=3)
    job.step(rings)
    before = [ring.residuals() for ring in rings]
    pending = rings[1].begin()
    if had_added:
        pending.add("weight", np.ones(SHAPES["weight"], np.float32))
        with pytest.raises(ringsum.Error, match="cannot abstain"):
            pending.abstain()
        pending = rings[1].begin()
    pending.abstain()
    steps = job.each(rings, lambda ring: pending.finish() if ring is rings[1] else train(ring))
    assert {(step.members, step.skipped) for step in steps} == {(("w0", "w2"), ("w1",))}
    counted = [gradient(SHAPES, 1, rank) for rank in (0, 2)]
    assert_conserved(steps[1].sums, counted, before, [ring.residuals() for ring in rings])
    assert flushed(job, rings, 1) == []


def test_a_residual_waits_while_its_gradient_is_absent_and_drains_when_that_is_zero(
    job: Job,
) -> None:
    rings = job.found(5, tuning={"drains": True})
    job.step(rings)
    before = [ring.residuals() for ring in rings]
    for step in job.each(rings, lambda ring: ring.begin().finish()):
        assert step.members == () and not any(sums.any() for sums in step.sums.values())
    assert [bits_of(ring.residuals()) for ring in rings] == [*map(bits_of, before)]

    def add_zeros(ring: ringsum.Ring) -> None:
        pending = ring.begin()
        pending.add("weight", np.zeros(SHAPES["weight"], np.float32))
        pending.finish()

    for _ in range(9):
        job.each(rings, add_zeros)
    for ring, old in zip(rings, before, strict=True):
        assert old["weight"].any() and not ring.residuals()["weight"].any()
        assert np.array_equal(ring.residuals()["embedding"], old["embedding"])
