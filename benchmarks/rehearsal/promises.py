"""Checks a day's record against what `Job` promises."""

import pickle
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from ringsum import Error
from ringsum.job import load_checkpoint
from ringsum.job.data import BatchId, Catalogue
from ringsum.lab.faults import record

from benchmarks.goodput.__main__ import LEAST_COSINE, MOST_ERROR, MOST_STEP
from benchmarks.rehearsal.day import Day
from benchmarks.rehearsal.machine import DAY
from benchmarks.rehearsal.worker import tickets_of, whole_digest


class History:
    def __init__(self, folder: Path) -> None:
        self.day: Day = pickle.loads((folder / DAY).read_bytes())
        self.entries: dict[str, list[record.Entry]] = defaultdict(list)
        """By kind. Each has its worker, and as its `life` the time at which that was started."""
        for path in sorted(folder.glob(record.RUNS)):
            worker, life = path.name.split(".")[:2]
            for entry in record.read(path):
                self.entries[entry["kind"]].append(entry | {"worker": worker, "life": life})
        self.steps: dict[int, list[record.Entry]] = {}
        """What each worker says of each step, in the steps' order."""
        for entry in sorted(self.entries["step"], key=lambda entry: entry["step"]):
            self.steps.setdefault(entry["step"], []).append(entry)
        self.catalogue = Catalogue(self.day.data(), self.day.seed, "train", is_training=True)
        self.costs: dict[int, dict[tuple[int, int], float]] = defaultdict(dict)
        """The seconds of each batch that each step has counted, as the data gives them."""
        for step, entry in {entry["step"]: entry for entry in self.entries["sum"]}.items():
            for batch in _batches(entry):
                self.costs[step][batch] = self.day.cost(self.catalogue.unit(BatchId(*batch, 0)))


def broken(history: History, checkpoints: str | None) -> Iterator[str]:
    for kind in ("failed", "dropped", "differs"):
        yield from map(str, history.entries[kind])
    yield from _in_steps(history)
    yield from _in_data(history)
    if len({entry["model"] for entry in history.entries["done"]}) != 1:
        yield "the workers have not ended with one model"
    elif checkpoints:
        yield from _in_checkpoints(history, checkpoints)


def _batches(entry: record.Entry) -> list[tuple[int, int]]:
    return [*zip(entry["epochs"], entry["units"], strict=True)]


def _in_steps(history: History) -> Iterator[str]:
    if not [*history.steps] == sorted(history.costs) == [*range(history.day.steps)]:
        yield "a step is missing, or nobody has listed its batches"
    for step, entries in history.steps.items():
        if len({entry["model"] for entry in entries}) > 1:
            yield f"workers have different weights before step {step}"
    for entry in history.entries["sum"]:
        step, batches, model = entry["step"], _batches(entry), entry["met"]
        if batches != [*history.costs[step]]:
            yield f"workers disagree on the batches of step {step}, or it has one twice"
        elif entry["bad"]:
            yield f"step {step} counts a NaN"
        elif np.sum([tickets_of(*each, model) for each in batches], 0).tolist() != entry["tickets"]:
            yield f"step {step} is not the sum of its batches, or has a gradient of other weights"
        elif not (entry["error"] < MOST_ERROR and entry["cosine"] > LEAST_COSINE):
            yield f"the mean of step {step} is off by {entry['error']:.2f} of its norm"


def _in_data(history: History) -> Iterator[str]:
    day, counts = history.day, Counter(batch for each in history.costs.values() for batch in each)
    yield from (f"batch {batch} counted {n} times" for batch, n in counts.items() if n > 1)
    in_epoch = Counter(epoch for epoch, _ in counts)
    last = max((entry["epoch"] for entry in history.entries["done"]), default=0)
    for epoch in range(last):
        if passed := history.catalogue.count(0, epoch) - in_epoch[epoch]:
            yield f"{passed} batches of epoch {epoch} were passed over"
    # When the job stops, each worker holds two steps' batches that have yet to count.
    passed = max((unit + 1 for epoch, unit in counts if epoch == last), default=0) - in_epoch[last]
    if passed > 2 * day.workers * day.micro_batches:
        yield f"{passed} batches were passed over"
    workers = sum(
        any(tuple(batch) in history.costs[entry["step"]] for batch in entry["own"])
        for entry in history.entries["step"]
    )
    if (mean := sum(sum(each.values()) for each in history.costs.values()) / workers) > MOST_STEP:
        yield f"the mean step has {mean:.3f} s of compute, which is too much"


def _in_checkpoints(history: History, location: str) -> Iterator[str]:
    try:
        for name in {entry["what"] for entry in history.entries["saved"]}:
            load_checkpoint(location, name)
        final = whole_digest(load_checkpoint(location, "final")["model"])
    except Error as error:
        yield f"a checkpoint cannot be read: {error}"
        return
    if history.entries["done"][0]["model"] != final:
        yield "the last checkpoint is not the model that the workers ended with"
