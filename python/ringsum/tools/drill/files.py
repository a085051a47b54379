"""Judges the files that the script writes. A framework's own are its integration's business."""

import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from ringsum.core.errors import BROKEN as UNFINISHED
from ringsum.tools.drill.findings import Finding, finding
from ringsum.tools.drill.probe import checksum
from ringsum.tools.drill.runs import Event, Run

_SMALLEST_BYTES = 16
"""Less is a lock or a process id."""


def is_save(event: Event) -> bool:
    return event["step"] is not None and event["how"] in ("write", "rename")


def written_by_many(calm: Run) -> Iterator[Finding]:
    for line, saves in _saves(calm).items():
        first = [e for e in saves if (e["path"], e["step"]) == (saves[0]["path"], saves[0]["step"])]
        if len({event["name"] for event in first if event["how"] == "write"}) > 1:
            yield finding("many writers", first[0]["path"], line)


def not_written(calm: Run, run: Run, since: int, when: str) -> Iterator[Finding]:
    """By lines and not by names, which may hold a loss. One save may have been a best by chance."""
    is_unfinished, written = UNFINISHED in run.codes.values(), _saves(run)
    for line, saves in _saves(calm).items():
        later, last = [event for event in saves if event["step"] > since + 1], saves[-1]
        is_missing = later and not any(event["step"] > since for event in written[line])
        if is_missing and (calm.work / last["path"]).exists():
            is_sure = len(later) > 1 or last["step"] > calm.steps[-1] or is_unfinished
            yield finding("not written", when, last["path"], line, is_problem=is_sure)


def split(calm: Run, run: Run) -> Iterator[Finding]:
    """As when each process names the run after the time at which it started."""
    for line, saves in _saves(run).items():
        usual, got = ({str(Path(e["path"]).parent) for e in s} for s in (_saves(calm)[line], saves))
        if len(usual) == 1 < len(got):
            yield finding("split", " and ".join(sorted(got)), line)


def destroyed(calm: Run, run: Run, who: str, changes: list[Event]) -> Iterator[Finding]:
    """By a set-up, or at another step than the only one at which the file is usually written."""
    steps, found = defaultdict(set), dict[str, Finding]()
    for event in calm.events["file"]:
        if event["how"] != "append":
            steps[event["path"]].add(event["step"])
    for event in changes:
        usual, path, line = steps[event["path"]], run.work / event["path"], event["line"]
        verb = "deletes" if event["how"] == "delete" else "overwrites"
        is_untimely = len(usual) == 1 and verb == "overwrites" and event["step"] not in usual
        is_kept = path.is_file() and checksum(path, event["size"]) == event["before"]
        is_lost = line and event["size"] > _SMALLEST_BYTES and not is_kept
        if is_lost and (event["step"] is None or is_untimely):
            found.setdefault(line, finding("destroyed", who, verb, event["path"], line))
    yield from found.values()


def badly_resumed(calm: Run, preempted: Run, run: Run, step: int) -> Iterator[Finding]:
    read = {event["path"] for event in run.events["read"]}
    for line, saves in _saves(preempted).items():
        for used in [event for event in saves if event["path"] in read and event["step"] == step]:
            last = [event for event in saves if _series(event) == _series(used)][-1]
            if last["step"] > step and last["path"] != used["path"]:
                yield finding("not the latest", used["path"], last["path"])
            if used["how"] == "write":
                yield finding("in place", used["path"], line, is_problem=used["size"] > 0)
    # A resume may well record its own settings.
    set_up = [event for event in run.events["file"] if event["step"] is None]
    changes = [event for event in set_up if not event["path"].endswith((".json", ".yaml"))]
    yield from destroyed(calm, run, "A resumed job", changes)


def _series(event: Event) -> str:
    """One line may save several, such as the latest and the best."""
    return re.sub(r"\d+", "", event["path"])


def _saves(run: Run) -> defaultdict[str, list[Event]]:
    """By the line of the script."""
    saves = defaultdict(list)
    for event in run.events["file"]:
        if event["line"] and is_save(event):
            saves[event["line"]].append(event)
    return saves
