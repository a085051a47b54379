"""Runs one worker of a benchmark on a real fleet, and its part of the tree that conducts it.

The ring's first member conducts. Every other one stands between its parent and its own section,
so no link carries more than a section's reports, however large the fleet.
"""

import os
import socket
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from ipaddress import IPv4Address

import numpy as np

import ringsum
from ringsum.core.settings import resolve
from ringsum.lab.bench import worker
from ringsum.lab.bench.channel import Channel
from ringsum.lab.bench.conductor import Record, conduct
from ringsum.lab.bench.job import BenchJob
from ringsum.lab.bench.section import Section
from ringsum.lab.errors import LabError

FAN_OUT = 16


class RemoteFleet:
    """Meets the others through the job's store, so it needs no settings beyond a trainer's."""

    def __init__(self) -> None:
        settings = resolve()
        self.workers, self._name = settings.workers, settings.name
        self._secret = settings.secret
        self._listener = socket.create_server((worker.own_address(), 0))
        self._rank, self._addresses = _meet(self.workers, *self._listener.getsockname())

    def run(self, job: BenchJob) -> Record | None:
        """Returns the record on the conductor's machine, and None on the others."""
        record = None
        # A new process for each job, so that its peak memory is its own.
        command = worker.command(self._addresses[self._rank])
        env = {**os.environ, "RINGSUM_NAME": self._name, "RINGSUM_RANK": str(self._rank)}
        children = range(1, self.workers)[self._rank * FAN_OUT :][:FAN_OUT]
        with ExitStack() as stack:
            process = stack.enter_context(subprocess.Popen(command, env=env))
            stack.callback(process.kill)
            with closing(Section()) as section:
                count = 1 + len(children)
                section.accept(self._listener, self._secret, count, lambda: process.poll() is None)
                if self._rank == 0:
                    record = conduct(job, section)
                else:
                    self._relay(section)
            if process.wait() != 0:
                raise LabError("the benchmark failed; the first worker's output says where")
        return record

    def close(self) -> None:
        self._listener.close()

    def _relay(self, section: Section) -> None:
        """Until the parent hangs up. Our own worker's exit code then says how the job ended."""
        address = self._addresses[(self._rank - 1) // FAN_OUT]
        with (
            suppress(EOFError, ConnectionError),
            closing(Channel.call(address, self._secret, self._name)) as parent,
        ):
            while True:
                message = parent.receive()
                if "start_in" in message:
                    parent.send(**section.start_at(time.monotonic() + message["start_in"]))
                else:
                    parent.send(**section.ask(**message))


def _meet(workers: int, host: str, port: int) -> tuple[int, list[str]]:
    """Our rank and everyone's address, from one sum of a table in which each fills in its row."""
    table = np.zeros((workers, 5), np.float32)
    with ringsum.join({"table": table.shape}, bits=32, min_workers=workers) as ring:
        rank = ring.members.index(ring.name)
        table[rank] = [*IPv4Address(host).packed, port]
        rows = ring.allreduce({"table": table}).sums["table"].astype(int).tolist()
    return rank, ["{}.{}.{}.{}:{}".format(*row) for row in rows]
