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
    loss: float = float("nan")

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
    return Run(**json.loads(printed[-1]))


def main(steps: int = 200, seed: int = 0) -> None:
    """Needs root, and 16 quiet cores."""
    compute = run("alone", 50, None).period
    wanted = COMMUNICATION_OVER_COMPUTE * compute
    rate = FIRST_GUESS_BITS_PER_S * run("allreduce", 5, FIRST_GUESS_BITS_PER_S).period / wanted
    communication = run("allreduce", 5, rate).period
    print(
        f"{WORKERS} workers at {rate / 1e6:.0f} Mbit/s. Compute takes {1000 * compute:.0f} ms a "
        f"step, and Gloo's allreduce {communication / compute:.2f} times that.\n\n"
        "| | steps | seconds | validation loss | steps a second | sooner to Gloo's loss |\n"
        "|---|---|---|---|---|---|"
    )
    gloo = run("gloo", steps, rate, seed)
    show("gloo", gloo, gloo)
    short_of_gloo = list(METHODS)
    for stretch in STRETCHES:
        for method in tuple(short_of_gloo):
            result = run(method, round(steps * stretch), rate, seed)
            show(method, result, gloo)
            if result.loss <= gloo.loss:
                short_of_gloo.remove(method)


def show(method: str, run: Run, gloo: Run) -> None:
    sooner = f"{gloo.seconds / run.seconds:.2f}x" if run.loss <= gloo.loss else "not reached"
    print(
        f"| {method} | {run.steps} | {run.seconds:.1f} | {run.loss:.4f} "
        f"| {gloo.period / run.period:.2f}x | {sooner} |",
        flush=True,
    )


if __name__ == "__main__":
    typer.run(main)
