"""A residual's files lie where other users, other jobs and bad memory can reach them."""

import math
import os
import signal
import subprocess
import sys

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import Job, bits_of, crash, gradient

SHAPES = {"w": (600_000,)}
LOSS_WORD = 255 - 1024
"""From the end of a residual's file."""

DAMAGES_ITS_RESIDUAL = """
import sys, pathlib, ringsum, numpy as np
url, state_dir = sys.argv[1:]
values = np.random.default_rng(0).standard_normal(600_000, np.float32)
ring = ringsum.join({"w": values.shape}, url, name="w1", state_dir=state_dir, workers=2,
                    min_workers=2, bits=2)
ring.allreduce({"w": values})
for path in pathlib.Path(state_dir).glob("*.w1.residual.*"):
    np.memmap(path, np.uint32, "r+", shape=values.shape)[1234] ^= 1 << 30
ring.allreduce({"w": values})
"""


@pytest.mark.parametrize("slot", "01")
@pytest.mark.parametrize("kind", ["link", "hard link", "open to all", "another's"])
def test_what_another_user_may_have_planted_is_refused(job: Job, kind: str, slot: str) -> None:
    planted, victim = job.state_dir / f"job.w0.residual.{slot}", job.state_dir / "checkpoint"
    victim.write_text("three weeks of training")
    if kind == "link":
        planted.symlink_to(victim)
    elif kind == "hard link":
        planted.hardlink_to(victim)
    else:
        victim = victim.rename(planted)
        try:
            planted.chmod(0o666) if kind == "open to all" else os.chown(planted, 65533, -1)
        except OSError:
            pytest.skip("only root can give a file away")
    with pytest.raises(ringsum.JoinError, match=planted.name):
        job.join("w0", workers=1, job="job")
    assert victim.read_text() == "three weeks of training"
    assert {*job.state_dir.iterdir()} == {planted, victim}


@pytest.mark.parametrize("scale", [1e-3, 3.0], ids=["to 1e36", "to NaN"])
def test_a_flipped_bit_is_written_off_by_all_and_never_delivered(job: Job, scale: float) -> None:
    rings = job.found(3, SHAPES, bits=2)

    def step(ring: ringsum.Ring) -> None:
        rng = np.random.default_rng([ring.next_step, rings.index(ring)])
        sums = ring.allreduce({"w": scale * rng.standard_normal(SHAPES["w"], np.float32)}).sums
        assert np.abs(sums["w"]).max() < 100 * scale

    for _ in range(5):
        job.each(rings, step)
    assert not any(ring.write_offs for ring in rings)
    for path in job.state_dir.glob("*.w1.residual.*"):
        values = np.memmap(path, np.float32, "r+", shape=SHAPES["w"])
        values.view(np.uint32)[np.argmin(abs(values - 1.5))] ^= 1 << 30
    for _ in range(10_000):
        job.each(rings, step)
        if all(ring.write_offs for ring in rings):
            break
    job.step(rings)
    for ring in rings:
        assert [(lost.worker, math.isnan(lost.norm)) for lost in ring.write_offs] == [("w1", True)]


@pytest.mark.parametrize("_race", range(4))
def test_a_worker_announces_its_damaged_residual_before_it_leaves(job: Job, _race: int) -> None:
    *others, leaver = rings = job.found(3, SHAPES, bits=2, min_workers=1)
    job.step(rings)
    for path in job.state_dir.glob("*.w2.residual.*"):
        np.memmap(path, np.uint32, "r+", shape=SHAPES["w"])[1234] ^= 1 << 30
    leaving = job.start(leaver.leave)
    while not leaving.done():
        job.each(others, lambda ring: ring.allreduce(gradient(SHAPES)))
    job.step(others)
    for ring in others:
        assert [(lost.worker, math.isnan(lost.norm)) for lost in ring.write_offs] == [("w2", True)]


def test_a_damaged_residual_is_announced_though_its_worker_dies_first(job: Job) -> None:
    settings = {"workers": 2, "min_workers": 2, "bits": 2}
    command = [sys.executable, "-c", DAMAGES_ITS_RESIDUAL, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, env=os.environ | {"RINGSUM_FAILPOINT": "committed@1"}) as victim:
        try:
            ring = job.join("w0", SHAPES, **settings)
            for _ in range(2):
                ring.allreduce(gradient(SHAPES))
            assert victim.wait() == -signal.SIGKILL
        finally:
            victim.kill()
    rings = [ring, job.join("w1", SHAPES, **settings)]
    list(rings[1].catch_up())
    for _ in range(10):
        job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES)))
    if [lost.worker for lost in ring.write_offs] != ["w1"]:
        pytest.fail("no write-off tells of the damage")


@pytest.mark.parametrize("is_down", [False, True])
def test_another_job_of_the_same_name_leaves_a_residual_alone(job: Job, is_down: bool) -> None:
    rings = job.found(3)
    job.step(rings)
    residual = bits_of(rings[1].residuals())
    if is_down:
        crash(rings[1])
    with ringsum.Coordinator() as other, job.join("w1", workers=1, coordinator=other.url) as ring:
        ring.allreduce(gradient(ring.shapes))
        assert not ring.write_offs
    crash(rings[1])
    restarted = job.join("w1", workers=3)
    assert bits_of(restarted.residuals()) == residual


def test_damage_to_the_word_of_a_loss_does_not_end_ring_after_ring(job: Job) -> None:
    job.step(rings := job.found(2, SHAPES, bits=2))
    for path in job.state_dir.glob("*.w1.residual.*"):
        np.memmap(path, np.uint32, "r+")[LOSS_WORD] ^= 1 << 20
    until(lambda: job.step(rings) and all(ring.write_offs for ring in rings))
    for _ in range(20):
        job.step(rings)
    # A step that commits as the view changes may tell of it once more.
    assert all(len(ring.write_offs) <= 2 for ring in rings)


def test_damage_that_no_view_has_announced_is_listed_at_the_close(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    job.step(rings := job.found(2, SHAPES, min_workers=2, bits=2))
    job.coordinator.close()
    for path in job.state_dir.glob("*.w1.residual.*"):
        np.memmap(path, np.uint32, "r+", shape=SHAPES["w"])[1234] ^= 1
    job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES)))
    for _ in range(2):
        job.each(rings, ringsum.Ring.close)
    assert [[lost.worker for lost in ring.write_offs] for ring in rings] == [["w1"], ["w1"]]
    until(lambda: caplog.text.count("the residual of w1 is written off") == 2)


def die_in_a_flush_that_drops_damage(job: Job, hits_both: bool = False) -> ringsum.Ring:
    """Returns the survivor. The victim's residual is zero, and so has nothing to write off."""
    command = [sys.executable, "-c", DAMAGES_ITS_RESIDUAL, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, env=os.environ | {"RINGSUM_FAILPOINT": "committed@1"}) as victim:
        try:
            ring = job.join("w0", SHAPES, workers=2, min_workers=2, bits=2)
            ring.request_flush(1)
            ring.allreduce(gradient(SHAPES))
            for path in job.state_dir.glob("*.w0.residual.*") if hits_both else ():
                np.memmap(path, np.uint32, "r+", shape=SHAPES["w"])[::101] ^= 1
            ring.allreduce(gradient(SHAPES))
            assert victim.wait() == -signal.SIGKILL
        finally:
            victim.kill()
    return ring


def test_the_next_run_announces_damage_that_a_last_flush_dropped(job: Job) -> None:
    crash(die_in_a_flush_that_drops_damage(job))
    for ring in job.found(2, SHAPES, min_workers=2, bits=2):
        assert [(lost.worker, math.isnan(lost.norm)) for lost in ring.write_offs] == [("w1", True)]


FLUSHES_STEP_1 = """
import sys, ringsum, numpy as np
url, state_dir = sys.argv[1:]
values = np.random.default_rng(0).standard_normal(600_000, np.float32)
ring = ringsum.join({"w": values.shape}, url, name="w1", state_dir=state_dir, workers=2,
                    min_workers=2, bits=2)
ring.request_flush(1)
for _ in range(3):
    ring.allreduce({"w": values})
"""


def test_the_next_run_announces_a_residual_whose_worker_never_heard_of_its_commit(job: Job) -> None:
    """The last that it knows to have counted is a flush's."""
    command = [sys.executable, "-c", FLUSHES_STEP_1, job.coordinator.url, job.state_dir]
    with subprocess.Popen(command, env=os.environ | {"RINGSUM_FAILPOINT": "decided@2"}) as victim:
        ring = job.join("w0", SHAPES, workers=2, min_workers=2, bits=2)
        steps = [ring.allreduce(gradient(SHAPES)) for _ in range(3)]
    assert victim.returncode == -signal.SIGKILL
    assert steps[1].flushed and steps[2].members == ("w0", "w1")
    crash(ring)
    for ring in job.found(2, SHAPES, min_workers=2, bits=2):
        assert sorted(lost.worker for lost in ring.write_offs if lost.norm > 0) == ["w0", "w1"]


def write_offs_once_its_machine_is_lost(job: Job, ring: ringsum.Ring) -> list[str]:
    for path in job.state_dir.glob("*.w1.residual.*"):
        path.unlink()
    rings = [ring, job.join("w1", SHAPES, workers=2, min_workers=2, bits=2)]
    list(rings[1].catch_up())
    for _ in range(10):
        job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES)))
    return sorted(lost.worker for lost in ring.write_offs if math.isnan(lost.norm))


def test_damage_that_a_flush_dropped_is_announced_though_its_machine_is_lost(job: Job) -> None:
    assert write_offs_once_its_machine_is_lost(job, die_in_a_flush_that_drops_damage(job)) == ["w1"]


def test_damage_to_two_workers_is_announced_for_both_though_one_is_lost(job: Job) -> None:
    ring = die_in_a_flush_that_drops_damage(job, hits_both=True)
    names = write_offs_once_its_machine_is_lost(job, ring)
    assert "w0" in names
    if "w1" not in names:
        pytest.fail("no write-off names the lost worker")


@pytest.mark.parametrize(
    "mistake", [{"bits": 32}, {"shapes": {"w": (1000,)}}, {"shapes": {"w": (900_000,)}}], ids=str
)
def test_a_restart_that_is_refused_leaves_the_residual_to_the_next(job: Job, mistake: dict) -> None:
    rings = job.found(3, SHAPES)
    job.step(rings)
    residual, files = bits_of(rings[1].residuals()), {*job.state_dir.iterdir()}
    crash(rings[1])
    with pytest.raises(ringsum.JoinError):
        job.join("w1", workers=3, **{"shapes": SHAPES, **mistake})
    until(lambda: {*job.state_dir.iterdir()} == files)
    assert bits_of(job.join("w1", SHAPES, workers=3).residuals()) == residual
