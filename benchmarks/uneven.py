"""`make uneven`: whether skipping harms a healthy ring whose workers are merely uneven.

Each job is run with `straggler_wait` at `auto` and at `inf`. Neither should evict anyone, and their
steps should take as long.
"""

import argparse
import itertools
import os
import shutil
import statistics
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path

from ringsum.lab import Topology
from ringsum.lab.check import check
from ringsum.lab.faults import record
from ringsum.lab.faults.scene import RecordedJob, Scene
from ringsum.lab.topology import Queue

SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"
SMALL = RecordedJob(workers=40, values=20_000, bad_input=0, light=True, step_timeout=600)
SLOW_LINKS = replace(
    SMALL,
    workers=61,
    values=800_000,
    topology=Topology(6.5e6, 16, 4, Queue.FIFO),
    compute=0.5,
    backward=1.0,
)


@dataclass(frozen=True)
class Row:
    job: RecordedJob
    steps: int
    cores: int | None = None
    """If set, the workers get only this many, and two busy loops compete for each."""


ROWS = {
    "overloaded": Row(replace(SMALL, topology=None, compute=0), steps=2000, cores=4),
    # They hand in over 12 s.
    "spread-out": Row(
        replace(SMALL, workers=600, topology=Topology(4e6, 40, 5), compute=12), steps=3
    ),
    # Each flush fills the queues, where a heartbeat then waits for most of a second.
    "flushes": Row(replace(SLOW_LINKS, spikes=0.4), steps=16),
    # Flushes and probes should take under 2% of the time.
    "outlier": Row(replace(SLOW_LINKS, outlier="w7", light=False), steps=200),
}


def run(row: Row, job: RecordedJob, folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    with ExitStack() as stack:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[: row.cores])
        stack.callback(os.sched_setaffinity, 0, cores)
        scene = stack.enter_context(Scene(job, folder, seed=0))
        scene.fleet.start()
        scene.until_steps(1)
        for _ in range(2 * (row.cores or 0)):
            # The scheduler shares cores out among sessions first, and each worker has its own.
            busy = subprocess.Popen([sys.executable, "-c", SPIN], start_new_session=True)
            stack.callback(stack.enter_context(busy).kill)
        while scene.step < row.steps:
            scene.until_steps(1)
        scene.finish()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=list(ROWS), help=", ".join(ROWS))
    parser.add_argument("--waits", nargs="+", default=["auto", "inf"])
    parser.add_argument("--steps", type=int, help="in place of each row's own")
    parser.add_argument("--records", type=Path, default=Path("target/uneven"))
    options = parser.parse_args()

    any_harm = False
    for name, wait in itertools.product(options.rows, options.waits):
        row, folder = ROWS[name], options.records / f"{name}-{wait}"
        row = replace(row, steps=options.steps or row.steps)
        run(row, replace(row.job, straggler_wait=wait), folder)
        verdict = check(folder)
        steps = list(verdict.history.steps.values())
        commits = [statistics.median(step.received.values()) for step in steps]
        periods = [later - earlier for earlier, later in itertools.pairwise(commits)]
        # Whatever else made a step longer is charged to flushes and probes.
        usual = statistics.median(periods)
        was_awaited = [any("late" in each for each in step.counted.values()) for step in steps[1:]]
        lost = sum(
            p - usual for p, awaited in zip(periods, was_awaited, strict=True) if not awaited
        )
        probes = (folder / record.LOG).read_text().count("held a step up")
        everyone = set(verdict.history.runs)
        evicted = set().union(*(everyone.difference(s.members, s.skipped) for s in steps))
        print(
            f"{name}, {wait}: {len(steps)} steps, median {usual:.4g} s, "
            f"{lost / sum(periods):.1%} of the time beyond that, {probes} probes, "
            f"longest {max(periods):.3g} s, {sum(len(step.skipped) for step in steps)} skips, "
            f"{len(evicted)} evicted, {len(verdict.violations)} promises broken",
            flush=True,
        )
        any_harm |= bool(evicted or verdict.violations)
    sys.exit(any_harm)


if __name__ == "__main__":
    main()
