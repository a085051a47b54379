"""Whom a run's events name: for a fault, an absence, a slow link, and the run's end."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from ringsum.core.names import some_of
from ringsum.tools.report.reading import NOBODY, Column, Event, Run, Worker

FROZEN = "its process stood still"
_FAULTS = "ring", "joined", "missing", "frozen", "slow", "left-slow", "left"
"""A later one says more."""
_WHY = {"joined": "it joined", "slow": "its link is slow", "ring": "a connection broke"}
DRAINED = "it has left"
"""In good order, which is no fault of its host."""
_ROUNDS_APART = 3
_COMMON_END_SHARE = 0.8


class Culprit(NamedTuple):
    """Several workers share a cost equally."""

    workers: tuple[int, ...]
    why: str


class Ending(NamedTuple):
    time: float
    is_clean: bool
    culprit: Culprit


class Culprits:
    """Numbers them, so that a column can hold one. The first are the workers themselves."""

    def __init__(self, workers: Sequence[Worker]) -> None:
        self.workers = workers
        self.numbers = {Culprit((each,), ""): each for each in range(len(workers))}

    def number(self, workers: Sequence[int], why: str) -> int:
        return self.numbers.setdefault(Culprit(tuple(workers), why), len(self.numbers))


def of_faults(run: Run, is_slow_sum: Column, culprits: Culprits) -> Column:
    """For each round that a fault struck."""
    rounds, blame = run.rounds, np.full(len(is_slow_sum), NOBODY, np.int32)
    struck = [(row_of(run, event), event) for event in run.events if event.what in _FAULTS]
    # The view that settles a round begins after it, and that round has no figures.
    is_settled = (rounds["slowest"] == NOBODY) & (rounds["gradients"] > 0)
    struck += [(row - 1, event) for row, event in struck if row and is_settled[row - 1]]
    for row in np.flatnonzero(rounds["frozen"] != NOBODY).tolist():
        event = Event(0, 0, "frozen", (int(rounds["frozen"][row]),), FROZEN, 0)
        # One that froze after its vote tells of it in the next.
        struck += [(row, event), *[(row - 1, event)] * bool(row and is_slow_sum[row - 1])]
    losses = (e.who for e in run.events if e.what.startswith("left") and e.why != DRAINED)
    lost = {each for who in losses for each in who}
    for row, event in sorted(struck, key=lambda each: _gravity(each[1])):
        who = [each for each in event.who if event.what != "joined" or each in lost]
        named = (who, event.why or _WHY[event.what]) if event.why != DRAINED else ([], "a drain")
        if row < len(blame):
            blame[row] = culprits.number(*named)
    return blame


def of_absences(run: Run, culprits: Culprits) -> Column:
    """For each round, those that have gone and whose places are still empty."""
    rows, numbers, away, reasons = [0], [NOBODY], dict[str, int](), dict[int, str]()
    for event in sorted(run.events, key=lambda event: (event.round, event.what == "joined")):
        named = {culprits.workers[each].name: each for each in event.who}
        if event.what in ("left", "left-slow"):
            away, reasons = away | named, reasons | dict.fromkeys(event.who, event.why)
        elif event.what == "joined":
            spares = len(named.keys() - away.keys())
            away = dict([each for each in away.items() if each[0] not in named][spares:])
        else:
            continue
        rows.append(row_of(run, event))
        blamed = [each for each in away.values() if reasons[each] != DRAINED]
        hosts = some_of({culprits.workers[each].host for each in away.values()})
        why = f"{hosts} had left" if away and not blamed else "it was out of the ring"
        numbers.append(culprits.number(blamed, why))
    return np.repeat(np.array(numbers, np.int32), np.diff([*rows, len(run.rounds["round"])]))


def of_links(run: Run, is_slow_sum: Column, culprits: Culprits) -> Column:
    """For each spell of slow sums: whom the probes found slow, or else the flows' common end."""
    rounds, blame = run.rounds, np.full(len(is_slow_sum), NOBODY, np.int32)
    probed = {row_of(run, e): e.who for e in run.events if e.what in ("slow", "left-slow")}
    rows = np.flatnonzero(is_slow_sum)
    spells = np.cumsum(np.diff(rows, prepend=0) > _ROUNDS_APART)
    for number in np.unique(spells[rounds["sender"][rows] != NOBODY]):
        spell = rows[np.searchsorted(spells, number) : np.searchsorted(spells, number, "right")]
        ends = np.stack([rounds["sender"][spell], rounds["receiver"][spell]], axis=1)
        flows = ends[ends[:, 0] != NOBODY].tolist()
        found = (who for row, who in probed.items() if 0 <= row - spell[0] <= np.ptp(spell) + 2)
        if who := next(found, None) or _common_end(flows, culprits.workers):
            blame[spell] = culprits.number(who, _WHY["slow"])
    return blame


def of_ending(run: Run) -> Ending:
    last = [event for event in run.events if event.round > run.rounds["round"][-1]]
    time = max([run.rounds["time"][-1], *(event.time for event in last)])
    if losses := [event for event in last if event.what == "lost"]:
        return Ending(time, False, Culprit(losses[0].who, losses[0].why))
    if any(event.what == "finished" for event in last):
        return Ending(time, True, Culprit((), "its workers ended without an error"))
    if gone := [e for e in last if e.what in ("missing", "left") and e.why != DRAINED]:
        gravest = max(gone, key=_gravity)
        return Ending(time, False, Culprit(gravest.who, gravest.why))
    has_failed = any(event.what == "failed" for event in last)
    why = "its workers ended with an error" if has_failed else "all its workers were gone at once"
    return Ending(time, False, Culprit((), why))


def row_of(run: Run, event: Event) -> int:
    return int(np.searchsorted(run.rounds["round"], event.round))


def _gravity(event: Event) -> tuple[int, bool, int]:
    """A writer that is itself cut off misses more workers than the other does."""
    return _FAULTS.index(event.what), event.why != DRAINED, -len(event.who)


def _common_end(flows: Sequence[Sequence[int]], workers: Sequence[Worker]) -> list[int]:
    """One flow has two ends, and says of neither that it is to blame."""
    by_worker = Counter(end for flow in flows for end in flow)
    by_host = Counter(host for flow in flows for host in {workers[end].host for end in flow})
    least = _COMMON_END_SHARE * len(flows)
    if len(common := [end for end in by_worker if by_worker[end] >= least]) == 1:
        return common
    hosts = [host for host in by_host if by_host[host] >= least]
    is_clear = len(hosts) == 1 < len(by_host)
    return sorted(end for end in by_worker if is_clear and workers[end].host == hosts[0])
