"""Measures the chosen rows, and writes each one's JSON, Markdown and plot."""

from pathlib import Path
from typing import Annotated

import typer

from benchmarks.plots import plot
from benchmarks.report import markdown
from benchmarks.results import RowResult, measure
from benchmarks.rows import ROWS


def main(
    names: Annotated[list[str] | None, typer.Argument(help="Rows. By default, all.")] = None,
    list_rows: Annotated[bool, typer.Option("--list", help="Only name the rows.")] = False,
    repeats: Annotated[int, typer.Option(min=1, help="Runs of each case.")] = 3,
    peers: Annotated[bool, typer.Option(help="Run Gloo and bare TCP too.")] = True,
    baseline: Annotated[
        Path | None, typer.Option(help="A checkout after `make build`, to take turns with.")
    ] = None,
    out: Path = Path("build/benchmarks"),
    redraw: Annotated[
        bool, typer.Option("--redraw", help="Use the JSON already in --out.")
    ] = False,
) -> None:
    """Run the published benchmarks. Needs root, and for the largest rows 32 cores and 128 GiB."""
    if list_rows:
        for name, row in ROWS.items():
            print(f"{name:14}{row.title}")
        return
    if unknown := set(names or []) - ROWS.keys():
        raise typer.BadParameter(f"no row is called {', '.join(unknown)}; see --list")
    out.mkdir(parents=True, exist_ok=True)
    baseline_python = baseline / ".venv/bin/python" if baseline else None
    any_failed = False
    for name in names or ROWS:
        row, saved = ROWS[name], out / f"{name}.json"
        if not redraw:
            measure(row, repeats, peers, baseline_python).save(saved)
        elif not saved.exists():
            continue
        result = RowResult.load(saved)
        text = markdown(name, row, result)
        print(text, flush=True)
        saved.with_suffix(".md").write_text(text)
        plot(name, row, result, saved.with_suffix(".png"))
        any_failed |= bool(result.failed)
    raise typer.Exit(int(any_failed))


if __name__ == "__main__":
    typer.run(main)
