"""Processes that run `lockstep_worker.py`, on loopback or each in a network namespace."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack, nullcontext
from pathlib import Path

import ringsum
from ringsum.lab import Topology
from ringsum.lab.network import Network

SECRET = "the secret of a test's own job"


class Worker(subprocess.Popen):
    def tell(self, line):
        print(line, file=self.stdin, flush=True)

    def answer(self):
        return json.loads(self.stdout.readline())


class Crew(ExitStack):
    def __init__(self, folder, hosts=0, rate=None):
        super().__init__()
        self.folder, self.network, address = folder, None, "127.0.0.1"
        if hosts:
            self.network = Network(Topology(rate), [f"w{n}" for n in range(hosts)], ["store"])
            self.callback(self.network.close)
            address = self.network.hosts["store"].address
        with self.on("store"):
            self.coordinator = self.enter_context(ringsum.Coordinator(f"{address}:0", SECRET))

    def on(self, host):
        return self.network.hosts[host].namespace.entered() if self.network else nullcontext()

    def start(self, ranks, **variables):
        """Returns once they are ready to join."""
        workers = [self._start(f"w{rank}", variables) for rank in ranks]
        ask(workers, "None")
        return workers

    def launch(self, size, variables=None, **settings):
        workers = self.start(range(size), **variables or {})
        runs = ask(workers, f"join(workers={size}, **{settings})")
        assert all(isinstance(run, int) and run == runs[0] for run in runs), runs
        return workers

    def _start(self, name, variables):
        ours = {"NAME": name, "COORDINATOR": self.coordinator.url, "SECRET": SECRET}
        ours |= {"STATE_DIR": self.folder, "JOB": "default"}
        variables = {**{f"RINGSUM_{key}": value for key, value in ours.items()}, **variables}
        with self.on(name):
            worker = Worker(
                [sys.executable, Path(__file__).with_name("lockstep_worker.py")],
                env={**os.environ, **{key: str(value) for key, value in variables.items()}},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
        self.enter_context(worker)
        self.callback(worker.kill)
        return worker


def tell(workers, line):
    for worker in workers:
        worker.tell(line)


def answers(workers):
    return [worker.answer() for worker in workers]


def ask(workers, line):
    tell(workers, line)
    return answers(workers)


def verdict(workers):
    """The one error that all have raised."""
    first, *rest = answers(workers)
    assert rest == [first] * len(rest)
    return first["error"], first["workers"], first["cause"]


def codes(workers):
    return {worker.wait(60) for worker in workers}


def end(workers):
    for worker in workers:
        worker.stdin.close()
    return codes(workers)
