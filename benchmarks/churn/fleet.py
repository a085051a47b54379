"""Starts the hosts, keeps what they print, and checks that against the others' word."""

import json
import re
import secrets
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import psutil
from ringsum.lab.network import Network
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from ringsum.lab.topology import Topology
from ringsum.launch.process import Process, kill_together
from ringsum.launch.supervisor import raise_descriptor_limit

from benchmarks.churn.host import BACKWARD_SECONDS, FORWARD_SECONDS

RACK = 16
BITS_A_SECOND_FOR_A_VALUE = 10e9 / 1.2e9
"""As in the reference job, so that every time is that job's."""
LONGEST_WAIT_SECONDS = 120


@dataclass(frozen=True)
class Step:
    at: float
    model: int
    counted: int
    size: int
    attempts: int


class Fleet(ExitStack):
    """Each of `groups` is the ranks of one process. Unless it `is_shaped`, it runs on loopback."""

    def __init__(
        self, groups: list[list[int]], values: int, is_shaped: bool, verbose: bool
    ) -> None:
        super().__init__()
        raise_descriptor_limit()
        self.size, self.values, self.verbose = sum(map(len, groups)), values, verbose
        self.steps: dict[int, Step] = {}
        self.events: list[dict[str, Any]] = []
        self.wrong: list[str] = []
        self.evicted: set[str] = set()
        """The workers that any ring has evicted, other than for their deaths."""
        self.found_dead: dict[str, float] = {}
        """When a ring last went on without each worker that had died."""
        kind, secret, network = StoreKind.COORDINATOR, secrets.token_urlsafe(32), None
        if is_shaped:
            topology = Topology(values * BITS_A_SECOND_FOR_A_VALUE, RACK)
            names = [f"w{rank}" for rank in range(self.size)]
            network = self.enter_context(closing(Network(topology, names, kind.hosts)))
        self.site = self.enter_context(closing(Site(network)))
        self.store = kind.create(self.site, secret, False)
        self.env = {
            "RINGSUM_JOB": "churn",
            "RINGSUM_COORDINATOR": self.store.url,
            "RINGSUM_SECRET": secret,
            "RINGSUM_STATE_DIR": str(self.site.supervisor.directory),
            "OMP_NUM_THREADS": "1",
        }
        self.ranks = {self._host(group): group for group in groups}
        self.hosts = [*self.ranks]
        self.callback(kill_together, self.hosts)

    def _host(self, ranks: list[int]) -> Process:
        seats = []
        for rank in ranks:
            address, namespace = f"127.1.{rank // 200}.{1 + rank % 200}", None
            if self.site.network:
                host = self.site.network.hosts[f"w{rank}"]
                address, namespace = host.address, str(host.namespace.path)
            seats.append([f"w{rank}", f"r{rank // RACK:03}", address, namespace])
        orders = json.dumps([self.size, self.values, seats])
        command = [sys.executable, "-m", f"{__package__}.host", orders]
        return self.site.process(f"w{ranks[0]}", command, self.env, self._hear)

    def _hear(self, host: str, line: str, is_error: bool) -> None:
        if self.verbose:
            print(f"{time.monotonic() % 1000:.2f} {line}", file=sys.stderr)
        if is_error:
            if found := re.search(": (.*) evicted.*?: (its process is gone)?", line):
                names = re.findall(r"w\d+", found[1])
                if found[2]:
                    self.found_dead.update(dict.fromkeys(names, time.monotonic()))
                else:
                    self.evicted.update(names)
            return
        record = json.loads(line)
        event = record.pop("event")
        if event == "wrong":
            self.wrong.append(record["why"])
        elif event != "step":
            self.events.append({"event": event, **record})
        else:
            number, step = record.pop("number"), Step(**record)
            if self.steps.setdefault(number, step).model != step.model:
                self.wrong.append(f"{host} has another model after step {number}")

    def start(self) -> None:
        self.store.start()
        for host in self.hosts:
            host.start()

    def replace(self, hosts: Iterable[Process]) -> None:
        """Each is killed if it still runs, and starts again with an empty disk."""
        kill_together(hosts := [*hosts])
        for host in hosts:
            for rank in self.ranks[host]:
                for file in self.site.supervisor.directory.glob(f"*.w{rank}.*"):
                    file.unlink()
            host.start()

    def until(self, is_so: Callable[[], object], what: str) -> float:
        """Returns the time."""
        deadline = time.monotonic() + LONGEST_WAIT_SECONDS
        while not is_so():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{what} has not come in {LONGEST_WAIT_SECONDS} s")
            time.sleep(0.02)
        return time.monotonic()

    def until_steps(self, count: int, counted: int | None = None) -> float:
        """Until so many more steps, or so many that have `counted` gradients."""
        known = len(self.steps)

        def has_come() -> bool:
            new = [*self.steps.values()][known:]
            return sum(counted in (None, step.counted) for step in new) >= count

        return self.until(has_come, f"a step of {counted or 'any size'}")

    def periods(self, since: float) -> list[tuple[Step, float]]:
        steps = sorted([*self.steps.values()], key=lambda step: step.at)
        return [(step, step.at - last.at) for last, step in pairwise(steps) if step.at > since]

    def goodput(self, since: float) -> float:
        """The gradients that counted, over those of the whole fleet on a free network."""
        steps, seconds = zip(*self.periods(since), strict=True)
        computed = sum(step.counted for step in steps) * (FORWARD_SECONDS + BACKWARD_SECONDS)
        return float(computed / self.size / sum(seconds))

    def seconds_to(self, event: str, since: float) -> list[float]:
        """From each start since then, to that worker's next such event."""
        started, seconds = {}, []
        for record in [*self.events]:
            if record["event"] == "started" and record["at"] > since:
                started[record["name"]] = record["at"]
            elif record["event"] == event and record["name"] in started:
                seconds.append(record["at"] - started.pop(record["name"]))
        return seconds


def cpu_seconds(hosts: Iterable[Process]) -> float:
    spent = 0.0
    for host in hosts:
        with suppress(psutil.NoSuchProcess):
            spent += sum(psutil.Process(host.pid).cpu_times()[:2]) if host.pid else 0
    return spent
