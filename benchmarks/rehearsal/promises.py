"""Checks a rehearsal's record against what `Job` promises."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from ringsum import Error
from ringsum.job import load_checkpoint
from ringsum.lab.faults import record

from benchmarks.rehearsal import orders
from benchmarks.rehearsal.worker import whole_digest


class History:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.entries: dict[str, list[record.Entry]] = defaultdict(list)
        """By kind."""
        for path in sorted(folder.glob(record.RUNS)):
            for entry in record.read(path):
                self.entries[entry["kind"]].append(entry)
        self.steps: dict[int, list[record.Entry]] = {}
        """What each worker says of each step, in the steps' order."""
        for entry in sorted(self.entries["step"], key=lambda entry: entry["step"]):
            self.steps.setdefault(entry["step"], []).append(entry)


def broken(history: History) -> Iterator[str]:
    for kind in ("failed", "dropped", "differs"):
        yield from map(str, history.entries[kind])
    yield from _in_steps(history)
    yield from _in_data(history)
    yield from _in_checkpoints(history)


def _in_steps(history: History) -> Iterator[str]:
    submitted = {(e["step"], e["worker"], *e["batch"]): e for e in history.entries["submit"]}
    if list(history.steps) != list(range(len(history.steps))):
        yield "a step is missing"
    model = None
    for step, (first, *others) in history.steps.items():
        if any(other | {"time": 0} != first | {"time": 0} for other in others):
            yield f"workers disagree on step {step}"
        members = first["members"].items()
        parts = [submitted.get((step, name, *batch)) for name, own in members for batch in own]
        if not all(part and not part["is_bad"] for part in parts):
            yield f"step {step} counts a NaN, or a gradient that nobody computed"
        elif np.sum([part["tickets"] for part in parts], axis=0).tolist() != first["tickets"]:
            yield f"step {step} is not the sum of its batches"
        elif model is not None and any(part["model"] != model for part in parts):
            yield f"step {step} counts a gradient of other weights"
        model = first["model"]


def _in_data(history: History) -> Iterator[str]:
    batches = (each for first, *_ in history.steps.values() for each in first["members"].values())
    counts = Counter(unit for own in batches for _, unit, _ in own)
    yield from (f"batch {unit} counted {n} times" for unit, n in counts.items() if n > 1)
    # When the job stops, each worker holds two batches that have yet to count.
    held = 2 * len({entry["worker"] for entry in history.entries["start"]})
    if (passed := max(counts) + 1 - len(counts)) > held:
        yield f"{passed} batches were passed over"


def _in_checkpoints(history: History) -> Iterator[str]:
    folder = history.folder / orders.CHECKPOINTS
    try:
        for entry in history.entries["saved"]:
            load_checkpoint(folder, entry["what"])
        final = whole_digest(load_checkpoint(folder, "final")["model"])
    except Error as error:
        yield f"a checkpoint cannot be read: {error}"
        return
    if {entry["model"] for entry in history.entries["done"]} != {final}:
        yield "the last checkpoint is not the model that the workers ended with"
