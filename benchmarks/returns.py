"""`make returns`: what it costs a ring when workers come back to it, or leave it.

Times run from the end of the fault. *Lost* is all the time by which the others' steps exceeded
their usual period, until the ring was as it should be. Every step is checked for agreement.
"""

import argparse
import json
import os
import signal
import statistics
import sys
import time
import zlib
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass, replace
from typing import Any

import numpy as np
import psutil
import ringsum
from ringsum.lab import Fleet, Topology

_TENSORS = 20


@dataclass(frozen=True)
class Row:
    workers: int
    values: int
    rate: float | None
    forward: float
    backward: float
    fault: str
    victims: int = 1
    host_size: int = 1
    rack_size: int | None = None
    """Racks are behind uplinks that are oversubscribed 4:1."""
    bits: int = 2
    away: float = 12
    """Seconds for which the fault lasts."""


# The reference job over 200.
SCALED = Row(16, 6_000_000, 50e6, forward=0.5, backward=1.0, fault="pause")
SHARED = Row(12, 3_000_000, 100e6, 0.15, 0, fault="cut", victims=4, host_size=4, away=10)
HISTORY = Row(4, 60_000_000, None, 0, 0, fault="history")
ROWS = {
    "one-of-16": SCALED,
    "one-of-64": replace(SCALED, workers=64),
    "eight-of-64": replace(SCALED, workers=64, victims=8),
    "one-of-256": replace(SCALED, workers=256, values=3_000_000, rate=25e6),
    "rack-of-256": replace(SCALED, workers=256, values=3_000_000, rate=25e6, victims=16),
    "rack-behind-uplink": replace(
        SCALED, workers=64, rack_size=16, victims=16, fault="cut", away=15
    ),
    "no-compute": Row(5, 12_000_000, 100e6, 0, 0, fault="cut", away=10),
    "shared-link": SHARED,
    "shared-link-large": replace(SHARED, values=60_000_000, rate=500e6, forward=0.6),
    "history": HISTORY,
    "history-8-bits": replace(HISTORY, workers=8, bits=8),
    "history-32-bits": replace(HISTORY, bits=32),
    "leave": replace(SCALED, fault="leave"),
}


def work(row: Row) -> None:
    shapes = {f"t{index:02}": (row.values // _TENSORS // 500, 500) for index in range(_TENSORS)}
    ring = ringsum.join(shapes, bits=row.bits, stateless=True)
    size = row.values // _TENSORS
    noise = np.random.default_rng().standard_normal(2 * size, np.float32)
    leaving: list[int] = []
    signal.signal(signal.SIGUSR1, lambda number, _: leaving.append(number))

    def tell(step: ringsum.Step) -> None:
        digest = zlib.crc32(b"".join(step.sums[name][0].tobytes() for name in shapes))
        print(json.dumps([step.number, len(step.members), digest, time.time()]), flush=True)

    while not leaving:
        with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
            for step in ring.catch_up():
                tell(step)
            time.sleep(row.forward)
            pending, began = ring.begin(), time.monotonic()
            for index, (name, shape) in enumerate(reversed(shapes.items()), 1):
                time.sleep(max(0, began + row.backward * index / _TENSORS - time.monotonic()))
                pending.add(name, noise[np.random.randint(size) :][:size].reshape(shape))
            tell(pending.finish())
    ring.leave()


class Trial:
    def __init__(self, row: Row, give_up_after: float) -> None:
        self.row = row
        self.give_up_after = give_up_after
        self.steps: list[tuple[int, float]] = []
        """The first worker's: how many members each had, and when it ended."""
        self.digests: dict[int, set[int]] = defaultdict(set)
        self.victims = [f"w{row.workers - 1 - index}" for index in range(row.victims)]

    def hear(self, name: str, line: str, is_error: bool) -> None:
        if not is_error:
            number, members, digest, ended = json.loads(line)
            self.digests[number].add(digest)
            if name == "w0":
                self.steps.append((members, ended))
        elif name == "w0" or "Error" in line or "TooFarBehind" in line:
            print(name, line, file=sys.stderr)

    def until(self, is_done: Callable[[], bool]) -> bool:
        deadline = time.monotonic() + self.give_up_after
        while not is_done() and time.monotonic() < deadline:
            time.sleep(0.05)
        return is_done()

    def take_steps(self, count: int) -> None:
        goal = len(self.steps) + count
        self.until(lambda: len(self.steps) >= goal)

    def run(self) -> dict[str, Any]:
        row = self.row
        topology = Topology(row.rate, host_size=row.host_size) if row.rate else None
        if row.rack_size:
            topology = Topology(row.rate, row.rack_size, oversubscription=4)
        command = [sys.executable, __file__, "--work", json.dumps(asdict(row))]
        with Fleet(command, row.workers, topology=topology, output=self.hear) as fleet:
            fleet.start()
            self.take_steps(8)
            figures = self.history(fleet) if row.fault == "history" else self.disturb(fleet)
        assert all(len(digests) == 1 for digests in self.digests.values()), "workers disagree"
        return figures

    def history(self, fleet: Fleet) -> dict[str, Any]:
        survivors = [psutil.Process(fleet.workers[name].pid) for name in ("w0", "w1", "w2")]
        before = [survivor.memory_info().rss for survivor in survivors]
        fleet.workers[self.victims[0]].pause()
        self.take_steps(max(20, 300 // self.row.bits))
        grown = max(s.memory_info().rss - rss for s, rss in zip(survivors, before, strict=True))
        return {"gradients": round(grown / 4 / self.row.values, 2)}

    def disturb(self, fleet: Fleet) -> dict[str, Any]:
        row, victims = self.row, [fleet.workers[name] for name in self.victims]
        usual = statistics.median(np.diff([ended for _, ended in self.steps[-6:]]))
        away = row.away + np.random.uniform(0, usual)
        if row.fault == "pause":
            for victim in victims:
                victim.pause()
            time.sleep(away)
            for victim in victims:
                victim.resume()
        elif row.fault == "cut":
            fleet.network.isolate(self.victims)
            time.sleep(away)
            fleet.network.heal()
        else:
            os.kill(victims[0].pid, signal.SIGUSR1)
        first, began = len(self.steps) - 1, time.time()
        if row.fault == "leave":
            is_over = self.until(lambda: not victims[0].running) and victims[0].returncode == 0
        else:
            is_over = self.until(lambda: self.steps[-1][0] == row.workers)
        took = time.time() - began
        self.take_steps(2)
        members, ends = zip(*self.steps[first:], strict=True)
        periods = np.diff(ends)
        return {
            "over after": round(took, 1) if is_over else None,
            "usual": round(usual, 2),
            "longest": round(periods.max(), 2),
            "lost": round(periods.sum() - usual * len(periods), 2),
            "others out": row.workers - row.victims - min(members),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=list(ROWS), help=", ".join(ROWS))
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--give-up-after", type=float, default=120, help="seconds")
    parser.add_argument("--work", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.work:
        return work(Row(**json.loads(options.work)))
    for name in options.rows:
        for _ in range(options.trials):
            print(name, json.dumps(Trial(ROWS[name], options.give_up_after).run()), flush=True)


if __name__ == "__main__":
    main()
