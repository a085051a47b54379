"""A checkpoint holds no residual. Loading one loses nothing, or says so, and never mixes models."""

import contextlib
import os
import subprocess
import sys
from typing import Any

import pytest
import ringsum
from support import until
from threaded_job import SHAPES, Job, bits_of, crash, gradient, norm_of

CALLBACKS = {"save_state": lambda: b"model", "load_state": lambda state: None}


def saved_by(job: Job, workers: int) -> dict[str, Any]:
    rings = job.found(workers, job="saved")
    job.step(rings)
    state = rings[0].state_dict()
    job.each(rings, ringsum.Ring.close)
    return state


def resume(job: Job, state: dict[str, Any], workers: int, **settings: Any) -> list[ringsum.Ring]:
    rings = job.found(workers, **settings)
    job.each(rings, lambda ring: ring.load_state_dict(state))
    return rings


def lost_by(ring: ringsum.Ring) -> list[tuple[str, int]]:
    return [(lost.worker, lost.step) for lost in ring.write_offs]


def test_every_worker_has_the_same_state(job: Job) -> None:
    *others, late = rings = job.found(3, step_timeout=1)
    job.step(rings)
    job.step(others)
    state = others[0].state_dict()
    job.step(others)
    next(late.catch_up())
    assert late.state_dict() == state != others[0].state_dict() == others[1].state_dict()


@pytest.mark.parametrize("workers", [1, 4])
def test_resuming_without_a_flush_is_announced_once_on_every_member(job: Job, workers: int) -> None:
    rings = resume(job, saved_by(job, 3), workers)
    assert rings[0].state_dict()["exact"]
    job.step(rings)
    assert [lost_by(ring) for ring in rings] == [[("*", 0)]] * workers


def flush(job: Job, rings: list[ringsum.Ring]) -> None:
    rings[0].request_flush()
    job.step(rings)
    assert not rings[0].state_dict()["exact"]
    job.step(rings)


@pytest.mark.parametrize("workers", [3, 2, 5])
def test_a_checkpoint_after_a_flush_resumes_bit_for_bit_on_any_workers(
    job: Job, workers: int
) -> None:
    first = job.found(3, min_workers=2, job="first")
    flush(job, first)
    state = first[1].state_dict()
    second = resume(job, state, workers)
    # The first job goes on with as many, and no load.
    job.each(first[workers:], ringsum.Ring.close)
    first[workers:] = []
    first += [job.join(f"w{i}", workers=3, min_workers=2, job="first") for i in range(3, workers)]
    for step in range(3):
        gradients = [gradient(SHAPES, 99, step, i) for i in range(workers)]
        assert bits_of(job.step(first, gradients)) == bits_of(job.step(second, gradients))
    assert state["exact"] and not any(ring.write_offs for ring in first + second)


def test_a_flush_is_exact_only_if_no_evicted_worker_has_a_residual(job: Job) -> None:
    *others, victim = rings = job.found(4, min_workers=1)
    flush(job, rings)
    crash(victim)
    flush(job, others)
    assert others[0].state_dict()["exact"]
    job.step(others)
    crash(others.pop())
    flush(job, others)
    assert not others[0].state_dict()["exact"]


def test_an_uncompressed_job_loses_nothing_to_a_checkpoint_or_a_close(job: Job) -> None:
    *others, last = rings = job.found(3, bits=32)
    job.step(rings)
    job.each(rings, lambda ring: ring.load_state_dict(ring.state_dict()))
    job.step(rings)
    last.close()
    job.step(others)
    assert lost_by(others[0]) == []


def test_a_rollback_drops_the_residuals_aloud_and_repeats_the_same_bits(job: Job) -> None:
    rings = job.found(3)
    state, gradients = rings[0].state_dict(), [gradient(SHAPES, i) for i in range(3)]
    first = [bits_of(job.step(rings, gradients)) for _ in range(2)]
    job.each(rings, lambda ring: ring.load_state_dict(state))
    assert [norm_of(ring) for ring in rings] == [0] * 3
    assert [bits_of(job.step(rings, gradients)) for _ in range(2)] == first
    assert [lost_by(ring) for ring in rings] == [[("*", 2)]] * 3


@pytest.mark.parametrize("end", [ringsum.Ring.close, crash])
def test_a_worker_that_goes_before_a_resumed_jobs_first_step_raises_no_alarm(
    job: Job, end: Any
) -> None:
    *others, victim = resume(job, saved_by(job, 3), 3, write_off_after=0.2)
    end(victim)
    job.step(others)
    job.step([*others, job.join("w2", workers=3)])
    assert lost_by(others[0]) == [("*", 0)]


def test_a_restarted_worker_keeps_its_residual_over_the_checkpoint_that_its_script_loads(
    job: Job,
) -> None:
    state = saved_by(job, 3)
    *others, victim = resume(job, state, 3)
    job.step([*others, victim])
    residual = bits_of(victim.residuals())
    crash(victim)
    job.step(others)
    restarted = job.join("w2", workers=3)
    restarted.load_state_dict(state)
    assert bits_of(restarted.residuals()) == residual
    job.step([*others, restarted])


@pytest.mark.parametrize("callbacks", [{}, CALLBACKS], ids=["no model", "model"])
def test_a_worker_that_misses_a_rollback_never_delivers_its_residual(
    job: Job, callbacks: Any
) -> None:
    *others, victim = rings = job.found(3, **callbacks)
    job.step(rings)
    state = victim.state_dict()
    job.step(rings)
    crash(victim)
    job.step(others)
    job.each(others, lambda ring: ring.load_state_dict(state))

    joining = job.start(job.join, "w2", workers=3, **callbacks)
    until(lambda: [*others[0].catch_up()] or joining.done())
    restarted = joining.result()
    assert list(restarted.catch_up()) == [] and norm_of(restarted) == 0
    job.step([*others, restarted])
    assert [lost_by(ring) for ring in others] == [[("*", 3)]] * 2


def test_a_worker_that_loads_while_it_replays_dates_the_write_off_as_the_members_did(
    job: Job,
) -> None:
    *others, late = rings = job.found(4, step_timeout=1, min_workers=2)
    state = late.state_dict()
    job.step(rings)
    job.step(others)
    job.each(others, lambda ring: ring.load_state_dict(state))
    job.step(others)
    crash(others.pop())
    job.step(others)
    until(lambda: late.behind == 3)

    assert next(late.catch_up()).number == 1
    late.load_state_dict(state)
    assert lost_by(late) == lost_by(others[0]) == [("*", 2)]


def test_a_newcomer_that_has_replayed_a_step_rolls_back_with_the_rest(job: Job) -> None:
    rings = job.found(2, straggler_wait=0.1, min_workers=2)
    state = rings[0].state_dict()
    job.step(rings)
    newcomer = job.join("w2", workers=2, straggler_wait=0.1, min_workers=2)
    job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    assert next(newcomer.catch_up()).number == 1 and newcomer.joined_late
    job.each([*rings, newcomer], lambda ring: ring.load_state_dict(state))
    job.step([*rings, newcomer])


@pytest.mark.parametrize(("members", "newcomers"), [(2, 1), (1, 2)])
def test_newcomers_whose_copy_is_from_just_before_a_rollback_are_given_another(
    job: Job, members: int, newcomers: int
) -> None:
    models = {f"w{rank}": b"later" if rank < members else b"" for rank in range(3)}

    def join(name: str) -> ringsum.Ring:
        save, load = lambda: models[name], lambda model: models.update({name: model})
        return job.join(name, workers=members, min_workers=1, save_state=save, load_state=load)

    def train(ring: ringsum.Ring) -> ringsum.Step:
        with contextlib.suppress(ringsum.StaleGradient):
            return ring.allreduce(gradient(SHAPES, 0))
        return ring.allreduce(gradient(SHAPES, 0))

    rings = job.each(list(models)[:members], join)
    state = rings[0].state_dict()
    job.step(rings)
    joining = job.start(job.each, list(models)[members:], join)
    until(lambda: [*rings[0].catch_up()] or joining.done())
    job.each(joining.result(), lambda ring: list(ring.catch_up()))
    for ring in rings:
        models[ring.name] = b"earlier"
        ring.load_state_dict(state)
    assert {len(step.members) for step in job.each(rings + joining.result(), train)} == {3}
    assert set(models.values()) == {b"earlier"}


def test_a_skipped_worker_may_load_while_it_is_sitting_out_the_next_step(job: Job) -> None:
    *others, late = rings = job.found(4, straggler_wait=0.05, min_workers=3)
    state = late.state_dict()
    job.step(rings)
    for _ in range(10):
        job.each(others, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
        # All its part of the next step has left once the others have added their tensors.
        for pending in [ring.begin() for ring in others]:
            for name, values in gradient(SHAPES, 0).items():
                pending.add(name, values)
        until(lambda: late.behind == 2)
        next(late.catch_up())
        late.load_state_dict(state)
        job.each(others, lambda ring: ring.load_state_dict(state))
        job.step(rings)


@pytest.mark.parametrize("min_workers", [1, 2])
def test_two_workers_that_keep_disagreeing_both_end(job: Job, min_workers: int) -> None:
    job.step(rings := job.found(2, min_workers=min_workers))
    state = rings[0].state_dict()
    rings[0].load_state_dict(state)
    rings[1].load_state_dict({**state, "codec": bytes(8) + state["codec"][8:]})
    for error in job.errors(rings, lambda ring: ring.allreduce(gradient(SHAPES, 0))):
        assert isinstance(error, ringsum.Error) and "no majority" in str(error)


DIES_AFTER_A_TIE = """
import sys, ringsum, numpy as np
url, state_dir = sys.argv[1:]
values = {"w": np.random.default_rng(0).standard_normal(5000, np.float32)}
ring = ringsum.join({"w": (5000,)}, url, name="w0", state_dir=state_dir, workers=2, min_workers=1)
ring.allreduce(values)
ring.load_state_dict(ring.state_dict())
ring.allreduce(values)
"""


def test_a_worker_does_not_go_on_alone_if_the_other_dies_after_a_tie(job: Job) -> None:
    shapes = {"w": (5000,)}
    command = [sys.executable, "-c", DIES_AFTER_A_TIE, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, env=os.environ | {"RINGSUM_FAILPOINT": "swapped@1"}) as healthy:
        try:
            ring = job.join("w1", shapes, workers=2, min_workers=1)
            ring.allreduce(gradient(shapes))
            state = ring.state_dict()
            ring.load_state_dict({**state, "codec": bytes(8) + state["codec"][8:]})
            with pytest.raises(ringsum.Error, match="no majority"):
                ring.allreduce(gradient(shapes))
        finally:
            healthy.kill()


def test_of_two_workers_that_keep_disagreeing_one_fails_although_the_ring_needs_it(
    job: Job,
) -> None:
    rings = job.found(2, min_workers=2)
    state = rings[0].state_dict()
    job.step(rings)
    rings[0].load_state_dict(state)
    stepping = job.start(rings[0].allreduce, gradient(SHAPES, 0))
    with pytest.raises(ringsum.Error, match="other bits"):
        rings[1].allreduce(gradient(SHAPES, 0))
    job.join("w1", workers=2, min_workers=2).allreduce(gradient(SHAPES, 0))
    assert stepping.result().members == ("w0", "w1")


def test_workers_that_found_no_checkpoint_fail_aloud_and_do_not_outvote_one_that_did(
    job: Job,
) -> None:
    state = saved_by(job, 1)
    resumed, *others = job.found(3)
    resumed.load_state_dict(state)
    job.start(resumed.allreduce, gradient(SHAPES, 0))
    for error in job.errors(others, lambda ring: ring.allreduce(gradient(SHAPES, 0))):
        assert "other workers have loaded a checkpoint" in str(error)
