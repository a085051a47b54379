"""An owed round adds the residuals up, and the next step shares that sum out among its members."""

import math
from typing import Any

import numpy as np
import pytest
import ringsum
from copied_models import Model
from threaded_job import SHAPES, Job, bits_of, crash, gradient, total

COMPRESSED = sorted(SHAPES.keys() - {"gain"})
SETTINGS: dict[str, Any] = {"exact": {"gain"}, "straggler_wait": math.inf}


def abstain(ring: ringsum.Ring) -> ringsum.Step:
    list(ring.catch_up())
    return ring.begin().finish()


def held_by(rings: list[ringsum.Ring]) -> np.ndarray:
    return total({k: ring.residuals()[k] for k in COMPRESSED} for ring in rings)


def owe(job: Job, rings: list[ringsum.Ring]) -> dict[str, Any]:
    rings[-1].request_owed_round()
    assert not any(step.is_owed for step in job.each(rings, abstain))
    assert all(ring.is_owed_round_next for ring in rings)
    assert all(step.is_owed for step in job.each(rings, abstain))
    states = [ring.state_dict() for ring in rings]
    assert len({(state["exact"], bits_of(state["owed"])) for state in states}) == 1
    return states[0]


def assert_close(ours: np.ndarray, due: np.ndarray) -> None:
    assert np.linalg.norm(ours - due) <= 1e-6 * np.linalg.norm(due) > 0


def trained(job: Job, workers: int, **settings: Any) -> list[ringsum.Ring]:
    rings = job.found(workers, **SETTINGS | settings)
    for _ in range(3):
        job.step(rings)
    return rings


@pytest.mark.parametrize("schedule", ["direct", "nested", "flat"])
def test_owed_rounds_in_a_row_keep_the_sum_and_share_it_equally(job: Job, schedule: str) -> None:
    rings = trained(job, 5, schedule=schedule)
    before = held_by(rings)
    for _ in range(3):
        state = owe(job, rings)
        assert state["exact"]
        assert_close(total([state["owed"]]), before)
    job.each(rings, abstain)
    assert not rings[0].state_dict()["exact"] and "owed" not in rings[0].state_dict()
    assert len({bits_of(ring.residuals()) for ring in rings}) == 1
    assert_close(held_by(rings), before)
    job.step(rings)


def test_an_owed_round_counts_no_gradient_and_delivers_nothing(job: Job) -> None:
    rings = trained(job, 3)
    rings[0].request_owed_round()
    job.step(rings)
    before = held_by(rings)
    for step in job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES, 9))):
        assert step.is_owed and not step.members and not total([step.sums]).any()
    assert_close(held_by(rings), before)


@pytest.mark.parametrize("workers", [2, 4])
def test_a_load_gives_any_ring_the_sum_and_the_same_ring_its_bits(job: Job, workers: int) -> None:
    rings = trained(job, 4)
    state, gradients = owe(job, rings), [gradient(SHAPES, 7, rank) for rank in range(4)]
    unbroken = [bits_of(job.step(rings, gradients)) for _ in range(3)]
    resumed = job.found(workers, job="resumed", **SETTINGS)
    job.each(resumed, lambda ring: ring.load_state_dict(state))
    assert_close(held_by(resumed), total([state["owed"]]))
    sums = [bits_of(job.step(resumed, gradients[:workers])) for _ in range(3)]
    assert (sums == unbroken) == (workers == 4) and not resumed[0].write_offs


def test_a_sum_that_a_load_replaces_or_cannot_place_is_written_off_aloud(job: Job) -> None:
    rings = trained(job, 2)
    state = owe(job, rings)
    job.each(rings, lambda ring: ring.load_state_dict(state))
    assert not rings[0].write_offs
    other = state | {"owed": {"weight": state["owed"]["weight"]}}
    job.each(rings, lambda ring: ring.load_state_dict(other))
    assert len(rings[0].write_offs) == 1 and not rings[0].residuals()["bias"].any()
    unknown = state | {"owed": other["owed"] | {"head": np.ones(3, np.float32)}}
    job.each(rings, lambda ring: ring.load_state_dict(unknown))
    assert len(rings[0].write_offs) == 2
    with pytest.raises(ValueError, match="not finite"):
        rings[0].load_state_dict(state | {"owed": {"bias": np.full(96, np.nan, np.float32)}})


def test_a_discard_after_an_owed_round_drops_its_tensors_from_the_sum(job: Job) -> None:
    rings = trained(job, 3)
    owed = owe(job, rings)["owed"]
    for ring in rings:
        ring.discard(ring.next_step - 1, ["weight"])
    due = total([owed | {"weight": np.zeros(SHAPES["weight"], np.float32)}])
    assert_close(total([rings[0].state_dict()["owed"]]), due)
    job.each(rings, abstain)
    assert_close(held_by(rings), due)


def test_the_sum_outlives_a_refusal_and_a_member_that_dies_before_its_share(job: Job) -> None:
    *survivors, victim = rings = trained(job, 4)
    before = held_by(rings)
    owe(job, rings)
    errors = job.errors(rings, lambda ring: ring.allreduce({}))
    assert all(isinstance(error, ringsum.BadInput) for error in errors)
    crash(victim)
    job.each(survivors, abstain)
    assert_close(held_by(survivors), before)


def test_a_late_member_is_in_the_sum_and_is_given_it_when_it_catches_up(job: Job) -> None:
    *others, late = rings = trained(job, 4, straggler_wait=0.5)
    before, weight = held_by(rings), np.zeros(SHAPES["weight"], np.float32)

    def step(ring: ringsum.Ring) -> None:
        (pending := ring.begin()).add("weight", weight)
        pending.finish()

    others[0].request_owed_round()
    job.each(others, step)
    assert job.each(others, abstain)[0].is_owed
    state = others[0].state_dict()
    assert state["exact"]
    assert_close(total([state["owed"]]), before)
    job.each(others, step)
    missed = late.catch_up()
    assert [next(missed).is_owed for _ in range(2)] == [False, True]
    assert bits_of(late.state_dict()["owed"]) == bits_of(state["owed"])


def test_a_worker_that_was_away_keeps_its_residual_and_takes_a_share_too(job: Job) -> None:
    *others, away = rings = trained(job, 3, step_timeout=1)
    job.each(others, abstain)
    before = held_by(rings)
    assert not owe(job, others)["exact"]
    assert [step.is_owed for step in away.catch_up()] == [False, False, True]
    job.each(rings, abstain)
    assert_close(held_by(rings), before)


def test_a_share_outlives_a_discard_that_its_taker_was_away_for(job: Job) -> None:
    *others, away = rings = trained(job, 3, step_timeout=1)
    job.step(others)
    for ring in others:
        ring.discard(3)
    job.each(others, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    owed = total([owe(job, others)["owed"]])
    list(away.catch_up())
    job.each(rings, abstain)
    assert_close(held_by(rings), owed)


def test_a_newcomer_gets_the_sum_with_its_copy_of_the_model(job: Job) -> None:
    def join(rank: int) -> ringsum.Ring:
        return job.join(f"w{rank}", workers=2, state=models[rank], **SETTINGS)

    models = [Model(0), Model(0), Model(1)]
    rings = job.each(range(2), join)
    job.step(rings)
    state, joining = owe(job, rings), job.start(join, 2)
    while not joining.done():
        job.each(rings, lambda ring: list(ring.catch_up()))
    rings.append(newcomer := joining.result())
    assert bits_of(newcomer.state_dict()["owed"]) == bits_of(state["owed"])
    assert np.array_equal(models[2].weights, models[0].weights)
    list(newcomer.catch_up())
    job.each(rings, abstain)
    assert newcomer.residuals()["weight"].any()
    assert_close(held_by(rings), total([state["owed"]]))


def test_a_job_without_compression_makes_the_owed_round_that_it_is_asked_for(job: Job) -> None:
    rings = job.found(2, bits=32)
    rings[0].request_owed_round()
    job.step(rings)
    assert all(step.is_owed for step in job.each(rings, abstain))
    state = rings[0].state_dict()
    job.each(rings, lambda ring: ring.load_state_dict(state))
    job.step(rings)
    assert state["exact"] and not rings[0].write_offs


@pytest.mark.parametrize("case", ["newcomer", "restart", "restart after a load"])
def test_a_stateless_joiner_is_given_the_sum(job: Job, case: str) -> None:
    settings = SETTINGS | {"stateless": True, "join_timeout": 20}
    rings = trained(job, 2, **settings)
    state = owe(job, rings)
    if case == "restart after a load":
        settings["job"] = "resumed"
        rings = job.found(2, **settings)
        job.each(rings, lambda ring: ring.load_state_dict(state))
    if case != "newcomer":
        crash(rings.pop())
    rings.append(joiner := job.join(f"w{len(rings)}", workers=2, **settings))
    assert bits_of(joiner.state_dict()["owed"]) == bits_of(state["owed"])
    job.each(rings, abstain)
    assert_close(held_by(rings), total([state["owed"]]))
