"""Runs one worker of a benchmark on a real fleet. The ring's first member also conducts."""

import os
import socket
import subprocess
from contextlib import ExitStack, closing
from ipaddress import IPv4Address

import numpy as np

import ringsum
from ringsum.lab.bench import worker
from ringsum.lab.bench.channel import Workers
from ringsum.lab.bench.conductor import Record, conduct
from ringsum.lab.bench.job import Job
from ringsum.lab.errors import LabError


class RemoteFleet:
    """Meets the others through the job's store, so it needs no settings beyond a trainer's."""

    def __init__(self) -> None:
        self._listener = socket.create_server((worker.own_address(), 0), backlog=socket.SOMAXCONN)
        host, port = self._listener.getsockname()
        with ringsum.join({"address": (5,)}, bits=32) as ring:
            self.rank = list(ring.members).index(ring.name)
            self.workers = len(ring.members)
            ours = np.array([*IPv4Address(host).packed, port], np.float32)
            step = ring.allreduce({"address": ours * (self.rank == 0)})
            *octets, port = (int(number) for number in step.sums["address"])
        self._conductor = f"{IPv4Address(bytes(octets))}:{port}"

    def run(self, job: Job) -> Record | None:
        """Returns the record on the conductor's machine, and None on the others."""
        record = None
        with ExitStack() as stack:
            # A new process for each job, so that its peak memory is its own.
            command = [*worker.command(self._conductor), str(self.rank)]
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
            if self.rank == 0:
                workers = stack.enter_context(closing(Workers()))
                secret = os.environ.get("RINGSUM_SECRET", "")
                workers.accept(self._listener, secret, job.workers, lambda: process.poll() is None)
                record = conduct(job, workers)
            if process.wait() != 0:
                raise LabError("the benchmark failed; the first worker's output says where")
        return record

    def close(self) -> None:
        self._listener.close()
