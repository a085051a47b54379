"""Turns a study's results into a Markdown table and a plot of loss curves."""

from pathlib import Path

import numpy as np

from .corpora import TASKS
from .runs import Result, Run
from .studies import Study

# More curves than this cannot be told apart; a study lists its most telling rows first.
PLOTTED_ROWS = 7


class Report:
    def __init__(self, study: Study, results: list[Result]) -> None:
        self.study = study
        self.results = results

    def curves(self, row: Run, task: str) -> np.ndarray:
        """By seed and point: steps done, and loss."""
        return np.array([result.curve for result in self._results(row, task)])

    def gaps(self, row: Run, task: str) -> np.ndarray:
        """By seed: the final loss, in percent above the first row's with the same seed."""
        reference = self.curves(self.study.rows[0], task)
        return 100 * (self.curves(row, task)[:, -1, 1] / reference[:, -1, 1] - 1)

    def passes(self, row: Run) -> bool:
        return all(self.gaps(row, task).mean() <= self.study.gate_percent for task in TASKS)

    def table(self) -> str:
        """A gap comes with its standard error. Compression is the lower of the two tasks'."""
        header = ["compression", *(f"{task} {part}" for task in TASKS for part in ("loss", "gap"))]
        lines = [["", *header], ["---", *["---:"] * len(header)]]
        lines += ([row.label, *self._cells(row)] for row in self.study.rows)
        return "\n".join(f"| {' | '.join(line)} |" for line in lines)

    def plot(self, path: Path) -> None:
        # Imported here, so that a machine that only trains needs no matplotlib.
        from matplotlib.figure import Figure

        gate = self.study.gate_percent
        figure = Figure(figsize=(10, 6.5), layout="constrained")
        figure.suptitle(f"{self.study.title} (mean of {len(self.study.seeds)} seeds)")
        for task, (losses, gaps) in zip(TASKS, figure.subplots(2, 2, sharex=True).T, strict=True):
            steps, reference = self.curves(self.study.rows[0], task).mean(axis=0).T
            for number, row in enumerate(self.study.rows[:PLOTTED_ROWS]):
                own_steps, loss = self.curves(row, task).mean(axis=0).T
                style = {"color": f"C{number - 1}" if number else "black"}
                # Earlier rows go on top, but the reference, which is wider, goes under them all.
                style |= (
                    {"zorder": -number} if number else {"zorder": -PLOTTED_ROWS, "linewidth": 3}
                )
                losses.plot(own_steps, loss, label=row.label.replace("`", ""), **style)
                if np.array_equal(own_steps, steps):
                    gaps.plot(steps, 100 * (loss / reference - 1), **style)
            gaps.axhspan(-gate, gate, color="0.9", zorder=-PLOTTED_ROWS - 1)
            gaps.set_yscale("symlog", linthresh=1)
            gaps.set_yticks([0, gate, 1, 3, 10], ["0", gate, "1", "3", "10"])
            gaps.set(xlabel="step", ylabel="% above float32 (grey: the gate)")
            losses.set(title=task, ylabel="validation loss")
        figure.legend(*losses.get_legend_handles_labels(), loc="outside lower center", ncols=4)
        figure.savefig(path, dpi=110)

    def _cells(self, row: Run) -> list[str]:
        results = [result for task in TASKS for result in self._results(row, task)]
        cells = [f"{min(result.compression for result in results):.1f}x"]
        for task in TASKS:
            gaps = self.gaps(row, task)
            error = f" ± {gaps.std(ddof=1) / len(gaps) ** 0.5:.2f}" if len(gaps) > 1 else ""
            cells.append(f"{self.curves(row, task)[:, -1, 1].mean():.4f}")
            cells.append(f"{gaps.mean():+.2f}%{error}" if gaps.any() else "")
        return cells

    def _results(self, row: Run, task: str) -> list[Result]:
        runs = [run for run in self.study.runs(row) if run.task == task]
        return [next(result for result in self.results if result.run == run) for run in runs]
