"""Runs a benchmark with all its workers on this machine, on loopback or in the lab."""

from collections.abc import Callable

from ringsum.lab import Fleet, StoreKind, Topology
from ringsum.lab.bench import worker
from ringsum.lab.bench.conductor import Record, conduct
from ringsum.lab.bench.job import BenchJob
from ringsum.lab.bench.section import Section
from ringsum.lab.network import Network
from ringsum.lab.site import print_prefixed

# PyTorch would warn, on every worker, that the lab's hosts have no names.
_ENV = {"TORCH_CPP_LOG_LEVEL": "ERROR"}


def run_locally(
    job: BenchJob,
    topology: Topology | None,
    store: StoreKind,
    slow_link: float | None,
    rewire: Callable[[Network], None] | None = None,
) -> Record:
    with Fleet([], job.workers, store=store, topology=topology, env=_ENV, output=relay) as fleet:
        if slow_link:
            fleet.network.set_rate(list(fleet.workers)[-1], slow_link)
        if rewire:
            rewire(fleet.network)
        if job.backend.is_ringsum:
            fleet.store.start()
        for process in fleet.workers.values():
            process.command = worker.command(fleet.directory)
        workers = Section(fleet.directory, [*fleet.workers.values()])
        record = conduct(job, workers.ask)
        workers.finish()
        return record


def relay(name: str, line: str, is_error: bool) -> None:
    """Standard output is kept for the figures."""
    print_prefixed(name, line, True)
