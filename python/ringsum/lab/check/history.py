"""A record, arranged for the checks: by step, and by worker."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ringsum.lab.errors import LabError
from ringsum.lab.faults import record
from ringsum.lab.faults.record import Entry

EVERYONE = "*"
"""The worker that a write-off names when a checkpoint is loaded."""
_ANSWERS = ("step", "refusal", "aborted", "stale")


@dataclass
class Step:
    """As the first worker in the record saw it."""

    entry: Entry
    members: list[str]
    counted: dict[str, Entry] = field(default_factory=dict)
    """For each member, the one submission that may be in this step."""
    received: dict[str, float] = field(default_factory=dict)
    """When each member that lived to see it was given it."""
    first_given: float = math.inf

    @property
    def skipped(self) -> list[str]:
        """The ring's other workers. They added no gradient, but their residuals moved on."""
        return list(self.entry["skipped"])

    @property
    def ring(self) -> list[str]:
        return self.members + self.skipped

    @property
    def is_flush(self) -> bool:
        return bool(self.entry["flushed"])

    def gradients(self) -> list[NDArray[np.float64]]:
        """The samples of those that counted. An absent tensor's are NaN."""
        return [record.unpack(entry["gradient"]) for entry in self.counted.values()]


@dataclass
class History:
    runs: dict[str, list[list[Entry]]]
    """Each worker's runs, oldest first."""
    faults: list[Entry]
    steps: dict[int, Step] = field(default_factory=dict)
    write_offs: dict[tuple[str, int], float] = field(default_factory=dict)
    """The norm of each, by worker and step."""

    @classmethod
    def read(cls, folder: Path) -> "History":
        runs = defaultdict(list)
        for path in sorted(folder.rglob(record.RUNS), key=lambda path: path.name):
            if entries := list(record.read(path)):
                runs[entries[0]["worker"]].append(entries)
        if not runs:
            raise LabError(f"{folder} holds no record")
        faults = folder / record.FAULTS
        history = cls(dict(runs), list(record.read(faults)) if faults.exists() else [])
        for _, run in history.all_runs():
            history._add_outcomes(run)
        history.steps = dict(sorted(history.steps.items()))
        for worker, run in history.all_runs():
            history._add_submissions(worker, run)
        history._date_leaves()
        return history

    def all_runs(self) -> list[tuple[str, list[Entry]]]:
        return [(worker, run) for worker, runs in self.runs.items() for run in runs]

    def entries(self, kind: str) -> list[tuple[str, Entry]]:
        return [(worker, e) for worker, run in self.all_runs() for e in run if e["kind"] == kind]

    def _add_outcomes(self, run: list[Entry]) -> None:
        members: list[str] = []
        for entry in run:
            if entry["kind"] == "step":
                members = entry.setdefault("members", members)
                entry.setdefault("skipped", [])
                entry.setdefault("flushed", False)
                step = self.steps.setdefault(entry["number"], Step(entry, members))
                step.first_given = min(step.first_given, entry["time"])
            elif entry["kind"] == "start":
                entry.setdefault("launch", 0)
            elif entry["kind"] == "told":
                for worker, norm, step in entry["write_offs"]:
                    self.write_offs.setdefault((worker, step), norm)

    def _date_leaves(self) -> None:
        """Makes the `step` of each `left` the first that the worker had no part in.

        A leaver relays a step or more, and its caller is given none of them.
        """
        for worker, left in self.entries("left"):
            starts = (run[0]["time"] for run in self.runs[worker])
            back = min((time for time in starts if time > left["time"]), default=math.inf)
            for number, step in self.steps.items():
                if number >= left["step"] and worker in step.skipped and step.first_given < back:
                    left["step"] = number + 1

    def _add_submissions(self, worker: str, run: list[Entry]) -> None:
        """Gives each submission its `answer`, which is None if the worker died waiting for it."""
        submissions: list[Entry] = []
        for entry in run:
            if entry["kind"] == "submit":
                submissions.append(entry)
                entry["answer"] = None
            elif entry["kind"] in _ANSWERS and submissions and submissions[-1]["answer"] is None:
                submissions[-1]["answer"] = entry

        for submission in submissions:
            step, answer = self.steps.get(submission["step"]), submission["answer"]
            if step is None or worker in step.received or worker not in step.members:
                continue
            if answer is None:
                step.counted[worker] = submission
            elif answer["kind"] == "step":
                step.counted[worker], step.received[worker] = submission, answer["time"]
