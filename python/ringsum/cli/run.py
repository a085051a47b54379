"""`ringsum run`: a whole job on this machine's loopback."""

import typer

from ringsum.cli import local_jobs, options
from ringsum.lab import Fleet, StoreKind


def run(
    command: options.Command,
    workers: options.Workers,
    store: options.Store = StoreKind.COORDINATOR,
    restarts: options.Restarts = 0,
    processes: options.Processes = None,
) -> None:
    """Start a store and workers on this machine: ringsum run -n 8 -- python train.py

    When a worker dies the others go on. The exit code is 0 if every worker's last run succeeded,
    and otherwise that of the first to fail for good. Workers exit with 70, and are not restarted,
    if the job ended without its rank 0.
    """
    with Fleet(command, workers, processes=processes, store=store) as fleet:
        fleet.start()
        local_jobs.publish(fleet)
        raise typer.Exit(fleet.wait(restarts))
