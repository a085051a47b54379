"""Runs a benchmark with all its workers on this machine, on loopback or in the lab."""

import socket
from collections.abc import Callable
from contextlib import closing

from ringsum.lab import Fleet, Process, StoreKind, Topology
from ringsum.lab.bench import worker
from ringsum.lab.bench.conductor import Record, conduct
from ringsum.lab.bench.job import Backend, BenchJob
from ringsum.lab.bench.mpirun import mpirun
from ringsum.lab.bench.section import Section
from ringsum.lab.network import Network
from ringsum.lab.site import print_prefixed

_EXIT_SECONDS = 30.0
# PyTorch would warn, on every worker, that the lab's hosts have no names.
_ENV = {"TORCH_CPP_LOG_LEVEL": "ERROR"}


def run_locally(
    job: BenchJob,
    topology: Topology | None,
    store: StoreKind,
    slow_link: float | None,
    rewire: Callable[[Network], None] | None = None,
) -> Record:
    with (
        closing(Section()) as workers,
        Fleet(
            [], job.workers, store=store, topology=topology, env=_ENV, output=_to_stderr
        ) as fleet,
        socket.socket(socket.AF_UNIX) as listener,
    ):
        if slow_link:
            fleet.network.set_rate(list(fleet.workers)[-1], slow_link)
        if rewire:
            rewire(fleet.network)
        address = str(fleet.directory / "conductor")
        listener.bind(address)
        listener.listen(job.workers)
        processes = _start(job, fleet, worker.command(address))
        workers.accept(
            listener, fleet.secret, job.workers, lambda: all(p.running for p in processes)
        )
        record = conduct(job, workers)
        for process in processes:
            process.wait(_EXIT_SECONDS)
        return record


def _start(job: BenchJob, fleet: Fleet, command: list[str]) -> list[Process]:
    if job.backend.is_ringsum:
        fleet.store.start()
    if job.backend is Backend.MPI:
        processes = [mpirun(fleet, command, _to_stderr)]
    else:
        processes = list(fleet.workers.values())
        for process in processes:
            process.command = command
    for process in processes:
        process.start()
    return processes


def _to_stderr(name: str, line: str, is_error: bool) -> None:
    """Standard output is kept for the figures."""
    print_prefixed(name, line, True)
