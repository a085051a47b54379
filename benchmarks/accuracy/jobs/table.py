"""Compares finished runs with float32's of the same task, rate and seed."""

from collections import defaultdict
from dataclasses import replace

import numpy as np

from .runs import FLOAT32, Result, Run
from .tasks import TASKS


def table(results: dict[Run, Result], tasks: list[str], seeds: list[int]) -> str:
    """A row for each rate and build. Float32's gap is to its own loss at the task's best rate."""
    rows: dict[Run, list[tuple[Result, Result]]] = defaultdict(list)
    for run, result in results.items():
        if run.task in tasks and run.seed in seeds:
            best = replace(run, rate=TASKS[run.task].rate)
            reference = best if run.build == FLOAT32 else run.in_float32()
            if reference != run and reference in results:
                rows[replace(run, seed=0)].append((result, results[reference]))
    lines = [
        "| task | rate | build | workers | seeds | gap | mean error | worst step | compression |",
        "|---|--:|---|--:|--:|--:|--:|--:|--:|",
    ]
    for run in sorted(rows, key=lambda it: (tasks.index(it.task), -it.rate, it.build, it.tuning)):
        gaps = [100 * (ours.loss / exact.loss - 1) for ours, exact in rows[run]]
        spread = np.std(gaps, ddof=1) / len(gaps) ** 0.5 if gaps[1:] else np.nan
        ours = [each for each, _ in rows[run]]
        cells = [
            *(run.task, f"{run.rate:g}", f"{run.build} {run.tuning}".strip()),
            *(f"{run.workers}", f"{len(gaps)}", f"{np.mean(gaps):+.2f}% ± {spread:.2f}"),
            f"{np.mean([each.mean_error for each in ours]):.2f}",
            f"{max(each.worst_error for each in ours):.3g}",
            f"{np.mean([each.compression for each in ours]):.1f}x",
        ]
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines)
