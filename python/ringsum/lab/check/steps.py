"""The promises about each step: who gets which sums, and whose gradients are in them."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from ringsum.lab.check.history import History
from ringsum.lab.faults.record import Entry

_MOST_SKIPPED_IN_A_ROW = 2
# The next gradient is waited for, unless it takes twice as long as those, and this much more.
_STARVED_SLACK_S = 1.0
# Under `auto`, the ring waits for a slow worker once in so many tries for each of its members.
_MOST_TRIES_FOR_A_MEMBER = 3
_LEAST_SLOW_S = 0.2


def agreement(history: History) -> Iterator[str]:
    """The model is a digest of all steps and refusals so far, so it compares refusals too."""
    if not history.steps:
        yield "no step was committed"
    for worker, entry in history.entries("step"):
        first = history.steps[entry["number"]].entry
        if differing := [
            key
            for key in ("members", "skipped", "flushed", "digest", "tickets", "sums")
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
    submissions = {
        tuple(entry["tickets"]): f"what {worker} submitted for step {entry['step']}"
        for worker, entry in history.entries("submit")
    }
    for number, step in history.steps.items():
        if len(set(step.ring)) < len(step.ring):
            yield f"step {number} names a member twice"
        elif missing := [name for name in step.members if name not in step.counted]:
            yield f"step {number} names {missing}, who submitted nothing that may count"
        else:
            submitted = np.sum([entry["tickets"] for entry in step.counted.values()], axis=0)
            if (excess := np.array(step.entry["tickets"]) - submitted).any():
                yield f"step {number} {_explain(excess, submissions)}"


def _explain(excess: NDArray[np.float64], submissions: dict[tuple[float, ...], str]) -> str:
    if whose := submissions.get(tuple(excess)):
        return f"has one count too many of {whose}"
    if whose := submissions.get(tuple(-excess)):
        return f"lacks {whose}"
    return "is not the sum of what its members submitted"


def only_sound_gradients(history: History) -> Iterator[str]:
    for number, step in history.steps.items():
        if len({entry["model"] for entry in step.counted.values()}) > 1:
            yield f"step {number} counts gradients that were computed on different models"
        for worker, entry in step.counted.items():
            if entry.get("abstains"):
                yield f"step {number} names {worker} among its members, who abstained"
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
    most_tries = _MOST_TRIES_FOR_A_MEMBER * len(history.runs)
    if any(entry["kind"] == "begin" for entry in history.faults):
        most_tries = _MOST_SKIPPED_IN_A_ROW  # None of the nemesis's faults leaves a worker slow.
    for worker, run in history.all_runs():
        took: list[float] = []
        began = run[0]["time"]
        for entry in run:
            answer = entry.get("answer") or {}
            has_counted = worker in answer.get("members", ()) or answer.get("kind") == "refusal"
            if has_counted or entry.get("abstains"):
                took = []
            elif worker in answer.get("skipped", ()) and not entry.get("behind"):
                patience = 2 * max(took, default=0) + _STARVED_SLACK_S
                is_slow = run[0].get("weighs") and min(took[-2:], default=0) > _LEAST_SLOW_S
                most = most_tries if is_slow else _MOST_SKIPPED_IN_A_ROW
                if len(took) >= most and answer["time"] - began < patience:
                    times = f"{len(took) + 1} times running"
                    yield f"{worker} was skipped {times}, by step {entry['step']}"
                took.append(entry["time"] - began)
            elif entry["kind"] in ("step", "refusal"):
                began = entry["time"]


def quorum(history: History) -> Iterator[str]:
    """Two sides that both committed would also break agreement, since they would share a number.

    A worker that chose to abstain is there all the same, but a step with no gradient must wait
    for the late, unless it is an owed round.
    """
    needed = min(entry["min_workers"] for _, entry in history.entries("start"))
    idle = {(w, entry["step"]) for w, entry in history.entries("submit") if entry.get("abstains")}
    for worker, entry in history.entries("leaving"):
        number = entry["step"]
        while number in history.steps and worker not in history.steps[number].members:
            idle.add((worker, number))
            number += 1
    for worker, run in history.all_runs():
        idle.update((worker, number) for number in _abstained_for_a_copy(run))
    for number, step in history.steps.items():
        late = [name for name in step.skipped if (name, number) not in idle]
        if len(step.ring) - len(late) < needed:
            yield f"step {number} has {len(step.members)} members, and min_workers is {needed}"
        if late and not step.members and "owed" not in step.entry:
            yield f"step {number} has no member, and did not wait for {late[0]}"


def _abstained_for_a_copy(run: list[Entry]) -> Iterator[int]:
    """A call that misses the first step on a script's own state takes a copy, abstains from the
    step that follows that copy, and returns it. A worker whose call raised instead was late."""
    is_own_state, call = True, None
    for entry in run:
        if entry["kind"] in ("step", "restored"):
            is_own_state, call = entry["kind"] == "restored", None
        elif entry["kind"] == "submit" and is_own_state:
            call = entry
        elif entry["kind"] == "loaded" and call:
            answer = call["answer"] or {}
            if (answer.get("kind"), answer.get("number")) == ("step", entry["step"]):
                yield entry["step"]
