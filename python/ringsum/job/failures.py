"""Tells a bad batch from a bad machine and from a bad script.

A batch that fails goes to another worker. If it fails there too, it is named and dropped. A worker
that keeps failing where others succeed leaves. If every batch fails, the script is at fault.
"""

import logging
import time
import traceback
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from ringsum.core.errors import Error
from ringsum.job.data import BatchId, Catalogue
from ringsum.job.errors import JobError
from ringsum.job.loaders import Loaders, Read, Unreadable

logger = logging.getLogger("ringsum")

_MOST_IN_A_ROW = 16
_MOST_AT_THE_END = 2
"""Batches that are dropped with no good one after them. More may as well be the script's fault."""
_MOST_ALONE = 6
_MOST_SUSPECTS = 4096
_TRACEBACK_CHARACTERS = 2000
_SECONDS_BEFORE_REREADING = 0.5

_Key = tuple[str, int, int, int]


class BatchFailed(Exception):
    def __init__(self, batch: BatchId, why: str, *, is_unreadable: bool = False) -> None:
        super().__init__(why)
        self.batch, self.why, self.is_unreadable = batch, why.strip(), is_unreadable


@contextmanager
def trying(batch: BatchId) -> Iterator[None]:
    """Around the script's work on one batch."""
    try:
        yield
    except (Error, BatchFailed):
        raise
    except Exception:
        raise BatchFailed(batch, traceback.format_exc()) from None


class Failures:
    def __init__(self, budget: int) -> None:
        self._budget = budget
        self._suspects: dict[_Key, str] = {}
        """The worker on which each has failed."""
        self._dropped: dict[_Key, bool] = {}
        """Whether each could not be read, which ends its shard."""
        self._in_a_row = 0
        self._last = ""
        self._own: list[_Key] = []
        """What has failed on this worker since it last succeeded. It is no part of the state."""

    def state_dict(self) -> dict[str, Any]:
        return {"all": (self._suspects, self._dropped, self._in_a_row, self._last)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._suspects, self._dropped, self._in_a_row, self._last = state["all"]

    # ---- Work

    def read(self, data: str, loaders: Loaders, batch: BatchId) -> Read:
        """A batch that has been dropped reads as missing."""
        if self._dropped.get(key := (data, *batch)):
            return Read(None)
        try:
            read = loaders.get(batch)
        except Unreadable:
            time.sleep(_SECONDS_BEFORE_REREADING)  # Storage may blink for all workers at once.
            try:
                read = loaders.get(batch)
            except Unreadable as error:
                raise BatchFailed(batch, str(error), is_unreadable=True) from None
        return Read(None, read.is_last) if key in self._dropped else read

    def suspects(self, data: str) -> dict[int, str]:
        """The units that await a second opinion, and the worker that gave the first."""
        return {key[2]: name for key, name in self._suspects.items() if key[0] == data}

    def report(self, worker: str, catalogue: Catalogue, failed: BatchFailed) -> list[Any]:
        """What this worker's note says of a failure."""
        self._own = [key for key in self._own if key not in self._dropped]
        self._own.append((catalogue.name, *failed.batch))
        if len(self._own) > _MOST_ALONE:
            raise Error(
                f"{worker} leaves the job, since {len(self._own)} batches in a row have failed on "
                f"it and on no other worker. Check its machine. The last: {failed.why}"
            )
        what, last_line = catalogue.describe(failed.batch), failed.why.splitlines()[-1]
        logger.warning("%s: %s has failed: %s", worker, what, last_line)
        return [failed.batch, failed.is_unreadable, failed.why[-_TRACEBACK_CHARACTERS:]]

    def note_own_success(self) -> None:
        self._own = []

    # ---- Apply

    def judge(
        self, catalogue: Catalogue, reports: Mapping[str, list[Any]], *, has_good_ones: bool
    ) -> list[dict[str, Any]]:
        """Returns a record for the log of each batch that is dropped."""
        records = []
        for worker, (numbers, is_unreadable, why) in reports.items():
            key = catalogue.name, *(batch := BatchId(*numbers))
            if self._suspects.pop(key, None) is None:
                self._suspects[key] = worker
                continue
            what = catalogue.describe(batch)
            if is_unreadable and not catalogue.data.is_indexed:
                what += ", with the rest of that shard"
            self._dropped[key], self._last = is_unreadable, f"{what}:\n{why}"
            self._own = [each for each in self._own if each != key]
            self._in_a_row += 1
            records.append({"dropped": batch, "warning": f"dropped {self._last}"})
        while len(self._suspects) > _MOST_SUSPECTS:
            del self._suspects[next(iter(self._suspects))]
        if has_good_ones:
            self._in_a_row = 0
        self._check_streak(_MOST_IN_A_ROW - 1)
        if records and len(self._dropped) > self._budget:
            raise JobError(
                f"{len(self._dropped)} batches have failed in one epoch, and max_dropped is "
                f"{self._budget}. Mend the data, or raise that. The last was {self._last}"
            )
        return records

    def check_end(self, *, has_good_ones: bool) -> None:
        """At the end of the training."""
        self._check_streak(_MOST_AT_THE_END if has_good_ones else 0)

    def end_evaluation(self, data: str, *, has_good_ones: bool) -> None:
        if not has_good_ones:
            self._check_streak(0)
        self._in_a_row = max(0, self._in_a_row - sum(key[0] == data for key in self._dropped))
        self.forget(data, before_epoch=1)

    def forget(self, data: str, before_epoch: int) -> None:
        def is_kept(key: _Key) -> bool:
            return key[0] != data or key[1] >= before_epoch

        self._suspects = {key: each for key, each in self._suspects.items() if is_kept(key)}
        self._dropped = {key: each for key, each in self._dropped.items() if is_kept(key)}

    def _check_streak(self, most: int) -> None:
        if self._in_a_row > most:
            raise JobError(
                f"the last {self._in_a_row} batches have all failed, each twice, so the fault is "
                "the script's or the model's. Mend it and launch the job again, or go back with "
                f"`ringsum rollback`. The last was {self._last}"
            )
