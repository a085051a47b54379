"""What a worker that returns, or one that goes, is told of its gradient, weights and residual."""

import contextlib
import itertools
import os
import subprocess
import sys
import time
from concurrent.futures import wait
from typing import Any

import numpy as np
import pytest
import ringsum
from open_bugs import is_open
from support import until
from threaded_job import Job, bits_of, crash, gradient

SHAPES = {"w": (8,)}


def full(value: float) -> dict[str, Any]:
    return {"w": np.full(8, value, np.float32)}


VICTIM = """
import sys, numpy, ringsum
coordinator, state_dir = sys.argv[1:]
callbacks = {"save_state": lambda: b"model", "load_state": len}
settings = {"name": "w1", "workers": 2, "bits": 32, "state_dir": state_dir}
ring = ringsum.join({"w": (8,)}, coordinator, **settings, **callbacks)
while True:
    ring.allreduce({"w": numpy.ones(8, "f")})
"""


def test_a_step_that_lists_a_restarted_worker_has_the_gradient_of_its_call(job: Job) -> None:
    """The ring is at `min_workers`, so the dead process's last step is decided by its restart."""
    settings = {"workers": 2, "bits": 32, "save_state": lambda: b"model", "load_state": len}

    def train(name: str, value: float) -> list[float]:
        ring, sums = job.join(name, SHAPES, **settings), []
        while ring.next_step < 4:
            with contextlib.suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
                step = ring.allreduce(full(value))
                sums += [float(step.sums["w"][0])] * (name in step.members)
        return sums

    survivor = job.start(train, "w0", 0)
    command = [sys.executable, "-c", VICTIM, job.coordinator.url, str(job.state_dir)]
    subprocess.run(command, env=os.environ | {"RINGSUM_FAILPOINT": "ready@1"}, timeout=120)
    assert set(train("w1", 10)) == {10}
    survivor.result()


@pytest.mark.parametrize(
    ("order", "is_plain"),
    [*itertools.product(["weights first", "weights last"], [True, False]), ("weights alone", True)],
)
def test_the_job_overrides_the_weights_that_a_restarted_script_loads(
    job: Job, order: str, is_plain: bool
) -> None:
    def join(name: str, weights: Any) -> ringsum.Ring:
        def load(raw: bytes) -> None:
            weights[...] = np.frombuffer(raw)

        callbacks = {"save_state": weights.tobytes, "load_state": load}
        state = {"state": [weights]} if is_plain else callbacks
        return job.join(name, SHAPES, workers=1, **state)

    def train() -> None:
        while len(donor.allreduce(full(0)).members) < 2:
            pass

    donor, weights = join("w0", np.full(4, 7.0)), np.zeros(4)
    donor.allreduce(full(0))
    saved, training = donor.state_dict(), job.start(train)
    ring = join("w1", weights)
    if order == "weights last":
        ring.load_state_dict(saved)
    weights[...] = -1
    if order == "weights first":
        ring.load_state_dict(saved)
    else:
        with pytest.raises(ringsum.StaleGradient, match="its script has since changed"):
            ring.allreduce(full(0))
    assert weights.tolist() == [7] * 4
    list(ring.catch_up())
    ring.allreduce(full(0))
    training.result()


def test_a_state_that_could_never_be_loaded_is_refused_at_once(job: Job) -> None:
    array, frozen = np.zeros(4), np.frombuffer(bytes(8))
    for state in (array, {"w": array}, [array.tolist()], [frozen]):
        with pytest.raises(ringsum.JoinError, match="state must"):
            job.join("w0", SHAPES, workers=1, state=state)


def test_leavers_do_not_outvote_a_rollback_and_are_not_blamed(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    rings = job.found(5, min_workers=2)
    saved = rings[0].state_dict()
    job.step(rings)
    stayers = rings[:2]
    job.each(stayers, lambda ring: ring.load_state_dict(saved))
    leaving = [job.start(ring.leave) for ring in rings[2:]]
    job.step(stayers)
    assert [each.result() for each in leaving] == [False] * 3
    until(lambda: "missed a rollback" in caplog.text)
    assert "other bits" not in caplog.text


def test_a_residual_is_read_again_if_its_earlier_life_has_counted_meanwhile(job: Job) -> None:
    *others, earlier = rings = job.found(3)
    job.step(rings)
    # The next life has opened the files, and waits for a coordinator that is down.
    job.coordinator.close()
    restarting = job.start(job.join, "w2", workers=3)
    until(lambda: len(list(job.state_dir.glob("*w2*"))) == 4)
    job.step(rings)
    job.step(rings)
    residual = bits_of(earlier.residuals())
    crash(earlier)
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    until(lambda: len(others[0].members) == 2 or restarting.done())
    assert bits_of(restarting.result().residuals()) == residual
    assert not others[0].write_offs


@pytest.mark.xfail(
    strict=True, reason="a restarted worker cannot vouch for what its earlier life did"
)
def test_a_job_survives_restarts_of_most_workers_that_overlap_the_coordinators(job: Job) -> None:
    survivor, second, third = rings = job.found(3)
    job.step(rings)
    crash(third)
    job.step([survivor, second])
    job.coordinator.close()
    crash(second)
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    for name in ("w1", "w2"):
        job.start(job.join, name, workers=3, join_timeout=8)
    survivor.allreduce(gradient(survivor.shapes, 0))


@is_open("each-hang-costs-a-timeout")
def test_no_step_waits_for_a_returning_worker_that_falls_ever_further_behind(job: Job) -> None:
    fast, slow = rings = job.found(2, {"g": (100,)}, min_workers=1, step_timeout=2)
    job.step(rings)
    for _ in range(1000):
        for _ in range(2):
            step = job.start(fast.allreduce, gradient(fast.shapes, 0))
            until(lambda step=step: step.done() or (len(fast.members) == 2 and slow.behind > 8))
            assert step.done()
        slow.allreduce(gradient(slow.shapes, 0))


def test_a_worker_that_is_on_its_way_back_is_not_written_off(job: Job) -> None:
    """Its copy of the model is held up, since the members make no call meanwhile."""
    model = {"save_state": bytes, "load_state": len, "write_off_after": 4}
    *others, earlier = rings = job.found(3, **model)
    job.step(rings)
    residual = bits_of(earlier.residuals())
    crash(earlier)
    restarting = job.start(job.join, "w2", workers=3, **model)
    until(lambda: len(others[0].members) == 2)
    assert not wait([restarting], timeout=6).done
    while not restarting.done():
        job.step(others)
    assert not others[0].write_offs
    assert bits_of(restarting.result().residuals()) == residual


def test_a_job_survives_most_workers_dying_a_step_after_the_coordinator_has_restarted(
    job: Job,
) -> None:
    """Nobody has looked at the new coordinator by then, but it is older than the last votes."""

    def finish(ring: ringsum.Ring) -> None:
        while ring.next_step < 4:
            ring.allreduce(gradient(ring.shapes, 0))

    survivor, second, third = rings = job.found(3)
    job.step(rings)
    crash(third)
    job.step([survivor, second])
    job.coordinator.close()
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    time.sleep(1)  # Its age is known only to within the time that a call to it takes.
    job.step([survivor, second])
    crash(second)
    restart = job.start(lambda: finish(job.join("w1", workers=3)))
    finish(survivor)
    restart.result()
