"""The job's log, which no death interrupts.

Every worker makes the same records, and keeps them until a round says that they have been written.
One worker, the *scribe*, writes them, on a thread, so that a slow disk delays no step. When it is
lost another goes on from there. A record may thus be written twice, and none is left out.

No checkpoint is confirmed before the records up to its step are written, since a resume would not
make them again. So that this takes seconds, training waits for a log that is slower than its steps.

A scribe that cannot write hands over too. Once all have failed, one is the *last resort*. It writes
to the sinks that work, and tries the others now and then. Any newcomer still gets its turn.

A copy of the state brings the records that are still owed, in case all who made them die. Members
must agree on a copy, so it lacks what may be a worker's own: its figures, and `job.log`'s values.
"""

import json
import logging
import math
import threading
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from copy import deepcopy
from queue import SimpleQueue
from typing import Any

import numpy as np
import torch

from ringsum.core.step import Report
from ringsum.job.course import Course
from ringsum.job.notes import Flag, Note, Notes
from ringsum.job.sinks import Record, Sink

logger = logging.getLogger("ringsum")

_TENSOR = "(tensor)"
_MOST_KEPT = 20_000
_MOST_COPIED = 1000
_SECONDS_TO_WRITE = 10.0
_SECONDS_OF_REST = 30.0
_SECONDS_BEHIND = 5.0
_RECORDS_TIMED = 100


class Log:
    def __init__(self, course: Course, sinks: Sequence[Sink]) -> None:
        self._course, self._sinks = course, sinks
        self._kept: deque[tuple[int, Record]] = deque(maxlen=_MOST_KEPT)
        """Each record, and the number of rounds that had been applied once it was made."""
        self._shared: deque[tuple[int, Record]] = deque(maxlen=_MOST_COPIED)
        """As much of those as is the same on every worker."""
        self._whole_from = self._followed = self._confirmed = self._queued = 0
        self._writer: _Writer | None = None
        self._former_writers: list[_Writer] = []
        self._rests_until, self._has_warned = 0.0, False
        self._failed_at: int | None = None
        """What had been confirmed when a sink last failed for this worker."""
        self._saved_round, self._save_began = 0, 0.0
        self._stepped_at = time.monotonic()

    def add(self, /, **values: Any) -> None:
        """A record that every worker makes alike."""
        self._shared.append(self._entry(values))
        self.add_own(values)

    def add_own(self, values: Record) -> None:
        self._kept.append(self._entry(values))

    def add_step(self, values: Record, figures: Record, report: Report, bytes_sent: int) -> None:
        before, self._stepped_at = self._stepped_at, time.monotonic()
        own = {"bytes_sent": bytes_sent, "step_seconds": self._stepped_at - before}
        own |= {"wait_seconds": report.seconds, "error": report.error, "residual": report.residual}
        own |= {f"{part}_seconds": seconds for part, seconds in report.split.items()}
        at, values = self._course.round + 1, {"step": self._course.step + 1, **values}
        self._kept.append((at, values | {"ringsum": figures | own}))
        self._shared.append((at, values | {"ringsum": figures | dict.fromkeys(own, math.nan)}))

    def owed(self) -> bytes:
        """For a copy of the state."""
        owed = [self._confirmed, list(self._shared)]
        return json.dumps(owed, default=lambda tensor: {_TENSOR: tensor.tolist()}).encode()

    def take_over(self, owed: bytes) -> None:
        """A copy has taken this worker past rounds whose records it never made."""
        self._confirmed, shared = json.loads(owed, object_hook=_decoded)
        self._shared = deque(map(tuple, shared), _MOST_COPIED)
        self._kept.extend(deepcopy(each) for each in self._shared if each[0] > self._followed)
        self._whole_from = self._followed = self._course.round

    def note_save(self) -> None:
        self._saved_round, self._save_began = self._course.round, time.monotonic()

    @property
    def holds_save(self) -> bool:
        """This worker is writing records that are older than the save. It has not hung."""
        if not (writer := self._writer) or writer.is_stuck or writer.reached >= self._saved_round:
            return False
        return bool(writer.done) or time.monotonic() - self._save_began < _SECONDS_TO_WRITE

    def holds_training(self) -> bool:
        writer = self._writer
        if not writer or writer.seconds_behind <= _SECONDS_BEHIND or writer.is_stuck:
            return False
        if not self._has_warned:
            self._has_warned = True
            logger.warning("log= is slower than the steps, so training waits for it")
        return True

    @contextmanager
    def between_records(self) -> Iterator[None]:
        """Around a fork, whose child would wait for ever for a lock that `log=` holds."""
        with ExitStack() as stack:
            for writer in filter(None, [*self._former_writers, self._writer]):
                stack.enter_context(writer.resting())
            yield

    def report(self, note: Note) -> None:
        if self._writer and self._writer.is_stuck:
            self._rests_until = time.monotonic() + _SECONDS_OF_REST
            self._failed_at = self._confirmed if self._writer.has_failed else None
            self._resign()
        if self._writer:
            note.logged = self._writer.written
            self._failed_at = self._confirmed if self._writer.unwritten else self._failed_at
        if time.monotonic() < self._rests_until or self._has_failed:
            note.flags |= Flag.CANNOT_LOG
        if self._confirmed < self._whole_from:
            note.details["gap"] = self._whole_from

    def follow(self, worker: str, notes: Notes) -> None:
        """At the end of a round."""
        course, self._confirmed = self._course, max(self._confirmed, notes.logged)
        for records in self._kept, self._shared:
            while records and records[0][0] <= self._confirmed:
                records.popleft()
        self._followed = course.round
        gaps = notes.details("gap") | dict.fromkeys(notes.having(Flag.CANNOT_LOG), math.inf)
        if notes.names and (course.scribe in gaps or course.scribe not in notes.names):
            course.scribe = min(notes.names, key=lambda name: (gaps.get(name, 0), name))
        if course.scribe != worker:
            if not self._has_failed:  # A last resort keeps its place while another worker tries.
                self._resign()
        elif time.monotonic() >= self._rests_until or self._has_failed:
            self._rests_until = 0.0
            self._write(course.round)

    def write_what_is_owed(self) -> None:
        """For a save without rounds, since no round can replace a scribe that has died."""
        is_scribe = self._writer is not None
        writer = self._write(self._course.round)
        while writer.done < writer.given and not writer.is_stuck:
            writer.join(0.01)
        if not is_scribe:
            self._resign()

    def close(self) -> None:
        if not self._writer:
            return
        if (writer := self._write_the_rest()).has_failed:
            self._failed_at = self._confirmed
            writer = self._write_the_rest()
        if left := writer.given - writer.done:
            logger.warning("the log lacks its last %d records, since log= hangs or fails", left)
        elif left := max(map(len, writer.unwritten.values()), default=0):
            logger.warning("a part of log= lacks its last %d records, since it fails", left)

    @property
    def _has_failed(self) -> bool:
        """And nobody has written since."""
        return self._failed_at == self._confirmed

    def _write_the_rest(self) -> "_Writer":
        writer = self._write(self._course.round + 1)  # An error may have cut the round short.
        self._resign()
        while not writer.is_stuck:
            writer.join(0.1)
        return writer

    def _entry(self, values: Record) -> tuple[int, Record]:
        return self._course.round + 1, {"step": self._course.step} | _kept(values)

    def _write(self, up_to: int) -> "_Writer":
        self._writer = self._writer or _Writer(self._sinks, is_last_resort=self._has_failed)
        self._writer.put(up_to, [record for at, record in self._kept if at > self._queued])
        self._queued = up_to
        return self._writer

    def _resign(self) -> None:
        if self._writer:
            self._writer.put(0, None)
            self._former_writers = [*filter(_Writer.is_alive, self._former_writers), self._writer]
        self._writer, self._queued = None, 0


class _Writer(threading.Thread):
    """One term of a worker as the scribe."""

    def __init__(self, sinks: Sequence[Sink], *, is_last_resort: bool) -> None:
        super().__init__(name="ringsum-log", daemon=True)
        self._sinks, self._is_last_resort, self.has_failed = sinks, is_last_resort, False
        self.unwritten: dict[Sink, deque[Record]] = {}
        """For each sink that has failed, if this writer is the last resort."""
        self._tried_at = 0.0
        self._queue: SimpleQueue[tuple[int, list[Record] | None]] = SimpleQueue()
        self._busy_since: float | None = None
        self._turnstile, self._emitting = threading.Lock(), threading.Lock()
        self._seconds_each = 0.0
        self.reached = self.written = 0
        """The round up to which it has come, and that up to which every sink has."""
        self.given = self.done = 0
        """Records."""
        self.start()

    @property
    def is_stuck(self) -> bool:
        busy = time.monotonic() - (self._busy_since or time.monotonic())
        return busy > _SECONDS_TO_WRITE or not self.is_alive()

    @property
    def seconds_behind(self) -> float:
        return (self.given - self.done) * self._seconds_each

    @contextmanager
    def resting(self) -> Iterator[None]:
        with self._turnstile, ExitStack() as stack:
            if not self.is_stuck and self._emitting.acquire(timeout=_SECONDS_TO_WRITE):
                stack.callback(self._emitting.release)
            yield

    def put(self, up_to: int, records: list[Record] | None) -> None:
        self.given += len(records or ())
        self._queue.put((up_to, records))

    def run(self) -> None:
        try:
            while (item := self._queue.get())[1] is not None:
                for record in item[1]:
                    self._write(record)
                if time.monotonic() - self._tried_at > _SECONDS_OF_REST:
                    self._try_again()
                self.written = self.written if self.unwritten else item[0]
                self.reached, self._busy_since = item[0], None
            self._try_again()
            for sink in self._sinks:
                sink.close()
        except OSError as error:
            self.has_failed = True
            logger.warning("this worker cannot write the log, so another will: %s", error)

    def _write(self, record: Record) -> None:
        with self._busy() as began:
            self._emit(record)
        if self.done:  # The first may have had to connect.
            excess = time.monotonic() - began - self._seconds_each
            self._seconds_each += excess / min(self.done, _RECORDS_TIMED)
        self.done += 1

    @contextmanager
    def _busy(self) -> Iterator[float]:
        with self._turnstile:  # A lock is not fair, so a busy writer would never let a fork in.
            self._busy_since = began = time.monotonic()
        with self._emitting:
            yield began

    def _try_again(self) -> None:
        self._tried_at = time.monotonic()
        for sink, records in [*self.unwritten.items()]:
            with suppress(OSError):
                while records:
                    with self._busy():
                        _give(sink, records[0])
                    records.popleft()
                del self.unwritten[sink]

    def _emit(self, record: Record) -> None:
        if "warning" in record:
            logger.warning("step %d: %s", record["step"], record["warning"])
        for sink in self._sinks:
            if sink in self.unwritten:
                self.unwritten[sink].append(record)
                continue
            try:
                _give(sink, record)
            except OSError as error:
                if not self._is_last_resort:
                    raise
                logger.warning("no worker can write a part of log=, so that part waits: %s", error)
                self.unwritten[sink], self._tried_at = deque([record], _MOST_KEPT), time.monotonic()


def _give(sink: Sink, record: Record) -> None:
    try:
        sink.write(dict(record))
    except OSError:
        raise
    except Exception:  # Another worker would fare no better.
        logger.exception("log= has raised on the record %.300r, and the job goes on", record)


def _decoded(value: Record) -> Any:
    return torch.from_numpy(np.array(value[_TENSOR])) if _TENSOR in value else value


def _kept(value: Any) -> Any:
    """A record is written later, by when the script may have changed what it gave."""
    if isinstance(value, torch.Tensor):
        return value.item() if value.numel() == 1 else value.detach().to("cpu", copy=True)
    if isinstance(value, dict):
        return {key: _kept(each) for key, each in value.items()}
    return list(map(_kept, value)) if isinstance(value, list) else deepcopy(value)
