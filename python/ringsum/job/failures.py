"""Tells a bad batch from a bad machine and from a bad script.

A batch that fails goes to another worker. If it cannot be read, it is tried for ten minutes, and
then the job fails. It is dropped only if the script has named that exception in `drop_on`.

The second worker first does a control, so that a faulty machine condemns no data. If only the
doubted batch fails, it is named and dropped. A worker that keeps failing where others succeed
leaves. If rounds keep failing, and nothing counts or is dropped, the script is at fault.

A worker that a batch kills or hangs can report nothing. After two such losses a batch is *feared*.
It is then tried alone, and only by a *proven* seat: one whose last try at this work has succeeded.
It is dropped at the fourth loss. journal/job-bad-batches.md has the reasons.
"""

import logging
import math
import time
import traceback
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from typing import Any, NamedTuple

from ringsum.core.errors import Error
from ringsum.job.controls import Attempt, Controls
from ringsum.job.course import Course
from ringsum.job.data import BatchFailed, BatchId, Catalogue, Unready
from ringsum.job.errors import JobError
from ringsum.job.last_batch import LastBatch
from ringsum.job.ledger import Ledger
from ringsum.job.loaders import Loaders, Read
from ringsum.job.log import Log

logger = logging.getLogger("ringsum")

PROVEN = "proven"
"""In a note: this seat has succeeded at a batch, though that has not counted."""

_CONTROL = "a batch that was tried as a control"
_MOST_FRUITLESS = 16
_MOST_ALONE = 6
_MOST_VICTIMS = 4
_VICTIMS_IN_COMPANY = 2
"""After so many, a batch is feared."""
_MOST_SUSPECTS = 1 << 16
_TRACEBACK_CHARACTERS = 2000
_CHARACTERS_A_ROUND = 1 << 19
"""In an outage every worker reports one."""
_SECONDS_OF_OUTAGE = 600.0
_SAVED = "_suspects", "_victims", "_dropped", "_unread_for", "_fruitless", "_last"

_Key = tuple[str, int, int, int]


@contextmanager
def trying(batch: BatchId) -> Iterator[None]:
    """Around the script's work on one batch."""
    try:
        yield
    except (Error, BatchFailed):
        raise
    except Exception:
        raise BatchFailed(batch, traceback.format_exc()) from None


class _Report(NamedTuple):
    """See `BatchFailed`."""

    batch: BatchId
    is_unreadable: bool
    is_blameless: bool
    may_drop: bool
    unread_for: float
    why: str


class Failures:
    def __init__(self, budget: int, course: Course, log: Log) -> None:
        self._budget, self._course, self._log = budget, course, log
        self._suspects: dict[_Key, str] = {}
        """The worker on which each has failed."""
        self._victims: dict[_Key, list[str]] = {}
        """The workers that were lost while each was their next."""
        self._dropped: dict[_Key, bool] = {}
        """Whether each could not be read, which ends its shard."""
        self._unread_for: dict[_Key, float] = {}
        """The seconds from each one's first failed read to its last."""
        self._proven: dict[str, set[str]] = {}
        """By work."""
        self._fruitless = 0
        """The rounds that have had a failure, since a batch last counted or was dropped."""
        self._last = ""
        # This worker's own, and no part of the state.
        self.last_batch = LastBatch()
        self._controls = Controls(course, self.last_batch)
        self._unread_at: dict[_Key, float] = {}
        """When this worker last heard of `_unread_for`, by its own clock."""
        self._seats, self._worker = 1, ""
        self._failed_alone = Counter[str]()
        """By work."""

    def state_dict(self) -> dict[str, Any]:
        proven = {work: sorted(seats) for work, seats in sorted(self._proven.items())}
        return {key: getattr(self, key) for key in _SAVED} | {"proven": proven}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        vars(self).update({key: state[key] for key in _SAVED if key in state})
        self._proven = {work: {*seats} for work, seats in state.get("proven", {}).items()}
        self._unread_at = dict.fromkeys(self._unread_for, time.monotonic())

    def resume(self) -> None:
        """The script may have been mended, and storage has at least half its time to come back."""
        self._proven, self._fruitless = {}, 0
        self._unread_for = {k: min(v, _SECONDS_OF_OUTAGE / 2) for k, v in self._unread_for.items()}

    @property
    def proven(self) -> Set[str]:
        """For the work at hand."""
        return self._proven.get(self._course.work, frozenset())

    # ---- Work

    @property
    def has_succeeded(self) -> bool:
        """This process, at the work at hand."""
        return self._controls.has_one

    def read(
        self,
        seat: str,
        loaders: Loaders,
        batch: BatchId,
        attempt: Attempt,
        seconds: float = math.inf,
    ) -> Read:
        """A batch that has been dropped reads as missing. For `seconds`, see `Loaders.get`."""
        data = loaders.catalogue.name

        def is_unfit(other: BatchId) -> bool:
            return (data, *other) in self._dropped or self._is_feared(data, other)

        def control() -> None:
            self._controls.run(loaders, attempt, batch, is_unfit)

        if self._dropped.get(key := (data, *batch)):
            return Read(None)
        if self.must_prove(seat, data, [batch]):
            control()
            raise Unready(batch, PROVEN)
        try:
            with self.last_batch.at(loaders.catalogue, batch):
                read = loaders.get(batch, seconds)
        except BatchFailed as failed:
            if key in self._suspects and failed.is_unreadable and failed.may_drop:
                control()
            raise
        if key in self._dropped:
            return read._replace(pickled=None)
        if key in self._suspects and read.pickled is not None:
            control()
        return read

    def must_prove(self, seat: str, data: str, batches: Iterable[BatchId]) -> bool:
        """Whether the seat spends this round on a control, so that its loss would blame nothing."""
        return seat not in self.proven and any(self._is_feared(data, each) for each in batches)

    def repeats(self, data: str, batches: Callable[[], Iterable[BatchId]]) -> bool:
        """Whether reading them will take the time of one more, since a good one comes first."""
        return bool(self._suspects) and any((data, *each) in self._suspects for each in batches())

    def suspects(self, data: str) -> dict[int, str]:
        """The units that await a second opinion, and the worker that gave the first."""
        return {key[2]: name for key, name in self._suspects.items() if key[0] == data}

    def last_victims(self, data: str) -> dict[int, str]:
        """The units that were next when a worker died, and the last such worker."""
        return {key[2]: names[-1] for key, names in self._victims.items() if key[0] == data}

    def doubts(self, catalogue: Catalogue, batches: Iterable[BatchId]) -> bool:
        """Whether any of them has failed, or was next when a worker was lost."""
        keys = [(catalogue.name, *batch) for batch in batches]
        return any(key in self._suspects or key in self._victims for key in keys)

    def feared(self, data: str) -> set[BatchId]:
        often = (key for key, names in self._victims.items() if len(names) >= _VICTIMS_IN_COMPANY)
        return {BatchId(*key[1:]) for key in often if key[0] == data}

    def has_victims(self, data: str, batch: BatchId) -> bool:
        return (data, *batch) in self._victims

    def _is_feared(self, data: str, batch: BatchId) -> bool:
        return len(self._victims.get((data, *batch), ())) >= _VICTIMS_IN_COMPANY

    def report(self, worker: str, catalogue: Catalogue, failed: BatchFailed) -> list[Any]:
        """What this worker's note says of a failure."""
        self._worker, key = worker, (catalogue.name, *failed.batch)
        if (alone := self._failed_alone[self._course.work]) >= _MOST_ALONE:
            raise Error(
                f"{worker} leaves the job, since {alone} batches in a row have failed "
                f"on it and on no other worker. Check its machine. The last: {failed.why}"
            )
        what = _CONTROL if failed.is_blameless else catalogue.describe(failed.batch)
        logger.warning("%s: %s has failed: %s", worker, what, failed.why.splitlines()[-1])
        why = failed.why[-min(_TRACEBACK_CHARACTERS, _CHARACTERS_A_ROUND // self._seats) :]
        now = time.monotonic()
        unread_for = self._unread_for.get(key, 0.0) + now - self._unread_at.get(key, now)
        kind = failed.is_unreadable, failed.is_blameless, failed.may_drop
        return [*_Report(failed.batch, *kind, unread_for, why)]

    def note_own_success(self, batch: BatchId, read: Read) -> None:
        self._controls.keep(batch, read)
        self._failed_alone[self._course.work] = 0

    # ---- Apply

    def prove(self, seats: Iterable[str]) -> None:
        self._proven.setdefault(self._course.work, set()).update(seats)

    def forget_seats(self, seats: Collection[str]) -> None:
        """They have left, or have been restarted."""
        for proven in self._proven.values():
            proven.difference_update(seats)

    def judge(
        self,
        catalogue: Catalogue,
        reports: Mapping[str, list[Any]],
        ledger: Ledger,
        *,
        has_good_ones: bool,
        is_waiting: bool = False,
    ) -> None:
        """A round that `is_waiting` for a sound worker says nothing against the script.

        Nor does an outage, once the job has made a step.
        """
        work = self._course.work
        self._failed_alone[work] += has_good_ones and self._worker in reports
        self._seats = max(1, len(ledger.seats))
        self._proven.get(work, set()).difference_update(reports)
        for worker, fields in reports.items():
            report = _Report(BatchId(*fields[0]), *fields[1:])
            key, what = (catalogue.name, *report.batch), catalogue.describe(report.batch)
            first = self._suspects.pop(key, None)
            is_confirmed = first is not None and ledger.is_second_opinion(first, worker)
            if is_confirmed and report.may_drop and not report.is_blameless:
                self._drop(catalogue, report.batch, report.why, is_unreadable=report.is_unreadable)
                self._failed_alone[work] *= self._worker not in (first, worker)
                continue
            self._suspects[key] = worker
            self._last = f"{_CONTROL if report.is_blameless else what}:\n{report.why}"
            if not report.may_drop:
                self._unread_for[key], self._unread_at[key] = report.unread_for, time.monotonic()
                self._failed_alone[work] *= not is_confirmed
                is_waiting |= self._course.step > 0 or not catalogue.is_training
                if report.unread_for > _SECONDS_OF_OUTAGE:
                    raise _giving_up(what, report.why, is_outage=not has_good_ones)
        for table in self._suspects, self._unread_for, self._unread_at:
            _keep_the_newest(table)
        if has_good_ones:
            self._fruitless = 0
        elif reports and not is_waiting:
            self._fruitless += 1
        if self._fruitless >= _MOST_FRUITLESS:
            raise self._against_the_script(f"{_MOST_FRUITLESS} rounds in a row have all failed")

    def judge_lost(self, catalogue: Catalogue, worker: str, batches: list[BatchId]) -> None:
        """The worker was lost when these were its next."""
        for batch in batches:
            victims = self._victims.setdefault((catalogue.name, *batch), [])
            if victims[-1:] != [worker]:
                victims.append(worker)
            if len(victims) >= _MOST_VICTIMS and len(batches) == 1:
                why = f"{', '.join(victims)} have each died or hung as they came to it"
                # The rest of a shard is given up only if reading past the batch kills one more.
                is_unreadable = catalogue.data.is_indexed or len(victims) > _MOST_VICTIMS
                self._drop(catalogue, batch, why, is_unreadable=is_unreadable)
        _keep_the_newest(self._victims)

    def acquit(self, catalogue: Catalogue, batches: Iterable[Sequence[int]]) -> None:
        """A worker has done them. They are read only if some batch is under suspicion."""
        if self._suspects or self._victims:
            keys = {(catalogue.name, *batch) for batch in batches}
            for table in self._suspects, self._victims, self._unread_for, self._unread_at:
                for key in table.keys() & keys:
                    del table[key]

    def nearly_condemned(
        self, catalogue: Catalogue, away: Mapping[str, list[tuple[int, ...]]]
    ) -> list[BatchId]:
        """If the absent workers are dead, these have had enough victims, so no more must try."""
        absent = Counter(BatchId(*batch) for batches in away.values() for batch in batches)
        return [
            batch
            for batch, count in absent.items()
            if count + len(self._victims.get((catalogue.name, *batch), ())) >= _MOST_VICTIMS
        ]

    def check_end(self, data: str) -> None:
        """At the end of an epoch, an evaluation or a job that has had no good batch."""
        if lost := sum(key[0] == data for key in self._dropped):
            raise self._against_the_script(f"the last {lost} batches have all failed")

    def forget(self, data: str, is_over: Callable[[BatchId], bool] = lambda _: True) -> None:
        tables = self._suspects, self._victims, self._dropped, self._unread_for, self._unread_at
        for table in tables:
            for key in [key for key in table if key[0] == data and is_over(BatchId(*key[1:]))]:
                del table[key]

    def _drop(self, catalogue: Catalogue, batch: BatchId, why: str, *, is_unreadable: bool) -> None:
        key, what = (catalogue.name, *batch), catalogue.describe(batch)
        if is_unreadable and not catalogue.data.is_indexed:
            what += ", with the rest of that shard"
        self._dropped[key], self._last = is_unreadable, f"{what}:\n{why}"
        self._fruitless = 0
        self._log.add(dropped=batch, warning=f"dropped {self._last}")
        alike = 1 if len(catalogue.data.sources) > 1 else 2  # A mix keeps only this epoch's.
        if (lost := sum(each[:alike] == key[:alike] for each in self._dropped)) > self._budget:
            raise JobError(
                f"{lost} batches have failed in one epoch, and max_dropped is "
                f"{self._budget}. Mend the data or the script, or raise that. The last was "
                f"{self._last}"
            )

    def _against_the_script(self, what: str) -> JobError:
        return JobError(
            f"{what}, so the fault is the script's or the model's. Mend it and launch the job "
            f"again, or go back with `ringsum rollback`. The last was {self._last}"
        )


def _giving_up(what: str, why: str, *, is_outage: bool) -> Error:
    """While nothing else can be read either, a restart may help."""
    return (Error if is_outage else JobError)(
        f"{what} has been unreadable for {_SECONDS_OF_OUTAGE:.0f} s. Mend it or its storage, or "
        "name it in leave_out=. To have the job drop whatever raises this exception, give its "
        f"Batches or Stream drop_on=. The last error:\n{why}"
    )


def _keep_the_newest(table: dict[_Key, Any]) -> None:
    while len(table) > _MOST_SUSPECTS:
        del table[next(iter(table))]
