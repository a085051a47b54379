"""Tells a bad batch from a bad machine and from a bad script.

A batch that fails goes to another worker. If it cannot be read, it is tried for ten minutes, and
then the job fails. It is dropped only if the script has named that exception in `drop_on`.

If the loss or the score fails, the second worker first repeats a batch that it knows to be good, so
that a faulty machine condemns no data. If only the doubted batch fails, it is named and dropped. A
worker that keeps failing where others succeed leaves. If all fail, the script is at fault.

A worker that a batch kills or hangs can report nothing. Such a batch is dropped once several
workers have died just as they came to it, the last with no other batch. journal/job-bad-batches.md
has the reasons.
"""

import logging
import math
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, NamedTuple

from ringsum.core.errors import Error
from ringsum.job.data import BatchFailed, BatchId, Catalogue
from ringsum.job.errors import JobError
from ringsum.job.last_batch import LastBatch
from ringsum.job.ledger import Ledger
from ringsum.job.loaders import Loaders, Read
from ringsum.job.log import Log

logger = logging.getLogger("ringsum")

_MOST_IN_A_ROW, _MOST_FOR_A_SEAT = 16, 4
"""Failures with no good batch between them. A round of a large job alone may bring more than 16."""
_MOST_ALONE = 6
_MOST_VICTIMS = 4
_VICTIMS_IN_COMPANY = 2
"""After so many, a batch is tried alone."""
_MOST_SUSPECTS = 1 << 16
_TRACEBACK_CHARACTERS = 2000
_CHARACTERS_A_ROUND = 1 << 19
"""In an outage every worker reports one."""
_SECONDS_OF_OUTAGE = 600.0
_SAVED = "_suspects", "_victims", "_dropped", "_in_a_row", "_last"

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
    is_overdue: bool
    why: str


class Failures:
    def __init__(self, budget: int, log: Log) -> None:
        self._budget, self._log = budget, log
        self._suspects: dict[_Key, str] = {}
        """The worker on which each has failed."""
        self._victims: dict[_Key, list[str]] = {}
        """The workers that were lost while each was their next."""
        self._dropped: dict[_Key, bool] = {}
        """Whether each could not be read, which ends its shard."""
        self._in_a_row = 0
        self._last = ""
        # This worker's own, and no part of the state.
        self.last_batch = LastBatch()
        self._repeat_a_good_one: dict[str, Callable[[], object]] = {}
        self._unread_since: dict[_Key, float] = {}
        self._seats = 1
        self._failed_alone, self._worker = 0, ""

    def state_dict(self) -> dict[str, Any]:
        return {key: getattr(self, key) for key in _SAVED}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        vars(self).update(state)

    # ---- Work

    def read(self, loaders: Loaders, batch: BatchId, seconds: float = math.inf) -> Read:
        """A batch that has been dropped reads as missing. For `seconds`, see `Loaders.get`."""
        data = loaders.catalogue.name
        if self._dropped.get(key := (data, *batch)):
            return Read(None)
        with self.last_batch.at(loaders.catalogue, batch):
            read = loaders.get(batch, seconds)
        if key in self._dropped:
            return read._replace(pickled=None)
        if key in self._suspects and (repeat := self._repeat_a_good_one.get(data)):
            try:
                repeat()
            except BatchFailed as failed:
                failed.batch, failed.is_blameless = batch, True
                raise
        return read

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

    def feared(self) -> set[BatchId]:
        """The training batches that may be what kills workers."""
        often = (key for key, names in self._victims.items() if len(names) >= _VICTIMS_IN_COMPANY)
        return {BatchId(*key[1:]) for key in often}

    def report(self, worker: str, catalogue: Catalogue, failed: BatchFailed) -> list[Any]:
        """What this worker's note says of a failure."""
        self._worker = worker
        if self._failed_alone >= _MOST_ALONE:
            raise Error(
                f"{worker} leaves the job, since {self._failed_alone} batches in a row have failed "
                f"on it and on no other worker. Check its machine. The last: {failed.why}"
            )
        what = "a batch that was good" if failed.is_blameless else catalogue.describe(failed.batch)
        logger.warning("%s: %s has failed: %s", worker, what, failed.why.splitlines()[-1])
        why = failed.why[-min(_TRACEBACK_CHARACTERS, _CHARACTERS_A_ROUND // self._seats) :]
        since = self._unread_since.get((catalogue.name, *failed.batch), math.inf)
        is_overdue = time.monotonic() - since > _SECONDS_OF_OUTAGE
        return [
            *_Report(
                failed.batch,
                failed.is_unreadable,
                failed.is_blameless,
                failed.may_drop,
                is_overdue,
                why,
            )
        ]

    def note_own_success(self, data: str, repeat: Callable[[], object]) -> None:
        """`repeat` does the work on that good batch again."""
        self._repeat_a_good_one[data], self._failed_alone = repeat, 0

    # ---- Apply

    def judge(
        self,
        catalogue: Catalogue,
        reports: Mapping[str, list[Any]],
        ledger: Ledger,
        *,
        has_good_ones: bool,
        is_proven: bool,
    ) -> None:
        """If the data `is_proven`, its failures say nothing against the script.

        That holds for reads once the job has made a step, and for all of an evaluation's batches
        once it has a score: its good ones are soon done, and the bad ones then come in a row.
        """
        self._failed_alone += has_good_ones and self._worker in reports
        self._seats = max(1, len(ledger.seats))
        for worker, fields in reports.items():
            report = _Report(BatchId(*fields[0]), *fields[1:])
            key, what = (catalogue.name, *report.batch), catalogue.describe(report.batch)
            first = self._suspects.pop(key, None)
            is_confirmed = first is not None and ledger.is_second_opinion(first, worker)
            if is_confirmed and report.may_drop and not report.is_blameless:
                self._drop(catalogue, report.batch, report.why, is_unreadable=report.is_unreadable)
                self._in_a_row -= is_proven and not catalogue.is_training
                continue
            self._suspects[key] = worker
            if report.is_blameless:
                self._note_failure(f"one that had been good:\n{report.why}")
            elif not report.may_drop:
                self._unread_since.setdefault(key, time.monotonic())
                self._failed_alone *= not is_confirmed
                if report.is_overdue:
                    raise _giving_up(what, report.why, is_outage=not has_good_ones)
                if is_confirmed and catalogue.is_training and not is_proven:
                    self._note_failure(f"{what}:\n{report.why}")
        _keep_the_newest(self._suspects)
        if has_good_ones:
            self._in_a_row = 0
        self._check_streak(max(_MOST_IN_A_ROW, _MOST_FOR_A_SEAT * self._seats) - 1)

    def judge_lost(self, catalogue: Catalogue, worker: str, batches: list[BatchId]) -> None:
        """The worker was lost when these were its next."""
        for batch in batches:
            victims = self._victims.setdefault((catalogue.name, *batch), [])
            if victims[-1:] != [worker]:
                victims.append(worker)
            is_alone = len(batches) == 1 if catalogue.data.is_indexed else batch == batches[-1]
            if len(victims) >= _MOST_VICTIMS and is_alone:
                why = f"{', '.join(victims)} have each died or hung as they came to it"
                # The rest of a shard is given up only if reading past the batch kills one more.
                is_unreadable = catalogue.data.is_indexed or len(victims) > _MOST_VICTIMS
                self._drop(catalogue, batch, why, is_unreadable=is_unreadable)
        _keep_the_newest(self._victims)

    def acquit(self, catalogue: Catalogue, batches: Iterable[BatchId]) -> None:
        """A worker has outlived them."""
        for batch in batches:
            self._victims.pop((catalogue.name, *batch), None)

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

    def check_end(self) -> None:
        """At the end of an epoch or a job that has had no good batch."""
        self._check_streak(0)

    def end_evaluation(self, data: str, *, has_good_ones: bool) -> None:
        if not has_good_ones:
            self._check_streak(0)
        self._in_a_row = max(0, self._in_a_row - sum(key[0] == data for key in self._dropped))
        self.forget(data)

    def forget(self, data: str, is_over: Callable[[BatchId], bool] = lambda _: True) -> None:
        for table in self._suspects, self._victims, self._dropped, self._unread_since:
            for key in [key for key in table if key[0] == data and is_over(BatchId(*key[1:]))]:
                del table[key]

    def _drop(self, catalogue: Catalogue, batch: BatchId, why: str, *, is_unreadable: bool) -> None:
        key, what = (catalogue.name, *batch), catalogue.describe(batch)
        if is_unreadable and not catalogue.data.is_indexed:
            what += ", with the rest of that shard"
        self._dropped[key], self._failed_alone = is_unreadable, 0
        self._note_failure(f"{what}:\n{why}")
        self._log.add(dropped=batch, warning=f"dropped {self._last}")
        alike = 1 if len(catalogue.data.sources) > 1 else 2  # A mix keeps only this epoch's.
        if (lost := sum(each[:alike] == key[:alike] for each in self._dropped)) > self._budget:
            raise JobError(
                f"{lost} batches have failed in one epoch, and max_dropped is "
                f"{self._budget}. Mend the data or the script, or raise that. The last was "
                f"{self._last}"
            )

    def _note_failure(self, what: str) -> None:
        self._in_a_row, self._last = self._in_a_row + 1, what

    def _check_streak(self, most: int) -> None:
        if self._in_a_row > most:
            raise JobError(
                f"the last {self._in_a_row} batches have all failed, so the fault is "
                "the script's or the model's. Mend it and launch the job again, or go back with "
                f"`ringsum rollback`. The last was {self._last}"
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
