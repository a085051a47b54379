"""Runs a recording job through a list of faults, and adds each to the record."""

import itertools
import random
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from ringsum.lab.errors import LabError
from ringsum.lab.faults import record
from ringsum.lab.faults.catalogue import FAULTS, Fault, Promise
from ringsum.lab.faults.scene import RecordedJob, Scene, Stuck
from ringsum.lab.faults.workload import Order

_FEWEST_WORKERS = 3


def draw(job: RecordedJob, count: int, seed: int) -> list[str]:
    """Random faults that suit the job. Every kind comes once before any comes again."""
    kinds = list(_suitable(job))
    chance = random.Random(seed)
    rounds = (chance.sample(kinds, len(kinds)) for _ in itertools.count())
    return list(itertools.islice(itertools.chain.from_iterable(rounds), count))


def run(
    job: RecordedJob,
    kinds: Sequence[str],
    folder: Path,
    seed: int = 0,
    say: Callable[[str], object] = lambda line: None,
) -> None:
    """A job that gets stuck ends the run. That goes into the record, for the checker to report."""
    suitable = list(_suitable(job))
    if unknown := set(kinds) - set(suitable):
        raise LabError(f"this job cannot have {sorted(unknown)}; choose from {', '.join(suitable)}")
    if job.workers < _FEWEST_WORKERS:
        raise LabError(f"faults need at least {_FEWEST_WORKERS} workers")

    job = replace(job, stalls=any(FAULTS[kind].skips for kind in kinds))
    with Scene(job, folder, seed) as scene, closing(record.Writer(folder / record.FAULTS)) as log:
        try:
            scene.fleet.start()
            scene.until_whole()
            for number, kind in enumerate(kinds, 1):
                say(f"fault {number} of {len(kinds)}, at step {scene.step}: {kind}")
                _strike(scene, kind, log)
            if job.flushes:
                _flush_in_peace(scene)
            scene.finish()
        except Stuck as stuck:
            log.write("stuck", why=str(stuck))


def _suitable(job: RecordedJob) -> dict[str, Fault]:
    return {kind: fault for kind, fault in FAULTS.items() if fault.suits(job)}


def _strike(scene: Scene, kind: str, log: record.Writer) -> None:
    fault = _suitable(scene.job)[kind]
    _linger_within_a_step(scene)
    scene.victims, scene.struck = [], time.time()
    within = fault.bound(scene.job) if fault.promise is Promise.GOES_ON else None
    log.write("begin", fault=kind, promise=fault.promise, within=within, lasts=fault.lasts)
    fault.inject(scene)
    log.write("struck", since=scene.struck, victims=scene.victims)
    if fault.promise is Promise.GOES_ON:
        scene.until_steps()
    log.write("mending")
    scene.mend()
    scene.until_whole()
    log.write("whole")


def _flush_in_peace(scene: Scene) -> None:
    """The bound on recovery allows for a healthy flush, and all the others may have met a fault."""
    scene.order(Order.FLUSH, "w0")
    scene.until_steps(6)
    scene.withdraw_orders()


def _linger_within_a_step(scene: Scene) -> None:
    """So that faults fall on every moment of a step alike."""
    scene.until_steps(1)
    began = time.monotonic()
    scene.until_steps(1)
    scene.linger(time.monotonic() - began)
