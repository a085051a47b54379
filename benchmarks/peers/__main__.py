"""`make peers`: the batches that count in a given time, on links too slow for float32.

With faults, a worker is killed and another is frozen in turn. Every method's workers restart at
once, with no launcher's delay, and DDP's resume from a checkpoint that is at most 5 s old.
"""

import json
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

METHODS = ["job", "gloo-fp16", "powersgd", "torchft"]
RESTART_ALONE = "job", "torchft"
WARM_UP_SECONDS, FREEZE_SECONDS, START_SECONDS = 5, 5, 300


@dataclass(frozen=True)
class Trial:
    workers: int
    rate: float | None
    seconds: float
    fault_every: float | None
    seed: int

    def run(self, method: str) -> tuple[float, float]:
        """Batches a second, and the training loss at the end."""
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
            while not records and _all_run(fleet) and time.monotonic() < end:
                time.sleep(0.1)
            time.sleep(WARM_UP_SECONDS)
            if records:
                first = records[-1]
                self._disturb(fleet, method, first["time"])
            if not records or not _all_run(fleet):
                raise SystemExit("\n".join([*errors[-30:], f"{method} has failed"]))
            last = records[-10 * self.workers :]
        batches = max(each["batches"] for each in last[-self.workers :]) - first["batches"]
        return batches / self.seconds, mean(each["loss"] for each in last)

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
    mbit: float = 100,
    seconds: float = 60,
    fault_every: float = 30,
    seed: int = 0,
) -> None:
    """Needs root, and two quiet cores for each worker."""
    ideal, _ = Trial(workers, None, min(seconds, 15), None, seed).run("alone")
    print(
        f"{workers} workers at {mbit:g} Mbit/s. Compute takes {1000 * workers / ideal:.0f} ms.\n\n"
        f"| | goodput | training loss | with a fault every {fault_every:g} s | training loss |\n"
        "|---|--:|--:|--:|--:|"
    )
    for each in method:
        trials = (Trial(workers, mbit * 1e6, seconds, gap, seed) for gap in (None, fault_every))
        results = (trial.run(each) for trial in trials)
        cells = " | ".join(f"{pace / ideal:.0%} | {loss:.2f}" for pace, loss in results)
        print(f"| {each} | {cells} |", flush=True)


if __name__ == "__main__":
    typer.run(main)
