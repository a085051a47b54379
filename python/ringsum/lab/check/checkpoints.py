"""The promises about checkpoints: any worker can save one, and it says truly what it lacks."""

from collections import defaultdict
from collections.abc import Iterator

from ringsum.lab.check.conservation import Ledger
from ringsum.lab.check.history import History
from ringsum.lab.faults.launch import first_step_of
from ringsum.lab.faults.record import Entry


def violations(history: History, ledger: Ledger) -> Iterator[str]:
    states: dict[int, Entry] = {}
    for worker, entry in history.entries("state"):
        first = states.setdefault(entry["number"], entry)
        if (entry["digest"], entry["exact"]) != (first["digest"], first["exact"]):
            yield f"{worker} has another state_dict() after step {entry['number']}"

    evicted = _evicted(history)
    for number, state in sorted(states.items()):
        where = f"a checkpoint after step {number}"
        if state["exact"] and (owing := ledger.owing[number]):
            yield f"{where} is called exact, and lacks the residuals of {owing}"
        if not state["exact"] and history.steps[number].is_flush and not evicted[number]:
            yield f"{where} is not exact, though that was a flush with nobody evicted"

    for worker, entry in history.entries("restored"):
        # To roll back is to lose the residuals of the moment too.
        ends = [n for n in (entry["saved_after"], entry["step"] - 1) if n in states]
        lacks_residuals = not all(states[number]["exact"] for number in ends)
        if entry["announced"] != lacks_residuals:
            said = "a false write-off" if entry["announced"] else "no write-off"
            yield f"{worker} loaded a checkpoint at step {entry['step']}, and announced {said}"


def _evicted(history: History) -> dict[int, set[str]]:
    """For each step, the workers of its launch that are not in its ring, and no flush let go."""
    launched: dict[int, set[str]] = defaultdict(set)
    for worker, entry in history.entries("start"):
        launched[entry["launch"]].add(worker)
    left: dict[int, set[str]] = defaultdict(set)
    for worker, entry in history.entries("left"):
        last = history.steps.get(entry["step"] - 1)
        if entry["flushed"] and last and last.is_flush and worker in last.ring:
            left[entry["step"]].add(worker)
    evicted, gone = {}, set[str]()
    for number, step in history.steps.items():
        gone = (gone | left[number]).difference(step.ring)
        evicted[number] = launched[first_step_of(number)].difference(step.ring, gone)
    return evicted
