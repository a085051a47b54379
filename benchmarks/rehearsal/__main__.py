"""`make rehearsal`. It needs root, and by default 32 idle cores and 64 GiB."""

import shutil
from pathlib import Path

import typer

from benchmarks.rehearsal.conductor import Conductor, Rehearsal
from benchmarks.rehearsal.report import Report

FOLDER = Path("build/rehearsal").absolute()


def main(
    workers: int = 64, values: float = 6e6, minutes: float = 20, seed: int = 0, sick: bool = False
) -> None:
    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir(parents=True)
    Conductor(Rehearsal(workers, int(values), minutes, seed, sick), FOLDER).run()
    report = Report(FOLDER)
    report.draw(FOLDER / "timeline.png")
    print("\n".join(report.lines()))
    raise typer.Exit(int(bool(report.broken)))


if __name__ == "__main__":
    typer.run(main)
