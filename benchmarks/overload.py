"""`make overload`: on a machine with far more work than cores, nobody may be evicted.

Rings that may skip and rings that wait are run alternately. The load comes and goes, since its
onset is what a timeout that is learnt from the past finds hardest.
"""

import argparse
import itertools
import os
import re
import shutil
import statistics
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from ringsum.lab.check import check
from ringsum.lab.faults import record
from ringsum.lab.faults.scene import RecordedJob, Scene

JOB = RecordedJob(
    workers=64, topology=None, values=20_000, compute=0, bad_input=0, light=True, step_timeout=600
)
HOGS_A_CORE = 4
CALM_STEPS, LOADED_STEPS = 100, 400
SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


@contextmanager
def hogs() -> Iterator[None]:
    # The scheduler shares cores out among sessions first, and each worker has its own.
    count = HOGS_A_CORE * len(os.sched_getaffinity(0))
    command = [sys.executable, "-S", "-c", SPIN]
    spinning = [subprocess.Popen(command, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for hog in spinning:
            hog.kill()
            hog.wait()


def run(straggler_wait: str, steps: int, folder: Path) -> bool:
    shutil.rmtree(folder, ignore_errors=True)
    with Scene(replace(JOB, straggler_wait=straggler_wait), folder, seed=0) as scene:
        scene.fleet.start()
        while scene.step < steps:
            for _ in range(CALM_STEPS):
                scene.until_steps(1)
            with hogs():
                for _ in range(LOADED_STEPS // 10):
                    scene.until_steps(10)
        scene.finish()

    verdict, log = check(folder), (folder / record.LOG).read_text()
    commits = [min(step.received.values()) for step in verdict.history.steps.values()]
    periods = [b - a for a, b in itertools.pairwise(commits)]
    evictions = set(re.findall(r": (.*) evicted from step (\d+)", log))
    view_changes = len(set(re.findall(r"ring (\d+) has", log))) - 1
    print(
        f"{straggler_wait:4}: {len(commits)} steps, median {statistics.median(periods):.4f} s, "
        f"worst {max(periods):.2f} s, {view_changes} view changes, {len(evictions)} evictions, "
        f"{len(verdict.violations)} promises broken",
        flush=True,
    )
    return not evictions and not verdict.violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--records", type=Path, default=Path("target/overload"))
    options = parser.parse_args()

    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    waits = ["auto", "inf"] * options.repeats
    passed = [run(wait, options.steps, options.records / wait) for wait in waits]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
