"""Runs what a study still lacks, then prints its table and draws its gaps."""

import argparse
import os
from dataclasses import replace
from pathlib import Path

from rich.console import Console
from rich.markdown import Markdown
from rich.progress import track

from . import runs
from .report import Report
from .studies import STUDIES


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.accuracy", description=__doc__)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("results", type=Path, help="JSON lines; runs found there are skipped")
    parser.add_argument("--seeds", type=int, nargs="+", help="instead of the study's own")
    parser.add_argument("--first-seed", type=int, help="each row keeps its number of seeds")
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
    if options.seeds:
        seeded = [replace(row, seeds=tuple(options.seeds)) for row in study.rows]
        study = replace(study, rows=seeded)
    if (seed := options.first_seed) is not None:
        moved = [replace(row, seeds=(*range(seed, seed + len(row.seeds)),)) for row in study.rows]
        study = replace(study, rows=moved)
    wanted = study.runs()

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
    if failed := [row.label for row in study.rows if row.is_gated and not report.passes(row)]:
        raise SystemExit(f"The defaults end over {study.gate_percent}% above float32 in: {failed}")


def missing(wanted: list[runs.Run], path: Path) -> list[runs.Run]:
    done = [result.run for result in runs.load(path)]
    return [run for run in wanted if run not in done]


def execute_all(wanted: list[runs.Run], path: Path, threads: int) -> None:
    for run in track(wanted, description="runs"):
        result = runs.execute(run, threads)
        runs.append(path, result)
        name = f"{run.method}, {run.optimizer}, {run.task}, seed {run.seed}"
        print(f"{name}: loss {result.loss:.4f} in {result.seconds} s")


if __name__ == "__main__":
    main()
