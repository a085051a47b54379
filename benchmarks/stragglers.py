"""`make stragglers`: what one slow link, or one late, frozen or silent worker, costs the others."""

import argparse
import itertools
import os
import shutil
import statistics
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from ringsum.lab import Topology
from ringsum.lab.check import check
from ringsum.lab.check.history import History
from ringsum.lab.faults import record
from ringsum.lab.faults.scene import RecordedJob, Scene
from ringsum.lab.faults.workload import Order

# The reference job over 100. Steps follow one another at once, so nothing hides any delay.
RATE = 100e6
SCALED = RecordedJob(
    workers=256,
    topology=Topology(RATE),
    values=12_000_000,
    compute=0,
    bad_input=0,
    light=True,
    step_timeout=600,
)
# The reference job over 1,000, with its forward and backward passes, at the default settings.
TRAINING = replace(
    SCALED, workers=64, topology=Topology(RATE / 10), values=1_200_000, compute=0.5, backward=1.0
)
BLOCKING = replace(TRAINING, compute=0, backward=0)
SLOW_SECONDS = 30
SPLIT_SECONDS = 12
PAUSE_SECONDS = 2
FLAPS = 20
HEALTHY_STEPS = 3


@dataclass(frozen=True)
class Trial:
    victim: str
    struck: float
    mended: float


class Timeline:
    """When each step committed, around one trial."""

    def __init__(self, history: History, trial: Trial, log: list[str]) -> None:
        self.trial, self.log = trial, log
        steps = history.steps.values()
        self.commits = [statistics.median(step.received.values()) for step in steps]
        self.members = [step.members for step in steps]
        self.first = self.count_until(trial.struck)
        self.healthy = statistics.median(
            self.periods(self.first - 1 - HEALTHY_STEPS, self.first - 1)
        )
        everyone, mended = len(history.runs), self.count_until(trial.mended)
        # The step under way when the fault is mended may still have the victim in it.
        later = range(mended + 1, len(self.commits))
        self.whole = next(step for step in later if len(self.members[step]) == everyone)
        self.evicted = set(history.runs).difference(
            set.intersection(*map(set, self.members[self.first : self.whole + 1]))
        )

    def count_until(self, moment: float) -> int:
        return sum(commit <= moment for commit in self.commits)

    def periods(self, first: int, last: int) -> list[float]:
        return [b - a for a, b in itertools.pairwise(self.commits[first : last + 1])]

    def throughput(self, start: float, end: float) -> float:
        """As a share of the healthy one."""
        periods = self.periods(self.count_until(start), self.count_until(end) - 1)
        return self.healthy / statistics.mean(periods)

    def named(self) -> float:
        lines = (line for line in self.log if "link is slow" in line)
        return next(float(line.split()[0]) for line in lines if f": {self.trial.victim} " in line)


Figures = dict[str, float]


def slow_link(scene: Scene, victim: str) -> None:
    scene.fleet.network.set_rate(victim, RATE / 10)
    time.sleep(SLOW_SECONDS)


def pause(scene: Scene, victim: str) -> None:
    scene.fleet.workers[victim].pause()
    time.sleep(PAUSE_SECONDS)


def stall(order: Order, seconds: float, scene: Scene, victim: str) -> None:
    scene.until_obeyed(order, victim)
    time.sleep(seconds)


def flap(scene: Scene, victim: str) -> None:
    for _ in range(FLAPS):
        pause(scene, victim)
        scene.fleet.workers[victim].resume()
        scene.linger(up_to=4)


def silence(scene: Scene, victim: str) -> None:
    scene.fleet.network.isolate([victim])
    scene.until_steps()


def split(scene: Scene, victim: str) -> None:
    """Three ways, so that no side may go on."""
    names = scene.random.sample(list(scene.fleet.workers), scene.job.workers)
    for side in names[0::3], names[1::3]:
        scene.fleet.network.cut(side, scene.others(side))
    time.sleep(SPLIT_SECONDS)


def evicted_figures(line: Timeline) -> Figures:
    struck, mended, back = line.trial.struck, line.trial.mended, line.commits[line.whole]
    without = next(
        s for s in itertools.count(line.first) if line.trial.victim not in line.members[s]
    )
    return {
        "named in step (<= 3)": line.count_until(line.named()) - line.first + 1,
        "s to the first step without it (<= 10)": line.commits[without] - struck,
        "throughput from 10 s on (>= 0.9)": line.throughput(struck + 10, mended),
        "s from healing to its return (<= 30)": back - mended,
        "throughput while it catches up": line.throughput(mended, back),
    }


def kept_figures(line: Timeline) -> Figures:
    named, mended = line.named(), line.trial.mended
    as_leaf = line.periods(line.count_until(named), line.count_until(mended) - 1)
    return {
        "named in step (<= 3)": line.count_until(named) - line.first + 1,
        "step over the healthy one (<= 6)": statistics.median(as_leaf) / line.healthy,
    }


def pause_figures(line: Timeline) -> Figures:
    periods = line.periods(line.first - 1, line.whole + 1)
    return {
        "s lost in the longest step": max(periods) - line.healthy,
        "s lost in all, its return included": sum(periods) - len(periods) * line.healthy,
        "steps missed": sum(
            line.trial.victim not in m for m in line.members[line.first : line.whole]
        ),
    }


def stall_figures(line: Timeline) -> Figures:
    span = line.trial.struck, line.commits[line.whole]
    times = ((entry, float(entry.split()[0])) for entry in line.log if "members from step" in entry)
    views = {entry.split(": ring ")[1] for entry, at in times if span[0] <= at <= span[1]}
    return pause_figures(line) | {"view changes": len(views)}


def silence_figures(line: Timeline) -> Figures:
    periods = line.periods(line.first - 1, line.count_until(line.trial.mended) - 1)
    lost = sum(periods) - len(periods) * line.healthy
    return {"s lost while it is silent (<= 1.2)": lost} | pause_figures(line)


def split_figures(line: Timeline) -> Figures:
    resumed = line.commits[line.count_until(line.trial.mended)]
    return {
        "s from healing to a step (<= 4 and a step)": resumed - line.trial.mended,
        "evicted": len(line.evicted),
    }


@dataclass(frozen=True)
class Row:
    strike: Callable[[Scene, str], None]
    figures: Callable[[Timeline], Figures]
    job: RecordedJob = SCALED
    trials: int = 3
    all_must_stay: bool = False
    cores: int | None = None


ROWS = {
    "slow-link": Row(slow_link, evicted_figures),
    "slow-link-kept": Row(slow_link, kept_figures, all_must_stay=True),
    "stall": Row(partial(stall, Order.STALL, 2), stall_figures, TRAINING, trials=20),
    "long-stall": Row(partial(stall, Order.STALL, 30), stall_figures, TRAINING, trials=20),
    "stall-in-backward": Row(
        partial(stall, Order.STALL_PART_WAY, 2), stall_figures, TRAINING, trials=20
    ),
    "freeze": Row(pause, pause_figures, TRAINING, trials=20),
    "freeze-blocking": Row(pause, pause_figures, BLOCKING, trials=20),
    "split-on-few-cores": Row(split, split_figures, replace(BLOCKING, workers=97), 10, cores=7),
    "silent-host": Row(silence, silence_figures, TRAINING, trials=20),
    "flapping": Row(flap, pause_figures, TRAINING),
}


def run(row: Row, job: RecordedJob, trials: int, folder: Path) -> list[Trial]:
    shutil.rmtree(folder, ignore_errors=True)
    done = []
    with Scene(job, folder, seed=0) as scene:
        scene.fleet.start()
        scene.until_whole()
        for victim in scene.pick(trials):
            # The first few let a victim that was kept take up its share again.
            scene.until_steps(HEALTHY_STEPS + (10 if row.all_must_stay else 1))
            scene.linger(up_to=max(0.5, 1.1 * (job.compute + job.backward)))
            struck = time.time()
            row.strike(scene, victim)
            scene.mend()
            done.append(Trial(victim, struck, time.time()))
            scene.until_whole()
        scene.finish()
    return done


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=list(ROWS), help=", ".join(ROWS))
    parser.add_argument("--workers", type=int, help="in place of each row's own")
    parser.add_argument("--trials", type=int, help="in place of each row's own")
    parser.add_argument("--records", type=Path, default=Path("target/stragglers"))
    options = parser.parse_args()

    any_broken, cores = False, sorted(os.sched_getaffinity(0))
    for name in options.rows:
        row, folder = ROWS[name], options.records / name
        workers = options.workers or row.job.workers
        job = replace(row.job, workers=workers, min_workers=workers if row.all_must_stay else None)
        os.sched_setaffinity(0, cores[: row.cores])
        trials = run(row, job, options.trials or row.trials, folder)
        verdict, log = check(folder), (folder / record.LOG).read_text().splitlines()
        lines = [Timeline(verdict.history, trial, log) for trial in trials]
        figures = [
            {"healthy step, s": line.healthy}
            | row.figures(line)
            | {"bystanders evicted": len(line.evicted - {line.trial.victim})}
            for line in lines
        ]
        print(f"{name}: {len(verdict.violations)} promises broken", *verdict.violations, sep="\n  ")
        for label in figures[0]:
            values = sorted(trial[label] for trial in figures)
            spread = f"from {values[0]:.3g} to {values[-1]:.3g}"
            print(f"  {label:42} mean {statistics.mean(values):6.3g}, {spread}", flush=True)
        any_broken |= bool(verdict.violations)
    sys.exit(any_broken)


if __name__ == "__main__":
    main()
