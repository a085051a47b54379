"""`ringsum lab`: a whole job on a shaped network of namespaces, with faults if asked."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated, Any

import typer

from ringsum.lab import Fleet, StoreKind, Topology
from ringsum.tools.cli import options
from ringsum.tools.cli.check import check, require_checkout

_FAULTS = "Faults, under a load of the lab's own that takes the place of COMMAND"


def _fault(words: str, **more: Any) -> Any:
    return typer.Option(help=words, rich_help_panel=_FAULTS, **more)


def lab(
    workers: options.Workers,
    topology: Topology,
    command: Annotated[list[str] | None, typer.Argument(help="What each worker runs.")] = None,
    store: options.Store = StoreKind.COORDINATOR,
    restarts: options.Restarts = 0,
    processes: options.Processes = None,
    rate: options.Rate = None,
    record: Annotated[Path | None, _fault("Where to record what every caller saw.")] = None,
    faults: Annotated[str, _fault("In order, such as kill,split,kill-at-voted.")] = "",
    random_faults: Annotated[int, _fault("How many to draw after those.", min=0)] = 0,
    seed: Annotated[int, _fault("Decides kinds, victims and delays.")] = 0,
    schedule: Annotated[str, _fault("auto, flat, nested or direct.")] = "auto",
    values: Annotated[float, _fault("In each gradient.", min=1)] = 1e5,
    compute: Annotated[float, _fault("Mean seconds between steps.", min=0)] = 0.02,
    allowance: options.Allowance = 0.0,
) -> None:
    """Like `run`, with each worker on a host of its own, in racks, on shaped links. Needs root."""
    topology = replace(topology, rate=rate)
    if record and processes:
        raise typer.BadParameter("for faults on replicas, run python -m benchmarks.replicas.faults")
    if record and not command:
        require_checkout()
        from ringsum.lab.faults import nemesis
        from ringsum.lab.faults.scene import RecordedJob

        job = RecordedJob(workers, store, topology, schedule, values=values, compute=compute)
        kinds = [*filter(None, faults.split(",")), *nemesis.draw(job, random_faults, seed)]
        nemesis.run(job, kinds, record, seed, lambda line: typer.echo(line, err=True))
        return check(record, allowance)
    if not command or record or faults or random_faults:
        raise typer.BadParameter("give either a COMMAND, or --record and any faults")

    with Fleet(command, workers, processes=processes, store=store, topology=topology) as fleet:
        store_host = fleet.network.hosts[store.hosts[0]]
        typer.echo(
            f"[ringsum] job {fleet.env['RINGSUM_JOB']} at {fleet.store.url}; "
            f"reach it with: nsenter --net={store_host.namespace.path}",
            err=True,
        )
        fleet.start()
        raise typer.Exit(fleet.wait(restarts))
