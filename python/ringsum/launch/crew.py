"""The one driver of a host's workers: who is restarted, and how they end.

If they are all of the job, it also restarts them together. Otherwise the agents agree on that.
"""

import math
import signal
import time
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path

from ringsum.core.errors import BROKEN, LOST
from ringsum.core.names import some_of
from ringsum.core.reporting import (
    CLOSED,
    FAILED,
    FINISHED,
    FORMED,
    JOINED,
    JOINING,
    LOCKSTEP,
    OPENED,
    PAUSED,
    STUCK,
)
from ringsum.launch.janitor import kill_strays
from ringsum.launch.process import Output, Process, kill_together, say
from ringsum.launch.progress import HAS_PAUSED, Progress
from ringsum.launch.reasons import After, Fate, by_blame, is_past_a_job

STUCK_AFTER_SECONDS = 20.0
"""A ring that can take its newcomers has begun to do so long before."""
_FIRST = "w0"
_LAST_WORDS_SECONDS = 3.0
"""How long the rest of a lockstep job have to name a loss, before they are killed."""
_AWAITS_ORDERS_SECONDS = 300.0
"""In a fleet a failure may be the end of a save for another host's drain, so the roster decides."""
_WATCHDOG_SECONDS = 1.5
"""One that outlives another's exit on a loss by so long is frozen or cut off."""
_OUTLASTS_A_PAUSE_SECONDS = 30.0
"""One that has not heard of its job's pause by then hangs, and has nothing left to save."""
_OUTLASTS_A_JOB_SECONDS = 60.0
"""So does one that has not heard of its job's end, and the next job cannot start without it."""
_QUITS_WITHIN_SECONDS, _QUITS_IN_LOCKSTEP_SECONDS = 10.0, 300.0
"""One that still steps so long after a warning has chosen to go on."""


class Crew:
    """Its owner calls `tend` until it `is_done`. Workers report by files in `reports`."""

    def __init__(self, workers: Sequence[Process], reports: Path, output: Output) -> None:
        self.workers = workers
        self.progress = Progress(workers, reports)
        self.knows_the_past = False
        """Whether `progress` counts all the jobs that this launch has begun, in any requeue."""
        self.grace = math.inf
        """How long a worker that is behind may go on, once a script has run to its end."""
        self.restarts = 0
        """How often a worker may be started again alone, and how often all together."""
        self.forgives_after = math.inf
        """A run of so many seconds starts its worker's count afresh."""
        self.after = After.LEADER
        self.is_all_of_the_job = True
        self.is_told_whole = self.is_told_over = False
        self.is_told_paused = self.is_told_of_a_result = self.is_told_of_a_rendezvous = False
        """What other hosts have found."""
        self.code = 0
        """Of the first worker to fail for good, as a shell would give it."""
        self.has_quit_on_a_warning = False
        self.is_lost = False
        """These workers cannot go on, and all the job's must start again."""
        self._reports, self.say = reports, partial(say, output)
        self._waiting: list[Process] = []
        self._failures: dict[Process, int] = {}
        """The exit code of each worker's last run that failed by itself."""
        self._fallen: list[Process] = []
        """Those that failed by themselves once the job was lost, earliest first."""
        self._at_fault: dict[Process, int] = {}
        """Those that have failed for good before any signal or pause, with their codes."""
        self._signalled: set[Process] = set()
        self._warned: dict[Process, bool] = {}
        """Those that have handled a warning, and whether SIGTERM would kill them as they save."""
        self._warned_at = self._warned_until = -math.inf
        """Meanwhile, a worker that fails may have saved and quit on a warning."""
        self._past_at_a_signal: set[Process] = set()
        """Their own handlers may skip the rest of the script, so code 0 proves nothing."""
        self._paused_at = self._result_at = self._left_behind_at = math.inf
        self._forgiven = dict.fromkeys(workers, 0)
        self._deadline: float | None = None
        self._last_words, self._generation = math.inf, 0

    @property
    def is_done(self) -> bool:
        return not self._waiting

    @property
    def is_stopping(self) -> bool:
        return self._deadline is not None

    @property
    def is_whole(self) -> bool:
        """No worker can be restarted alone."""
        return self.is_told_whole or self.progress.holds(LOCKSTEP)

    @property
    def is_paused(self) -> bool:
        return self.progress.holds(PAUSED)

    @property
    def fate(self) -> Fate:
        if self._waiting:
            return Fate.WORKING
        if self.failure:
            return Fate.FAILED
        if self._past_at_a_signal:
            return Fate.STOPPED
        if finishers := self.progress.finishers:
            needed = [*finishers, *filter(self.is_needed, self.workers)]
        elif self.is_stopping or self.is_paused or self.is_lost:
            return Fate.STOPPED
        else:
            needed = [*self.workers]
        return Fate.STOPPED if any(worker.returncode for worker in needed) else Fate.FINISHED

    @property
    def failure(self) -> int:
        """The code of the first to fail by itself. A `Job` makes up for those that it has lost."""
        if self.is_lost:
            return self.code
        liable = self.progress.finishers or self.workers
        return next((code for worker, code in self._at_fault.items() if worker in liable), 0)

    @property
    def has_succeeded(self) -> bool:
        return {worker.returncode for worker in self.progress.finishers} == {0}

    @property
    def has_joined(self) -> bool:
        """Each has called `join`, in some run."""
        return len(self.progress.joiners) == len(self.workers)

    @property
    def formed(self) -> set[Process]:
        """Those whose latest run has been in a ring."""
        return self._reporting(FORMED)

    @property
    def is_live(self) -> bool:
        """One runs that is past its rendezvous, or past its `Job`."""
        live = self._reporting(FINISHED) | (self.formed - self._reporting(JOINING))
        return any(worker.running for worker in live)

    @property
    def awaits_a_ring(self) -> bool:
        """All that still run are in their first call of `join`."""
        return {*self._waiting} <= self._reporting(JOINED) - self._reporting(FORMED, FINISHED)

    @property
    def is_stuck(self) -> bool:
        """Each is in `join`, or in a ring that cannot go on."""
        stuck = self._reporting(STUCK) - self._reporting(FINISHED)
        return not self.is_done and {*self._waiting} <= stuck

    @property
    def has_a_newcomer(self) -> bool:
        return not {*self._waiting} <= self.formed

    def is_needed(self, worker: Process) -> bool:
        """Whether the launch needs what its script does after a `Job`."""
        return self.after == After.ALL or worker.name == _FIRST

    def start(self) -> None:
        """Starts all the workers, as a new generation."""
        self.progress.forget_a_generation()
        for worker in self.workers:
            self._start(worker)
        self.watch()

    def watch(self) -> None:
        """Takes charge of the workers that have been started, by whomever."""
        self._waiting = [worker for worker in self.workers if worker.starts]
        self.code, self.is_lost, self._last_words, self._fallen = 0, False, math.inf, []
        self._at_fault, self._paused_at, self._result_at = {}, math.inf, math.inf

    def note_a_signal(self) -> None:
        """It may have gone to the workers too, so this is for its handler."""
        self._past_at_a_signal |= {it for it in self._reporting(FINISHED) if it.running}
        for worker in self.workers:
            worker.keep_outputs_open()

    def ask_to_stop(self, grace: float, *, spares_savers: bool = False) -> None:
        """Sends each one SIGTERM. Nobody is restarted, and whoever outlasts `grace` is killed.

        It takes no lock, so that a signal's handler may call it.
        """
        self._deadline = self._deadline or time.monotonic() + grace
        # A script that is ending after a pause may not handle SIGTERM.
        for worker in () if self.is_paused and not self.is_all_of_the_job else self.workers:
            if worker not in self._signalled and not (spares_savers and self._is_saving(worker)):
                self._signalled.add(worker)
                if worker.running and self.progress.holds(f"{FINISHED}{worker.name}"):
                    self._past_at_a_signal.add(worker)
                worker.ask_to_stop()

    def warn(self, number: int) -> None:
        """Sends a signal to the workers' processes that handle it. It takes no lock either."""
        self._warned_until = time.monotonic() + self.grace
        self._warned_at = time.time()
        for worker in self.workers:
            if worker.warn(number):
                self._warned[worker] = not worker.handles(signal.SIGTERM)

    def abandon(self) -> None:
        """The job has lost a worker, and cannot go on without it."""
        self._lose(_LAST_WORDS_SECONDS)

    def dismiss(self, code: int, among: Iterable[Process] | None = None) -> None:
        """Kills those that are left, since they have nothing to do. Each keeps its last failure."""
        chosen = {*(self.workers if among is None else among)}
        kill_together(left := [it for it in self._waiting if it.running and it in chosen])
        for worker in left:
            self._retire(worker, self._failures.get(worker, code), "the job is over")

    def tend(self) -> None:
        """Acts on the runs that have ended. It waits only for those that it kills."""
        ended = [worker for worker in self._waiting if not worker.running]
        failed = [worker for worker in ended if worker.returncode]
        self.progress.read(self._waiting)
        if not (self.is_stopping and self.is_paused) and any(map(self._heeds_a_warning, failed)):
            self.has_quit_on_a_warning = True
            self._deadline = self._deadline or self._warned_until
        is_over = self.is_stopping or self.is_paused or self.progress.finishers
        if not is_over and any(self.is_whole or _asks_for_all(worker) for worker in failed):
            self._lose(_LAST_WORDS_SECONDS if self.is_all_of_the_job else _AWAITS_ORDERS_SECONDS)
        for worker in ended:
            if self.is_lost:
                self._note_loss(worker)
            else:
                self._restart_or_retire(worker)
        if self.grace < math.inf:
            self._dismiss_laggards()
            self._kill_those_left_behind()
        if self._waiting and time.monotonic() > (self._deadline or self._last_words):
            if self.is_stopping:
                self.say("the grace is over, so the workers are killed")
            kill_together(self._waiting)
            if self.is_lost:
                self._blame_a_script_that_was_killed()
                self._waiting.clear()
        if self.is_lost and self.is_done and self.is_all_of_the_job:
            self._start_all_again()

    def announce_loss(self, consequence: str) -> None:
        """Names the worker that caused it, if that was one of these."""
        if cause := self._cause():
            self.say(f"{fate(cause.name, cause.returncode or 0)}; {consequence}")

    def _start_all_again(self) -> None:
        if self.code == BROKEN or self._generation >= self.restarts or self.is_stopping:
            return self.announce_loss("the job is over")
        self._generation += 1
        self.announce_loss(f"restart {self._generation} of {self.restarts}, of all workers")
        for worker in self.workers:
            worker.env["RINGSUM_GENERATION"] = str(self._generation)
        self.start()

    def _heeds_a_warning(self, failed: Process) -> bool:
        """Not if the warning never came to it, another signal has killed it, or it had gone on."""
        if time.monotonic() >= self._warned_until or failed in self._signalled:
            return False
        number = _as_a_shell_gives(failed.returncode or 0) - 128
        if number in (signal.SIGUSR1, signal.SIGUSR2):
            return True
        if number in signal.valid_signals() - {signal.SIGTERM}:
            return False
        # To take a quit for a crash costs little, but in lockstep it kills those that still save.
        seconds = _QUITS_IN_LOCKSTEP_SECONDS if self.is_whole else _QUITS_WITHIN_SECONDS
        has_gone_on = self.progress.stepped_at(failed) > self._warned_at + seconds
        return (failed in self._warned or self.is_whole) and not has_gone_on

    def _is_saving(self, worker: Process) -> bool:
        is_warned = time.monotonic() < self._warned_until
        return is_warned and (self.is_whole or self._warned.get(worker, False))

    def _dismiss_laggards(self) -> None:
        now = time.monotonic()
        if self.is_paused or self.is_told_paused:
            self._paused_at = min(self._paused_at, now)
        self._result_at = min(self._result_at, now) if self._has_a_result() else math.inf
        if now - self._paused_at > _OUTLASTS_A_PAUSE_SECONDS:
            spared, why = self._reporting(HAS_PAUSED, CLOSED), "has saved and paused"
        elif now - self._result_at > self.grace:
            spared, why = {*self.progress.finishers}, "has its result, and the grace is over"
        else:
            return
        if laggards := [it for it in self._waiting if it.running and it not in spared]:
            self.say(f"the job {why}, so it ends {some_of(it.name for it in laggards)}")
            self.dismiss(0, laggards)

    def _kill_those_left_behind(self) -> None:
        now, behind = time.monotonic(), [it for it in self.progress.left_behind if it.running]
        # A run that repeats a Job counts it twice, so the others must really be waiting.
        joining = [it for it in self._reporting(JOINING) - self._reporting(FINISHED) if it.running]
        do_wait = self.is_all_of_the_job and 2 * len(joining) >= len(self.workers)
        is_due = behind and (do_wait or self.is_told_of_a_rendezvous)
        self._left_behind_at = min(self._left_behind_at, now) if is_due else math.inf
        if now - self._left_behind_at > _OUTLASTS_A_JOB_SECONDS:
            self.say(f"the script's next job waits for {some_of(it.name for it in behind)}")
            kill_together(behind)

    def _has_a_result(self) -> bool:
        has_ended = any(worker.returncode == 0 for worker in self.progress.finishers)
        return has_ended or self.is_told_of_a_result

    def _lose(self, seconds: float) -> None:
        self.is_lost, self._last_words = True, min(self._last_words, time.monotonic() + seconds)

    def _note_loss(self, worker: Process) -> None:
        self._waiting.remove(worker)
        if worker.returncode:
            self._fallen.append(worker)
        if worker.returncode == LOST and self.is_all_of_the_job:
            can_any_speak = not all(it.is_frozen() for it in self._waiting)
            self._lose(_WATCHDOG_SECONDS * can_any_speak)
        if cause := self._cause():
            self.code = _as_a_shell_gives(cause.returncode or 0)

    def _blame_a_script_that_was_killed(self) -> None:
        """The others' code only says that they followed it."""
        for worker in self._reporting(FAILED):
            if worker in self._waiting and self.code == LOST:
                self.say(f"the script of {worker.name} had failed, and was slow to end")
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
        elif self._is_over_for(worker):
            self._retire(worker, code, "the job is over")
        else:
            self.say(f"{fate(worker.name, code)}; restart {count} of {self.restarts}")
            self._start(worker)

    def _retire(self, worker: Process, code: int, consequence: str) -> None:
        self._waiting.remove(worker)
        kill_strays(self._reports, worker.name)
        if code and not (self.is_stopping or self.is_paused):
            self._at_fault[worker] = _as_a_shell_gives(code)
        if code:
            self.say(f"{fate(worker.name, code)}; {consequence}")
            self.code = self.code or _as_a_shell_gives(code)

    def _is_over_for(self, failed: Process) -> bool:
        """A restart needs a ring to come back to, or else all the workers to start a new one."""
        if self.is_whole:
            return True
        # What follows a `Job`, such as rank 0's export, needs nobody else.
        was_killed = _as_a_shell_gives(self._failures[failed]) > 128
        is_owed = was_killed if failed in self.progress.finishers else self.is_needed(failed)
        if is_owed and is_past_a_job(self.progress.stage):
            return False
        has_ended = any(worker.returncode in (0, BROKEN) for worker in self.workers)
        is_last = self.is_all_of_the_job and not any(worker.running for worker in self.workers)
        return self.is_told_over or self._has_a_result() or (has_ended and is_last)

    def _start(self, worker: Process) -> None:
        kill_strays(self._reports, worker.name)
        self.progress.forget_a_run(worker)
        count = int(worker.env.get("RINGSUM_RESTART_COUNT") or 0) + worker.starts
        env = {OPENED: str(self.progress.opened) if self.knows_the_past else ""}
        if "TORCHELASTIC_MAX_RESTARTS" not in worker.env:  # A hung worker exits only for a restart.
            env["TORCHELASTIC_MAX_RESTARTS"] = str(self.restarts)
        worker.start(env | ({"RINGSUM_RESTART_COUNT": str(count)} if count else {}))
        if self.is_stopping:  # The signal came in between.
            worker.ask_to_stop()

    def _reporting(self, *words: str) -> set[Process]:
        return self.progress.reporting(*words)


def fate(name: str, code: int) -> str:
    how = f"exited with code {code}" if code >= 0 else f"died ({signal.strsignal(-code)})"
    return f"{name} {how}"


def _asks_for_all(worker: Process) -> bool:
    """A replica's processes also exit so when one of them is lost."""
    return worker.returncode == LOST and "RINGSUM_REPLICA" not in worker.env


def _as_a_shell_gives(code: int) -> int:
    return code if code > 0 else 128 - code
