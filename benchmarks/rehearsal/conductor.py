"""Runs a day in the lab, with etcd and S3, and inflicts what befalls the network."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from ringsum.lab import Fleet, StoreKind

from benchmarks.rehearsal.day import LINKS_IN_THE_LINE, Day
from benchmarks.rehearsal.machine import Machines, command
from benchmarks.sites import Line
from tests.s3_server import client_of, s3_server


@contextmanager
def conducted(day: Day, folder: Path) -> Iterator[str]:
    """Gives the checkpoints' location once the day is over. They can be read until the end."""
    with ExitStack() as stack:
        machines = stack.enter_context(Machines(day, folder, "lab"))
        options = {"store": StoreKind.ETCD, "topology": day.topology, "output": machines.hear}
        fleet = stack.enter_context(Fleet(command(folder), day.workers, **options))
        env = {"OMP_NUM_THREADS": "1", "CHECKPOINTS": str(folder / "checkpoints"), "CARD": "eth0"}
        if day.is_real:
            for hall in 0, 1:
                line = Line(
                    fleet.network, hall, LINKS_IN_THE_LINE * day.rate, day.round_trip_ms / 2e3
                )
                stack.enter_context(closing(line))
            host = fleet.network.hosts[StoreKind.ETCD.hosts[0]]
            stack.enter_context(host.namespace.entered())
            (disk := fleet.directory / "s3").mkdir()
            keys = stack.enter_context(s3_server(disk, host.address))
            stack.enter_context(client_of(keys))
            env |= keys | {"CHECKPOINTS": "s3://tests/exp"}
        for worker in fleet.workers.values():
            worker.env = {k: v for k, v in worker.env.items() if not k.startswith("AWS")} | env
        fleet.start()
        with ThreadPoolExecutor(1) as thread:
            network = thread.submit(Conductor(machines, fleet).run)
            try:
                machines.keep(fleet.workers)
            finally:
                machines.is_over.set()
                machines.has_begun.set()
            network.result()
        yield env["CHECKPOINTS"]


class Conductor:
    def __init__(self, machines: Machines, fleet: Fleet) -> None:
        self.machines, self.day, self.fleet = machines, machines.day, fleet
        self.dice = self.day.dice("network")

    def run(self) -> None:
        """An event waits for the one before it to end."""
        machines = self.machines
        machines.has_begun.wait()
        self.heal()
        for event in self.slow_link, self.partition, self.kill_leader:
            due = machines.began + self.day.at(event.__name__) + 1.5 * self.dice.random()
            if not machines.is_over.wait(due - time.monotonic()):
                event()

    def heal(self) -> None:
        """The sick stay sick."""
        network = self.fleet.network
        network.heal()
        if self.day.sick:
            slow, middling, lossy = self.day.sick[2:]
            network.set_rate(slow, 0.1 * self.day.rate)
            network.set_rate(middling, 0.3 * self.day.rate)
            network.isolate([lossy], share=0.2)

    def slow_link(self) -> None:
        name = self.dice.choice([name for name in self.day.names if name not in self.day.sick])
        self.machines.note("network", why="a slow link", victims=[name], seconds=30)
        self.fleet.network.set_rate(name, self.day.rate / 10)
        time.sleep(30)
        self.heal()

    def partition(self) -> None:
        names = self.dice.choice([*self.fleet.network.racks.values()])
        self.machines.note("network", why="a rack is cut off", victims=names, seconds=15)
        self.fleet.network.isolate(names)
        time.sleep(15)
        self.heal()

    def kill_leader(self) -> None:
        while not (leader := self.fleet.store.leader()):
            time.sleep(0.1)
        self.machines.note("network", why="etcd's leader dies", victims=[], seconds=3)
        leader.kill()
        time.sleep(10)
        self.fleet.store.start()
