"""Runs what a study still lacks, then prints its table and draws its loss curves."""

import argparse
import os
from dataclasses import replace
from pathlib import Path

from rich.console import Console
from rich.markdown import Markdown
from rich.progress import MofNCompleteColumn, Progress

from . import runs
from .report import Report
from .studies import DEFAULT, STUDIES


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.accuracy", description=__doc__)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("results", type=Path, help="JSON lines; runs found there are skipped")
    parser.add_argument("--seeds", type=int, nargs="+", help="instead of the study's own")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="for backward passes")
    parser.add_argument(
        "--share",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("I", "N"),
        help="do only every Nth run, from the Ith; join the machines' files with cat",
    )
    options = parser.parse_args()
    study = STUDIES[options.study]
    study = replace(study, seeds=tuple(options.seeds or study.seeds))
    wanted = [run for row in study.rows for run in study.runs(row)]

    first, stride = options.share
    execute_all(missing(wanted[first::stride], options.results), options.results, options.threads)
    if left := missing(wanted, options.results):
        print(f"This share is done. {len(left)} of the study's {len(wanted)} runs are not.")
        return

    report = Report(study, runs.load(options.results))
    table = options.results.with_name(f"{options.study}.md")
    table.write_text(report.table() + "\n")
    report.plot(table.with_suffix(".png"))
    Console().print(Markdown(f"## {study.title}\n\n{report.table()}"))
    print(f"Wrote {table} and {table.with_suffix('.png')}.")
    if not all(report.passes(row) for row in study.rows if row.label == DEFAULT.label):
        raise SystemExit(f"The defaults end more than {study.gate_percent}% above float32.")


def missing(wanted: list[runs.Run], path: Path) -> list[runs.Run]:
    done = [result.run for result in runs.load(path)]
    return [run for run in wanted if run not in done]


def execute_all(wanted: list[runs.Run], path: Path, threads: int) -> None:
    with Progress(*Progress.get_default_columns(), MofNCompleteColumn()) as progress:
        bar = progress.add_task("steps")

        def show(step: int, loss: float) -> None:
            progress.update(bar, completed=step, description=f"{name}: {loss:.4f}")

        for run in progress.track(wanted, description="runs"):
            name = f"{run.label}, {run.task}, seed {run.seed}"
            progress.reset(bar, total=run.steps, description=name)
            result = runs.execute(run, threads, show)
            runs.append(path, result)
            progress.print(f"{name}: loss {result.loss:.4f} in {result.seconds} s")


if __name__ == "__main__":
    main()
