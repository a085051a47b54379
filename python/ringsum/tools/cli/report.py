"""`ringsum report`: where a job's time went, from the record that it has kept."""

import json
import re
from dataclasses import asdict
from pathlib import Path
from typing import Annotated

import typer

from ringsum.core.errors import Error
from ringsum.core.files import is_url

_UNITS = {"s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}


def _seconds(text: str) -> float:
    match = re.fullmatch(r"(\d+(?:\.\d+)?)\s*(s|m|min|h|d)", text.strip().lower())
    if not match or not float(match[1]):
        raise typer.BadParameter(f"{text!r} is no length of time; write it like 90m, 12h or 2d")
    return float(match[1]) * _UNITS[match[2]]


def report(
    location: Annotated[
        str,
        typer.Argument(
            metavar="FOLDER",
            envvar="RINGSUM_RECORD",
            help="A Job's checkpoints, or another job's record: a path, or a URL.",
        ),
    ],
    output: Annotated[
        str | None,
        typer.Option("--output", "-o", metavar="FILE", help="HTML file. [default: report.html]"),
    ] = None,
    as_text: Annotated[bool, typer.Option("--text", help="Only print it.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Only print it, as JSON.")] = False,
    last: Annotated[
        float | None,
        typer.Option(parser=_seconds, metavar="TIME", help="Only this last stretch, such as 12h."),
    ] = None,
) -> None:
    """Print a job's goodput, where its time went and which host cost most, and write a page of it.

    The job may be running.
    """
    from ringsum.tools.report import account_for, read_record, summarize, text

    if output and is_url(output):
        raise typer.BadParameter("give a file on this machine", param_hint="--output")
    try:
        accounts = account_for(read_record(location))
    except OSError as error:
        raise Error(f"cannot read the record in {location}: {error}") from None
    summary = summarize(accounts := accounts.last(last) if last else accounts)
    typer.echo(json.dumps(asdict(summary)) if as_json else "\n".join(text.lines(summary)))
    if output or not (as_text or as_json):
        from ringsum.tools.report.page import render

        path = Path(output or "report.html").expanduser()
        try:
            path.write_text(render(accounts, summary), "utf-8")
        except OSError as error:
            raise Error(f"cannot write the page: {error}. Give another file with -o") from None
        typer.echo(f"\nThe page is {path}", err=as_json)
