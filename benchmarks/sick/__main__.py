"""`make sick`: goodput while machines are sick, against what the healthy workers could do."""

import argparse
import multiprocessing
import os
import shutil
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from ringsum.lab import LabError, Topology
from ringsum.lab.check import check
from ringsum.lab.faults import record
from ringsum.lab.faults.scene import RecordedJob, Scene
from ringsum.lab.topology import parse_rate

from benchmarks.sick import worker
from benchmarks.sick.goodput import HEALTHY_STEPS, Goodput, Spell
from benchmarks.sick.illnesses import ILLNESSES, Illness, rest

# The reference job's ratios: 1.2e9 values to 10 Gbit/s, and 1.5 s of compute.
VALUES_FOR_A_BIT_A_SECOND = 0.12
COMPUTE_SECONDS = 1.5
RACK_SIZE = 12


def job_of(options: argparse.Namespace) -> RecordedJob:
    return RecordedJob(
        workers=options.workers,
        topology=Topology(options.rate, RACK_SIZE),
        values=int(options.rate * VALUES_FOR_A_BIT_A_SECOND),
        compute=COMPUTE_SECONDS - options.backward,
        backward=options.backward,
        bad_input=0,
        step_timeout=600,
        program=worker.__name__,
    )


def suffer(illness: Illness, scene: Scene, seconds: float) -> Spell:
    def set_usual_paces() -> None:
        for name in scene.fleet.workers:
            worker.set_pace(scene.folder, name, 1, 1)

    set_usual_paces()
    scene.fleet.start()
    scene.until_whole()
    scene.until_steps(HEALTHY_STEPS)
    scene.linger(up_to=2)
    began = time.time()
    illness.strike(scene, began + seconds)
    scene.log("sick", f"{scene.victims} since {began:.3f}")
    rest(seconds, began + seconds)
    ended = time.time()
    scene.mend()
    set_usual_paces()
    scene.until_whole()
    scene.finish()
    everyone, victims = frozenset(scene.fleet.workers), frozenset(scene.victims)
    healthy = everyone if illness.victims_could_work else everyone - victims
    return Spell(began, ended, victims, healthy)


def measure(row: str, seed: int, options: argparse.Namespace) -> tuple[str, bool]:
    """Returns the run's figures, and whether it kept every promise and met its goal."""
    illness, folder = ILLNESSES[row], options.records / f"{row}-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    try:
        with Scene(job_of(options), folder, seed) as scene:
            spell = suffer(illness, scene, options.seconds)
    except LabError as error:
        return f"{row} {seed}: {error}", False
    verdict = check(folder)
    goodput = Goodput(verdict.history, spell)
    share = goodput.share(spell.began)
    evicted = goodput.bystanders_evicted((folder / record.LOG).read_text())
    faults = [*verdict.violations, *(f"a healthy worker was evicted: {one}" for one in evicted)]
    if why := verdict.unchecked.get("conservation"):
        faults.append(f"conservation is unchecked: {why}")
    if illness.goal and share < illness.goal:
        faults.append(f"the goal is {illness.goal:.0%}")
    figures = (
        f"{row} {seed}: {share:.1%}, "
        f"second half {goodput.share((spell.began + spell.ended) / 2):.1%}, "
        f"step {goodput.healthy_step:.2f} s, lost {goodput.lost_seconds():.1f} s, "
        f"all back in {goodput.seconds_to_return():.0f} s"
    )
    return "\n  ".join(
        map(str, [figures, *faults, *[goodput.timeline()] * options.steps])
    ), not faults


def take_cores(shares: multiprocessing.SimpleQueue) -> None:
    os.sched_setaffinity(0, shares.get())


def measure_all(options: argparse.Namespace) -> bool:
    """Makes as many runs at once as can each have cores of their own."""
    cores, shares = sorted(os.sched_getaffinity(0)), multiprocessing.SimpleQueue()
    lanes = max(1, len(cores) // options.cores)
    for lane in range(lanes):
        shares.put(cores[lane * options.cores :][: options.cores])
    with ProcessPoolExecutor(lanes, initializer=take_cores, initargs=[shares]) as pool:
        runs = [
            pool.submit(measure, row, seed, options)
            for row in options.rows
            for seed in options.seeds
        ]
        for run in runs:
            print(run.result()[0], flush=True)
    passed = sum(run.result()[1] for run in runs)
    print(f"{passed} of {len(runs)} runs passed")
    return passed == len(runs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    with_goals = [row for row, illness in ILLNESSES.items() if illness.goal]
    add("rows", nargs="*", default=with_goals, help=", ".join(ILLNESSES))
    add("--seeds", type=int, nargs="+", default=[1, 2, 3], help="each draws victims and rates")
    add("--workers", type=int, default=48)
    add("--cores", type=int, default=4, help="for each run; the other cores make other runs")
    add("--rate", type=parse_rate, default="20mbit", help="of a link; the model grows with it")
    add("--seconds", type=float, default=120, help="for which each illness lasts")
    add("--backward", type=float, default=0, help="seconds of compute that overlap the sum")
    add("--steps", action="store_true", help="also print each step's seconds and gradients")
    add("--records", type=Path, default=Path("target/sick"))
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ILLNESSES):
        parser.error(f"no such row: {', '.join(unknown)}")
    sys.exit(not measure_all(options))


if __name__ == "__main__":
    main()
