"""Where the time went, from the records of `timed`, and of `bare` if they are in the same folder.

    python -m benchmarks.machines.table RECORDS --cores 8 --steps 5 100

It exits with 1 if an answer was wrong.
"""

import argparse
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.machines.books import audit

Record = dict[str, Any]
PHASES = {
    "began": "the next batch has begun",
    "handed": "the gradient is handed in",
    "encoded": "the last chunk is encoded",
    "ready": "the result is held",
    "commit": "the commit is heard",
}
MOST_ERROR = 1.0
"""Of a mean, against the true one. Zeros would give 1."""


def row(title: str, values: Iterable[float], shares: Iterable[float] = (0.5, 0.9, 1)) -> None:
    if values := [*values]:
        print(f"| {title} |", *(f"{each:.3f} |" for each in np.quantile(values, [*shares])))


class Run:
    def __init__(self, folder: Path) -> None:
        self.lives: dict[str, list[Record]] = {}
        """By process. A kill may have cut its last line."""
        for path in sorted(folder.rglob("*.jsonl")):
            self.lives[path.stem] = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
        self.steps: dict[int, dict[str, Record]] = defaultdict(dict)
        for life, record in self.having("commit"):
            if record["commit"] > record.get("handed", np.inf):
                self.steps[record["step"]][life] = record
        self.commits = {
            step: float(np.median([each["began"] + each["commit"] for each in records.values()]))
            for step, records in sorted(self.steps.items())
        }
        ahead = defaultdict(list)
        for step, records in self.steps.items():
            for life, each in records.items():
                ahead[life].append(each["began"] + each["commit"] - self.commits[step])
        self.ahead = {life: np.median(seconds) for life, seconds in ahead.items()}
        """Clocks differ by more than a commit takes to spread, so they are set by the commits."""

    def having(self, key: str) -> list[tuple[str, Record]]:
        return [(life, r) for life, records in self.lives.items() for r in records if key in r]

    def moments(self, step: int, phase: str) -> dict[str, float]:
        """Seconds after the last step's commit."""
        origin = self.commits[step - 1]
        return {
            life: each["began"] - self.ahead[life] - origin + (phase != "began") * each[phase]
            for life, each in self.steps[step].items()
            if phase in each
        }

    def wrong_answers(self) -> list[str]:
        models, errors = defaultdict(set), {}
        for _, record in self.having("model"):
            models[record["step"]].add(record["model"])
            errors[record["step"]] = record["error"]
        wrong = [f"the models differ after step {k}" for k, seen in models.items() if len(seen) > 1]
        wrong += [f"step {k} is off by {v}" for k, v in errors.items() if not v < MOST_ERROR]
        return wrong + [record["wrong"] for _, record in self.having("wrong")]


def show_bare(run: Run) -> float | None:
    """Returns the usual machine's bytes a second, with the most peers."""
    seconds, rates = defaultdict(list), defaultdict(list)
    for _, record in run.having("bare"):
        seconds[record["fan"], record["bare"]].append(record["seconds"])
        rates[record["fan"]].append(record["sent"] / record["seconds"])
    for (fan, number), values in sorted(seconds.items()):
        row(f"bare TCP to {fan} peers, round {number + 1}", values)
    return float(np.median(rates[max(rates)])) if rates else None


def show_alone(run: Run) -> None:
    """Only moments at which all were stepping count, or late through their last step."""
    seconds, lives = defaultdict(list), defaultdict(list)
    for life, record in run.having("alone"):
        seconds[record["alone"]].append(record["seconds"])
        lives[life].append(record["alone"])
    if lives:
        first, last = max(map(min, lives.values())) + 1, min(map(max, lives.values()))
        each = [np.quantile(v, [0.5, 0.9, 1]) for k, v in seconds.items() if first <= k <= last]
        cells = (f"{value:.3f} |" for value in np.median(each, axis=0))
        print(f"| without ringsum: the passes and the update, in {len(each)} steps |", *cells)


def show_start(run: Run) -> None:
    lives = {life for life, record in run.having("built") if record["at"] < run.commits[0]}
    origin = min(run.lives[life][0]["at"] for life in lives)

    def since(key: str) -> list[float]:
        return [each["at"] - origin for life, each in run.having(key) if life in lives]

    row("start: the script runs", since("launched"))
    row("start: the model is built", since("built"))
    first = run.steps[0].values()
    row("start: the first batch has begun", (each["began"] - origin for each in first))
    row("start: the first step is applied", (e["at"] + e["update"] - origin for e in first))


def show_phases(run: Run, steps: list[int]) -> None:
    for phase, title in PHASES.items():
        each = [np.quantile([*run.moments(step, phase).values()], [0.5, 0.9, 1]) for step in steps]
        print(f"| step: {title} |", *(f"{value:.3f} |" for value in np.median(each, axis=0)))
    costs, beyond = [], []
    for step in steps:
        records, handed = run.steps[step], run.moments(step, "handed")
        costs.append(np.quantile([each["own_cost"] for each in records.values()], [0.5, 0.9, 1]))
        beyond.append(
            np.quantile([handed[k] - records[k]["own_cost"] for k in handed], [0.5, 0.9, 1])
        )
    for title, each in {"its batches' cost": costs, "handed in, less that": beyond}.items():
        print(f"| step: {title} |", *(f"{value:.3f} |" for value in np.median(each, axis=0)))


def show_shares(run: Run, steps: list[int], rate: float, cores: float) -> None:
    """After the gradient, a slot goes to the busier of link and cores, as far as that was full."""
    seconds = Counter[str]()
    for step in steps:
        began, handed, ready = (run.moments(step, each) for each in ("began", "handed", "ready"))
        end, last_handed = np.quantile([*ready.values()], 0.9), max(handed.values())
        for life, record in run.steps[step].items():
            seconds["computing: the update, data and bookkeeping"] += max(0.0, began[life])
            seconds["computing: the passes"] += min(handed[life], end) - max(0.0, began[life])
            for stop, length, cpu, sent, got in record["slots"]:
                stop, length = began[life] + stop / 1e3, max(length, 1) / 1e3
                inside = max(0.0, min(stop, end) - max(stop - length, handed[life]))
                link, busy = 1024 * max(sent, got) / rate / length, cpu / 1e3 / cores / length
                use = min(1.0, max(link, busy))
                seconds["sending" if link > busy else "computing: the sum"] += inside * use
                if stop - length / 2 < last_handed:
                    seconds["waiting for later gradients"] += inside * (1 - use)
                elif stop - length / 2 < ready.get(life, end):
                    seconds["waiting for others' chunks"] += inside * (1 - use)
                else:
                    seconds["waiting for the commit"] += inside * (1 - use)
    print(f"\nUntil 90% hold the result, with links of {8 * rate / 1e6:.0f} Mbit/s:")
    for title, value in sorted(seconds.items()):
        print(f"  {value / seconds.total():6.1%} {title}")


def show_loads(run: Run, steps: list[int]) -> None:
    records = [record for step in steps for record in run.steps[step].values()]
    print("\n| in one step | half | 90% | most |\n|---|--:|--:|--:|")
    for key, title in {
        "cpu": "the worker's core-seconds",
        "codec": "seconds in the codec, with those stolen",
        "machine": "the machine's core-seconds",
        "stolen": "core-seconds that its hypervisor stole",
        "disk": "seconds on disk",
    }.items():
        row(title, (record[key] for record in records))
    row("MB that the machine sent", (record["sent"] / 1e6 for record in records))
    row("GiB that the worker held", (record["memory"] / 1024 for record in records))


def show_last(run: Run, steps: list[int]) -> None:
    print("\nThe last to hand in and to hold the result, in the longest steps:")
    for step in sorted(steps, key=lambda step: run.commits[step - 1] - run.commits[step])[:12]:
        records, words = run.steps[step], []
        for phase in "handed", "ready":
            moments = run.moments(step, phase)
            life = max(moments, key=moments.__getitem__)
            last, tail = records[life], moments[life] - np.quantile([*moments.values()], 0.9)
            rank = sum(each["stolen"] > last["stolen"] for each in records.values()) + 1
            words.append(f"{last['name']} +{tail:.2f} s (stolen {last['stolen']:.1f}, no. {rank})")
        period = run.commits[step] - run.commits[step - 1]
        print(f"  step {step}: {period:.2f} s, {len(records)} workers;", ", ".join(words))


def show_requests(run: Run, steps: list[int]) -> None:
    print("\n| seconds | typical | slowest 1% | worst |\n|---|--:|--:|--:|")
    shares = 0.5, 0.99, 1
    row("a step", (run.commits[step] - run.commits[step - 1] for step in steps), shares)
    uploads = [record for _, record in run.having("upload")]
    row("a slice's upload", (r["seconds"] for r in uploads if "/slice" in r["upload"]), shares)
    row("another upload", (r["seconds"] for r in uploads if "/slice" not in r["upload"]), shares)
    built = {life: r["at"] for life, r in run.having("built") if r["at"] > run.commits[0]}
    joins = {
        life: r["began"] - built[life] for life, r in run.having("began")[::-1] if life in built
    }
    row(f"{len(joins)} of {len(built)} joins, from model to first batch", joins.values(), shares)
    for _, record in run.having("log"):
        if "saved" in (log := record["log"]) and log["step"] - 1 in run.commits:
            print(f"| {log['saved']} | {record['at'] - run.commits[log['step'] - 1]:.1f} | | |")


def show_goodput(run: Run, steps: list[int]) -> None:
    """A machine is up from its script's start until its last record."""
    start, end = run.commits[steps[0] - 1], run.commits[steps[-1]]
    lives = {
        life: its for life, its in run.lives.items() if its and not life.endswith(("bare", "alone"))
    }
    up = sum(max(0, min(end, r[-1]["at"]) - max(start, r[0]["at"])) for r in lives.values())
    cost = sum(next(iter(run.steps[step].values()))["cost"] for step in steps)
    print(f"\n{len(steps)} steps in {end - start:.1f} s: goodput {cost / up:.1%}")


def main(folder: Path, first: int, last: int, rate: float | None, cores: float) -> None:
    run = Run(folder)
    steps = [step for step in run.commits if first <= step <= last and step - 1 in run.commits]
    print("| seconds | half | 90% | last |\n|---|--:|--:|--:|")
    measured = show_bare(run)
    show_alone(run)
    show_start(run)
    show_phases(run, steps)
    if not (rate := rate / 8 if rate else measured):
        sys.exit("give --rate, or the records of bare TCP")
    show_shares(run, steps, rate, cores)
    show_loads(run, steps)
    show_requests(run, steps)
    show_last(run, steps)
    show_goodput(run, steps)
    verdicts, leaks = audit(run.lives)
    print(*(f"Steps {verdict}: {count}" for verdict, count in verdicts.items()), sep="\n")
    if wrong := run.wrong_answers() + leaks:
        sys.exit("\n".join(wrong))
    print("No answer was wrong.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path)
    parser.add_argument("--cores", type=float, required=True, help="for each worker")
    parser.add_argument("--rate", type=float, help="of a machine's link, in bits a second")
    parser.add_argument("--steps", type=int, nargs=2, default=(1, sys.maxsize), metavar="STEP")
    given = parser.parse_args()
    main(given.records, *given.steps, given.rate, given.cores)
