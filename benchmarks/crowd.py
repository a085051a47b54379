"""`make crowd`: a very large ring forms, loses workers, and takes them back, at the defaults.

Workers are threads, several to a host. One host has a single worker, which is the one to be killed.
Every worker checks every step, and no healthy one may be evicted.
"""

import argparse
import json
import os
import random
import re
import signal
import sys
import threading
import time
import traceback
import zlib
from collections.abc import Callable
from contextlib import suppress

import numpy as np
import psutil
import ringsum
from ringsum.lab import Fleet, Topology
from ringsum.lab.stores import StoreKind
from ringsum.launch.process import Process, kill_together

WARNING_SECONDS = 30


def ranks_on(host: int, options: argparse.Namespace) -> range:
    """The last host has only the last worker."""
    last, first = options.workers - 1, host * options.per_host
    return range(first, min(first + options.per_host, last)) or range(last, last + 1)


def ticket(name: str, step: int) -> int:
    return zlib.crc32(name.encode(), step) % 1024


class Host:
    """Prints one line for each step, once its workers agree on it."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.is_warned = options, threading.Event()
        self.models: dict[int, list[int]] = {}
        self.gradient = np.random.default_rng().standard_normal(options.values, np.float32)

    def run(self) -> None:
        signal.signal(signal.SIGTERM, lambda *_: self.is_warned.set())
        ranks = ranks_on(int(os.environ["RANK"]), self.options)
        threads = [threading.Thread(target=self.work, args=[f"w{rank}"]) for rank in ranks]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def work(self, name: str) -> None:
        try:
            self.train(name)
        except Exception:
            traceback.print_exc()
            os._exit(1)

    def train(self, name: str) -> None:
        options = self.options
        model = np.zeros((3, options.values), np.float32)
        shapes = {"w": (options.values,), "ticket": (1,)}
        ring = ringsum.join(
            shapes, name=name, workers=options.workers, exact=["ticket"], state=[model]
        )
        while not self.is_warned.is_set():
            with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown, ringsum.StaleGradient):
                for step in ring.catch_up():
                    self.apply(step, model)
                time.sleep(options.compute)
                ours = np.array([ticket(name, ring.next_step)], np.float32)
                self.apply(ring.allreduce({"w": self.gradient, "ticket": ours}), model)
        assert ring.leave(WARNING_SECONDS), f"{name} has left with its residual"

    def apply(self, step: ringsum.Step, model: np.ndarray) -> None:
        model[0] += step.sums["w"]
        ours = [zlib.crc32(model[0].data)]
        first = self.models.setdefault(step.number, ours)
        assert first == ours, f"models differ after step {step.number}"
        if first is ours:
            assert step.sums["ticket"][0] == sum(ticket(it, step.number) for it in step.members)
            line = [step.number, *ours, len(step.members), len(step.skipped), time.monotonic()]
            os.write(1, f"{line}\n".encode())


class Crowd:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.models: dict[int, int] = {}
        self.steps: list[tuple[float, int]] = []
        """When each was first seen, and how many were in its ring."""
        self.troubles: list[str] = []
        self.victims: set[str] = set()
        self.evicted: set[str] = set()
        hosts = 1 + -(-(options.workers - 1) // options.per_host)
        rate = options.mbit and 1e6 * options.mbit * options.per_host
        self.fleet = Fleet(
            [sys.executable, "-m", "benchmarks.crowd", *sys.argv[1:], "--as-host"],
            hosts,
            store=StoreKind.ETCD,
            topology=Topology(rate) if rate else None,
            output=self.hear,
        )
        self.hosts = [*self.fleet.workers.values()]

    def hear(self, host: str, line: str, is_error: bool) -> None:
        if is_error:
            if found := re.search(": (.*) evicted from step", line):
                self.evicted |= {*re.findall(r"w\d+", found[1])} - self.victims
            if self.options.verbose or "Error" in line:
                print(f"{time.monotonic():.2f} {line}", file=sys.stderr)
            return
        step, model, counted, skipped, at = json.loads(line)
        if step not in self.models:
            self.steps.append((at, counted + skipped))
        if self.models.setdefault(step, model) != model:
            self.troubles.append(f"{host} has another model after step {step}")

    def cpu_seconds(self) -> dict[int, float]:
        spent = {}
        for pid in filter(None, [host.pid for host in self.hosts]):
            with suppress(psutil.NoSuchProcess):
                spent[pid] = sum(psutil.Process(pid).cpu_times()[:2])
        return spent

    def phase(self, name: str, act: Callable[[], object], size: int, steps: int = 1) -> None:
        """Lasts from `act` until a ring of `size` has made so many `steps`."""
        known, before, began = len(self.steps), self.cpu_seconds(), time.monotonic()
        act()
        while sum(members == size for _, members in self.steps[known:]) < steps:
            if time.monotonic() > began + self.options.limit:
                sys.exit(f"{name}: no step of {size} in {self.options.limit} s")
            time.sleep(0.02)
        spent = sum(now - before.get(pid, 0) for pid, now in self.cpu_seconds().items())
        last = self.steps[known - 1] if known else (began, size)
        times, sizes = zip(last, *self.steps[known:], strict=True)
        if (evicted := min(size, sizes[0]) - min(sizes)) > 0:
            self.troubles.append(f"{name.strip()}: {evicted} healthy workers were evicted")
        print(
            f"{name:8} {(times[-1] - began) / steps:6.2f} s, "
            f"longest step {max(np.diff(times)):5.2f} s, "
            f"{1e3 * spent / steps / self.options.workers:6.1f} ms of CPU a worker",
            flush=True,
        )

    def run(self) -> None:
        options, everyone = self.options, self.options.workers
        self.fleet.store.start()
        self.phase("form", self.fleet.start, everyone)
        self.phase("a step", lambda: None, everyone, steps=5)
        dice = random.Random(options.seed)
        for fault in options.faults:
            many = dice.sample(range(len(self.hosts) - 2), options.lose // options.per_host)
            chosen = [len(self.hosts) - 1] if fault == "kill" else many
            names = {f"w{rank}" for host in chosen for rank in ranks_on(host, options)}
            self.victims |= names
            self.lose(fault, [self.hosts[host] for host in chosen], everyone - len(names))
        self.troubles += [f"{name} was healthy, and evicted" for name in sorted(self.evicted)[:8]]

    def lose(self, fault: str, victims: list[Process], left: int) -> None:
        number = {"kill": signal.SIGKILL, "silence": signal.SIGSTOP, "warn": signal.SIGTERM}[fault]
        self.phase(fault, lambda: [*map(lambda host: host.signal(number), victims)], left)
        if fault == "warn" and any(host.wait(WARNING_SECONDS) != 0 for host in victims):
            self.troubles.append("some have not left in time")
        kill_together(victims)
        self.phase("  back", lambda: [*map(Process.start, victims)], self.options.workers)
        self.phase("  a step", lambda: None, self.options.workers, steps=3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", default=["kill"], help="kill, silence or warn")
    parser.add_argument("--workers", type=int, default=1024)
    parser.add_argument("--per-host", type=int, default=32)
    parser.add_argument("--lose", type=int, default=100, help="to silence or a warning")
    parser.add_argument("--values", type=lambda text: int(float(text)), default=1000)
    parser.add_argument("--compute", type=float, default=0.0, help="seconds a step")
    parser.add_argument("--mbit", type=float, help="of a host's link for each worker; needs root")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--limit", type=float, default=120, help="seconds for each phase")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--verbose", action="store_true")
    parser.add_argument("--as-host", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.as_host:
        return Host(options).run()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    if options.mbit:
        print(f"a copy takes {96 * options.values / 1e6 / options.mbit:.1f} s")
    crowd = Crowd(options)
    with crowd.fleet:
        try:
            crowd.run()
        finally:
            kill_together(crowd.hosts)
    sys.exit("\n".join(crowd.troubles) or None)


if __name__ == "__main__":
    main()
