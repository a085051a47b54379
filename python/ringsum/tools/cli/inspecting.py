"""`ringsum stacks` and `ringsum trace`: what a running job's workers are doing."""

import json
import re
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from ringsum.core.errors import Error
from ringsum.core.names import by_number, some_of
from ringsum.core.timeline import Event, for_perfetto
from ringsum.tools.cli.local_jobs import Target
from ringsum.tools.watch import Observer, Status


def stacks(
    target: Target,
    workers: Annotated[list[str] | None, typer.Argument(help="Show all of their threads.")] = None,
) -> None:
    """Print where each worker's script is. Those at the same place are named together."""
    _look(observer := target.observer(), workers or [])
    answers = json.loads(observer.native.stacks(workers or []))
    groups = defaultdict[str, list[str]](list)
    for name in sorted(workers or answers, key=by_number):
        answer = answers.get(name, {"Err": "its process has ended"})
        text = answer.get("Ok") or f"  No answer: {answer.get('Err')}\n"
        for rank, part in enumerate(filter(None, re.split(r"(?m)^Process \d+:\n", text))):
            # The main thread is the oldest, and so comes last.
            shown = part if workers else part.rpartition("first):\n")[2]
            groups[shown].append(f"{name}.{rank}" if rank else name)
    for text, names in sorted(groups.items(), key=lambda group: len(group[1])):
        typer.echo(f"{some_of(names)}:\n{text}")


def trace(
    target: Target,
    workers: Annotated[
        list[str] | None,
        typer.Argument(help="Show these workers' chunks too. By default the slowest's."),
    ] = None,
    steps: Annotated[int, typer.Option(min=1, help="Steps to record.")] = 3,
    output: Annotated[Path, typer.Option("--output", "-o", dir_okay=False)] = Path("trace.json"),
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait for the steps.")] = 120,
) -> None:
    """Record every worker's next steps, as a timeline that https://ui.perfetto.dev opens."""
    seen = _look(observer := target.observer(), workers or [])
    last = [sample.last_in for sample in seen.metrics.recent[-1:]] if seen.metrics else []
    answers = json.loads(observer.native.trace(steps, workers or last, timeout))
    events: list[dict[str, object]] = []
    for process, name in enumerate(sorted(answers, key=by_number), 1):
        if why := answers[name].get("Err"):
            typer.echo(f"{name} is left out: {why}", err=True)
        else:
            events += for_perfetto(process, name, ((Event(*it), {}) for it in answers[name]["Ok"]))
    if not events:
        raise Error("no worker has given its timeline. `ringsum stacks` shows where they are")
    output.expanduser().write_text(json.dumps({"traceEvents": events}))
    typer.echo(f"{output} has {steps} steps. Open it at https://ui.perfetto.dev")


def _look(observer: Observer, workers: list[str]) -> Status:
    if not (ring := (seen := observer.look()).ring):
        raise Error(f"job '{seen.job}' has no ring: {seen.trouble}")
    known = [each.name for each in (*ring.members, *ring.absent)]
    if unknown := [name for name in workers if name not in known]:
        raise Error(f"job '{seen.job}' has no worker {some_of(unknown)}. It has {some_of(known)}")
    return seen
