"""Healthy jobs of separate processes, held against every promise."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from ringsum.lab import Fleet
from ringsum.lab.check import check
from ringsum.lab.faults import workload


def assert_all_take_every_step(workers: int, steps: int, folder: Path) -> None:
    command = [sys.executable, "-m", workload.__name__, str(folder), f"--steps={steps}"]
    with Fleet([*command, "--values=3e4"], workers, env={"OMP_NUM_THREADS": "1"}) as fleet:
        fleet.start()
        assert fleet.wait() == 0
    verdict = check(folder)
    assert verdict.violations == []
    assert verdict.ledger.balanced_steps == steps
    assert all(len(step.received) == workers for step in verdict.history.steps.values())


@pytest.mark.parametrize(("workers", "steps"), [(1, 100), (2, 100), (13, 1000), (64, 30)])
def test_processes_agree_and_conserve(workers: int, steps: int, tmp_path: Path) -> None:
    assert_all_take_every_step(workers, steps, tmp_path)


FORKING = """
import os, sys
import numpy as np, ringsum

def main():
    with ringsum.Coordinator() as coordinator:
        ring = ringsum.join({"w": (8,)}, coordinator=coordinator.url, name="w0", workers=1)
        if not (child := os.fork()):
            sys.exit()
        assert os.waitpid(child, 0)[1] == 0
        ring.allreduce({"w": np.ones(8, np.float32)})
        ring.close()
    unclosed = ringsum.Coordinator()
    if not (child := os.fork()):
        sys.exit()
    assert os.waitpid(child, 0)[1] == 0

main()
"""


def test_a_forked_child_exits_and_leaves_its_parent_working() -> None:
    subprocess.run([sys.executable, "-c", FORKING], check=True, timeout=120)


@pytest.fixture
def overloaded() -> Iterator[None]:
    """Every process that the test starts shares two cores with eight that only spin."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    spin = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"
    # The scheduler shares cores out among sessions first, and each worker has its own.
    hogs = [
        subprocess.Popen([sys.executable, "-c", spin], start_new_session=True) for _ in range(8)
    ]
    yield
    os.sched_setaffinity(0, cores)
    for hog in hogs:
        hog.kill()
        hog.wait()


@pytest.mark.usefixtures("overloaded")
def test_an_overloaded_machine_removes_nobody_in_2000_steps(tmp_path: Path) -> None:
    assert_all_take_every_step(6, 2000, tmp_path)
