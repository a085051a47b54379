"""Random faults on single processes, in each layout: python -m benchmarks.replicas.faults

Every step of the job that is struck must give every process the bits that an unbroken job does.
"""

import json
import random
import sys
import tempfile
import threading
from pathlib import Path
from typing import NamedTuple

import psutil
import torch
import typer
from ringsum.lab import Fleet

from benchmarks.replicas import trainee
from benchmarks.replicas.trainee import SAVE_EVERY

PATIENCE, PAUSE_SECONDS = 10, 4
JOBS = [("sharded", 4), ("sharded", 2), ("whole", 2), ("zero", 2)]
STAGES = ["forward", "backward", "update", "collective", "save"]


class Fault(NamedTuple):
    kind: str
    """A `kill`, a `pause` that is waited out, or a `freeze` that is not."""
    rank: int
    step: int
    stage: str
    delay: float = 0.0


class Job(NamedTuple):
    layout: str
    replicas: int
    processes: int
    steps: int
    bits: int | None = None


class Run(NamedTuple):
    record: list[list]
    restarts: int
    weights: dict[str, torch.Tensor]


def run(job: Job, faults: list[Fault], is_plain: bool = False) -> Run:
    record, errors = [], []

    def hear(name: str, line: str, is_error: bool) -> None:
        if is_error or not line.startswith('["'):
            return errors.append(f"{name}: {line}")
        record.append(event := json.loads(line))
        if event[0] == "pause":
            threading.Timer(PAUSE_SECONDS, psutil.Process(event[2]).resume).start()

    env = {"OMP_NUM_THREADS": "1", "RINGSUM_PATIENCE": str(PATIENCE)}
    env |= {"RINGSUM_BITS": str(job.bits)} if job.bits else {}
    with tempfile.TemporaryDirectory() as folder:
        given = [folder, job.layout, job.processes, is_plain, [each._asdict() for each in faults]]
        command = [sys.executable, trainee.__file__, str(job.steps), json.dumps(given)]
        with Fleet(command, job.replicas * job.processes, env=env, output=hear) as fleet:
            fleet.start()
            assert fleet.wait(len(faults)) == 0, "\n".join(errors[-100:])
        return Run(record, fleet.workers["w0"].starts - 1, torch.load(Path(folder, "weights.pt")))


def violations(struck: Run, unbroken: Run, faults: list[Fault]) -> list[str]:
    right, found = (
        {tuple(x) for x in each.record if x[0] == "stepped"} for each in (unbroken, struck)
    )
    wrong = [
        f"process {rank} differs in step {step}" for _, rank, step, *_ in sorted(right ^ found)
    ]
    confirmed = 0
    for word, rank, step, *_ in struck.record:
        if word == "resumed" and step < confirmed:
            wrong.append(f"process {rank} resumed at step {step}, though {confirmed} was saved")
        confirmed = max(confirmed, step * (word == "saved"))
    if sum(word in ("kill", "pause", "freeze") for word, *_ in struck.record) != len(faults):
        wrong.append("some faults never struck")
    if struck.restarts != (losses := sum(each.kind != "pause" for each in faults)):
        wrong.append(f"{losses} losses took {struck.restarts} restarts")
    return wrong


def draw(job: Job, count: int, seed: int) -> list[Fault]:
    """They lie two saves apart, so that a late one does not meet the next."""
    draws, faults = random.Random(seed), []
    for index in range(count):
        kind, stage = draws.choice(["kill"] * 3 + ["pause", "freeze"]), draws.choice(STAGES)
        is_save = stage == "save"
        rank = draws.randrange(job.processes * (1 if is_save else job.replicas))
        step = 2 * SAVE_EVERY * index + (SAVE_EVERY - 1 if is_save else draws.randrange(SAVE_EVERY))
        faults.append(Fault(kind, rank, step, stage, draws.choice([0, draws.uniform(0, 0.02)])))
    return faults


def main(faults: int = 200, replicas: int = 3, seed: int = 0) -> None:
    count, total = -(-faults // len(JOBS)), 0
    for each, (layout, processes) in enumerate(JOBS, seed * len(JOBS)):
        job = Job(layout, replicas, processes, 2 * SAVE_EVERY * (count + 1))
        drawn = draw(job, count, each)
        wrong = violations(struck := run(job, drawn), run(job, []), drawn)
        summary = f"{count} faults, {struck.restarts} restarts, {len(wrong)} violations"
        print(
            f"{layout}, {replicas} of {processes}: {summary}", *wrong[:10], sep="\n  ", flush=True
        )
        total += len(wrong)
    raise typer.Exit(int(total > 0))


if __name__ == "__main__":
    typer.run(main)
