"""`ringsum check`: holds the record of a job against each promise."""

from pathlib import Path
from typing import Annotated

import typer


def check(
    record: Annotated[Path, typer.Argument(help="A folder that `ringsum lab --record` wrote.")],
    timed: Annotated[
        bool, typer.Option("--timed", help="Fail also if a recovery took longer than its bound.")
    ] = False,
) -> None:
    """Checks what a job's callers submitted and got back against each promise."""
    from ringsum.lab import check
    from ringsum.lab.check import report

    verdict = check.check(record)
    if verdict.recoveries:
        typer.echo("\n".join(report.recovery_table(verdict.recoveries)) + "\n")
    typer.echo("\n".join(report.summary(verdict)))
    late = timed and any(recovery.is_late for recovery in verdict.recoveries)
    raise typer.Exit(1 if verdict.violations or late else 0)
