"""`make sick`: goodput while machines are sick, against what the healthy workers could do."""

import argparse
import shutil
import sys
import time
from pathlib import Path

from ringsum.lab import Topology
from ringsum.lab.check import check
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


def measure(row: str, seed: int, options: argparse.Namespace) -> bool:
    """Prints the run's figures, and returns whether it kept every promise and met its goal."""
    illness, folder = ILLNESSES[row], options.records / f"{row}-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    with Scene(job_of(options), folder, seed) as scene:
        spell = suffer(illness, scene, options.seconds)
    verdict = check(folder)
    goodput = Goodput(verdict.history, spell)
    share, evicted = goodput.share(spell.began), goodput.bystanders_evicted()
    faults = [*verdict.violations, *(f"{name} was healthy, and evicted" for name in evicted)]
    if why := verdict.unchecked.get("conservation"):
        faults.append(f"conservation is unchecked: {why}")
    if illness.goal and share < illness.goal:
        faults.append(f"the goal is {illness.goal:.0%}")
    print(
        f"{row} {seed}: {share:.1%},",
        f"second half {goodput.share((spell.began + spell.ended) / 2):.1%},",
        f"step {goodput.healthy_step:.2f} s, lost {goodput.lost_seconds():.1f} s,",
        f"all back in {goodput.seconds_to_return():.0f} s",
    )
    for line in [*faults, *[goodput.timeline()] * options.steps]:
        print(" ", line)
    sys.stdout.flush()
    return not faults


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    with_goals = [row for row, illness in ILLNESSES.items() if illness.goal]
    add("rows", nargs="*", default=with_goals, help=", ".join(ILLNESSES))
    add("--seeds", type=int, nargs="+", default=[1, 2, 3], help="each draws victims and rates")
    add("--workers", type=int, default=48)
    add("--rate", type=parse_rate, default="20mbit", help="of a link; the model grows with it")
    add("--seconds", type=float, default=120, help="for which each illness lasts")
    add("--backward", type=float, default=0, help="seconds of compute that overlap the sum")
    add("--steps", action="store_true", help="also print each step's seconds and gradients")
    add("--records", type=Path, default=Path("target/sick"))
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ILLNESSES):
        parser.error(f"no such row: {', '.join(unknown)}")
    passed = [measure(row, seed, options) for row in options.rows for seed in options.seeds]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
