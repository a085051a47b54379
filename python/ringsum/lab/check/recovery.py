"""The promises about faults: the job goes on, and removes nobody that it need not."""

import itertools
import math
import statistics
from collections.abc import Iterator
from dataclasses import dataclass

from ringsum.lab.check.history import History, Step
from ringsum.lab.faults.catalogue import Promise
from ringsum.lab.faults.record import Entry

BUSY_MACHINE_ALLOWANCE_S = 8.0
"""What tests add to each bound, since they share their cores with other tests."""
_HEALTHY_STEPS = 3


@dataclass(frozen=True)
class Recovery:
    fault: str
    promise: Promise
    seconds: float
    """From the fault until every member that stays has a step that was made in spite of it."""
    within: float | None
    """The bound on `seconds`, on an idle machine."""
    longest_wait: float
    """Between two steps, from the fault until the job is whole again."""
    removed: frozenset[str]
    victims: frozenset[str]

    def lateness(self, allowance_s: float = 0.0) -> str | None:
        if self.within is None or self.seconds <= self.within + allowance_s:
            return None
        allowed = f" and an allowance of {allowance_s:g} s" if allowance_s else ""
        return f"LATE: {self.fault} took {self.seconds:.2f} s, against {self.within:.2f} s{allowed}"


def violations(history: History, allowance_s: float) -> Iterator[str]:
    last_fault = "the start"
    for entry in history.faults:
        last_fault = entry.get("fault", last_fault)
        if entry["kind"] == "stuck":
            yield f"after {last_fault}: {entry['why']}"
    for worker, runs in history.runs.items():
        next_starts = [run[0]["time"] for run in runs[1:]] + [math.inf]
        for (*_, last), next_start in zip(runs, next_starts, strict=True):
            # A worker whose name another has taken is right to give up.
            if last["kind"] == "failed" and last["time"] < next_start:
                yield f"{worker} failed: {last['error']}"
    for recovery in recoveries(history):
        if recovery.promise is Promise.REMOVES_NOBODY and recovery.removed:
            yield f"{recovery.fault} removed {sorted(recovery.removed)}"
        if lateness := recovery.lateness(allowance_s):
            yield lateness


def recoveries(history: History) -> list[Recovery]:
    steps = list(history.steps.values())
    committed = [(_committed(step, after), step) for step, after in itertools.pairwise(steps)]
    found, latest, flush_s = [], {}, _usual_healthy_flush(history.faults, committed)
    for entry in history.faults:
        latest[entry["kind"]] = entry
        if entry["kind"] == "whole":
            found.append(_recovery(latest, committed, frozenset(history.runs), flush_s))
    return found


def _usual_healthy_flush(faults: list[Entry], committed: list[tuple[float, Step]]) -> float:
    begins, ends = ([e["time"] for e in faults if e["kind"] == kind] for kind in ("begin", "whole"))
    troubles = list(itertools.zip_longest(begins, ends, fillvalue=math.inf))
    periods = [
        end - start
        for (start, _), (end, step) in itertools.pairwise(committed)
        if step.is_flush and all(end <= began or start >= ended for began, ended in troubles)
    ]
    return statistics.median_low(periods or [0.0])


def _committed(step: Step, after: Step) -> float:
    staying = [time for worker, time in step.received.items() if worker in after.received]
    abstaining = [time for worker, time in step.received.items() if worker in after.skipped]
    return max(staying or abstaining, default=step.first_given)


def _recovery(
    events: dict[str, Entry],
    committed: list[tuple[float, Step]],
    everyone: frozenset[str],
    flush_s: float,
) -> Recovery:
    begin, struck, since = events["begin"], events["struck"], events["struck"]["since"]
    during = [(time, step) for time, step in committed if since <= time <= events["whole"]["time"]]

    def shows_recovery(step: Step) -> bool:
        # A step that was nearly done when the fault came may commit, and says nothing.
        last_in = max((entry["time"] for entry in step.counted.values()), default=0)
        return len(step.ring) < len(everyone) or last_in > struck["time"]

    recovered = ((t, step.is_flush) for t, step in committed if t >= since and shows_recovery(step))
    recovered_at, is_flush = next(recovered, (math.inf, False))
    times = [since, *(time for time, _ in during)]
    return Recovery(
        fault=begin["fault"],
        promise=Promise(begin["promise"]),
        seconds=recovered_at - since,
        within=_bound(begin, struck, [time for time, _ in committed], flush_s * is_flush),
        longest_wait=max((b - a for a, b in itertools.pairwise(times)), default=0.0),
        removed=frozenset().union(*(everyone.difference(step.ring) for _, step in during)),
        victims=frozenset(struck["victims"]),
    )


def _bound(begin: Entry, struck: Entry, commits: list[float], flush_s: float) -> float | None:
    """The step that is done again is as long as the last few or, if it is one, as a flush."""
    if begin["within"] is None:
        return None
    healthy = [time for time in commits if time <= begin["time"]][-_HEALTHY_STEPS - 1 :]
    step_s = max((b - a for a, b in itertools.pairwise(healthy)), default=0.0)
    lasted_s = struck["time"] - struck["since"] if begin.get("lasts") else 0.0
    return float(lasted_s + begin["within"] + max(step_s, flush_s))
