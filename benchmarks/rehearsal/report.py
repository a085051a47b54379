"""`python -m benchmarks.rehearsal.report FOLDER`: a day's goodput, and where the rest went."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise
from pathlib import Path

import numpy as np
import typer
from matplotlib.figure import Figure
from ringsum.lab.faults import record

from benchmarks.evictions import evictions
from benchmarks.rehearsal import promises
from benchmarks.rehearsal.machine import EVENTS, LOGS
from benchmarks.rehearsal.worker import SPIKE_STEPS

CALM = "none"
AFTERMATH_S = 60.0
"""For so long after a blow, its victim may be evicted."""


class Report:
    """All is in seconds of a machine, from the last worker's first `job.run` to the job's end.

    A machine is up from the start of its process until its warning has run out. Sick ones are left
    out.
    """

    def __init__(self, folder: Path, checkpoints: str | None) -> None:
        self.history = history = promises.History(folder)
        self.broken, self.day = sorted({*promises.broken(history, checkpoints)}), history.day
        events = (event for path in folder.glob(EVENTS) for event in record.read(path))
        self.events = sorted(events, key=lambda event: event["time"])
        self.log = "".join(path.read_text() for path in folder.glob(LOGS))
        starts = {entry["worker"]: entry["time"] for entry in reversed(history.entries["start"])}
        self.began = max(starts.values())
        steps = history.steps.values()
        self.times = np.array([statistics.median(e["time"] for e in step) for step in steps])
        self.periods = np.diff(self.times, prepend=self.began)
        ends = [entry["time"] for entry in history.entries["done"]] or [self.times[-1]]
        self.ended = statistics.median(ends)
        self.counted: list[dict[str, float]] = []
        """For each step, the cost of what each worker has had counted."""
        for step, entries in history.steps.items():
            costs = dict(history.costs[step])
            own = {e["worker"]: sum(costs.pop(tuple(b), 0) for b in e["own"]) for e in entries}
            own["(gone before its record)"] = sum(costs.values())
            self.counted.append({k: v for k, v in own.items() if v and k not in self.day.sick})
        self.work = np.array([sum(each.values()) for each in self.counted])
        self.sizes = np.array([len(each) for each in self.counted])
        self.lives = [*self._lives()]
        self.up = sum(end - start for _, _, start, end in self.lives)
        self.goodput = self.work.sum() / self.up

    def _lives(self) -> Iterator[tuple[str, str, float, float]]:
        """Each machine's name, why it came, and from when until when it was up."""
        ups: dict[str, tuple[str, float]] = {}
        ends = [{"kind": "down", "worker": name, "time": self.ended} for name in self.day.names]
        for event in [*self.events, *ends]:
            name, time = event.get("worker", ""), min(max(event["time"], self.began), self.ended)
            if event["kind"] == "up" and name not in self.day.sick:
                ups[name] = event["why"], time
            elif event["kind"] in ("down", "vanish") and name in ups:
                yield name, *ups.pop(name), time

    def outside(self) -> dict[str, list[float]]:
        """The time of machines whose gradients did not count, each time that it came to that."""
        idle, begins = defaultdict(list), self.times - self.periods
        last_blows = [it for it in self.events if it["kind"] in ("warn", "vanish")]
        for name, why, start, end in self.lives:
            steps = np.flatnonzero([name in each for each in self.counted])
            steps = steps[(self.times[steps] > start) & (begins[steps] < end)]
            first = begins[steps[0]] if len(steps) else end
            last = self.times[steps[-1]] if len(steps) else end
            if why != "the start":
                idle[f"before it counts, after {'a wave' if why == 'a wave' else 'a loss'}"].append(
                    first - start
                )
            blows = [it for it in last_blows if it["worker"] == name and start <= it["time"] <= end]
            if len(steps):
                ending = blows[0]["why"] if blows else "the last step"
                idle[f"after {ending}"].append(end - last)
                first = self.began if why == "the start" else first
                idle["skipped or evicted"].append(last - first - self.periods[steps].sum())
        return idle

    def causes(self) -> list[str]:
        """For each step, the rarest thing that befell it."""
        day, causes = self.day, [CALM] * len(self.times)

        def mark(why: str, start: float, seconds: float) -> None:
            first, last = self.times.searchsorted([start, start + seconds])
            causes[first : last + 1] = [why] * len(causes[first : last + 1])

        lives = groupby(self.history.entries["step"], lambda it: (it["worker"], it["life"]))
        for first in filter(None, (next(entries)["step"] for _, entries in lives)):
            mark("a copy's start", self.times[first - 1], 0.1)
        for name, why, start, end in self.lives:
            times = [t for t, each in zip(self.times, self.counted, strict=True) if name in each]
            if why != "the start" and (times := [t for t in times if start < t < end]):
                mark("a worker comes in", times[0] - 2, 2)
        for kind, seconds in {"warn": 8, "freeze": 2, "vanish": 3.5}.items():
            for event in self.events:
                if event["kind"] == kind and event["why"] != "a wave":
                    mark(event["why"], event["time"], seconds)
        for event in self.events:
            if event["kind"] == "network":
                mark(event["why"], event["time"], event["seconds"])
            elif event["why"] == "a wave" and event["kind"] in ("warn", "up"):
                mark(
                    f"the wave {'goes' if event['kind'] == 'warn' else 'comes'}", event["time"], 35
                )
        for event, steps in {"nan": 1, "spike": SPIKE_STEPS, "save": 3}.items():
            first = day.step_of(event)
            causes[first : first + steps] = [f"the {event}"] * len(causes[first : first + steps])
        return ["the start", *causes[1:]]

    def losses(self) -> Iterator[tuple[str, int, float]]:
        """They add up to all the time that did not count. A calm step's loss is in every step's."""
        causes, lost = np.array(self.causes()), self.periods * self.sizes - self.work
        calm = causes == CALM if CALM in causes else np.full(len(causes), True)
        usual = np.median((lost / self.sizes)[calm])
        longest = np.array([max(each.values()) for each in self.counted])
        uneven = np.median((longest - self.work / self.sizes)[calm])
        yield "each step: the member with most to do", len(lost), uneven * self.sizes.sum()
        yield "each step: the sum's tail, and Job", len(lost), (usual - uneven) * self.sizes.sum()
        for cause, steps in Counter(causes).items():
            yield f"steps with {cause}", steps, (lost - usual * self.sizes)[causes == cause].sum()
        for why, seconds in self.outside().items():
            yield f"a machine idles {why}", len(seconds), sum(seconds)

    def spent(self, counter: str) -> np.ndarray:
        """By how much all workers' counters have grown in each step."""
        spent, lives = np.zeros(len(self.times)), self.history.entries["step"]
        for before, after in pairwise(lives):
            if before["life"] == after["life"]:
                spent[after["step"]] += after[counter] - before[counter]
        return spent

    def compression(self) -> tuple[float, float]:
        """A float32 ring's bytes over those at the cards: in the median step, and in all."""
        sent = self.spent("sent")
        plain = 8.0 * self.day.values * (self.sizes - 1)
        return float(np.median(plain[1:] / sent[1:])), plain[1:].sum() / sent.sum()

    def bystanders(self) -> set[str]:
        """Evictions of workers that no recent event had struck."""
        return {
            str(eviction)
            for eviction, time in evictions(self.log).items()
            if eviction.name not in self.day.sick
            and not any(
                eviction.name in event.get("victims", [event.get("worker")])
                and event["kind"] != "up"
                and 0 <= time - event["time"] <= AFTERMATH_S
                for event in self.events
            )
        }

    def lines(self) -> Iterator[str]:
        day, entries = self.day, self.history.entries
        yield "| loss | times | s each | points |\n|---|--:|--:|--:|"
        for why, times, seconds in sorted(self.losses(), key=lambda loss: -loss[2]):
            each = seconds / times / (1 if why.startswith("a machine") else self.sizes.mean())
            yield f"| {why} | {times} | {each:.2f} | {100 * seconds / self.up:.1f} |"
        median, slow, worst = np.percentile(self.periods[1:], [50, 99, 100])
        peak = max((entry["peak_bytes"] for entry in entries["done"]), default=0)
        saves = len({entry["what"] for entry in entries["saved"]})
        yield f"\n{day.workers} workers, {day.values:.2g} values, seed {day.seed}"
        yield f"step: median {median:.2f} s, slowest 1% {slow:.2f}, longest {worst:.2f}"
        yield "compression: {:.1f}x in the median step, {:.1f}x in all".format(*self.compression())
        error = statistics.median(entry["error"] for entry in entries["sum"])
        yield f"error {error:.2f}, {saves} saves, peak memory {peak / 1e6:.0f} MB"
        yield f"a worker's CPU in a step: {np.median(self.spent('cpu') / self.sizes):.2f} s"
        yield f"healthy workers evicted: {sorted(self.bystanders())[:3] or 'none'}"
        yield f"promises broken (conservation is not checked): {self.broken[:5] or 'none'}"
        members = self.work[1:].sum() / (self.periods[1:] @ self.sizes[1:])
        yield f"of the members from step 1 on {members:.1%}, goodput {self.goodput:.1%}"

    def draw(self, path: Path) -> None:
        figure = Figure(figsize=(10, 4.5), layout="constrained")
        above, below = figure.subplots(2, sharex=True)
        minutes = (self.times - self.began) / 60
        above.step(minutes, self.periods.clip(max=10), linewidth=1)
        above.set(ylabel="seconds a step, up to 10", ylim=(0, None))
        below.step(minutes, self.sizes, linewidth=1)
        below.set(ylabel="gradients counted", xlabel="minutes", ylim=(0, 1.05 * self.day.workers))
        causes = self.causes()
        for cause in {*causes} - {CALM}:
            below.text(minutes[causes.index(cause)], 0, f" {cause}", rotation=90, fontsize=7)
        above.set_title(f"Goodput {self.goodput:.1%}. Each kind of event is named at its first.")
        figure.savefig(path, dpi=130)


def main(folder: Path, checkpoints: str | None = None) -> None:
    """The checkpoints are checked only if you give their location."""
    report = Report(folder, checkpoints)
    report.draw(folder / "timeline.png")
    rows = zip(report.periods, report.sizes, report.causes(), strict=True)
    (folder / "steps.txt").write_text("".join(f"{t:.2f} {n} {why}\n" for t, n, why in rows))
    print("\n".join(report.lines()))
    raise typer.Exit(int(bool(report.broken)))


if __name__ == "__main__":
    typer.run(main)
