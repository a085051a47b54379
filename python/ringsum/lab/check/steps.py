"""The promises about each step: who gets which sums, and whose gradients are in them."""

from collections.abc import Iterator

import numpy as np

from ringsum.lab.check.history import History

# The third is waited for, and so is each later one, unless it takes twice as long as any before it.
_MOST_SKIPPED_IN_A_ROW = 5


def agreement(history: History) -> Iterator[str]:
    """The model is a digest of all steps and refusals so far, so it compares refusals too."""
    if not history.steps:
        yield "no step was committed"
    for worker, entry in history.entries("step"):
        first = history.steps[entry["number"]].entry
        if differing := [
            key
            for key in ("members", "skipped", "digest", "tickets", "sums")
            if entry[key] != first[key]
        ]:
            yield f"{worker} got other {' and '.join(differing)} for step {entry['number']}"
        elif entry["model"] != first["model"]:
            yield f"{worker} came to step {entry['number']} through other steps or refusals"


def no_gaps(history: History) -> Iterator[str]:
    for worker, run in history.all_runs():
        expected = 0
        for entry in run:
            if entry["kind"] == "loaded":
                expected = entry["step"]
            elif entry["kind"] == "step":
                if entry["number"] != expected:
                    yield f"{worker} was given step {entry['number']} instead of {expected}"
                expected = entry["number"] + 1


def exactly_once(history: History) -> Iterator[str]:
    """A call that raised is never among `counted`, so the tickets would show if it had counted."""
    for number, step in history.steps.items():
        if len({*step.members, *step.skipped}) < len(step.members) + len(step.skipped):
            yield f"step {number} names a member twice"
        elif missing := [name for name in step.members if name not in step.counted]:
            yield f"step {number} names {missing}, who submitted nothing that may count"
        else:
            submitted = np.sum([entry["tickets"] for entry in step.counted.values()], axis=0)
            if (excess := step.entry["tickets"] - submitted).any():
                yield f"step {number} {_explain(history, excess.tolist())}"


def _explain(history: History, excess: list[float]) -> str:
    for worker, entry in history.entries("submit"):
        whose = f"what {worker} submitted for step {entry['step']}"
        if entry["tickets"] == excess:
            return f"has one count too many of {whose}"
        if entry["tickets"] == [-ticket for ticket in excess]:
            return f"lacks {whose}"
    return "is not the sum of what its members submitted"


def only_sound_gradients(history: History) -> Iterator[str]:
    for number, step in history.steps.items():
        if len({entry["model"] for entry in step.counted.values()}) > 1:
            yield f"step {number} counts gradients that were computed on different models"
        for worker, entry in step.counted.items():
            if entry["bad"]:
                yield f"step {number} counts the bad input of {worker}"
            if entry["answer"] and entry["answer"]["number"] != number:
                yield f"step {number} counts {worker}, whose call returned another step"

    spoilt = {(worker, e["step"]) for worker, e in history.entries("submit") if e["bad"]}
    blamed = {(entry["worker"], entry["step"]) for _, entry in history.entries("refusal")}
    for worker, number in sorted(blamed - spoilt):
        yield f"{worker} was blamed for bad input at step {number}, and had submitted none"


def nobody_starves(history: History) -> Iterator[str]:
    """Of the gradients that a worker hands in while it is not behind, few in a row are skipped."""
    for worker, run in history.all_runs():
        in_a_row = 0
        for entry in run:
            answer = entry.get("answer") or {}
            if worker in answer.get("members", ()) or answer.get("kind") == "refusal":
                in_a_row = 0
            elif worker in answer.get("skipped", ()) and not entry["behind"]:
                in_a_row += 1
                if in_a_row == _MOST_SKIPPED_IN_A_ROW + 1:
                    yield f"{worker} was skipped {in_a_row} times running, by step {entry['step']}"


def quorum(history: History) -> Iterator[str]:
    """Two sides that both committed would also break agreement, since they would share a number."""
    needed = min(entry["min_workers"] for _, entry in history.entries("start"))
    for number, step in history.steps.items():
        if len(step.members) < needed:
            yield f"step {number} has {len(step.members)} members, and min_workers is {needed}"
