"""Runs the job in the lab, and inflicts each event at its time."""

import random
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from ringsum.lab import Fleet, StoreKind, Topology
from ringsum.lab.faults import record
from ringsum.launch.process import kill_together

from benchmarks.rehearsal import orders

EVENTS = "events.jsonl"
SICKNESS = "machines fall sick"
REFERENCE_VALUES, REFERENCE_RATE = 1.2e9, 10e9
# An order must reach every script before the step that it names.
STEPS_OF_NOTICE = 3
STUCK_AFTER_S = 300.0


@dataclass(frozen=True)
class Rehearsal:
    workers: int
    values: int
    minutes: float
    seed: int
    sick: bool
    """Five machines are sick from the first step on, each in another way."""

    @property
    def topology(self) -> Topology:
        """Links shrink with the model, so that every transfer takes as long as at full size."""
        rate = REFERENCE_RATE * self.values / REFERENCE_VALUES
        return Topology(rate, min(16, self.workers // 4), oversubscription=4, loss=1e-4)


class Conductor:
    def __init__(self, rehearsal: Rehearsal, folder: Path) -> None:
        self.rehearsal, self.folder = rehearsal, folder
        self.random = random.Random(rehearsal.seed)
        self.step = 0
        self.sick: list[str] = []

    def run(self) -> None:
        command = [sys.executable, "-m", "benchmarks.rehearsal.worker"]
        fleet = Fleet(
            [*command, str(self.folder), str(self.rehearsal.values)],
            self.rehearsal.workers,
            store=StoreKind.ETCD,
            topology=self.rehearsal.topology,
            env={"OMP_NUM_THREADS": "1"},
            output=self.hear,
        )
        with (
            closing(record.Writer(self.folder / EVENTS)) as self.events,
            (self.folder / record.LOG).open("w", buffering=1) as self.log,
            fleet as self.fleet,
        ):
            fleet.start()
            self.until(lambda: self.step > 0, "the first step")
            began = time.monotonic()
            if self.rehearsal.sick:
                self.sick = self.random.sample(list(fleet.workers), 5)
                self.events.write(SICKNESS, victims=self.sick)
                self.heal()
            for at, event in sorted(self.schedule(), key=lambda pair: pair[0]):
                time.sleep(max(0.0, began + at + self.random.random() * 1.5 - time.monotonic()))
                event()
            time.sleep(max(0.0, began + 60 * self.rehearsal.minutes - time.monotonic()))
            kill_together([fleet.workers[name] for name in self.sick])
            self.order("stop")
            self.until(lambda: not any(w.running for w in fleet.workers.values()), "the end")

    def schedule(self) -> Iterator[tuple[float, Callable[[], None]]]:
        """Seconds after the first step. An event waits for the one before it to end."""
        seconds = int(60 * self.rehearsal.minutes)
        yield from ((at, self.freeze) for at in range(10, seconds - 20, 60))
        yield from ((at, self.die) for at in range(25, seconds - 60, 300))
        once = [self.slow_link, self.partition, self.kill_leader, self.nan, self.spike, self.save]
        for index, event in enumerate(once):
            yield 90 + (seconds - 120) * index // len(once), event

    def hear(self, name: str, line: str, is_error: bool) -> None:
        if is_error:
            self.log.write(f"{time.time():.3f} [{name}] {line}\n")
        else:
            self.step = max(self.step, int(line))

    def until(self, condition: Callable[[], object], what: str) -> None:
        deadline = time.monotonic() + STUCK_AFTER_S
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {STUCK_AFTER_S:.0f} s for {what}; see {record.LOG}")
            time.sleep(0.1)

    def order(self, order: str) -> None:
        orders.give(self.folder, order, self.step + STEPS_OF_NOTICE)

    def healthy(self) -> list[str]:
        return [name for name in self.fleet.workers if name not in self.sick]

    def heal(self) -> None:
        """The sick stay sick."""
        network, rate = self.fleet.network, self.rehearsal.topology.rate
        network.heal()
        if self.sick:
            slow_link, middling_link, lossy, slow, middling = self.sick
            network.set_rate(slow_link, 0.1 * rate)
            network.set_rate(middling_link, 0.3 * rate)
            network.isolate([lossy], share=0.2)
            orders.give(self.folder, f"slow-{slow}", 0)
            orders.give(self.folder, f"middling-{middling}", 0)

    def strike_one(self, event: str) -> str:
        name = self.random.choice(self.healthy())
        self.events.write(event, victims=[name])
        return name

    def freeze(self) -> None:
        worker = self.fleet.workers[self.strike_one("a process freezes")]
        worker.pause()
        time.sleep(2)
        worker.resume()

    def die(self) -> None:
        name = self.strike_one("a machine dies")
        self.fleet.network.isolate([name])
        self.fleet.workers[name].kill()
        for file in Path(self.fleet.env["RINGSUM_STATE_DIR"]).glob(f"*.{name}.*"):
            file.unlink()
        time.sleep(10)
        self.heal()
        self.fleet.workers[name].start()

    def slow_link(self) -> None:
        name = self.strike_one("a link slows")
        self.fleet.network.set_rate(name, self.rehearsal.topology.rate / 10)
        time.sleep(30)
        self.heal()

    def partition(self) -> None:
        racks = self.rehearsal.topology.racks(list(self.fleet.workers))
        names = self.random.choice(list(racks.values()))
        self.events.write("a rack is partitioned", victims=names)
        self.fleet.network.isolate(names)
        time.sleep(15)
        self.heal()

    def kill_leader(self) -> None:
        self.until(self.fleet.store.leader, "etcd to have a leader")
        self.events.write("etcd's leader dies", victims=[])
        self.fleet.store.leader().kill()
        time.sleep(10)
        self.fleet.store.start()

    def nan(self) -> None:
        name = self.random.choice(self.healthy())
        self.events.write("a NaN", victims=[])
        self.order(f"nan-{name}")

    def spike(self) -> None:
        self.events.write("the loss spikes", victims=[])
        self.order("spike")

    def save(self) -> None:
        self.events.write("a checkpoint", victims=[])
        self.order("checkpoint")
