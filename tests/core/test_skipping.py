"""A step closes without its latest workers, and every promise stands."""

import logging
import math
import time
from concurrent.futures import Future

import numpy as np
import pytest
import ringsum
from ringsum.core.errors import SettingError
from support import until
from threaded_job import SHAPES, Job, Tensors, assert_conserved, bits_of, gradient

# Long enough for threads that start together never to be skipped, even on a busy machine.
WAIT_S = 1.0


@pytest.fixture
def rings(job: Job) -> list[ringsum.Ring]:
    """Only one may be skipped. They have had their first step, which waits for all."""
    rings = job.found(4, straggler_wait=WAIT_S, min_workers=3)
    job.step(rings)
    return rings


def gradient_of(ring: ringsum.Ring) -> Tensors:
    return gradient(SHAPES, ring.next_step, int(ring.name[1:]))


def seen(step: ringsum.Step) -> tuple[int, tuple[str, ...], tuple[str, ...], bytes]:
    return step.number, step.members, step.skipped, bits_of(step.sums)


def step_without(job: Job, rings: list[ringsum.Ring], late: ringsum.Ring) -> ringsum.Step:
    others = [ring for ring in rings if ring is not late]
    steps = job.each(others, lambda ring: ring.allreduce(gradient_of(ring)))
    assert len({*map(seen, steps)}) == 1 and steps[0].skipped == (late.name,)
    assert steps[0].members == tuple(ring.name for ring in others)
    return steps[0]


@pytest.mark.parametrize("late_rank", [0, 3])
def test_a_late_worker_is_skipped_without_a_view_change_and_the_sum_is_conserved(
    job: Job, rings: list[ringsum.Ring], late_rank: int, caplog: pytest.LogCaptureFixture
) -> None:
    late = rings[late_rank]
    counted = [gradient_of(ring) for ring in rings if ring is not late]
    before = [ring.residuals() for ring in rings]
    with caplog.at_level(logging.INFO, "ringsum"):
        step = step_without(job, rings, late)
        assert seen(late.allreduce(gradient_of(late))) == seen(step)
    assert_conserved(step.sums, counted, before, [ring.residuals() for ring in rings])
    assert step.report.attempts == 1 and "ring 2" not in caplog.text
    assert step.report.last_in and step.report.last_in[0] in step.members


def test_skipping_a_worker_gives_the_bits_of_its_handing_in_nothing(job: Job) -> None:
    skipping = job.found(4, straggler_wait=WAIT_S, min_workers=3)
    job.step(skipping)
    skipped = bits_of(step_without(job, skipping, skipping[2]).sums)
    with Job(job.state_dir / "other") as other:
        waiting = other.found(4, straggler_wait=math.inf)
        other.step(waiting)
        steps = other.each(
            waiting, lambda r: r.begin().finish() if r.name == "w2" else r.allreduce(gradient_of(r))
        )
        assert {bits_of(step.sums) for step in steps} == {skipped}


def test_a_long_stall_leaves_the_last_sums_alone_and_its_steps_come_in_order(
    job: Job, rings: list[ringsum.Ring]
) -> None:
    late = rings[1]
    last = job.each(rings, lambda ring: ring.allreduce(gradient_of(ring)))[1]
    kept = bits_of(last.sums)
    missed = [seen(step_without(job, rings, late)) for _ in range(20)]
    assert bits_of(last.sums) == kept and late.behind >= 19
    assert late.members == rings[0].members

    steps = late.catch_up()
    assert [seen(next(steps)) for _ in missed] == missed


def test_a_skipped_worker_sits_out_one_step_and_then_starts_with_the_others(
    job: Job, rings: list[ringsum.Ring]
) -> None:
    late = rings[3]
    step_without(job, rings, late)
    late.allreduce(gradient_of(late))
    assert late.is_sitting_out and late.behind == 1

    def train(ring: ringsum.Ring) -> ringsum.Step:
        if ring is not late:
            time.sleep(0.1)
        while True:
            list(ring.catch_up())
            if late.name in (step := ring.allreduce(gradient_of(ring))).members:
                return step

    assert len({*map(seen, job.each(rings, train))}) == 1


def test_a_stall_part_way_through_a_gradient_counts_none_of_it(
    job: Job, rings: list[ringsum.Ring], caplog: pytest.LogCaptureFixture
) -> None:
    late, own = rings[2], gradient_of(rings[2])
    counted = [gradient_of(ring) for ring in rings if ring is not late]
    before = [ring.residuals() for ring in rings]
    pending = late.begin()
    pending.add("weight", own["weight"])
    with caplog.at_level(logging.INFO, "ringsum"):
        job.coordinator.close()
        step = step_without(job, rings, late)
    for name in ("bias", "embedding", "gain"):
        pending.add(name, own[name])
    assert seen(pending.finish()) == seen(step)
    assert_conserved(step.sums, counted, before, [ring.residuals() for ring in rings])
    assert step.report.attempts == 2 and "ring 2" not in caplog.text


def test_a_worker_that_sits_out_is_called_back_if_another_stalls_part_way(
    job: Job, rings: list[ringsum.Ring]
) -> None:
    resting, stalled = rings[3], rings[1]
    step_without(job, rings, resting)
    next(resting.catch_up())
    pending = stalled.begin()
    pending.add("weight", gradient_of(stalled)["weight"])

    def train(ring: ringsum.Ring) -> ringsum.Step:
        assert list(ring.catch_up()) == []
        return ring.allreduce(gradient_of(ring))

    steps = job.each([rings[0], rings[2], resting], train)
    assert {*map(seen, steps)} == {seen(pending.finish())} and steps[0].skipped == ("w1",)


@pytest.mark.parametrize("catches_up", [True, False])
def test_a_worker_that_is_always_late_is_named_and_not_starved(
    job: Job, catches_up: bool, caplog: pytest.LogCaptureFixture
) -> None:
    rings = job.found(3, straggler_wait=0.05, min_workers=2)

    def train(ring: ringsum.Ring) -> str:
        """An x for each of its gradients that counted, and a dot for each that did not."""
        counted = ""
        while ring.next_step < 24:
            time.sleep(0.3 if ring.name == "w1" else 0.15)
            counted += ".x"[ring.name in ring.allreduce(gradient_of(ring)).members]
            if catches_up:
                list(ring.catch_up())
        return counted

    counted = job.each(rings, train)[1]
    # Without catch_up(), each step that went by meanwhile costs a gradient too.
    assert "." in counted and counted.count("x") >= 2, counted
    assert "..." not in counted or not catches_up, counted
    until(lambda: "w1: this worker keeps being skipped" in caplog.text)


def test_no_step_has_fewer_than_min_workers(job: Job, rings: list[ringsum.Ring]) -> None:
    early = [job.start(ring.allreduce, gradient_of(ring)) for ring in rings[:2]]
    time.sleep(2 * WAIT_S)
    assert not any(future.done() for future in early)
    assert rings[2].allreduce(gradient_of(rings[2])).members == ("w0", "w1", "w2")


@pytest.mark.parametrize("straggler_wait", ["auto", math.inf])
def test_small_rings_wait_by_default_and_so_does_inf(job: Job, straggler_wait: object) -> None:
    rings = job.found(4, straggler_wait=straggler_wait)
    job.step(rings)
    early = [job.start(ring.allreduce, gradient_of(ring)) for ring in rings[:3]]
    time.sleep(WAIT_S)
    assert len(rings[3].allreduce(gradient_of(rings[3])).members) == 4
    assert all(future.result().skipped == () for future in early)


def test_under_auto_a_slow_worker_of_four_counts_at_its_turns_and_always_once_it_is_well(
    job: Job,
) -> None:
    def train(ring: ringsum.Ring) -> str:
        """An x for each of its gradients that counted, and a dot for each that did not."""
        counted = ""
        while True:
            is_ill = ring.name == "w1" and counted.count(".x") < 2
            time.sleep(1.0 if is_ill else 0.05)
            is_over = ring.name == "w1" and not is_ill and counted.endswith("x" * 5)
            step = ring.allreduce(gradient_of(ring), note=b"over" * is_over)
            counted += ".x"[ring.name in step.members]
            if step.notes.get("w1") or any(missed.notes.get("w1") for missed in ring.catch_up()):
                return counted

    counted = job.each(job.found(4, straggler_wait="auto"), train)[1]
    assert counted.startswith("xx") and counted.count(".x") >= 2, counted


def test_by_default_four_workers_wait_for_one_that_evaluates_though_it_can_catch_up(
    job: Job,
) -> None:
    def train(ring: ringsum.Ring) -> None:
        for number in range(8):
            time.sleep(4.0 if (ring.name, number) == ("w0", 5) else 0.05)
            assert len(ring.allreduce(gradient_of(ring)).members) == 4
            assert not list(ring.catch_up())

    job.each(job.found(4), train)


@pytest.mark.parametrize("empty", [0, 1, 2, 5])
def test_a_small_ring_skips_a_hung_script_before_a_short_step_timeout(job: Job, empty: int):
    def step(ring: ringsum.Ring, abstains: bool = False) -> ringsum.Step:
        list(ring.catch_up())
        return ring.begin().finish() if abstains else ring.allreduce(gradient_of(ring))

    *others, hung = rings = job.found(3, straggler_wait="auto", step_timeout=25)
    job.each(rings, step)
    for _ in range(empty):
        job.each(rings, lambda ring: step(ring, abstains=True))
    assert job.each(others, step)[0].skipped == (hung.name,)


def test_a_hung_script_is_evicted_and_not_skipped_while_all_others_abstain(job: Job) -> None:
    *others, hung = rings = job.found(3, straggler_wait=1, step_timeout=3)
    job.step(rings)
    step = job.each(others, lambda ring: ring.begin().finish())[0]
    assert step.skipped == ("w0", "w1") and hung.name not in others[0].members


def test_a_ring_of_34_skips_by_default(job: Job) -> None:
    rings = job.found(34, {"g": (100,)}, heartbeat_timeout=60)
    job.step(rings)
    steps = job.each(rings[1:], lambda ring: ring.allreduce(gradient(ring.shapes, 0)))
    assert {step.skipped for step in steps} == {("w0",)}


def test_a_late_workers_bad_input_refuses_nothing_and_it_is_told_of_refusals(
    job: Job, rings: list[ringsum.Ring]
) -> None:
    late, bad = rings[3], {**gradient_of(rings[0]), "gain": np.array(np.nan, np.float32)}
    step = seen(step_without(job, rings, late))
    errors = job.errors(rings[:3], lambda ring: ring.allreduce(bad))
    assert all(isinstance(error, ringsum.BadInput) for error in errors)
    assert seen(late.allreduce(bad)) == step
    with pytest.raises(ringsum.BadInput, match="w0"):
        next(late.catch_up())


def test_catching_up_ends_although_the_step_that_is_sat_out_never_starts(
    job: Job, rings: list[ringsum.Ring]
) -> None:
    step = step_without(job, rings, rings[0])
    assert [missed.number for missed in rings[0].catch_up()] == [step.number]


def test_a_late_worker_gets_its_steps_after_the_others_have_closed(
    job: Job, rings: list[ringsum.Ring]
) -> None:
    missed = [seen(step_without(job, rings, rings[0])) for _ in range(3)]
    job.each(rings[1:], ringsum.Ring.close)
    assert [seen(step) for step in rings[0].catch_up()] == missed


def test_a_late_workers_checkpoint_is_that_of_its_own_step(
    job: Job, rings: list[ringsum.Ring]
) -> None:
    on_time = rings[0].state_dict()
    step_without(job, rings, rings[3])
    until(lambda: rings[3].behind == 2)
    assert rings[3].state_dict() == on_time
    next(rings[3].catch_up())
    assert rings[3].state_dict() == rings[0].state_dict()


@pytest.mark.parametrize("was_skipped", [False, True])
def test_the_step_after_loading_a_checkpoint_waits_for_all_to_load_it(
    job: Job, rings: list[ringsum.Ring], was_skipped: bool
) -> None:
    state = rings[0].state_dict()
    if was_skipped:
        step_without(job, rings, rings[3])
    else:
        job.step(rings)

    def resume(ring: ringsum.Ring) -> ringsum.Step:
        if ring is rings[3]:
            time.sleep(2 * WAIT_S)
            list(ring.catch_up())
        ring.load_state_dict(state)
        return ring.allreduce(gradient_of(ring))

    assert {len(step.members) for step in job.each(rings, resume)} == {4}


def test_a_trainer_that_stays_away_for_step_timeout_is_evicted(job: Job) -> None:
    rings = job.found(3, straggler_wait=0.1, min_workers=2, step_timeout=3)
    job.step(rings)

    def train(ring: ringsum.Ring) -> None:
        while ring.allreduce(gradient_of(ring)).skipped:
            time.sleep(0.1)

    job.each(rings[:2], train)
    assert rings[0].members == ("w0", "w1")


def fill_backlog(job: Job, **settings: object) -> tuple[list[ringsum.Ring], Future[list[int]]]:
    """The second worker stays away while the first tries 20 steps, of which it has room for 16."""
    shapes = {"g": (4 << 20,)}
    rings = job.found(2, shapes, bits=32, straggler_wait=0.1, min_workers=1, **settings)
    ones = {"g": np.ones(shapes["g"], np.float32)}
    job.each(rings, lambda ring: ring.allreduce(ones))
    return rings, job.start(lambda: [rings[0].allreduce(ones).number for _ in range(20)])


def test_the_ring_waits_once_a_late_worker_has_no_room_for_more_steps(job: Job) -> None:
    rings, ahead = fill_backlog(job)
    until(lambda: rings[0].next_step > 16)
    time.sleep(WAIT_S)
    assert rings[0].next_step <= 18 and rings[0].members == ("w0", "w1")
    while rings[1].next_step <= 20:
        rings[1].allreduce({"g": np.ones(rings[1].shapes["g"], np.float32)})
    assert len(ahead.result()) == 20


def test_one_that_could_load_a_model_is_evicted_instead_and_still_misses_no_step(job: Job) -> None:
    rings, ahead = fill_backlog(job, save_state=bytes, load_state=len, history=8)
    numbers = ahead.result()
    assert rings[0].members == ("w0",)
    assert [step.number for step in rings[1].catch_up()] == numbers


def test_straggler_wait_must_make_sense_and_be_the_same_everywhere(job: Job) -> None:
    for nonsense in (-1, math.nan, "soon"):
        with pytest.raises(SettingError, match="straggler_wait"):
            job.join("w0", workers=1, straggler_wait=nonsense)
    job.join("w0", workers=1, straggler_wait=0.5)
    with pytest.raises(ringsum.JoinError, match=r"straggler_wait is inf here and 0\.5 on w0"):
        job.join("w1", workers=1, straggler_wait="inf")


def test_a_member_that_has_been_skipped_can_fetch_the_model_again(job: Job) -> None:
    """As `DataParallel` does for a joiner whose script has written over its copy."""
    loaded: list[bytes] = []
    callbacks = {"save_state": lambda: b"model", "load_state": loaded.append}
    *others, late = rings = job.found(4, straggler_wait=WAIT_S, min_workers=3, **callbacks)
    job.step(rings)
    step_without(job, rings, late)

    def reload() -> None:
        late.take_copy()
        list(late.catch_up())

    reloading = job.start(reload)
    while not reloading.done():
        job.each(others, lambda ring: ring.allreduce(gradient_of(ring)))
    reloading.result()
    assert loaded == [b"model"]
    steps = job.each(others, lambda ring: ring.allreduce(gradient_of(ring)))
    assert bits_of(steps[0].sums) in [bits_of(step.sums) for step in late.catch_up()]
