"""`ringsum drill`: tries a resume on a script before production does."""

import shutil
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from ringsum.tools.cli import options

_UNDECLARED = (
    "Something lasts from step to step, and is not in Job(state=...). Look for a counter, a "
    "scheduler, an average, a generator, or a plain attribute of the model."
)
_UNREPEATABLE = (
    "Two resumes differ from each other too, so the script reads something that is neither its "
    "state nor its batch: a clock, a generator of its own, or an undeclared copy of the model. "
    "Some GPU kernels are not repeatable either; to rule those out, drill on the CPU."
)


def drill(
    command: options.Command,
    steps: Annotated[int, typer.Option(min=2, help="Steps in each run.")] = 100,
    workers: options.Workers = 2,
    processes: options.Processes = None,
    writable: Annotated[
        list[Path] | None,
        typer.Option(
            exists=True, file_okay=False, help="A folder that it may write. The writes are undone."
        ),
    ] = None,
    ignore: Annotated[
        list[str] | None, typer.Option(help="A logged name that may differ, such as a time.")
    ] = None,
    # Gains a drill where bubblewrap cannot run, as in many containers. Off since the script's own
    # writes then reach real files. Turn it on for a script that writes none. See journal/drill.md.
    unconfined: Annotated[
        bool, typer.Option("--unconfined", help="Do not guard your files from the script.")
    ] = False,
) -> None:
    """Find state that a Job has not declared: ringsum drill -- python train.py

    It resumes the job in fresh processes, and exits with 1 if that differs from an unbroken run.
    """
    from ringsum.tools.drill import Trial, sandbox

    scratch = Path(tempfile.mkdtemp(prefix="drill-")).resolve()
    guard = [] if unconfined else sandbox(scratch, writable or ())
    launcher = [sys.executable, "-m", "ringsum", "run", "-n", str(workers)]
    launcher += [*(("--processes", str(processes)) if processes else ()), "--"]
    trial = Trial([*guard, *launcher, *command], scratch, ignore or (), typer.echo)
    found = trial.differences(trial.unbroken(steps), resumed := trial.resumed())
    if not any(found):
        shutil.rmtree(scratch)
        typer.echo("The script passed: its resume ends with the same bits as its unbroken run.")
        typer.echo("That covers its first Job. A drill ends there, and tries no later one.")
        return

    is_repeatable = not any(trial.differences(resumed, trial.resumed()))
    typer.echo(f"\nPROBLEM: a resume from step {trial.resumed_at} differs from the unbroken run.")
    for step, name, expected, got in found.log:
        typer.echo(f"  {name} first differs at step {step}: {got:.200}, and not {expected:.200}")
    if found.state:
        typer.echo(f"  At the end, these differ: {', '.join(found.state)}")
    typer.echo(f"{_UNDECLARED if is_repeatable else _UNREPEATABLE}\nThe runs are in {scratch}.")
    raise typer.Exit(1)
