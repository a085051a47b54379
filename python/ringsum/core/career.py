"""Keeps a restart that runs an earlier job's lines out of the job that has followed it.

Jobs in a row may share a name and all their shapes. So each worker notes in the store which job of
its script it took each run for. Only a job that is known to be over is refused: one that the store
has never heard of, as after an edit of the script, is admitted.
"""

import json
import os
import re
import sys
import traceback
import zlib
from collections import Counter
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from itertools import takewhile

from ringsum import _core
from ringsum.core.errors import JoinError
from ringsum.core.keeping import SET_UP_SUFFIX, is_worker
from ringsum.core.settings import Settings, rank_in

_RUNS_KEPT, _WITNESSES = 1000, 4
_NO_STORE = OSError, ValueError
_ADVICE = (
    "For restarts to work, give each job a name of its own, with job= or RINGSUM_JOB, and have "
    "the script skip those that are done"
)

_joins: Counter[str] = Counter()
"""How often this process has joined each job, from the same lines and with the same tensors."""


@dataclass
class _Record:
    """Of one worker's name. A job is its command line, a space, and its place in the script."""

    job: str = ""
    """The last that it set out to join."""
    runs: dict[str, int] = field(default_factory=dict)
    """The last run of each job, oldest first."""
    finished: list[int] = field(default_factory=list)

    def is_stale(self, run: int) -> bool:
        """It is still in another run. The store was silent when its worker started again."""
        return self.runs.get(self.job, run) not in (run, *self.finished)

    def has_left_behind(self, job: str, run: int) -> bool:
        """Whether it has finished `job`, and `run` is a later one of the same command."""
        is_later = self.job != job and self.job.split()[:1] == job.split()[:1]
        return is_later and self.runs.get(self.job) == run and self.runs.get(job) in self.finished

    def has_gone_on_from(self, other: "_Record") -> bool:
        """Whether it has finished the run that was `other`'s job, and now wants a later job.

        Workers may each have a command line of their own, whose change says nothing of the rest.
        """
        run = other.runs.get(other.job)
        if run not in self.finished or self.job == other.job or self.runs.get(self.job) == run:
            return False
        former = (job for job, its in self.runs.items() if its == run)
        return any(job == other.job or job.split()[0] == self.job.split()[0] for job in former)


class Career:
    def __init__(self, settings: Settings, tensors: object) -> None:
        """Before the job is joined."""
        self._settings, self._name = settings, settings.name
        place = _place(tensors)
        self._key = f"{settings.coordinator} {settings.job} {self._name} {place}"
        self._job = f"{_command()} {place}-{_joins[self._key]}"
        self._store: _core.Observer | None = None
        is_process = settings.rank is not None or is_worker()
        if is_process and not settings.job.endswith(SET_UP_SUFFIX):
            with suppress(*_NO_STORE):
                self._store = _core.Observer(settings.coordinator, settings.job, settings.secret)
                self._write(self._own_record())

    def enter(self, core: _core.Ring) -> None:
        """Before the script has had anything from this run."""
        if self._store is not None:
            with suppress(*_NO_STORE):
                ours, run = self._own_record(), core.run()
                self._check(ours, core)
                if run not in ours.runs.values():
                    # What followed this job in an earlier launch is yet to come in this one.
                    ours.runs = dict(takewhile(lambda it: it[0] != self._job, ours.runs.items()))
                    ours.runs[self._job] = run
                self._write(ours)
        _joins[self._key] += 1

    def _check(self, ours: _Record, core: _core.Ring) -> None:
        run, members = core.run(), core.members()
        others = [name for name in members if name != self._name][:_WITNESSES]
        witnesses = (each for each in map(self._read, others) if not each.is_stale(run))
        if (earlier := ours.runs.get(self._job)) is None:  # As for a worker that is added.
            is_late = core.collective_place()[1] is not None
            is_over = is_late and any(each.has_left_behind(self._job, run) for each in witnesses)
        else:
            is_over = earlier != run and (
                (earlier in ours.finished and run in ours.runs.values())
                or any(each.has_gone_on_from(ours) for each in witnesses)
            )
        if is_over:
            raise JoinError(
                f"{self._name} has come to a job of its script that has finished, and the others "
                f"have gone on to a later one, also named '{self._settings.job}'. {_ADVICE}"
            )
        is_founder = core.collective_place()[1] is None
        if ours.finished and is_founder and self._settings.same_start:
            # One that has been refused may no longer be a member.
            first = members[0] if rank_in(self._name) is None else "w0"
            if not (its := self._read(first)).is_stale(run) and ours.has_gone_on_from(its):
                raise JoinError(
                    f"{self._name} would start from the state of {first}, which has restarted in "
                    f"an earlier job, also named '{self._settings.job}'. {_ADVICE}"
                )

    def _own_record(self) -> _Record:
        assert self._store is not None
        record = self._read(self._name)
        runs = dict([*record.runs.items()][-_RUNS_KEPT:])
        finished = {*record.finished, self._store.closed_run()}
        return _Record(self._job, runs, [run for run in runs.values() if run in finished])

    def _read(self, name: str) -> _Record:
        assert self._store is not None
        return _Record(**json.loads(self._store.career(name) or b"{}"))

    def _write(self, record: _Record) -> None:
        assert self._store is not None
        self._store.write_career(self._name, json.dumps(asdict(record)).encode())


def _command() -> str:
    """Less the script's folder, and the rank that an old launcher adds."""
    line = " ".join([*map(os.path.basename, sys.argv[:1]), *sys.argv[1:]])
    return _checksum(re.sub(r" --local[-_]rank[= ]\d+", "", line))


def _place(tensors: object) -> str:
    """By the text of the calling lines, since an edit elsewhere changes their numbers."""
    return _checksum((tensors, [(each.name, each.line) for each in traceback.extract_stack()]))


def _checksum(value: object) -> str:
    return f"{zlib.crc32(ascii(value).encode()):x}"
