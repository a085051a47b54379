"""Tells a slow batch from a deadly one.

A worker that stays late is evicted long before `step_timeout`, and may be alive. So its absence is
held against its batches only once it has restarted, or has stayed away for that long.

A late gradient is dropped, so a batch that makes every worker late would never count. Once it has
done that to two, the others wait for it before they begin their own.
"""

import time
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any

from ringsum.job.data import BatchId
from ringsum.job.notes import Note, Notes

_LEAST_SECONDS = 0.2
_MARGIN = 1.25
_MOST_SLOW = 256


class Absences:
    def __init__(self) -> None:
        self.away: dict[str, list[tuple[int, ...]]] = {}
        """By seat, the batches that it was late with. They may since have gone to another."""
        self._slow: dict[tuple[int, ...], dict[str, float]] = {}
        """By batch and seat, the seconds of the work that came too late."""
        # This worker's own, and no part of the state.
        self.step_timeout = 0.0
        self._missed_since: dict[str, float] = {}
        self._usual_seconds = 0.0
        self._unsaid: tuple[Sequence[BatchId], float] | None = None

    def state_dict(self) -> dict[str, Any]:
        return {"away": self.away, "slow": self._slow}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.away, self._slow = state["away"], state["slow"]

    def resume(self) -> None:
        self.away, self._slow = {}, {}

    # ---- Work

    def note_work(self, batches: Sequence[BatchId], seconds: float, *, is_heard: bool) -> None:
        """After a round, with the batches that this process has finished for it."""
        if is_heard:
            self._unsaid = None
            self._usual_seconds = seconds if batches else self._usual_seconds
        elif batches and seconds > max(_LEAST_SECONDS, 2 * self._usual_seconds):
            self._unsaid = batches, seconds

    def report(self, note: Note) -> None:
        if self._unsaid:
            note.details["slow"] = self._unsaid
        now, before = time.monotonic(), self._missed_since
        self._missed_since = since = {seat: before.get(seat, now) for seat in self.away}
        if hung := [seat for seat in since if now - since[seat] > self.step_timeout]:
            note.details["hung"] = hung

    def awaited(self) -> dict[BatchId, float]:
        """For how long to wait for each batch. The longest time may be a frozen worker's."""
        return {
            BatchId(*batch): min(_MARGIN * sorted(seconds.values())[-2], self.step_timeout)
            for batch, seconds in self._slow.items()
            if len(seconds) > 1
        }

    # ---- Apply

    def verdicts(
        self, notes: Notes, heard: Collection[str], new: Collection[str]
    ) -> Iterator[tuple[str, list[BatchId]]]:
        """The absent seats that have turned out to have died or hung, with their batches."""
        hung = {seat for seats in notes.details("hung").values() for seat in seats}
        for seat in sorted(self.away):
            if seat in heard or seat in hung:
                batches = self.away.pop(seat)
                if seat in new or seat not in heard:
                    yield seat, [BatchId(*batch) for batch in batches]

    def hear_slow(self, notes: Notes) -> list[BatchId]:
        """Returns the batches that late workers say that they have outlived."""
        outlived = []
        for seat, (batches, seconds) in notes.by_seat("slow").items():
            for batch in batches:
                self._slow.setdefault(tuple(batch), {})[seat] = seconds
                outlived.append(BatchId(*batch))
        return outlived

    def forget(self, is_due: Callable[[BatchId], bool]) -> None:
        away = self.away.items()
        self.away = {k: v for k, v in away if any(is_due(BatchId(*batch)) for batch in v)}
        due = [batch for batch in self._slow if is_due(BatchId(*batch))]
        self._slow = {batch: self._slow[batch] for batch in due[-_MOST_SLOW:]}
