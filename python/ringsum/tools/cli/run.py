"""`ringsum run`: a whole job on this machine's loopback."""

import signal
import sys
import time
from contextlib import closing
from types import FrameType
from typing import Annotated

import typer

from ringsum.lab import Fleet, StoreKind
from ringsum.lab.printer import Printer
from ringsum.tools.cli import local_jobs, options

_ECHO_SECONDS = 1.0
"""`timeout` and the like signal a process, and then its group. That is one signal."""

Grace = Annotated[
    float,
    typer.Option(min=0, help="Seconds that the workers have to save, after a signal to end."),
]


def run(
    command: options.Command,
    workers: options.Workers,
    store: options.Store = StoreKind.COORDINATOR,
    restarts: options.Restarts = 0,
    processes: options.Processes = None,
    grace: Grace = 1800.0,
) -> None:
    """Start a store and workers on this machine: ringsum run -n 8 -- python train.py

    When a worker of a `Job` or of `join` dies, the others go on, and it is restarted alone. A
    lockstep job is restarted whole. A worker that exits with 70 is never restarted. The exit code
    is 0 if every worker's last run succeeded, or a `Job` confirmed its last checkpoint. Otherwise
    it is that of the first to fail for good.
    """
    with (
        closing(Printer()) as printer,
        Fleet(
            command, workers, processes=processes, store=store, has_disk=True, output=printer
        ) as fleet,
    ):
        fleet.store.start()
        heard: list[tuple[int, float]] = []

        def pass_on(number: int, _: FrameType | None) -> None:
            heard.append((number, now := time.monotonic()))
            if len(heard) == 1:
                fleet.ask_to_stop(grace)
                printer("ringsum", f"workers have {grace:g} s to end, or signal again", True)
            elif now > heard[0][1] + _ECHO_SECONDS:
                sys.exit(128 + number)

        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(number) is not signal.SIG_IGN:
                signal.signal(number, pass_on)
        for number in (signal.SIGUSR1, signal.SIGUSR2):  # A scheduler's warning of a time limit.
            signal.signal(number, lambda number, _: fleet.warn(number))
        fleet.start()
        local_jobs.publish(fleet)
        code = fleet.wait(restarts, keeps_store=True)
        if code and fleet.has_succeeded():
            printer("ringsum", "the job has succeeded without the workers that it lost", True)
            code = 0
        raise typer.Exit(128 + heard[0][0] if heard else code)
