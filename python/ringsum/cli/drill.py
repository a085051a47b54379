"""`ringsum drill`: tries faults on a script before production does."""

import math
import os
import shlex
import shutil
import tempfile
import textwrap
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from ringsum.cli import options
from ringsum.drill.findings import Finding
from ringsum.drill.plan import FEWEST_STEPS, Drill

_MOST_STEPS, _MOST_SECONDS = 2000, 15.0
_INPUTS = (".py", ".sh", ".yaml", ".yml", ".toml")


def drill(
    command: options.Command,
    steps: Annotated[
        int | None,
        typer.Option(
            min=FEWEST_STEPS, help="Stop each run there. By default, as many as take 15 s."
        ),
    ] = None,
    link: Annotated[
        list[Path] | None,
        typer.Option(
            exists=True, help="A file or folder that the script reads by a relative path."
        ),
    ] = None,
    resume: Annotated[str, typer.Option(help="Arguments that the script needs to resume.")] = "",
) -> None:
    """Try faults on a script, with three local workers: ringsum drill -- python train.py

    It says what would go wrong in production and what to change, and then exits with 1.
    """
    here, scratch = Path.cwd(), Path(tempfile.mkdtemp(prefix="drill-"))
    os.environ["PYTHONPATH"] = os.pathsep.join(
        [str(here), *filter(None, [os.getenv("PYTHONPATH")])]
    )
    command = [
        str(here / word) if (word.endswith(_INPUTS) or not at) and Path(word).is_file() else word
        for at, word in enumerate(command)
    ]

    def prepare(name: str, title: str) -> Path:
        typer.echo(f"Running: {title}")
        (work := scratch / name / "work").mkdir(parents=True)
        for path in link or []:
            (work / path).parent.mkdir(parents=True, exist_ok=True)
            if not (work / path).exists():
                (work / path).symlink_to(here / path)
        return work

    typer.echo(
        f"The script runs up to five times, in empty folders under {scratch}.\nWhatever it writes "
        "elsewhere, by an absolute path, a --link or the network, it really writes.\n"
    )
    trial = Drill(command, prepare, steps or _MOST_STEPS, math.inf if steps else _MOST_SECONDS)
    if trial.calm.was_stopped:
        typer.echo(f"Stopped after {trial.length} steps. What the script does later is not tried.")
    found: list[Finding] = []
    try:
        found += trial.findings(shlex.split(resume))
    finally:
        _report(found)
    if any(each.is_problem for each in found):
        typer.echo(f"\nThe script failed. The workers' output and files are in {scratch}.")
        raise typer.Exit(1)
    os.chdir(here)
    shutil.rmtree(scratch)
    typer.echo("\nThe script passed.")


def _report(found: list[Finding]) -> None:
    """Problems first, and each piece of advice once."""
    groups = defaultdict(list)
    for what, advice, is_problem in sorted(dict.fromkeys(found), key=lambda f: not f.is_problem):
        groups[is_problem, advice].append(f"{'PROBLEM' if is_problem else 'Note'}: {what}")
    for (_, advice), lines in groups.items():
        typer.echo("\n".join(["", *lines, textwrap.indent(textwrap.fill(advice, 96), "    ")]))
