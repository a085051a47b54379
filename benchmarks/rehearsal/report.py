"""What a rehearsal's record says: goodput, what each event cost, and a timeline."""

import statistics
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from ringsum.lab.faults import record

from benchmarks.evictions import evictions
from benchmarks.rehearsal import orders, promises
from benchmarks.rehearsal.conductor import EVENTS, SICKNESS

COMPUTE_S = orders.FORWARD_S + orders.BACKWARD_S
# What follows an event is charged to it for this long, or until the next.
CHARGED_FOR_S = 60.0


class Report:
    def __init__(self, folder: Path) -> None:
        self.history = history = promises.History(folder)
        self.broken = list(promises.broken(history))
        starts = {entry["worker"]: entry["time"] for entry in reversed(history.entries["start"])}
        self.events = list(record.read(folder / EVENTS))
        self.sick = {name for it in self.events if it["kind"] == SICKNESS for name in it["victims"]}
        """Goodput is that of the others."""
        self.workers = len(starts) - len(self.sick)
        self.began = max(starts.values())
        """When the last worker first called `job.run`."""
        steps = history.steps.values()
        self.times = np.array([statistics.median(e["time"] for e in step) for step in steps])
        self.counted = np.array([len({*step[0]["members"]} - self.sick) for step in steps])
        self.periods = np.diff(self.times, prepend=self.began)
        self.ends = history.entries["done"]
        self.log = (folder / record.LOG).read_text()

    @property
    def goodput(self) -> float:
        ended = max(entry["time"] for entry in self.ends)
        return self.counted.sum() * COMPUTE_S / self.workers / (ended - self.began)

    def costs(self) -> dict[str, list[float]]:
        """Seconds of the whole job's work, beyond what the median step loses anyway."""
        lost = self.periods - COMPUTE_S * self.counted / self.workers
        usual = np.median(lost)
        costs = defaultdict(list, {"the start": [lost[0] - usual]})
        starts = [event["time"] for event in self.events]
        for event, start, end in zip(self.events, starts, [*starts[1:], np.inf], strict=True):
            during = (self.times > start) & (self.times <= min(end, start + CHARGED_FOR_S))
            costs[event["kind"]].append((lost[during] - usual).sum())
        return costs

    def bystanders(self) -> set[str]:
        """Evictions of workers that no recent event had struck."""
        return {
            str(eviction)
            for eviction, time in evictions(self.log).items()
            if eviction.name not in self.sick
            and not any(
                eviction.name in event["victims"] and 0 <= time - event["time"] <= CHARGED_FOR_S
                for event in self.events
            )
        }

    def lines(self) -> Iterator[str]:
        yield "| event | times | seconds lost, mean | worst |\n|---|--:|--:|--:|"
        for event, costs in self.costs().items():
            yield f"| {event} | {len(costs)} | {statistics.mean(costs):.2f} | {max(costs):.2f} |"
        median, slowest = np.percentile(self.periods[1:] - COMPUTE_S, [50, 99])
        peak = max(entry["peak_bytes"] for entry in self.ends)
        yield f"\n{self.workers} workers, {len(self.times)} steps; {len(self.ends)} saw the end"
        yield f"exposed: median {median:.3f} s, slowest 1% {slowest:.3f} s"
        saved = {entry["what"] for entry in self.history.entries["saved"]}
        yield f"{len(saved)} checkpoints were confirmed"
        yield f"peak memory of a worker: {peak / 1e6:.0f} MB"
        yield f"healthy workers evicted: {sorted(self.bystanders())[:8] or 'none'}"
        yield f"promises broken (conservation is not checked): {self.broken[:8] or 'none'}"
        yield f"goodput: {100 * self.goodput:.1f}%"

    def draw(self, path: Path) -> None:
        figure = Figure(figsize=(10, 4.5), layout="constrained")
        above, below = figure.subplots(2, sharex=True)
        minutes = (self.times - self.began) / 60
        above.step(minutes, self.periods.clip(max=10), linewidth=1)
        above.set(ylabel="seconds a step, up to 10", ylim=(0, None))
        below.step(minutes, self.counted, linewidth=1)
        below.set(ylabel="gradients counted", xlabel="minutes", ylim=(0, 1.05 * self.workers))
        for event in self.events:
            at = (event["time"] - self.began) / 60
            for axes in (above, below):
                axes.axvline(at, color="0.85", linewidth=0.7, zorder=0)
                axes.spines[["top", "right"]].set_visible(False)
            if event["kind"] != "a process freezes":
                below.text(at, 0, f" {event['kind']}", rotation=90, va="bottom", fontsize=7)
        above.set_title(f"Goodput {100 * self.goodput:.1f}%. Unlabelled lines are 2 s freezes.")
        figure.savefig(path, dpi=130)
