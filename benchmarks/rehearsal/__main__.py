"""`make rehearsal`. It needs root, and by default 32 idle cores and 64 GiB."""

import shutil
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.rehearsal import report
from benchmarks.rehearsal.conductor import conducted
from benchmarks.rehearsal.day import DAYS


def main(
    row: Annotated[str, typer.Argument(help=", ".join(DAYS))] = "real",
    workers: int = 64,
    values: float = 6e6,
    minutes: float = 20,
    seed: int = 0,
    sick: bool = False,
    preempt_every: float = 10,
    round_trip_ms: float = 2,
    folder: Path = Path("build/rehearsal"),
) -> None:
    shutil.rmtree(folder := folder.absolute() / row, ignore_errors=True)
    day = replace(DAYS[row], workers=workers, values=int(values), minutes=minutes, seed=seed)
    day = replace(day, has_sick=sick, preempt_every=preempt_every, round_trip_ms=round_trip_ms)
    with conducted(day, folder) as checkpoints:
        report.main(folder, checkpoints)


if __name__ == "__main__":
    typer.run(main)
