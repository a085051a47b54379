"""`ringsum check`: holds the record of a job against each promise."""

from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

import typer

from ringsum.core.errors import Error
from ringsum.tools.cli import options


def require_checkout() -> None:
    if find_spec("ringsum.lab.check") is None:
        raise Error(
            "the fault workload and its checker test ringsum itself, and are not installed with "
            "it; run `make build` in a checkout, and use that one's .venv/bin/ringsum"
        )


def check(
    record: Annotated[Path, typer.Argument(help="A folder that `ringsum lab --record` wrote.")],
    allowance: options.Allowance = 0.0,
) -> None:
    """Checks what a job's callers submitted and got back against each promise.

    The exit code is 1 if one is broken, and 2 if the record is not enough to check one.
    """
    require_checkout()
    from ringsum.lab import check
    from ringsum.lab.check import report

    verdict = check.check(record, allowance)
    if verdict.recoveries:
        typer.echo("\n".join(report.recovery_table(verdict.recoveries)) + "\n")
    typer.echo("\n".join(report.summary(verdict)))
    raise typer.Exit(1 if verdict.violations else 2 if verdict.unchecked else 0)
