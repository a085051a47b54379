"""One host's workers through one generation: who is restarted alone, and how they end."""

import math
import os
import signal
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from ringsum.core.errors import BROKEN, LOST
from ringsum.core.reporting import FAILED, FINISHED, FORMED, HELD, JOINED, LOCKSTEP, PAUSED, STUCK
from ringsum.launch.janitor import kill_strays
from ringsum.launch.process import Process, kill_together

_LAST_WORDS_SECONDS = 3.0
"""How long the rest of a lockstep job have to name a loss, before they are killed."""
_AWAITS_ORDERS_SECONDS = 300.0
"""In a fleet a failure may be the end of a save for another host's drain, so the roster decides."""
_WATCHDOG_SECONDS = 1.5
"""One that outlives another's exit on a loss by so long is frozen or cut off."""


class Crew:
    """Its owner calls `tend` until it `is_done`. Workers report by files in `reports`."""

    def __init__(
        self, workers: Sequence[Process], reports: Path, say: Callable[[str], None]
    ) -> None:
        self.workers = workers
        self.restarts = 0
        """How often a worker may be started again alone."""
        self.forgives_after = math.inf
        """A run of so many seconds starts its worker's count afresh."""
        self.is_all_of_the_job = True
        self.is_told_whole = self.is_told_over = False
        """What other hosts have found."""
        self.warned_until = -math.inf
        """Until then, a worker that fails is taken to have saved and quit on a warning."""
        self.code = 0
        """Of the first worker to fail for good, as a shell would give it."""
        self.is_lost = False
        """These workers cannot go on, and all the job's must start again."""
        self._reports, self._say = reports, say
        self._waiting: list[Process] = []
        self._failures: dict[Process, int] = {}
        """The exit code of each worker's last run that failed by itself."""
        self._fallen: list[Process] = []
        """Those that failed by themselves once the job was lost, earliest first."""
        self._joiners: set[Process] = set()
        self._forgiven = dict.fromkeys(workers, 0)
        self._deadline: float | None = None
        self._last_words = math.inf

    @property
    def is_done(self) -> bool:
        return not self._waiting

    @property
    def is_stopping(self) -> bool:
        return self._deadline is not None

    @property
    def is_whole(self) -> bool:
        """No worker can be restarted alone."""
        return self.is_told_whole or (self._reports / LOCKSTEP).exists()

    @property
    def is_paused(self) -> bool:
        return (self._reports / PAUSED).exists()

    @property
    def is_held(self) -> bool:
        """It has paused on an order."""
        return self.is_paused and (self._reports / HELD).exists()

    @property
    def has_joined(self) -> bool:
        """Each has called `join`, in some run."""
        return len(self._joiners) == len(self.workers)

    @property
    def finishers(self) -> list[Process]:
        """Those that have found that the job has its result."""
        return self._reporting(FINISHED)

    @property
    def formed(self) -> list[Process]:
        """Those whose latest run has been in a ring."""
        return self._reporting(FORMED)

    @property
    def has_succeeded(self) -> bool:
        return {worker.returncode for worker in self.finishers} == {0}

    @property
    def awaits_a_ring(self) -> bool:
        """All that still run are in their first call of `join`."""
        return {*self._waiting} <= {*self._reporting(JOINED)} - {*self.formed}

    @property
    def is_stuck(self) -> bool:
        """Each is in `join`, or in a ring that cannot go on."""
        return not self.is_done and {*self._waiting} <= {*self._reporting(STUCK)}

    @property
    def has_a_newcomer(self) -> bool:
        return not {*self._waiting} <= {*self.formed}

    @property
    def has_only_laggards(self) -> bool:
        """None of those that still run has found that the job has its result."""
        return not {*self._waiting} & {*self.finishers}

    def start(self) -> None:
        """Starts all the workers, as a new generation."""
        for report in (PAUSED, HELD, *(f"{FINISHED}{worker.name}" for worker in self.workers)):
            (self._reports / report).unlink(missing_ok=True)
        for worker in self.workers:
            self._start(worker)
        self.watch()

    def watch(self) -> None:
        """Takes charge of the workers that have been started, by whomever."""
        self._waiting = [worker for worker in self.workers if worker.starts]
        self.code, self.is_lost, self._last_words, self._fallen = 0, False, math.inf, []

    def ask_to_stop(self, grace: float, *, signals: bool = True) -> None:
        """Sends SIGTERM. Nobody is restarted after that, and whoever outlasts `grace` is killed.

        It takes no lock, so that a signal's handler may call it.
        """
        self._deadline = time.monotonic() + grace
        for worker in self.workers if signals else ():
            worker.ask_to_stop()

    def warn(self, number: int) -> None:
        """Sends a signal to the workers' processes that handle it. It takes no lock either."""
        for worker in self.workers:
            worker.warn(number)

    def abandon(self) -> None:
        """The job has lost a worker, and cannot go on without it."""
        self._lose(_LAST_WORDS_SECONDS)

    def dismiss(self, code: int) -> None:
        """Kills those that are left, since the job is over. Each has its last failure's code."""
        kill_together(left := [worker for worker in self._waiting if worker.running])
        for worker in left:
            self._retire(worker, self._failures.get(worker, code), "the job is over")

    def tend(self) -> None:
        """Acts on the runs that have ended. It waits only for those that it kills."""
        ended = [worker for worker in self._waiting if not worker.running]
        failed = [worker for worker in ended if worker.returncode]
        self._joiners.update(self._reporting(JOINED))
        if failed and not self.is_stopping and time.monotonic() < self.warned_until:
            self._deadline = self.warned_until
        is_over = self.is_stopping or self.is_paused or self.finishers
        if not is_over and any(self.is_whole or _asks_for_all(worker) for worker in failed):
            self._lose(_LAST_WORDS_SECONDS if self.is_all_of_the_job else _AWAITS_ORDERS_SECONDS)
        for worker in ended:
            if self.is_lost:
                self._note_loss(worker)
            else:
                self._restart_or_retire(worker)
        if self._waiting and time.monotonic() > (self._deadline or self._last_words):
            if self.is_stopping:
                self._say("the grace is over, so the workers are killed")
            kill_together(self._waiting)
            if self.is_lost:
                self._blame_a_script_that_was_killed()
                self._waiting.clear()

    def announce_loss(self, consequence: str) -> None:
        """Names the worker that caused it, if that was one of these."""
        if cause := self._cause():
            self._say(f"{fate(cause.name, cause.returncode or 0)}; {consequence}")

    def _lose(self, seconds: float) -> None:
        self.is_lost, self._last_words = True, min(self._last_words, time.monotonic() + seconds)

    def _note_loss(self, worker: Process) -> None:
        self._waiting.remove(worker)
        if worker.returncode:
            self._fallen.append(worker)
        if worker.returncode == LOST and self.is_all_of_the_job:
            self._lose(_WATCHDOG_SECONDS)
        if cause := self._cause():
            self.code = _as_a_shell_gives(cause.returncode or 0)

    def _blame_a_script_that_was_killed(self) -> None:
        """The others' code only says that they followed it."""
        for worker in self._reporting(FAILED):
            if worker in self._waiting and self.code == LOST:
                self._say(f"the script of {worker.name} had failed, and was slow to end")
                self.code = 1

    def _cause(self) -> Process | None:
        return min(self._fallen, key=lambda worker: by_blame(worker.returncode or 0), default=None)

    def _restart_or_retire(self, worker: Process) -> None:
        code = worker.returncode or 0
        self._failures[worker] = code
        if time.monotonic() - worker.started_at > self.forgives_after:
            self._forgiven[worker] = worker.starts - 1
        count = worker.starts - self._forgiven[worker]
        may_restart = code not in (0, BROKEN) and count <= self.restarts
        if not may_restart or self.is_stopping or self.is_paused:
            self._retire(worker, code, f"{len(self._waiting) - 1} still running")
        elif self._is_over():
            self._retire(worker, code, "the job is over")
        else:
            self._say(f"{fate(worker.name, code)}; restart {count} of {self.restarts}")
            self._start(worker)

    def _retire(self, worker: Process, code: int, consequence: str) -> None:
        self._waiting.remove(worker)
        kill_strays(self._reports, worker.name)
        if code:
            self._say(f"{fate(worker.name, code)}; {consequence}")
            self.code = self.code or _as_a_shell_gives(code)

    def _is_over(self) -> bool:
        """A restart needs a ring to come back to, or else all the workers to start a new one."""
        has_ended = any(worker.returncode in (0, BROKEN) for worker in self.workers)
        is_last = self.is_all_of_the_job and not any(worker.running for worker in self.workers)
        return self.is_told_over or bool(self.finishers) or (has_ended and is_last)

    def _start(self, worker: Process) -> None:
        kill_strays(self._reports, worker.name)
        for word in (FORMED, STUCK, FAILED):
            (self._reports / f"{word}{worker.name}").unlink(missing_ok=True)
        count = int(worker.env.get("RINGSUM_RESTART_COUNT") or 0) + worker.starts
        worker.start({"RINGSUM_RESTART_COUNT": str(count)} if count else None)
        if self.is_stopping:  # The signal came in between.
            worker.ask_to_stop()

    def _reporting(self, word: str) -> list[Process]:
        files = set(os.listdir(self._reports))
        return [worker for worker in self.workers if f"{word}{worker.name}" in files]


def by_blame(code: int) -> tuple[bool, bool]:
    """Sorts exit codes. Those that only followed another worker's failure come last."""
    return code != BROKEN, code == LOST


def fate(name: str, code: int) -> str:
    how = f"exited with code {code}" if code >= 0 else f"died ({signal.strsignal(-code)})"
    return f"{name} {how}"


def _asks_for_all(worker: Process) -> bool:
    """A replica's processes also exit so when one of them is lost."""
    return worker.returncode == LOST and "RINGSUM_REPLICA" not in worker.env


def _as_a_shell_gives(code: int) -> int:
    return code if code > 0 else 128 - code
