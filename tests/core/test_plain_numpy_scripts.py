"""Habits of a NumPy script that the usual examples lack: in its loop, its saves and its end."""

import math
import os
import subprocess
import sys
import threading
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import crash

SHAPES = {"w": (8,)}
ONES = {"w": np.ones(8, np.float32)}
is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@pytest.fixture
def group(job):
    return ringsum.Collectives(*job.found(1, SHAPES))


def test_a_saved_link_is_replaced_though_its_target_has_been_removed(group, tmp_path):
    steps, last = tmp_path / "steps", tmp_path / "run" / "last"
    for step in range(2):
        new = steps / str(step)
        group.save(lambda to: Path(to).touch(), new, remove=[steps / str(step - 1)])
        group.save(partial(os.symlink, new), last)
    assert (last.readlink(), os.listdir(steps)) == (steps / "1", ["1"])


@pytest.mark.parametrize("is_rotated", [False, True])
def test_a_saved_link_leaves_the_last_ones_target_as_it_is(group, tmp_path, is_rotated):
    old, new, last = (tmp_path / name for name in ("1/model", "2/model", "run/last"))
    for file in (old, new):
        file.parent.mkdir()
        file.write_text(file.parent.name)
    group.save(partial(os.symlink, "../1/model"), last)
    group.remove([old.parent] * is_rotated)
    group.save(partial(os.symlink, "../2/model"), last)
    assert (last.readlink(), os.listdir(last.parent)) == (Path("../2/model"), ["last"])
    assert not old.parent.exists() if is_rotated else old.read_text() == "1"


def test_a_slow_save_is_waited_for_with_no_timeout(job, tmp_path):
    rings = job.found(2, SHAPES, step_timeout=1)
    groups = [ringsum.Collectives(ring, timeout=math.inf) for ring in rings]
    may_write, path = threading.Event(), tmp_path / "slow"

    def write(to):
        may_write.wait()
        Path(to).touch()

    writer, other = (job.start(each.save, write, path) for each in groups)
    with suppress(TimeoutError):
        other.exception(timeout=30)  # Nothing shows that it goes on waiting.
    may_write.set()
    assert other.result().writer == writer.result().writer == "w0"


@is_open(reason="calls are matched by their place and kind")
def test_a_mean_after_catch_up_is_not_given_that_of_the_step_which_it_missed(job):
    first, late = rings = job.found(2, SHAPES, min_workers=1, straggler_wait=0.05)
    groups = [ringsum.Collectives(ring) for ring in rings]

    def held_out_loss(group):
        return group.mean(100.0)

    job.step(rings)
    first.allreduce(ONES)
    until(lambda: late.behind)
    assert (groups[0].mean(1.0), held_out_loss(groups[0])) == (1, 100)
    next(late.catch_up())
    with suppress(ringsum.CallMismatch):
        assert held_out_loss(groups[1]) == 100


def lag_after_a_whole_turn(job, after_step, after_missed):
    """What a worker's last mean gives it, in the turn in which it has missed the step."""
    first, late = rings = job.found(2, SHAPES, min_workers=1, straggler_wait=0.05)
    groups = {ring: ringsum.Collectives(ring) for ring in rings}

    def turn(ring):
        if ring.behind:
            next(ring.catch_up())
            after_missed(groups[ring])
        else:
            ring.allreduce(ONES)
            after_step(groups[ring])
        return groups[ring].mean(100.0)

    job.each(rings, turn)
    job.each([first], turn)
    until(lambda: late.behind)
    return job.each([late], turn)[0]


def test_a_call_that_is_left_out_after_a_missed_step_is_an_error(job):
    with pytest.raises(ringsum.CallMismatch, match="after a step from catch_up"):
        lag_after_a_whole_turn(job, lambda group: group.mean(1.0), lambda _: None)


def test_the_call_after_a_missed_step_may_be_from_another_line(job):
    def stand_in(group):
        assert group.mean(0.0) == 1

    assert lag_after_a_whole_turn(job, lambda group: group.mean(1.0), stand_in) == 100


@pytest.mark.parametrize("dies_after_its_mean", [False, True])
@pytest.mark.parametrize("slope", [0, 1], ids=["constant", "of the weights"])
def test_a_restart_may_go_back_to_its_loops_top_after_a_stale_gradient(
    job, slope, dies_after_its_mean
):
    def join(name):
        weights = np.zeros(8, np.float32)
        ring = job.join(name, SHAPES, workers=2, state=[weights])
        return ring, ringsum.Collectives(ring), weights

    def turn(ring, group, weights):
        group.begin_step()
        assert group.mean(1.0 + slope * float(weights[0])) == 1
        while True:
            with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
                return ring.allreduce(ONES)

    first, lost = workers = job.each(["w0", "w1"], join)
    job.each(workers, lambda worker: turn(*worker))
    if not dies_after_its_mean:
        crash(lost[0])
    waiting = job.start(turn, *first)
    if dies_after_its_mean:
        lost[1].begin_step()
        lost[1].mean(1.0)
        crash(lost[0])
    *_, weights = restart = join("w1")
    weights += 1
    for _ in range(2):
        with suppress(ringsum.StaleGradient):
            assert turn(*restart).number == waiting.result().number
            return
    pytest.fail("it was given no step")


ROTATES = """
import os, numpy, ringsum
ones = {"w": numpy.ones(8, "f")}
with ringsum.join({"w": (8,)}, join_timeout=300, state_dir=".") as ring:
    for _ in range(2):
        STEP
    os.remove("last-runs-checkpoint")
"""
STREAMED = "pending = ring.begin(); pending.add('w', ones['w']); pending.finish()"


@pytest.mark.parametrize("step", ["ring.allreduce(ones)", STREAMED], ids=["whole", "streamed"])
def test_a_first_worker_may_delete_a_file_once_it_has_made_a_step(job, tmp_path, step):
    """One worker goes, since a new view is sure to tell the store that the job has made a step."""

    def train(name, steps):
        ring = job.join(name, SHAPES, workers=3)
        for _ in range(steps):
            ring.allreduce(ONES)
        return ring

    (tmp_path / "last-runs-checkpoint").touch()
    others = job.start(train, "w1", 2), job.start(lambda: train("w2", 1).close())
    env = os.environ | {"RANK": "0", "WORLD_SIZE": "3", "RINGSUM_JOIN_TIMEOUT": "1"}
    env["RINGSUM_COORDINATOR"] = job.coordinator.url
    command = [sys.executable, "-c", ROTATES.replace("STEP", step)]
    ended = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True)
    for other in others:
        other.result()
    assert ended.returncode == 0, ended.stderr


@pytest.mark.parametrize(
    "has_collectives", [True, pytest.param(False, marks=is_open(reason="members give no log"))]
)
def test_a_restart_may_delete_its_own_log_while_the_job_runs(job, tmp_path, has_collectives):
    *others, lost = rings = job.found(3, SHAPES)
    if has_collectives:
        job.each(rings, ringsum.Collectives)
    job.step(rings)
    crash(lost)
    job.step(others)
    (tmp_path / "log").touch()
    env = os.environ | {"RANK": "2", "WORLD_SIZE": "3", "RINGSUM_JOIN_TIMEOUT": "1"}
    env["RINGSUM_COORDINATOR"] = job.coordinator.url
    command = [sys.executable, "-c", "import os, ringsum; os.remove('log')"]
    ended = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def saved_in_a_named_job(job, monkeypatch, path, script="-c"):
    """Returns its rings, and what runs a line as the set-up of rank 0's restart."""
    given = {"RANK": "0", "WORLD_SIZE": "2", "RINGSUM_COORDINATOR": job.coordinator.url}
    with monkeypatch.context() as patch:
        for key, value in given.items():
            patch.setenv(key, value)
        patch.setattr("ringsum.core.keeping._SCRIPT", ascii(script), raising=False)
        rings = job.found(2, SHAPES, job="fold-1")
    groups = job.each(rings, ringsum.Collectives)
    job.step(rings)
    job.each(groups, lambda group: group.save(lambda to: Path(to).touch(), path))

    def restart(line):
        env = os.environ | given | {"RINGSUM_JOIN_TIMEOUT": "1"}
        command = [sys.executable, "-c", f"import shutil, ringsum; {line}"]
        return subprocess.run(command, cwd=path.parents[1], env=env).returncode

    return rings, restart


CLEAR = "shutil.rmtree('out', ignore_errors=True)"


def test_a_restart_deletes_no_save_of_a_job_that_is_named_by_an_argument(
    job, tmp_path, monkeypatch
):
    _, restart = saved_in_a_named_job(job, monkeypatch, best := tmp_path / "out" / "best")
    (best.parent / "log").touch()
    assert restart(CLEAR) == 0
    assert os.listdir(best.parent) == ["best"]


@pytest.mark.parametrize(
    "script",
    ["pretrain.py", pytest.param("-c", marks=is_open(reason="it looks like a restart"))],
    ids=["another script", "the same"],
)
def test_the_next_job_may_move_a_save_of_one_that_is_named_by_an_argument(
    job, tmp_path, monkeypatch, script
):
    _, next_job = saved_in_a_named_job(job, monkeypatch, tmp_path / "out" / "best", script)
    assert next_job("shutil.move('out/best', 'first')") == 0


@is_open(reason="such a job is found only while a member answers")
def test_nor_once_that_job_has_ended(job, tmp_path, monkeypatch):
    rings, restart = saved_in_a_named_job(job, monkeypatch, best := tmp_path / "out" / "best")
    job.each(rings, ringsum.Ring.close)
    restart(CLEAR)
    assert best.exists()


PREEMPTED = """
import sys, numpy, ringsum
def main():
    ring = ringsum.join({"w": (8,)}, sys.argv[1], name="w0", workers=1, state_dir=sys.argv[2])
    ring.allreduce({"w": numpy.ones(8, "f")})
    ring.state_dict()
    getattr(ring, sys.argv[3])()
    sys.exit(3)
main()
"""


def test_a_run_that_leaves_and_exits_cleanly_has_finished(job):
    script = PREEMPTED.replace("exit(3)", "exit(0)")
    command = [sys.executable, "-c", script, job.coordinator.url, str(job.state_dir), "leave"]
    subprocess.run(command, check=True)
    assert job.found(1, SHAPES)[0].allreduce(ONES).number == 0


@pytest.mark.parametrize("ending", ["close", "leave"])
def test_a_run_that_leaves_and_exits_with_an_error_has_not_finished(job, ending):
    command = [sys.executable, "-c", PREEMPTED, job.coordinator.url, str(job.state_dir), ending]
    with pytest.raises(subprocess.CalledProcessError, match="exit status 3"):
        subprocess.run(command, check=True)
    [error] = job.errors(job.found(1, SHAPES), lambda ring: ring.allreduce(ONES))
    assert "would start from step 0" in str(error)
