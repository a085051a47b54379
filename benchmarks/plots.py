"""A picture of each row that compares something."""

from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from benchmarks.results import BASELINE_SUFFIX, RowResult
from benchmarks.rows import SCALING_WORKERS, Row


def plot(name: str, row: Row, result: RowResult, path: Path) -> None:
    if len(result.runs) < 2:
        return
    figure = Figure(figsize=(7, 3.5), layout="constrained")
    axes = figure.subplots()
    axes.set_title(row.title)
    axes.spines[["top", "right"]].set_visible(False)
    (_time_against_workers if name == "scaling" else _time_of_each_case)(axes, result)
    figure.savefig(path, dpi=130)


def _time_of_each_case(axes: Axes, result: RowResult) -> None:
    cases = list(reversed(result.runs))
    milliseconds = [result.figure(case, "median_seconds") * 1e3 for case in cases]
    is_ours = [result.runs[case][0]["job"]["backend"] == "ringsum" for case in cases]
    bars = axes.barh(cases, milliseconds, color=["C0" if ours else "0.7" for ours in is_ours])
    axes.bar_label(bars, fmt="{:,.1f}", padding=3)
    axes.margins(x=0.12)
    axes.set_xlabel("exposed time of the median step (ms)")


def _time_against_workers(axes: Axes, result: RowResult) -> None:
    for suffix in ["", BASELINE_SUFFIX]:
        if counts := [n for n in SCALING_WORKERS if f"{n}{suffix}" in result.runs]:
            seconds = [result.figure(f"{n}{suffix}", "median_seconds") for n in counts]
            axes.plot(counts, seconds, marker="o", label=f"ringsum{suffix}")
    counts = [n for n in SCALING_WORKERS if str(n) in result.runs]
    floors = [
        result.figure(str(n), "median_seconds") / result.figure(str(n), "floor_multiple")
        for n in counts
    ]
    axes.plot(counts, floors, "--", color="0.5", label="wire floor")
    cores = result.machine["cores"]
    busy = [n * result.figure(str(n), "cpu_seconds") / cores for n in counts]
    axes.plot(counts, busy, ":", color="0.5", label=f"all workers' CPU time over {cores} cores")
    axes.set_xscale("log")
    axes.set_xticks(SCALING_WORKERS, labels=[str(count) for count in SCALING_WORKERS])
    axes.minorticks_off()
    axes.set(xlabel="workers", ylabel="median step (s)", ylim=(0, None))
    axes.legend(frameon=False)
