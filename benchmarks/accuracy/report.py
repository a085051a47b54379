"""Turns a study's results into a Markdown table and a plot."""

import math
from pathlib import Path

import numpy as np

from .runs import Result, Run
from .studies import Row, Study


class Report:
    def __init__(self, study: Study, results: list[Result]) -> None:
        self.study = study
        self.results = results

    def gap(self, row: Row) -> tuple[float, float]:
        """The final score in percent above the reference's, and the standard error of that."""
        gaps = 100 * (self._scores(row.runs()) / self._scores(row.references()) - 1)
        return gaps.mean(), gaps.std(ddof=1) / len(gaps) ** 0.5 if len(gaps) > 1 else math.nan

    def passes(self, row: Row) -> bool:
        return self.gap(row)[0] <= self.study.gate_percent

    def table(self) -> str:
        header = ["", "values", "seeds", "compression", "float32", "gap"]
        lines = [header, ["---", *["---:"] * (len(header) - 1)]]
        for row in self.study.rows:
            compression = np.mean([self._result(run).compression for run in row.runs()])
            reference, (gap, error) = self._scores(row.references()).mean(), self.gap(row)
            cells = [f"{self._values(row) / 1e6:.2g}e6", f"{len(row.seeds)}", f"{compression:.1f}x"]
            lines.append([row.label, *cells, f"{reference:.4f}", f"{gap:+.2f}% ± {error:.2f}"])
        return "\n".join(f"| {' | '.join(line)} |" for line in lines)

    def plot(self, path: Path) -> None:
        # Imported here, so that a machine that only trains needs no matplotlib.
        from matplotlib.figure import Figure

        height = 1.5 + len(self.study.rows) / 4
        figure = Figure(figsize=(7.5, height), layout="constrained")
        axes = figure.subplots()
        axes.set_title(self.study.title)
        axes.axvspan(0, self.study.gate_percent, color="0.92")
        rows = self.study.rows[::-1]
        gaps, errors = zip(*map(self.gap, rows), strict=True)
        axes.errorbar(gaps, range(len(rows)), xerr=errors, fmt="o", capsize=3)
        axes.set_yticks(range(len(rows)), [row.label.replace("`", "") for row in rows])
        axes.set(xlabel="% above float32 (grey: the gate)")
        figure.savefig(path, dpi=110)

    def _values(self, row: Row) -> int:
        return self._result(row.runs()[0]).values

    def _scores(self, runs: list[Run]) -> np.ndarray:
        return np.array([self._result(run).score for run in runs])

    def _result(self, run: Run) -> Result:
        return next(result for result in self.results if result.run == run)
