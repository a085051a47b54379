"""`make faults`: over a thousand real faults, in several labs at once, each checked afterwards."""

import argparse
import itertools
import shutil
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

from ringsum import _core
from ringsum.lab import StoreKind, Topology
from ringsum.lab.check import check, report
from ringsum.lab.check.recovery import Recovery
from ringsum.lab.faults import bounds, nemesis
from ringsum.lab.faults.catalogue import FAULTS, Fault
from ringsum.lab.faults.scene import RecordedJob, Scene, Stuck

# Small gradients are encoded on the caller's thread and kept whole by every member. Large ones have
# threads of their own, and are replayed in shares. Their links are slow, so faults hit them midway.
SIZES = [
    {"workers": 7, "values": 20_000, "topology": Topology(rack_size=3), "compute": 0.04},
    {"workers": 13, "values": 200_000, "topology": Topology(10e6, rack_size=4), "compute": 0.02},
    {"workers": 5, "values": 2_400_000, "topology": Topology(50e6, rack_size=2), "compute": 0.02},
]
# The labs share one machine.
ALLOWANCE_S = 2.0
MIX = {"bad_input": 0.05, "flushes": 0.05, "absences": 0.05}
JOBS = [
    RecordedJob(store=store, schedule=schedule, signals=2, forks=0.2, rollbacks=0.02, **MIX, **size)
    for size, schedule, store in itertools.product(SIZES, ["flat", "nested", "direct"], StoreKind)
]
# The shortest wait has some worker skipped in most steps, whatever else goes on.
JOBS += [
    RecordedJob(store=store, straggler_wait=wait, **MIX, **size)
    for size, (wait, store) in itertools.product(
        SIZES, [(0.005, StoreKind.COORDINATOR), (0.2, StoreKind.ETCD)]
    )
]
# Only a ring that waits is given brief pauses, which must remove nobody.
JOBS += [replace(job, straggler_wait="inf") for job in JOBS[::5] if job.straggler_wait == "auto"]
# A short `step_timeout` cuts the waits of `auto` short. These have them in full.
JOBS += [replace(job, step_timeout=60) for job in JOBS[::3] if job.straggler_wait == "auto"]


def say_gone(scene: Scene) -> None:
    """As `ringsum hosts --gone` does, of workers that are dead or only cut off."""
    fleet, names = scene.fleet, scene.pick(scene.random.randint(1, scene.spare))
    fleet.network.isolate(names)
    for name in scene.random.choice([names, []]):
        fleet.workers[name].kill()
    with next(iter(fleet.store.members.values())).on_its_host():
        observer = _core.Observer(fleet.store.url, fleet.env["RINGSUM_JOB"], fleet.secret)
        is_taken, words = observer.say_gone(names, [], 60)
    if not is_taken:
        raise Stuck(words)


FAULTS["said-gone"] = Fault(say_gone, bound=bounds.in_turn(bounds.silence, bounds.death))


def run_lab(job: RecordedJob, count: int, seed: int, records: Path) -> tuple[bool, list[Recovery]]:
    folder = records / f"{seed}-{job.workers}-{job.schedule}-{job.store.value}"
    shutil.rmtree(folder, ignore_errors=True)
    nemesis.run(job, nemesis.draw(job, count, seed), folder, seed)
    verdict = check(folder, ALLOWANCE_S)
    lines = [line for line in report.summary(verdict) if not line.startswith("kept")]
    print(folder, *lines, sep="\n  ", flush=True)
    return not verdict.violations, verdict.recoveries


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=int, default=36 * len(JOBS))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--labs", type=int, default=len(JOBS), help="at once; each needs a core")
    parser.add_argument("--records", type=Path, default=Path("target/faults"))
    options = parser.parse_args()

    count = -(-options.faults // len(JOBS))
    with ProcessPoolExecutor(options.labs) as pool:
        labs = [
            pool.submit(run_lab, job, count, options.seed * len(JOBS) + index, options.records)
            for index, job in enumerate(JOBS)
        ]
        kept, recoveries = zip(*(lab.result() for lab in labs), strict=True)
    trials = list(itertools.chain(*recoveries))
    print(*report.recovery_table(trials), sep="\n")
    print(f"{len(trials)} faults; {kept.count(False)} of {len(kept)} labs saw a promise broken")
    sys.exit(not all(kept))


if __name__ == "__main__":
    main()
