"""`make transfer`: times the start of a job, and restarts of its workers, and checks every model.

A *copy* is the time that the state takes over one link: the weights at the start, and three times
that once the optimizer has its moments.
"""

import argparse
import json
import statistics
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from ringsum.lab import Fleet, Topology
from ringsum.lab.topology import Queue
from ringsum.launch.process import kill_together

LONGEST_WAIT_SECONDS = 180
CALM_STEPS = 4


@dataclass(frozen=True)
class Row:
    """By default the reference job over 400, in which a copy takes as long as at full size."""

    workers: int
    restarts: tuple[int, ...] = (1,)
    """How many workers restart at once, in each trial."""
    weights: str = "different"
    kind: str = "arrays"
    values: int = 3_000_000
    rate: float = 25e6
    oversubscription: float = 1
    queue: Queue = Queue.PRIORITY
    scattered: bool = False
    """Those that restart are spread over the racks, and do not fill them."""

    def copy_seconds(self, bytes_a_value: int) -> float:
        return 8 * bytes_a_value * self.values / self.rate


THOUSAND = Row(1000, (50,), values=1_200_000, rate=10e6, scattered=True)
ROWS = {
    "8": Row(8),
    "8-fifo": Row(8, queue=Queue.FIFO),
    "16": Row(16),
    "16-bytes": Row(16, (1, 4), kind="bytes"),
    "64": Row(64),
    "256": Row(256, (1, 16)),
    "256-equal": Row(256, (), "equal"),
    "256-oversubscribed": Row(256, (16,), oversubscription=4),
    "1000": THOUSAND,
    "1000-equal": replace(THOUSAND, restarts=(), weights="equal"),
    "pytorch": Row(8, kind="pytorch", values=300_000_000, rate=2.5e9),
}
# The rest need 32 cores and 128 GiB, so they run only when they are named.
USUAL_ROWS = ["16", "16-bytes", "64"]


class Log:
    """What the workers have printed."""

    def __init__(self) -> None:
        self.events: dict[str, list[dict[str, Any]]] = defaultdict(list)
        self.commits: dict[int, dict[str, Any]] = {}
        """The first report of each step."""
        self.disagreements = 0
        self.warnings: list[str] = []
        self._lock = threading.Lock()

    def note(self, worker: str, line: str, is_error: bool) -> None:
        if is_error or not line.startswith("{"):
            self.warnings.append(line)
            return
        event = json.loads(line) | {"worker": worker}
        with self._lock:
            self.events[event["event"]].append(event)
            if event["event"] == "step":
                first = self.commits.setdefault(event["number"], event)
                self.disagreements += first["digest"] != event["digest"]

    def until(self, is_done: Callable[[], object]) -> None:
        deadline = time.monotonic() + LONGEST_WAIT_SECONDS
        while not is_done():
            if time.monotonic() > deadline:
                raise TimeoutError("\n".join(self.warnings[-20:]))
            time.sleep(0.05)

    def wait_for_steps(self, count: int) -> int:
        """Returns the last of them."""
        last = len(self.commits) + count - 1
        self.until(lambda: last in self.commits)
        return last

    def period(self, step: int) -> float:
        return float(self.commits[step]["time"] - self.commits[step - 1]["time"])

    def since(self, moment: float, kind: str) -> list[dict[str, Any]]:
        return [event for event in self.events[kind] if event["time"] > moment]


def measure(row: Row, trials: int, checkpoints: str) -> Iterator[str]:
    worker = str(Path(__file__).with_name("worker.py"))
    command = [sys.executable, worker, row.kind, str(row.values), row.weights, checkpoints]
    topology, log = (
        Topology(row.rate, oversubscription=row.oversubscription, queue=row.queue),
        Log(),
    )
    with Fleet(command, row.workers, topology=topology, output=log.note) as fleet:
        fleet.start()
        log.wait_for_steps(1)
        arrival, joined = (max(e["time"] for e in log.events[k]) for k in ("arrived", "joined"))
        first, copy = log.commits[0], row.copy_seconds(4)
        yield (
            f"start, {row.weights} weights: all joined {joined - arrival:.1f} s after the last "
            f"arrival, first step of {first['members']} at {first['time'] - arrival:.1f} s "
            f"(a copy is {copy:.1f} s)"
        )
        for trial in range(trials):
            for count in row.restarts:
                stride = row.workers // count if row.scattered else 1
                ranks = range((1 + trial) * 16, (1 + trial) * 16 + count * stride, stride)
                yield restart(row, fleet, log, {f"w{rank % row.workers}" for rank in ranks})
        log.wait_for_steps(1)
        if log.disagreements:
            sys.exit(f"{log.disagreements} reports of a model differ from the first of their step")


def restart(row: Row, fleet: Fleet, log: Log, names: set[str]) -> str:
    calm = log.wait_for_steps(CALM_STEPS + 1)
    period = statistics.median(map(log.period, range(calm - CALM_STEPS + 1, calm + 1)))
    killed = time.time()
    kill_together([fleet.workers[name] for name in names])
    for name in names:
        fleet.workers[name].wait()
        fleet.workers[name].start()

    def returns() -> dict[str, float]:
        steps = (e for e in log.since(killed, "step") if e["counted"] and e["number"] > calm)
        return {e["worker"]: e["time"] for e in reversed([*steps]) if e["worker"] in names}

    log.until(lambda: log.commits[len(log.commits) - 1]["number"] > calm + 1)
    log.until(lambda: log.commits[len(log.commits) - 1]["members"] == row.workers)
    log.until(lambda: len(returns()) == len(names))
    steps = range(calm + 1, log.wait_for_steps(1) + 1)
    arrivals = {event["worker"]: event["time"] for event in log.since(killed, "arrived")}
    joined = max(e["time"] - arrivals[e["worker"]] for e in log.since(killed, "joined"))
    back = max(moment - arrivals[name] for name, moment in returns().items())
    delays = [log.period(step) - period for step in steps]
    evicted = row.workers - len(names) - min(log.commits[step]["members"] for step in steps)
    copy = row.copy_seconds(12)
    text = (
        f"restart of {len(names)}: model in {joined / copy:.2f} copies, counted again in "
        f"{back / copy:.2f} ({back:.1f} s); others lost {sum(delays):.2f} s in {len(steps)} steps "
        f"of {period:.2f} s, at most {max(delays):.2f} s in one; {evicted} others missed a step"
    )
    if max(delays) > 1:
        sizes = (log.commits[step]["members"] for step in steps)
        text += "; delay/members: " + " ".join(map("{:.1f}/{}".format, delays, sizes))
    if row.kind != "pytorch":
        return text
    usual = max(e["peak"] for e in log.events["step"] if calm - CALM_STEPS < e["number"] <= calm)
    donor, joiner = (
        max(e["peak"] for e in log.since(killed, "step") if (e["worker"] in names) == is_joiner)
        for is_joiner in (False, True)
    )
    return (
        f"{text}; over the usual peak of {usual / 1e6:.0f} MB, a donor held "
        f"{(donor - usual) / 1e6:.0f} MB and the joiner {(joiner - usual) / 1e6:.0f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=USUAL_ROWS, help=", ".join(ROWS))
    parser.add_argument("--trials", type=int, default=3, help="of each restart")
    parser.add_argument("--scale", type=float, default=1, help="of the values and the link rate")
    options = parser.parse_args()
    for name in options.rows:
        row = ROWS[name]
        row = replace(row, values=int(row.values * options.scale), rate=row.rate * options.scale)
        with tempfile.TemporaryDirectory() as checkpoints:
            for line in measure(row, options.trials, checkpoints):
                print(f"{name}: {line}", flush=True)


if __name__ == "__main__":
    main()
