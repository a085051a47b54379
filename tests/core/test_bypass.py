"""A ring that may skip workers goes on without a frozen one, long before `heartbeat_timeout`.

The timeout here outlasts the lab's wait for a step, so only the early bypass can pass these tests.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pytest
from ringsum.lab import Topology
from ringsum.lab.check import check
from ringsum.lab.faults import record
from ringsum.lab.faults.catalogue import kill_store
from ringsum.lab.faults.scene import RecordedJob, Scene
from support import needs_root

JOB = RecordedJob(
    workers=8, topology=None, heartbeat_timeout=600, step_timeout=600, straggler_wait=10
)


@contextmanager
def running(job: RecordedJob, folder: Path) -> Iterator[Scene]:
    with Scene(job, folder, seed=0) as scene:
        scene.fleet.start()
        scene.until_whole()
        yield scene
        scene.mend()
        scene.until_whole()
        scene.finish()
    verdict = check(folder)
    assert verdict.violations == [] and verdict.history.write_offs == {}


def evicted(folder: Path) -> set[str]:
    lines = (folder / record.LOG).read_text().splitlines()
    names = [line.split(": ")[1].split(" evicted")[0] for line in lines if " evicted from" in line]
    return {name for some in names for name in some.split(", ")}


@pytest.mark.parametrize("victim", ["w0", "w5"])
def test_a_frozen_worker_is_bypassed_and_returns_with_its_residual(
    victim: str, tmp_path: Path
) -> None:
    with running(JOB, tmp_path) as scene:
        scene.fleet.workers[victim].pause()
        scene.until_steps()
    assert evicted(tmp_path) == {victim}


@needs_root
def test_a_silent_machine_is_bypassed_with_all_its_workers(tmp_path: Path) -> None:
    with running(replace(JOB, topology=Topology(host_size=2)), tmp_path) as scene:
        scene.fleet.network.isolate(["w2", "w3"])
        scene.until_steps()
    assert evicted(tmp_path) == {"w2", "w3"}


def test_a_pause_while_the_store_is_down_costs_only_its_length(tmp_path: Path) -> None:
    with running(JOB, tmp_path) as scene:
        kill_store(scene)
        scene.fleet.workers["w5"].pause()
        time.sleep(5)
        scene.fleet.workers["w5"].resume()
        scene.until_steps(10)
    assert evicted(tmp_path) == set()


def test_a_pause_of_every_worker_evicts_none(tmp_path: Path) -> None:
    with running(JOB, tmp_path) as scene:
        began = time.monotonic()
        scene.until(lambda: time.monotonic() > began + 4, "the detectors to warm up")
        for worker in scene.fleet.workers.values():
            worker.pause()
        time.sleep(2)
    assert evicted(tmp_path) == set()
