"""`ringsum doctor`: finds, before a job, what would stop it or slow it."""

import os
from typing import Annotated

import typer
from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from ringsum.launch.variables import PER_HOST
from ringsum.tools.cli import options
from ringsum.tools.cli.local_jobs import Target
from ringsum.tools.doctor import Grade

_STYLES = {
    Grade.OK: "green",
    Grade.UNCHECKED: "dim",
    Grade.WARNING: "bold yellow",
    Grade.FAILED: "bold reverse red",
}


def doctor(
    target: Target,
    workers: Annotated[
        int, typer.Option(envvar=["RINGSUM_WORKERS", "WORLD_SIZE"], min=1, help="The job's size.")
    ] = 1,
    values: Annotated[
        float | None, typer.Option(min=1, help="The model's parameters, such as 1.2e9.")
    ] = None,
    processes: options.Processes = None,
    state_bytes: options.StateBytes = None,
    # Shows that the machines reach each other, and how fast; what that saves was not measured. Off
    # since it waits for a doctor on every machine. Turn it on before a first job on a fleet. It has
    # no journal entry: see docs/running-a-fleet.md.
    rehearse: Annotated[
        bool,
        typer.Option(
            "--rehearse", help="Make a trial sum with the other hosts. Launch it as you do the job."
        ),
    ] = False,
) -> None:
    """Check a worker's machine, in the environment that the worker will have.

    The exit code is 1 if a check fails.
    """
    from ringsum.tools.doctor import machine, network, rehearsal, residuals

    if rehearse and target.coordinator is None:
        raise typer.BadParameter("a rehearsal needs one", param_hint="--coordinator")
    observer = None if target.coordinator is None else target.observer(looks_here=False)
    count = None if values is None else int(values)
    local = os.environ.get("LOCAL_WORLD_SIZE", "")
    per_host = max(1, int(local) // (processes or 1)) if local.isdigit() else 1
    per_host = int(os.environ.get(PER_HOST, per_host))
    checks = [
        *network.checks(observer, count),
        machine.retransmission(),
        machine.descriptors(workers),
        machine.memory(count, workers, state_bytes, bool(processes), per_host),
        *([machine.replica(processes)] if processes else []),
        residuals.room(count and count * per_host),
        *residuals.planted(),
        *residuals.leftovers(),
        machine.simd(),
    ]
    if rehearse and observer and all(check.grade is not Grade.FAILED for check in checks):
        checks = [check for check in checks if "--rehearse" not in check.fix]
        checks += rehearsal.rehearse(observer.coordinator, observer.job)

    # A fix may hold a command, which must never be cut short.
    table = Table.grid(Column(), Column(), Column(overflow="fold"), padding=(0, 2))
    for check in checks:
        grade = Text(check.grade.value, _STYLES[check.grade])
        table.add_row(grade, Text(check.subject, "bold"), Text(check.found))
        if check.fix:
            table.add_row("", "", Text(check.fix, "italic"))
    Console().print(table)
    raise typer.Exit(int(any(check.grade is Grade.FAILED for check in checks)))
