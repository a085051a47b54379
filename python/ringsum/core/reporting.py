"""What a worker tells `ringsum run`, by leaving files in its folder."""

import os
import sys
import time
import zlib
from contextlib import suppress
from pathlib import Path

from ringsum.core.errors import WorkerLost

REPORTS = "_RINGSUM_REPORTS"
"""Names the folder in which `ringsum run` looks for the files below."""
WORKER = "_RINGSUM_WORKER"
"""What `ringsum run` calls this worker, whatever name its script joins under."""
OPENED = "_RINGSUM_OPENED"
"""How many of the script's jobs had begun before this run of it, if `ringsum run` knows."""
FOLLOWS_AN_ORDER = "_RINGSUM_FOLLOWS_AN_ORDER"
"""Set if the agents have stopped the last run on purpose, as for a drain or a resize."""
LOCKSTEP = "lockstep"  # No worker of this job can be restarted alone.
ASKED = "asked"  # A pause was requested, and is not the job's answer to signals.
HELD = "held"  # A pause was ordered, so a signal meanwhile does not undo it.
PAUSED, JOB = "paused", "job"
FINISHED, JOINED, FORMED, STUCK = "finished-", "joined-", "formed-", "stuck-"
FAILED, JOINING, CLOSED, PASSED = "failed-", "joining-", "closed-", "passed-"
STEPPED = "stepped-"

_PULSE_SECONDS = 1.0
_open_rings: set[int] = set()


def report_joining() -> None:
    """Tells `ringsum run` which of a worker's processes is the script."""
    for owner in (os.getpgrp(), os.environ.get(WORKER)):
        report(f"{JOINED}{owner}/{os.getpid()}")
    report_stuck(holds=True)
    report(f"{JOINING}{os.environ.get(WORKER)}")
    for word in (FINISHED, CLOSED):  # Of the script's last job.
        report(f"{word}{os.environ.get(WORKER)}", holds=False)


def report_formed() -> None:
    """Tells `ringsum run` that this worker is past the rendezvous."""
    report_stuck(holds=False)
    report(f"{FORMED}{os.environ.get(WORKER)}")
    report(f"{JOINING}{os.environ.get(WORKER)}", holds=False)


def report_open(job: str, ring: int = 0) -> None:
    """Lets the operator's commands find a job that its script has named."""
    _open_rings.add(ring)
    if folder := os.environ.get(REPORTS):
        with suppress(OSError), Path(folder, JOB).open("a") as file:
            file.write(f"{job}\n")


def report_closed(ring: int = 0) -> None:
    """Tells `ringsum run` once this worker is out of all its rings on purpose."""
    _open_rings.discard(ring)
    with suppress(OSError):
        report(f"{CLOSED}{os.environ.get(WORKER)}", holds=not _open_rings)


def report_stuck(*, holds: bool) -> None:
    """Tells `ringsum run` whether this worker waits for a ring: to join one, or for the next."""
    report(f"{STUCK}{os.environ.get(WORKER)}", holds=holds)


class Pulse:
    """Tells `ringsum run` whether a ring gives this worker steps."""

    def __init__(self) -> None:
        self.has_waited_in_vain = self._is_stuck = False
        self._due_at = 0.0

    def note_a_call(self) -> None:
        """Only now is it stuck. A launcher may then end it, and a `Job` first saves what it has."""
        if self._is_stuck != self.has_waited_in_vain:
            with suppress(OSError):
                report_stuck(holds=self.has_waited_in_vain)
            self._is_stuck = self.has_waited_in_vain

    def note_a_step(self) -> None:
        self.has_waited_in_vain = False
        self.note_a_call()
        if (now := time.monotonic()) >= self._due_at and (folder := os.environ.get(REPORTS)):
            self._due_at = now + _PULSE_SECONDS
            with suppress(OSError):
                Path(folder, f"{STEPPED}{os.environ.get(WORKER)}").touch()


def report_failure(error: BaseException | None) -> None:
    """Tells `ringsum run` of the script's own error, since its process may be slow to end."""
    if isinstance(error, Exception) and not isinstance(error, WorkerLost):
        with suppress(OSError):  # It must not hide that error.
            report(f"{FAILED}{os.environ.get(WORKER)}")


def report_paused() -> None:
    """Tells `ringsum run` that the job has stopped on purpose, and is not to be restarted."""
    report(f"{PAUSED}-{os.environ.get(WORKER)}")
    report(PAUSED)


def report_finished() -> None:
    """Tells `ringsum run` that the job has its result, whichever workers it lost on the way."""
    report(f"{FINISHED}{os.environ.get(WORKER)}")
    if folder := os.environ.get(REPORTS):  # Each of a replica's processes counts for itself.
        report(tally := f"{PASSED}{os.environ.get(WORKER)}/{os.environ.get('LOCAL_RANK')}")
        path = Path(folder, tally)
        os.truncate(path, path.stat().st_size + 1)  # A length needs no room in a full /dev/shm.


def jobs_passed(folder: Path, worker: str) -> int:
    """How many `Job`s a worker's run has finished, or has found finished."""
    return max((it.stat().st_size for it in (folder / f"{PASSED}{worker}").glob("*")), default=0)


def is_a_new_job() -> bool:
    """Whether `ringsum run` says that nobody had begun the job that this script has come to."""
    if not (opened := os.environ.get(OPENED)):
        return False
    return jobs_passed(Path(os.environ[REPORTS]), os.environ[WORKER]) >= int(opened)


def memo_of_this_job() -> Path | None:
    """A file that only this process's restarts share, in this generation and job of its script."""
    if not (folder := os.environ.get(REPORTS)):
        return None
    worker, *rest = map(os.environ.get, (WORKER, "LOCAL_RANK", "RINGSUM_GENERATION"))
    place = worker, rest, sys.argv, jobs_passed(Path(folder), worker or "")
    return Path(folder, f"memo-{zlib.crc32(ascii(place).encode()):08x}")


def report(word: str, *, holds: bool = True) -> None:
    if (folder := os.environ.get(REPORTS)) and holds:
        Path(folder, word).parent.mkdir(exist_ok=True)
        Path(folder, word).touch()
    elif folder:
        Path(folder, word).unlink(missing_ok=True)
