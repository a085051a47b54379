"""Trains the speech example on links where Gloo's allreduce takes five times the compute."""

import json
import sys
from dataclasses import dataclass

import typer
from ringsum.lab import Fleet, Topology

WORKERS = 8
COMMUNICATION_OVER_COMPUTE = 5
FIRST_GUESS_BITS_PER_S = 100e6
METHODS = ("ringsum", "ringsum-hook", "gloo-fp16", "powersgd")
# A method that ends above Gloo's loss trains afresh on a longer schedule, until it does not.
STRETCHES = (1.0, 1.05, 1.1, 1.2, 1.4)


@dataclass(frozen=True)
class Run:
    steps: int
    seconds: float
    loss: float | None = None

    @property
    def period(self) -> float:
        return self.seconds / self.steps


def run(method: str, steps: int, rate: float | None, seed: int = 0) -> Run:
    printed = []

    def collect(worker: str, line: str, is_error: bool) -> None:
        if is_error and "[c10d] The hostname" not in line:  # The lab has no name server.
            print(f"[{worker}] {line}", file=sys.stderr)
        elif not is_error:
            printed.append(line)

    command = [sys.executable, "-m", "benchmarks.pytorch.worker", method, str(steps), str(seed)]
    env = {"OMP_NUM_THREADS": "1"}
    with Fleet(command, WORKERS, topology=Topology(rate), env=env, output=collect) as fleet:
        fleet.start()
        if fleet.wait() != 0:
            raise SystemExit(f"{method} failed")
    result = Run(**json.loads(printed[-1]))
    print(method, result, file=sys.stderr)
    return result


def main(steps: int = 200, seed: int = 0, method: list[str] | None = None) -> None:
    """Needs root, and 16 quiet cores."""
    compute = run("alone", 60, None).period
    wanted = COMMUNICATION_OVER_COMPUTE * compute
    rate = FIRST_GUESS_BITS_PER_S * run("allreduce", 5, FIRST_GUESS_BITS_PER_S).period / wanted
    communication = run("allreduce", 5, rate).period
    gloo = run("gloo", steps, rate, seed)
    rows = [row("gloo", gloo, gloo, gloo)]
    for name in method or METHODS:
        runs = []
        for stretch in STRETCHES:
            runs.append(run(name, round(steps * stretch), rate, seed))
            if runs[-1].loss <= gloo.loss:
                break
        rows.append(row(name, runs[0], runs[-1], gloo))

    print(
        f"{WORKERS} workers at {rate / 1e6:.0f} Mbit/s. Compute takes {1000 * compute:.0f} ms a "
        f"step, and Gloo's allreduce {communication / compute:.2f} times that.\n\n"
        f"| | ms a step | steps a second, over Gloo's | loss after {steps} steps "
        "| steps to Gloo's loss | seconds | sooner |\n|---|---|---|---|---|---|---|"
    )
    print("\n".join(rows))


def row(method: str, first: Run, last: Run, gloo: Run) -> str:
    speed = f"{1000 * first.period:.0f} | {gloo.period / first.period:.2f}x | {first.loss:.4f}"
    if last.loss > gloo.loss:
        return f"| {method} | {speed} | not in {last.steps} | | |"
    sooner = gloo.seconds / last.seconds
    return f"| {method} | {speed} | {last.steps} | {last.seconds:.1f} | {sooner:.2f}x |"


typer.run(main)
