"""A job's accounts, added up. `ringsum report --json` prints just this."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from ringsum.core.names import some_of
from ringsum.tools.report.accounts import Accounts
from ringsum.tools.report.blame import DRAINED, Culprit
from ringsum.tools.report.causes import USEFUL, Cause
from ringsum.tools.report.reading import NOBODY

_INCIDENTS = 12
_ROUNDS_APART = 10
_LEAST_STEPS, _LEAST_SECONDS = 2, 0.1
"""That an incident must have cost."""
_PLANNED = *USEFUL, Cause.EVALUATING, Cause.STARTING, Cause.SAVING


@dataclass(frozen=True)
class Host:
    host: str
    seconds: float
    """That the whole job lost to it."""
    causes: dict[str, float]
    workers: dict[str, float]


@dataclass(frozen=True)
class Incident:
    """Rounds in a row that lost time to one cause and one culprit."""

    began: float
    ended: float
    step: int
    cause: str
    seconds: float
    hosts: list[str]
    workers: list[str]
    why: str


@dataclass(frozen=True)
class Fault:
    """A worker has gone from the ring, however little that cost."""

    time: float
    step: int
    host: str
    worker: str
    why: str


@dataclass(frozen=True)
class Save:
    time: float
    name: str
    seconds: float
    """Until it was safe. A `Job` trains meanwhile."""


@dataclass(frozen=True)
class Summary:
    """Times of day are seconds since 1970."""

    job: str
    began: float
    ended: float
    outcome: str
    runs: int
    step: int
    steps_kept: int
    steps_repeated: int
    step_seconds: float
    """The median."""
    goodput: float
    """The share of the time that went into steps which were kept, at their usual pace."""
    goodput_while_running: float
    seconds: dict[str, float]
    hosts: list[Host]
    """The costliest first."""
    incidents: list[Incident]
    """The costliest few, in the order of time."""
    faults: list[Fault]
    saves: list[Save]
    remarks: list[str]


def summarize(accounts: Accounts) -> Summary:
    rows, edges, runs = accounts.rows, accounts.edges, accounts.record.runs
    seconds = {cause: float(column.sum()) for cause, column in accounts.seconds.items()}
    useful, known = sum(map(seconds.__getitem__, USEFUL)), np.ptp(edges) - seconds[Cause.UNRECORDED]
    running = known - seconds[Cause.STOPPED] - seconds[Cause.RESTART]
    incidents = sorted(_incidents(accounts), key=lambda each: -each.seconds)[:_INCIDENTS]
    saves = (e for run in runs for e in run.events if e.what == "saved" and e.time >= edges[0])
    step_times = np.diff(edges[rows["made"].nonzero()[0] + 1])
    step_seconds = float(np.median(step_times)) if len(step_times) else 0.0
    least = max(_LEAST_STEPS * step_seconds, _LEAST_SECONDS)
    return Summary(
        job=runs[-1].job,
        began=float(edges[0]),
        ended=float(edges[-1]),
        outcome=_outcome(accounts),
        runs=sum(bool(run.rounds["time"][-1] >= edges[0]) for run in runs),
        step=int(rows["step"][-1]),
        steps_kept=int(rows["made"].sum() - rows["repeated"].sum()),
        steps_repeated=int(rows["repeated"].sum()),
        step_seconds=step_seconds,
        goodput=float(useful / known) if useful else 0.0,
        goodput_while_running=float(useful / running) if useful else 0.0,
        seconds={cause.key: round(value, 3) for cause, value in seconds.items()},
        hosts=_hosts(accounts),
        incidents=sorted((e for e in incidents if e.seconds >= least), key=lambda each: each.began),
        faults=[*_faults(accounts)],
        saves=[Save(event.time, event.why, event.seconds) for event in saves],
        remarks=[*_remarks(accounts)],
    )


def _hosts(accounts: Accounts) -> list[Host]:
    causes = defaultdict[str, dict[str, float]](lambda: defaultdict(float))
    workers = defaultdict[str, dict[str, float]](lambda: defaultdict(float))
    for cause, blame in accounts.blame.items():
        costs = np.bincount(blame - NOBODY, accounts.seconds[cause])[1:]
        for number in costs.nonzero()[0]:
            for worker in (sharing := accounts.culprits[number].workers):
                name, host = accounts.record.workers[worker]
                causes[host][cause.key] += costs[number] / len(sharing)
                workers[host][name] += costs[number] / len(sharing)
    totals = _ranked({host: sum(costs.values()) for host, costs in causes.items()})
    return [Host(h, total, _ranked(causes[h]), _ranked(workers[h])) for h, total in totals.items()]


def _ranked(costs: Mapping[str, float]) -> dict[str, float]:
    return {key: round(float(costs[key]), 3) for key in sorted(costs, key=lambda key: -costs[key])}


def _incidents(accounts: Accounts) -> Iterator[Incident]:
    for cause, seconds in accounts.seconds.items():
        if cause in _PLANNED or not len(rows := np.flatnonzero(seconds > 0)):
            continue
        blame = accounts.blame.get(cause, np.full(len(seconds), NOBODY))
        rows = rows[np.argsort(blame[rows], kind="stable")]
        is_apart = (np.diff(rows) > _ROUNDS_APART) | (np.diff(blame[rows]) != 0)
        starts = np.flatnonzero(np.append(True, is_apart))
        costs, lasts = np.add.reduceat(seconds[rows], starts), np.append(starts[1:], 0) - 1
        for at in np.argsort(-costs)[:_INCIDENTS]:
            first, last = rows[starts[at]], rows[lasts[at]]
            culprit = Culprit((), "") if blame[first] == NOBODY else accounts.culprits[blame[first]]
            workers = [accounts.record.workers[each] for each in culprit.workers]
            yield Incident(
                began=float(accounts.edges[first]),
                ended=float(accounts.edges[last + 1]),
                step=int(accounts.rows["step"][max(first - 1, 0)]),
                cause=cause.key,
                seconds=round(float(costs[at]), 3),
                hosts=[*{worker.host: None for worker in workers}],
                workers=[worker.name for worker in workers],
                why=culprit.why,
            )


def _faults(accounts: Accounts) -> Iterator[Fault]:
    """Workers that go after a run's last round, and are no loss, have only ended before others."""
    for run in accounts.record.runs:
        for event in run.events:
            has_left = event.what.startswith("left") and event.round <= run.rounds["round"][-1]
            is_fault = (has_left and event.why != DRAINED) or event.what == "lost"
            if is_fault and event.time >= accounts.edges[0]:
                row = max(int(np.searchsorted(accounts.edges[1:], event.time)) - 1, 0)
                for name, host in map(accounts.record.workers.__getitem__, event.who):
                    yield Fault(event.time, int(accounts.rows["step"][row]), host, name, event.why)


def _outcome(accounts: Accounts) -> str:
    ending, last = accounts.ending, accounts.record.runs[-1]
    if ending.is_clean:
        return "finished or paused"
    if not any(e.what in ("lost", "failed") and e.time >= ending.time for e in last.events):
        return "still running, or killed"
    names = some_of(accounts.record.workers[each].name for each in ending.culprit.workers)
    return f"failed, with the loss of {names}" if names else "failed"


def _remarks(accounts: Accounts) -> Iterator[str]:
    record = accounts.record
    if not all(run.is_numbered for run in record.runs[1:]):
        yield (
            "A later run did not say which step it resumed from, so its steps count from 0, and "
            "none before it counts as repeated. Call ring.set_model_step() after a resume."
        )
    if accounts.seconds[Cause.UNRECORDED].any():
        yield "Some rounds are missing from the record, and goodput leaves their time out."
    if record.damaged:
        yield f"These files are damaged, and were left out: {some_of(record.damaged)}."
