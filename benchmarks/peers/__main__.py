"""`make peers`: how soon each method reaches a loss, on links too slow for float32.

The links have the reference job's ratio to the compute. Goodput is relative to workers that train
alone and never wait. The target is the least loss that any peer has at the end.

With faults, a worker is killed and another is frozen in turn. Every method's workers restart at
once, with no launcher's delay, and DDP's resume from a checkpoint that is at most 5 s old.
"""

import json
import math
import random
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from statistics import mean

import typer
from ringsum.lab import Fleet, Topology
from ringsum.launch.process import kill_together

from benchmarks.peers.worker import MICRO_BATCHES
from examples.speech.conformer import Conformer
from examples.speech.recordings import FEATURES, UNITS

METHODS = ["job", "job-two-rounds", "gloo-fp16", "torchft", *(f"powersgd-{n}" for n in (4, 8, 16))]
RESTART_ALONE = "job", "job-two-rounds", "torchft"
REFERENCE_BITS_A_VALUE = 10e9 * 1.5 / 1.2e9
"""What the reference job's link carries during a step's compute."""
WINDOW = 0.15
"""A loss is the mean over this last share of the time so far. Each batch is newly drawn."""
WARM_UP_SECONDS, FREEZE_SECONDS, START_SECONDS = 5, 5, 300


@dataclass(frozen=True)
class Result:
    pace: float
    """Batches a second."""
    losses: list[tuple[float, float]]
    """Each with the seconds since the first step."""

    def loss_at(self, end: float) -> float:
        recent = [loss for at, loss in self.losses if (1 - WINDOW) * end <= at <= end]
        return mean(recent or [math.inf])

    def seconds_to(self, target: float, most: float) -> float:
        ends = (most * share / 200 for share in range(1, 201))
        return next((end for end in ends if self.loss_at(end) <= target), math.inf)


@dataclass(frozen=True)
class Trial:
    workers: int
    rate: float | None
    seconds: float
    fault_every: float | None
    seed: int

    def run(self, method: str) -> Result:
        records: list[dict[str, float]] = []
        errors: list[str] = []

        def collect(worker: str, line: str, is_error: bool) -> None:
            if line.startswith('{"time"'):
                records.append(json.loads(line))
            else:
                errors.append(f"[{worker}] {line}")

        with ExitStack() as stack:
            folder = stack.enter_context(tempfile.TemporaryDirectory())
            command = [sys.executable, "-m", "benchmarks.peers.worker", method, folder]
            settings = {"topology": Topology(self.rate), "env": {"OMP_NUM_THREADS": "1"}}
            fleet = stack.enter_context(Fleet(command, self.workers, output=collect, **settings))
            if method == "torchft":
                _start_lighthouse(fleet, stack)
            fleet.start()
            end = time.monotonic() + START_SECONDS
            while len(records) < self.workers and _all_run(fleet) and time.monotonic() < end:
                time.sleep(0.1)
            time.sleep(WARM_UP_SECONDS)
            if records:
                first = records[-1]
                self._disturb(fleet, method, first["time"])
            if not records or not _all_run(fleet):
                raise SystemExit("\n".join([*errors[-30:], f"{method} has failed"]))
        timed = [each for each in records if 0 < each["time"] - first["time"] <= self.seconds]
        if method == "alone":
            batches = MICRO_BATCHES * len(timed)
        else:
            batches = max(each["batches"] for each in timed[-self.workers :]) - first["batches"]
        losses = [(each["time"] - records[0]["time"], each["loss"]) for each in records]
        return Result(batches / self.seconds, losses)

    def _disturb(self, fleet: Fleet, method: str, began: float) -> None:
        everyone, draws = [*fleet.workers.values()], random.Random(self.seed)
        gap = self.fault_every or float("inf")
        for number in range(int(self.seconds / gap)):
            _sleep_until(began + number * gap + draws.random())
            victim = draws.choice(everyone)
            if number % 2:
                victim.pause()
                time.sleep(FREEZE_SECONDS)
                victim.resume()
                continue
            kill_together(dead := [victim] if method in RESTART_ALONE else everyone)
            for worker in dead:
                worker.start()
        _sleep_until(began + self.seconds)


def _start_lighthouse(fleet: Fleet, stack: ExitStack) -> None:
    from torchft.coordination import LighthouseServer

    (name, store), *_ = fleet.store.members.items()
    address = f"{fleet.site.address(name)}:{fleet.site.reserve_port(name)}"
    quorum = len(fleet.workers) // 2 + 1
    with store.on_its_host():
        server = LighthouseServer(address, quorum, 1000, 10, heartbeat_timeout_ms=1000)
    stack.callback(server.shutdown)
    for name, worker in fleet.workers.items():
        worker.env["TORCHFT_LIGHTHOUSE"] = f"http://{address}"
        worker.env["OWN_ADDRESS"] = fleet.site.address(name)


def _all_run(fleet: Fleet) -> bool:
    return all(worker.running for worker in fleet.workers.values())


def _sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


def main(
    method: list[str] = METHODS,
    workers: int = 8,
    mbit: float | None = None,
    seconds: float = 60,
    fault_every: float = 30,
    seed: int = 0,
) -> None:
    """Needs root, and two quiet cores for each worker."""
    ideal = Trial(workers, None, min(seconds, 15), None, seed).run("alone").pace
    compute, model = MICRO_BATCHES * workers / ideal, Conformer(FEATURES, UNITS)
    bits = REFERENCE_BITS_A_VALUE * sum(each.numel() for each in model.parameters())
    rate, end = mbit * 1e6 if mbit else bits / compute, WARM_UP_SECONDS + seconds
    print(f"{workers} workers at {rate / 1e6:.0f} Mbit/s. Compute takes {1000 * compute:.0f} ms.")
    for gap in (None, fault_every) if fault_every else (None,):
        results = {each: Trial(workers, rate, seconds, gap, seed).run(each) for each in method}
        peers = [result for each, result in results.items() if not each.startswith("job")]
        target = min(result.loss_at(end) for result in peers or results.values())
        title = f"a fault every {gap:g} s" if gap else "no faults"
        print(f"\n| {title} | goodput | last loss | seconds to {target:.3f} |\n|---|--:|--:|--:|")
        for each, result in results.items():
            cells = f"{result.pace / ideal:.0%} | {result.loss_at(end):.3f}"
            print(f"| {each} | {cells} | {result.seconds_to(target, end):.1f} |", flush=True)


if __name__ == "__main__":
    typer.run(main)
