"""Accounts for every second of a record: its runs' rounds, their ends, and the gaps between."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from ringsum.checkpoints.log import place_of
from ringsum.tools.report.blame import Culprit, Culprits, Ending, of_ending
from ringsum.tools.report.causes import ADVICE, USEFUL, Cause
from ringsum.tools.report.reading import NOBODY, STARTING, TRAINING, Column, Record, Run
from ringsum.tools.report.rounds import Shares, divide, time_saving

_ABANDONED = -1


@dataclass
class Accounts:
    """A table whose rows follow one another in time. Each is a round, a run's end, or a gap."""

    record: Record
    culprits: list[Culprit]
    ending: Ending
    edges: Column
    """Row i lasts from `edges[i]` to `edges[i + 1]`."""
    rows: dict[str, Column]
    """The model's `step` after it, the steps `made` and `repeated` in it, and its `members`."""
    seconds: dict[Cause, Column]
    blame: dict[Cause, Column]
    """Places in `culprits`."""

    def last(self, seconds: float) -> "Accounts":
        began = max(self.edges[-1] - seconds, self.edges[0])
        first = min(int(np.searchsorted(self.edges, began, "right")), len(self.edges) - 1) - 1
        edges = np.append(began, self.edges[first + 1 :])
        share = np.ones(len(edges) - 1)
        share[0] = (edges[1] - began) / (edges[1] - self.edges[first] or 1.0)
        return replace(
            self,
            edges=edges,
            rows={key: column[first:] for key, column in self.rows.items()},
            seconds={cause: column[first:] * share for cause, column in self.seconds.items()},
            blame={cause: column[first:] for cause, column in self.blame.items()},
        )


def account_for(record: Record) -> Accounts:
    runs, culprits = record.runs, Culprits(record.workers)
    endings = [*_in_turn(runs)]
    edges, tables, shares = [np.array([runs[0].began])], [], []
    for at, (run, resumed_at) in enumerate(zip(runs, _resumes(runs, endings), strict=True)):
        edges.append(np.concatenate([[run.began], run.rounds["time"], [endings[at].time]]))
        tables.append(rows := _rows(run, resumed_at))
        shares.append(share := _with_gap_and_end(divide(run, culprits)))
        _charge_gap(share, run, endings[at - 1] if at else None, culprits)
        _charge_end(share, run, endings[at], culprits)
        is_lost = rows.pop("is_lost")
        for cause in USEFUL:
            share.seconds[Cause.REPEATED] += share.seconds[cause] * is_lost
            share.seconds[cause] *= ~is_lost
        why = f"the next run resumed from step {resumed_at or 0:,}"
        why = "a rollback left this run out" if resumed_at == _ABANDONED else why
        share.blame[Cause.REPEATED][is_lost] = culprits.number(endings[at].culprit.workers, why)
    return Accounts(
        record,
        [*culprits.numbers],
        endings[-1],
        np.concatenate(edges),
        {key: np.concatenate([each[key] for each in tables]) for key in tables[0]},
        {cause: np.concatenate([each.seconds.pop(cause) for each in shares]) for cause in Cause},
        {cause: np.concatenate([each.blame[cause] for each in shares]) for cause in ADVICE},
    )


def _in_turn(runs: list[Run]) -> Iterator[Ending]:
    """Cuts each run off where the next takes over. One that was frozen may wake, and step on."""
    for run, later in pairwise(runs):
        kept = np.searchsorted(run.rounds["time"], later.rounds["time"][0], "right")
        run.rounds = {key: column[:kept] for key, column in run.rounds.items()}
        ending, later.began = of_ending(run), max(later.began, run.rounds["time"][-1])
        if later.follows_an_order:  # Whichever worker it lost first, all were told to end.
            ending = Ending(ending.time, True, Culprit((), "its agents stopped it"))
        yield ending._replace(time=min(ending.time, later.began))
    yield of_ending(runs[-1])


def _resumes(runs: list[Run], endings: list[Ending]) -> list[int | None]:
    """For each run, the step from which later ones did its work again. None if none has said."""
    resumes: list[int | None] = [None] * len(runs)
    at = len(runs) - 1
    while at:
        run, parent = runs[at], at - 1
        steps = run.rounds["step"][run.rounds["purpose"] != STARTING]
        is_new_stage = endings[parent].is_clean and not steps[:1].any()
        if run.is_numbered and len(steps) and not is_new_stage:
            step, later = int(steps[0]), resumes[at]
            step = step if later is None or (np.diff(steps) < 0).any() else min(step, later)
            # A rollback can be undone, and then nothing is left of the runs in between.
            mark = f"-run-{place_of(run.resumed)[0]}-" if run.resumed else f"step-{steps[0]:08}-"
            savers = (it for it in reversed(range(at)) if _has_saved(runs[it], mark))
            parent = next(savers, parent)
            resumes[parent:at] = [step, *[_ABANDONED] * (at - parent - 1)]
        at = parent
    return resumes


def _has_saved(run: Run, part_of_a_name: str) -> bool:
    return any(it.what == "saved" and part_of_a_name in it.why for it in run.events)


def _rows(run: Run, resumed_at: int | None) -> dict[str, Column]:
    rounds = run.rounds
    step, purpose = rounds["step"], rounds["purpose"]
    is_step = (purpose == TRAINING) & (rounds["gradients"] != 0)
    step = np.where(purpose == STARTING, step[np.argmax(purpose != STARTING)], step)
    is_recount = np.diff(step, append=-1) < 0  # As in a loop that counts each epoch from 0.
    after = np.where(is_recount, step + is_step, np.roll(step, -1))
    is_lost = np.zeros(len(step), bool)
    if resumed_at is not None:
        is_lost = (step >= resumed_at) & (np.cumsum(is_recount[::-1])[::-1] == 1)
    return {
        "step": np.concatenate([step[:1], after, after[-1:]]),
        "made": np.pad(after - step, 1),
        "repeated": np.pad((after - step) * is_lost, 1),
        "members": np.pad(rounds["members"], 1),
        "is_lost": np.pad(is_lost, 1),
    }


def _with_gap_and_end(share: Shares) -> Shares:
    nobody = np.full(len(share.seconds[Cause.SUM]), NOBODY, np.int32)
    return Shares(
        {cause: np.pad(column, 1) for cause, column in share.seconds.items()},
        {c: np.pad(share.blame.get(c, nobody), 1, constant_values=NOBODY) for c in ADVICE},
    )


def _charge_gap(share: Shares, run: Run, before: Ending | None, culprits: Culprits) -> None:
    """A start that a failure has made necessary is a part of its cost."""
    if before and before.is_clean:
        share.seconds[Cause.STOPPED][0] = run.began - before.time
    elif before:
        share.seconds[Cause.RESTART][0] = run.began - before.time
        share.seconds[Cause.RESTART] += share.seconds[Cause.STARTING]
        share.seconds[Cause.STARTING][:] = 0
        share.blame[Cause.RESTART][:] = culprits.number(*before.culprit)


def _charge_end(share: Shares, run: Run, ending: Ending, culprits: Culprits) -> None:
    edges = np.array([run.rounds["time"][-1], ending.time])
    share.seconds[Cause.SAVING][-1] = saving = time_saving(run, edges)[0]
    share.seconds[Cause.STARTING if ending.is_clean else Cause.RESTART][-1] = np.ptp(edges) - saving
    share.blame[Cause.RESTART][-1] = culprits.number(*ending.culprit)
