"""`ringsum lab`: a whole job on a shaped network of namespaces."""

import typer

from ringsum.cli import options
from ringsum.lab import Fleet, StoreKind, Topology


def lab(
    command: options.Command,
    workers: options.Workers,
    store: options.Store = StoreKind.COORDINATOR,
    restarts: options.Restarts = 0,
    rate: options.Rate = None,
    rack_size: options.RackSize = Topology.rack_size,
    oversubscription: options.Oversubscription = Topology.oversubscription,
    queue: options.HostQueue = Topology.queue,
    mtu: options.Mtu = Topology.mtu,
) -> None:
    """Like `run`, with each worker on a host of its own, in racks, on shaped links. Needs root."""
    topology = Topology(rate, rack_size, oversubscription, queue, mtu)
    with Fleet(command, workers, store=store, topology=topology) as fleet:
        store_host = fleet.network.hosts[store.hosts[0]]
        typer.echo(
            f"[ringsum] job {fleet.env['RINGSUM_JOB']} at {fleet.store.url}; "
            f"reach it with: nsenter --net={store_host.namespace.path}",
            err=True,
        )
        fleet.start()
        raise typer.Exit(fleet.wait(restarts))
