"""Members inherit a leaver's residual exactly once, whatever befalls it on the way."""

import math
from concurrent.futures import Future
from typing import Any

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import SHAPES, Job, Tensors, crash, gradient, total

MOVES, GAP = 200, 30


class Books:
    """What has left some workers, or lies in their residuals, beyond what they have put in."""

    def __init__(self, job: Job, rings: list[ringsum.Ring]) -> None:
        self.job, self.rings, self.steps = job, rings, list[ringsum.Step]()
        self.surplus = -total(ring.residuals() for ring in rings)

    @property
    def gain(self) -> np.ndarray:
        return self.surplus + total(ring.residuals() for ring in self.rings)

    def step(self, scale: float = 1.0) -> None:
        """With a `scale` of zero, all abstain."""

        def call(ring: ringsum.Ring) -> tuple[ringsum.Step, Tensors]:
            given = gradient(ring.shapes, ring.next_step, self.rings.index(ring))
            given = {name: np.asarray(scale * values) for name, values in given.items()}
            return ring.allreduce(given) if scale else ring.begin().finish(), given

        steps, gradients = zip(*self.job.each(self.rings, call), strict=True)
        self.surplus += total([steps[0].sums]) - total(gradients)
        self.steps = list(steps)
        assert not steps[0].flushed

    def step_until(self, call: "Future[Any]", scale: float = 1.0) -> None:
        until(lambda: self.step(scale) or call.done())


def step_out(job: Job, books: Books, leaver: ringsum.Ring) -> "Future[bool]":
    leaving = job.start(leaver.leave, math.inf)
    books.step()
    until(lambda: all(leaver.name not in ring.members for ring in books.rings))
    return leaving


@pytest.mark.parametrize("scale", [1.0, 0.0], ids=["training", "abstaining"])
def test_every_member_inherits_a_share_and_no_step_is_a_flush(job: Job, scale: float) -> None:
    *others, leaver = rings = job.found(4)
    job.step(rings)
    owed, books = total([leaver.residuals()]), Books(job, others)
    leaving = step_out(job, books, leaver)
    before = [total([ring.residuals()]) for ring in others]
    books.step_until(leaving, scale)
    assert leaving.result() and abs(owed).max() > 1
    np.testing.assert_allclose(books.gain, owed, atol=0.02)
    changed = [
        (total([ring.residuals()]) != old).mean() for ring, old in zip(others, before, strict=True)
    ]
    assert min(changed) > 0.05 and not any(ring.write_offs for ring in rings)


@pytest.mark.parametrize("names", [None, ["weight"]])
def test_a_discard_reaches_a_residual_in_transit(job: Job, names: list[str] | None) -> None:
    *others, leaver = rings = job.found(3)
    job.step(rings)
    owed, books = total([leaver.residuals()]), Books(job, others)
    leaving = step_out(job, books, leaver)
    for ring, step in zip(others, books.steps, strict=True):
        ring.discard(step, names)
    is_void = total([{key: np.full(SHAPES[key], key in (names or SHAPES)) for key in SHAPES}]) > 0
    books.surplus[is_void] = owed[is_void] = 0
    books.step_until(leaving)
    assert leaving.result()
    np.testing.assert_allclose(books.gain, owed, atol=0.02)


def test_heirs_that_discard_a_tensor_in_every_step_inherit_the_others(job: Job) -> None:
    *others, leaver = rings = job.found(3)
    job.step(rings)
    owed, books = total([leaver.residuals()]), Books(job, others)
    leaving = step_out(job, books, leaver)
    while not leaving.done():
        for ring, step in zip(others, books.steps, strict=True):
            ring.discard(step, ["bias"])
        books.step()
    is_kept = total([{key: np.full(SHAPES[key], key != "bias") for key in SHAPES}]) > 0
    assert leaving.result()
    np.testing.assert_allclose(books.gain[is_kept], owed[is_kept], atol=0.02)


def test_a_load_makes_a_residual_in_transit_void(job: Job) -> None:
    *others, leaver = rings = job.found(3)
    state = leaver.state_dict()
    job.step(rings)
    leaving = step_out(job, Books(job, others), leaver)
    job.each(others, lambda ring: ring.load_state_dict(state))
    books = Books(job, others)
    books.step_until(leaving)
    np.testing.assert_allclose(books.gain, 0, atol=0.02)
    assert leaving.result() and [lost.worker for lost in others[0].write_offs] == ["*"]


def test_a_leaver_that_gives_up_after_stepping_out_is_written_off_at_once(job: Job) -> None:
    *others, leaver = rings = job.found(3)
    job.step(rings)
    leaving = step_out(job, Books(job, others), leaver)
    leaver._core.cancel()
    assert isinstance(leaving.exception(), ringsum.Cancelled)
    until(lambda: all([lost.worker for lost in ring.write_offs] == ["w2"] for ring in rings))


def test_a_leaver_does_not_wait_for_a_job_that_has_ended(job: Job) -> None:
    *others, leaver = rings = job.found(3)
    job.step(rings)
    leaving = step_out(job, Books(job, others), leaver)
    job.each(others, ringsum.Ring.close)
    assert leaving.result(60) is False and [lost.worker for lost in leaver.write_offs] == ["w2"]


def test_the_last_leavers_inherit_from_one_that_left_a_step_before(job: Job) -> None:
    *others, leaver = rings = job.found(3, min_workers=1)
    job.step(rings)
    leaving = step_out(job, Books(job, others), leaver)
    assert all(job.each(others, ringsum.Ring.leave)) and leaving.result()


def test_a_restart_gets_back_what_did_not_fit_in_its_heirs_room(job: Job) -> None:
    """The residual is a little over 256 MiB, so one step cannot take it all."""
    shapes, settings = {"weight": (17_000, 4_100)}, {"min_workers": 1, "heartbeat_timeout": 30}
    heir, leaver = rings = job.found(2, shapes, **settings)
    given = {"weight": np.random.default_rng(0).standard_normal(shapes["weight"], np.float32)}
    job.each(rings, lambda ring: ring.allreduce(given))
    own, owed = (ring.residuals()["weight"] for ring in rings)
    leaving = job.start(leaver.leave, math.inf)
    until(lambda: not heir.begin().finish().skipped[1:])
    until(lambda: heir.begin().finish() and (heir.residuals()["weight"] != own).any())
    crash(leaver)
    leaving.exception()
    restart = job.join("w1", shapes, workers=2, **settings)
    job.each([heir, restart], lambda ring: [list(ring.catch_up()), ring.begin().finish()])
    rest = restart.residuals()["weight"]
    assert 0 < (rest != 0).mean() < 1 and ((rest == owed) | (rest == 0)).all()
    assert (heir.residuals()["weight"] == own + (owed - rest)).all() and not heir.write_offs


def test_what_a_killed_leaver_has_left_is_written_off_once_and_never_comes_back(job: Job) -> None:
    """As above, but its restart comes after `write_off_after`."""
    shapes = {"weight": (17_000, 4_100)}
    settings = {"min_workers": 1, "heartbeat_timeout": 30, "write_off_after": 2}
    heir, leaver = rings = job.found(2, shapes, **settings)
    given = {"weight": np.random.default_rng(0).standard_normal(shapes["weight"], np.float32)}
    job.each(rings, lambda ring: ring.allreduce(given))
    own, owed = (ring.residuals()["weight"] for ring in rings)
    leaving = job.start(leaver.leave, math.inf)
    until(lambda: not heir.begin().finish().skipped[1:])
    until(lambda: heir.begin().finish() and (heir.residuals()["weight"] != own).any())
    crash(leaver)
    leaving.exception()
    until(lambda: heir.write_offs)
    restart = job.join("w1", shapes, workers=2, **settings)
    job.each([heir, restart], lambda ring: [list(ring.catch_up()), ring.begin().finish()])
    now = heir.residuals()["weight"]
    assert ((now == own) | (now == own + owed)).all() and not restart.residuals()["weight"].any()
    [lost], rest = heir.write_offs, owed[now == own].astype(np.float64)
    assert (lost.worker, lost.norm) == ("w1", pytest.approx(np.linalg.norm(rest), rel=0.05))


def test_a_debt_far_above_the_steps_is_written_off_aloud_and_not_inherited(job: Job) -> None:
    *others, leaver = rings = job.found(3, tuning={"stale_above": 16})
    for scale in [1] * 8 + [1e4, 1, 1]:
        spiky = {"weight": scale * gradient(SHAPES, leaver.next_step)["weight"]}
        job.step(rings, [gradient(SHAPES, leaver.next_step, i) | spiky for i in range(3)])
    owed = total([leaver.residuals() | {"weight": np.zeros(SHAPES["weight"])}])
    books = Books(job, others)
    leaving = step_out(job, books, leaver)
    books.step_until(leaving, 0.0)
    assert not leaving.result()
    assert [[lost.worker for lost in ring.write_offs] for ring in rings] == [["w2"]] * 3
    assert abs(books.gain - owed).max() < 1e-3 * abs(total([others[0].residuals()])).max()


def test_residuals_stay_bounded_through_hundreds_of_hand_overs(job: Job) -> None:
    """Each worker lasts for about 250 steps. With one heir to a leaver, the growth is over 3."""
    shapes, rng = {"weight": (64, 64)}, np.random.default_rng(0)
    rings, energies = job.found(8, shapes), []

    def step(rings: list[ringsum.Ring]) -> None:
        given = rng.standard_normal((len(rings), 64, 64), np.float32) * 16 ** rng.random()
        job.each(zip(rings, given, strict=True), lambda p: p[0].allreduce({"weight": p[1]}))

    def energy() -> float:
        return float((total(ring.residuals() for ring in rings) ** 2).sum())

    usual = np.mean([step(rings) or energy() for _ in range(400)][200:])
    for move in range(MOVES):
        for _ in range(GAP):
            step(rings)
        job.forget(leaver := rings.pop(rng.integers(8)))
        leaving = job.start(leaver.leave)
        while not leaving.done():
            step(rings)
        rings.append(job.join(f"x{move}", shapes, workers=8, stateless=True))
        assert leaving.result() and not list(rings[-1].catch_up())
        energies.append(energy())
    assert np.mean(energies[MOVES // 4 :]) / usual < 2.2 and not rings[0].write_offs
