"""A checkpoint's residuals are each delivered once or written off aloud, and never mixed."""

import math
from typing import Any

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import SHAPES, Job, bits_of, crash, gradient, norm_of, total

CALLBACKS = {"save_state": lambda: b"model", "load_state": lambda state: None}


def saved_by(job: Job, workers: int) -> list[dict[str, Any]]:
    rings = job.found(workers, job="saved")
    job.step(rings)
    states = [ring.state_dict() for ring in rings]
    job.each(rings, ringsum.Ring.close)
    return states


def resume(job: Job, states: list[dict[str, Any]], workers: int, **settings: Any) -> list[Any]:
    rings = job.found(workers, **settings)
    job.each(rings, lambda ring: ring.load_state_dict(states))
    return rings


@pytest.mark.parametrize("names", ["w0", "w0 w1 w2", "w2 w7", "a b c", "w0 w1 w2 w3 w4"])
def test_any_workers_conserve_the_sum_of_the_saved_residuals(job: Job, names: str) -> None:
    states, workers = saved_by(job, 3), len(names.split())
    rings = job.each(names.split(), lambda name: job.join(name, workers=workers))
    for ring in rings:
        ring.load_state_dict(states)
    saved = total(state["residuals"] for state in states)
    np.testing.assert_allclose(total(r.residuals() for r in rings), saved, rtol=1e-5, atol=1e-4)
    job.step(rings)
    assert not any(ring.write_offs for ring in rings)


def test_one_workers_state_loaded_by_all_counts_once_and_the_rest_are_written_off(job: Job) -> None:
    first = saved_by(job, 3)[0]
    rings = resume(job, [first], 2)
    assert (total(ring.residuals() for ring in rings) == total([first["residuals"]])).all()
    lost = [lost for ring in rings for lost in ring.write_offs]
    assert sorted(worker for worker, *_ in lost) == ["w1", "w2"] and math.isnan(lost[0].norm)


@pytest.mark.parametrize("end", [ringsum.Ring.close, crash])
def test_a_loaded_residual_that_is_lost_before_the_first_step_is_written_off(
    job: Job, end: Any
) -> None:
    *others, victim = resume(job, saved_by(job, 3), 3, write_off_after=0.2)
    norm = norm_of(victim)
    end(victim)
    job.step(others)
    until(lambda: all(ring.write_offs for ring in others))
    assert [lost[:2] for lost in others[0].write_offs] == [("w2", pytest.approx(norm, rel=1e-3))]
    assert norm_of(job.join("w2", workers=3)) == 0


def test_a_first_worker_that_restarts_before_it_has_loaded_still_takes_its_share(job: Job) -> None:
    states = saved_by(job, 5)
    *others, victim = job.found(3, **CALLBACKS)
    crash(victim)
    for path in job.state_dir.glob("*.w2.*"):
        path.unlink()
    until(lambda: len(others[0].members) == 2)
    joining = job.start(job.join, "w2", workers=3, **CALLBACKS)
    until(lambda: [*others[0].catch_up()] or joining.done())
    rings = [*others, joining.result()]
    job.each(rings, lambda ring: ring.load_state_dict(states))
    saved = total(state["residuals"] for state in states)
    np.testing.assert_allclose(total(r.residuals() for r in rings), saved, rtol=1e-5, atol=1e-4)
    assert list(rings[2].catch_up()) == []
    job.step(rings)


@pytest.mark.parametrize(
    "fate", ["closes", "is given up", "never returns", "returns", "returns for the model"]
)
def test_the_share_of_a_worker_that_goes_before_anyone_has_loaded_is_written_off(
    job: Job, fate: str
) -> None:
    states, callbacks = saved_by(job, 3), CALLBACKS if fate == "returns for the model" else {}
    settings = {
        "write_off_after": {"is given up": 0.1, "never returns": 2}.get(fate, 600),
        **callbacks,
    }
    *rings, victim = job.found(3, **settings)
    if fate == "closes":
        victim.close()
    else:
        crash(victim)
        until(lambda: all(len(ring.members) == 2 for ring in rings))
    if fate == "is given up":
        until(lambda: all(len(ring._core.founders()) == 2 for ring in rings))
    job.each(rings, lambda ring: ring.load_state_dict(states))
    job.step(rings)
    if fate.startswith("returns"):
        joining = job.start(job.join, "w2", workers=3, **settings)
        until(lambda: [*rings[0].catch_up(), *rings[1].catch_up()] or joining.done())
        rings.append(joining.result())
        assert list(rings[-1].catch_up()) == []
        job.step(rings)
    until(lambda: [lost.worker for lost in rings[-1].write_offs] == ["w2"])


def test_a_restarted_worker_keeps_its_residual_over_the_checkpoint_that_its_script_loads(
    job: Job,
) -> None:
    states = saved_by(job, 3)
    *others, victim = resume(job, states, 3)
    job.step([*others, victim])
    residual = bits_of(victim.residuals())
    crash(victim)
    job.step(others)
    restarted = job.join("w2", workers=3)
    restarted.load_state_dict(states)
    assert bits_of(restarted.residuals()) == residual
    job.step([*others, restarted])


@pytest.mark.parametrize("callbacks", [{}, CALLBACKS], ids=["no model", "model"])
def test_a_worker_that_misses_a_rollback_never_delivers_its_residual(
    job: Job, callbacks: Any
) -> None:
    *others, victim = rings = job.found(3, **callbacks)
    job.step(rings)
    states = [ring.state_dict() for ring in rings]
    job.step(rings)
    norm = norm_of(victim)
    crash(victim)
    job.step(others)
    job.each(others, lambda ring: ring.load_state_dict(states))

    joining = job.start(job.join, "w2", workers=3, **callbacks)
    until(lambda: [*others[0].catch_up()] or joining.done())
    restarted = joining.result()
    assert list(restarted.catch_up()) == [] and norm_of(restarted) == 0
    job.step([*others, restarted])
    assert [lost[:2] for lost in restarted.write_offs] == [("w2", pytest.approx(norm, rel=1e-3))]


def test_workers_that_found_no_checkpoint_fail_aloud_and_do_not_outvote_one_that_did(
    job: Job,
) -> None:
    states = saved_by(job, 1)
    resumed, *others = job.found(3)
    resumed.load_state_dict(states)
    job.start(resumed.allreduce, gradient(SHAPES, 0))
    for error in job.errors(others, lambda ring: ring.allreduce(gradient(SHAPES, 0))):
        assert "other workers have loaded a checkpoint" in str(error)


@pytest.mark.parametrize("end", [ringsum.Ring.leave, crash])
def test_the_share_of_a_worker_that_goes_just_before_a_rollback_is_written_off(
    job: Job, end: Any
) -> None:
    states = saved_by(job, 6)
    *others, victim = rings = job.found(3)
    job.step(rings)
    end(victim)
    until(lambda: all(len(ring.members) == 2 for ring in others))
    job.each(others, lambda ring: ring.load_state_dict(states))
    job.step(others)
    for ring in others:
        assert {lost.worker for lost in ring.write_offs if math.isnan(lost.norm)} == {"w2", "w5"}


def test_resharding_writes_off_the_residuals_that_it_is_not_given(job: Job) -> None:
    first, second, *_ = saved_by(job, 4)
    states, rings = [first, {**second, "lost": True}], job.found(2)
    for rank, ring in enumerate(rings):
        ring.load_state_dict(ringsum.reshard(states, rank, 2))
    assert sorted(lost.worker for ring in rings for lost in ring.write_offs) == ["w1", "w2", "w3"]


def test_a_saved_residual_that_is_handed_on_twice_counts_once(job: Job) -> None:
    rings = job.found(3, job="saved", min_workers=1)
    job.step(rings)
    states = {ring.name: ring.state_dict() for ring in rings}
    saved = total(state["residuals"] for state in states.values())
    leaver, *others = rings
    leaver.leave()
    until(lambda: any(ring.state_dict()["inherited"] for ring in others))
    last, heir = sorted(others, key=lambda ring: len(ring.state_dict()["inherited"]))
    heir.leave()
    until(lambda: len(last.members) == 1)
    states[last.name] = last.state_dict()
    (resumed,) = resume(job, list(states.values()), 1)
    np.testing.assert_allclose(total([resumed.residuals()]), saved, rtol=1e-5, atol=1e-4)


def test_a_recipient_that_restarts_before_it_saves_counts_no_residual_twice(job: Job) -> None:
    leaver, heir, other = rings = job.found(3, job="saved", min_workers=1)
    job.step(rings)
    states = [leaver.state_dict()]
    leaver.leave()
    until(lambda: heir.state_dict()["inherited"] or other.state_dict()["inherited"])
    heir, other = (heir, other) if heir.state_dict()["inherited"] else (other, heir)
    crash(heir)
    until(lambda: len(other.members) == 1)
    restarted = job.join(heir.name, job="saved", workers=3, min_workers=1)
    states += [other.state_dict(), restarted.state_dict()]
    (resumed,) = resume(job, states, 1)
    kept = total(state["residuals"] for state in states[:2])
    np.testing.assert_allclose(total([resumed.residuals()]), kept, rtol=1e-5, atol=1e-4)
    assert heir.name in [lost.worker for lost in resumed.write_offs]


def test_a_first_worker_that_restarts_after_another_has_gone_takes_nobody_elses_share(
    job: Job,
) -> None:
    states = saved_by(job, 6)
    first, victim, third, leaver = job.found(4, min_workers=2)
    leaver.leave()
    until(lambda: len(victim.members) == 3)
    crash(victim)
    until(lambda: len(first.members) == 2)
    rings = [first, job.join("w1", workers=4, min_workers=2), third]
    job.each(rings, lambda ring: ring.load_state_dict(states))
    kept = total(states[rank]["residuals"] for rank in (0, 1, 2, 4))
    np.testing.assert_allclose(total(r.residuals() for r in rings), kept, rtol=1e-5, atol=1e-4)
    assert {"w3", "w5"} <= {lost.worker for ring in rings for lost in ring.write_offs}


def pass_on(job: Job, leaver: ringsum.Ring, name: str) -> ringsum.Ring:
    """A newcomer called `name` joins the only member, which then leaves."""
    heir = job.join(name, job="saved", workers=2, min_workers=1)
    list(heir.catch_up())
    until(lambda: len(leaver.members) == 2)
    leaver.leave()
    until(lambda: len(heir.members) == 1)
    return heir


def test_a_worker_that_returns_and_inherits_its_own_residual_saves_it_once(job: Job) -> None:
    first, second = rings = job.found(2, job="saved", min_workers=1)
    job.step(rings)
    saved = total(ring.residuals() for ring in rings)
    first.leave()
    until(lambda: second.state_dict()["inherited"])
    states = [second.state_dict()]
    states.append(pass_on(job, second, first.name).state_dict())
    (resumed,) = resume(job, states, 1)
    np.testing.assert_allclose(total([resumed.residuals()]), saved, rtol=1e-5, atol=1e-4)
    assert not resumed.write_offs


def test_a_recipient_that_restarts_and_leaves_counts_no_residual_twice(job: Job) -> None:
    leaver, heir, other = rings = job.found(3, job="saved", min_workers=1)
    job.step(rings)
    states = [leaver.state_dict()]
    leaver.leave()
    until(lambda: heir.state_dict()["inherited"] or other.state_dict()["inherited"])
    heir, other = (heir, other) if heir.state_dict()["inherited"] else (other, heir)
    crash(heir)
    until(lambda: len(other.members) == 1)
    restarted = job.join(heir.name, job="saved", workers=3, min_workers=1)
    list(restarted.catch_up())
    restarted.leave()
    until(lambda: len(other.members) == 1)
    states.append(other.state_dict())
    (resumed,) = resume(job, states, 1)
    kept = total([states[0]["residuals"]])
    np.testing.assert_allclose(total([resumed.residuals()]), kept, rtol=1e-5, atol=1e-4)
    assert other.name in [lost.worker for lost in resumed.write_offs]


def test_a_recipient_that_missed_the_last_step_counts_no_residual_twice(job: Job) -> None:
    leaver, heir, other = rings = job.found(3, job="saved", min_workers=1)
    job.step(rings)
    leaver.leave()
    until(lambda: heir.state_dict()["inherited"] or other.state_dict()["inherited"])
    heir, other = (heir, other) if heir.state_dict()["inherited"] else (other, heir)

    def restart(ring: ringsum.Ring) -> ringsum.Ring:
        restarted = job.join(ring.name, job="saved", workers=3, min_workers=1)
        list(restarted.catch_up())
        return restarted

    crash(other)
    until(lambda: len(heir.members) == 1)
    job.step([heir])
    other = restart(other)
    states = [heir.state_dict()]
    crash(heir)
    until(lambda: len(other.members) == 1)
    restart(heir).leave()
    until(lambda: len(other.members) == 1)
    (resumed,) = resume(job, [*states, other.state_dict()], 1)
    kept = total([states[0]["residuals"]])
    np.testing.assert_allclose(total([resumed.residuals()]), kept, rtol=1e-5, atol=1e-4)
    assert other.name in [lost.worker for lost in resumed.write_offs]
