"""`ringsum check`: holds the record of a job against each promise."""

from pathlib import Path
from typing import Annotated

import typer

from ringsum.cli import options


def check(
    record: Annotated[Path, typer.Argument(help="A folder that `ringsum lab --record` wrote.")],
    allowance: options.Allowance = 0.0,
    timed: Annotated[bool, typer.Option("--timed", hidden=True, help="Always so.")] = True,
) -> None:
    """Checks what a job's callers submitted and got back against each promise."""
    from ringsum.lab import check
    from ringsum.lab.check import report

    verdict = check.check(record, allowance)
    if verdict.recoveries:
        typer.echo("\n".join(report.recovery_table(verdict.recoveries)) + "\n")
    typer.echo("\n".join(report.summary(verdict)))
    raise typer.Exit(1 if verdict.violations else 0)
