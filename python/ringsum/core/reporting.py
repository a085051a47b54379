"""What a worker tells `ringsum run`, by leaving empty files in its folder."""

import os
from contextlib import suppress
from pathlib import Path

from ringsum.core.errors import WorkerLost

REPORTS = "_RINGSUM_REPORTS"
"""Names the folder in which `ringsum run` looks for the files below."""
WORKER = "_RINGSUM_WORKER"
"""What `ringsum run` calls this worker, whatever name its script joins under."""
LOCKSTEP, PAUSED, HELD = "lockstep", "paused", "held"
FINISHED, JOINED, FORMED, STUCK = "finished-", "joined-", "formed-", "stuck-"
FAILED = "failed-"


def report_joining() -> None:
    """Tells `ringsum run` which of a worker's processes is the script."""
    for owner in (os.getpgrp(), os.environ.get(WORKER)):
        _report(f"{JOINED}{owner}/{os.getpid()}")
    report_stuck(holds=True)
    # In a script's next job, restarts are wanted again.
    _report(f"{FINISHED}{os.environ.get(WORKER)}", holds=False)


def report_formed() -> None:
    """Tells `ringsum run` that this worker is past the rendezvous."""
    report_stuck(holds=False)
    _report(f"{FORMED}{os.environ.get(WORKER)}")


def report_stuck(*, holds: bool) -> None:
    """Tells `ringsum run` whether this worker waits for a ring: to join one, or for the next."""
    _report(f"{STUCK}{os.environ.get(WORKER)}", holds=holds)


def report_failure(error: BaseException | None) -> None:
    """Tells `ringsum run` of the script's own error, since its process may be slow to end."""
    if isinstance(error, Exception) and not isinstance(error, WorkerLost):
        with suppress(OSError):  # It must not hide that error.
            _report(f"{FAILED}{os.environ.get(WORKER)}")


def report_lockstep() -> None:
    """Tells `ringsum run` that no worker of this job can be restarted alone."""
    _report(LOCKSTEP)


def report_paused() -> None:
    """Tells `ringsum run` that the job has stopped on purpose, and is not to be restarted."""
    _report(PAUSED)


def report_held() -> None:
    """Tells `ringsum run` that a pause was ordered, so that a signal meanwhile does not undo it."""
    _report(HELD)


def report_finished() -> None:
    """Tells `ringsum run` that the job has its result, whichever workers it lost on the way."""
    _report(f"{FINISHED}{os.environ.get(WORKER)}")


def _report(word: str, *, holds: bool = True) -> None:
    if (folder := os.environ.get(REPORTS)) and holds:
        Path(folder, word).parent.mkdir(exist_ok=True)
        Path(folder, word).touch()
    elif folder:
        Path(folder, word).unlink(missing_ok=True)
