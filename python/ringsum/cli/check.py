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
    late = [recovery for recovery in verdict.recoveries if recovery.is_late]
    for each in late:
        typer.echo(f"{'LATE':8}{each.fault} took {each.seconds:.2f} s, against {each.within} s")
    raise typer.Exit(1 if verdict.violations or (timed and late) else 0)
