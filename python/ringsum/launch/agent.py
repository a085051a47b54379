"""One host's agent: it runs workers while the roster gives it a seat, and waits while not."""

import os
import re
import shutil
import time
from collections.abc import Sequence
from contextlib import closing
from functools import partial

from ringsum.core.errors import LOST, Error
from ringsum.core.launchers import launch_id
from ringsum.core.names import some_of
from ringsum.core.reporting import FOLLOWS_AN_ORDER, WORKER
from ringsum.launch import rules
from ringsum.launch.board import Board
from ringsum.launch.crew import STUCK_AFTER_SECONDS, Crew
from ringsum.launch.delegate import Delegate
from ringsum.launch.health import HealthCheck
from ringsum.launch.janitor import kill_strays
from ringsum.launch.meeting import MeetingPlace
from ringsum.launch.process import Output, Process, kill_together, say
from ringsum.launch.reasons import Cause, Fate
from ringsum.launch.roster import (
    CHANGING,
    CLOSING,
    ENDED,
    FAILING,
    GATHERING,
    RUNNING,
    STOPS,
    Report,
    Roster,
    Seat,
    Terms,
    host_of,
    new_agent,
)
from ringsum.launch.supervisor import Supervisor
from ringsum.launch.variables import OF_A_PLACE, Layout
from ringsum.launch.warm import WarmWorkers

_TICK_SECONDS = 0.1
_SPEAKERS = 5
_REMINDS_EVERY_SECONDS = 10.0
_IDLE_TIMES_LOST_AFTER = 30
"""A worker that its ring has evicted or skips is back long before, unless it hangs."""
_AWAITS_THE_STORE_SECONDS = 300.0
"""To tell the others that this host's workers have finished, or have paused."""


class Agent:
    def __init__(
        self,
        command: Sequence[str],
        layout: Layout,
        terms: Terms,
        *,
        board: Board,
        host: str,
        grace: float,
        supervisor: Supervisor,
        output: Output,
        health_check: str = "",
        warms_up: bool = False,
    ) -> None:
        if not shutil.which(command[0]):
            raise Error(f"cannot start `{command[0]}`: there is no such program on {host}")
        self._command, self._layout, self._terms = layout.command(command), layout, terms
        self._board, self._name, self._grace = board, new_agent(host), grace
        self._supervisor, self._output, self._say = supervisor, output, partial(say, output)
        self._meeting, self._indices = MeetingPlace(board), range(layout.workers)
        self._seat = Seat()
        self._crew: Crew | None = None
        self._has_given_up = False
        self._left_at: float | None = None
        self._leaves, self._signal = Cause.NONE, 0
        self._idle_since: dict[Process, float] = {}
        self._busy_at = self._reminded_at = time.monotonic()
        self._not_stranded_at = time.monotonic()
        self._stuck_ticks = 0
        self._changed: int | None = None
        """The last generation that this agent has seen stopped for a change of hosts."""
        self._news_of, self._last_news = "", 0
        env, check = {**os.environ, "RINGSUM_HOST": host}, ["sh", "-c", health_check]
        process = Process(supervisor, "health", check, env, output) if health_check else None
        self._check, self._warms_up = HealthCheck(process, self._say), warms_up
        self._warm: WarmWorkers | None = None

    def leave(self, number: int = 0) -> None:
        """Drains this host, for a signal or an order. A signal's handler may call it."""
        self._leave(Cause.SIGNAL if number else Cause.ORDER, number)

    def _leave(self, cause: Cause, number: int = 0) -> None:
        if self._left_at is None:
            self._left_at, self._leaves, self._signal = time.monotonic(), cause, number
            if crew := self._crew:
                crew.note_a_signal()
            self._say(f"{host_of(self._name)} leaves; workers have {self._grace:g} s to end")

    def warn(self, number: int) -> None:
        """Passes on a scheduler's warning of a time limit. A signal's handler may call it."""
        if crew := self._crew:
            crew.warn(number)

    def run(self) -> int:
        """Returns the job's code, or this host's if the job goes on without it."""
        self._find_the_store()
        with closing(Delegate(self._board, self._name, self._terms)) as delegate:
            while (code := self.tick(delegate)) is None:
                self._supervisor.wait_for_an_exit(_TICK_SECONDS)
            return code

    def tick(self, delegate: Delegate) -> int | None:
        """Returns the code to exit with, if it is time."""
        if delegate.error:
            raise delegate.error
        if roster := delegate.roster:
            if roster.admits(self._name, self._terms.claim) or roster.phase == ENDED:
                self._print_news(roster)
            if roster.phase == ENDED:
                self._stand_up()
                return roster.code
            self._follow(roster)
        self._time_a_stuck_ring(delegate)
        delegate.offer(self._report())
        self._remind(delegate, roster)
        return self._parting(delegate, roster)

    def _find_the_store(self) -> None:
        """Its name may come to resolve only after this host has started."""
        while True:
            try:
                return self._meeting.find()
            except ConnectionError as error:
                if self._left_at or time.monotonic() - self._busy_at > rules.GIVES_UP_AFTER_SECONDS:
                    raise Error(str(error)) from None
                self._say(str(error))
                time.sleep(rules.SIGNAL_SPREADS_SECONDS)

    def _follow(self, roster: Roster) -> None:
        if self._name in roster.draining:
            self.leave()
        if roster.phase == CHANGING:
            self._changed = roster.generation
        at = roster.seat_of(self._name)
        seat = Seat() if at is None else roster.seats[at]
        if seat.ticket != self._seat.ticket:
            self._stand_up()
            self._seat = seat
            if at is not None and roster.phase == RUNNING and self._left_at is None:
                self._check.stop()
                self._crew = self._muster(roster, at)
                self._crew.start()
        self._seat = seat
        if crew := self._crew:
            crew.progress.stage = max(crew.progress.stage, roster.stage)
            crew.progress.opened = max(crew.progress.opened, roster.opened or 0)
            if not crew.is_done:
                self._tend(crew, roster)
                if crew.is_done and (crew.is_lost or crew.failure):
                    self._check.doubt()
        if not self._crew or self._check.health:
            self._prepare(roster)

    def _prepare(self, roster: Roster) -> None:
        """For a place, while this host has no workers."""
        may_be_seated = roster.admits(self._name, self._terms.claim) and not self._is_out
        is_wanted = may_be_seated and roster.phase == RUNNING and not roster.is_whole
        if self._warm and not (is_wanted and self._warm.generation == roster.generation):
            self._warm.stop()
            self._warm = None
        if may_be_seated:
            self._check.tend()
        if self._warm and self._check.health:
            self._warm.stop()
            self._warm = None
            self._check.doubt()  # The script may have held what the check needs.
        elif self._warm:
            self._warm.tend(self._say)
        elif self._warms_up and is_wanted and not self._check.health:
            places = [self._layout.unplaced(n, self._supervisor.directory) for n in self._indices]
            self._warm = WarmWorkers(self._processes(roster, places), roster.generation)

    @property
    def _is_out(self) -> bool:
        return self._has_given_up or self._left_at is not None

    def _tend(self, crew: Crew, roster: Roster) -> None:
        now = self._busy_at = time.monotonic()
        crew.is_told_whole = roster.is_whole or self._layout.is_one_group
        # Or each of a crash loop's generations would have all its restarts anew.
        is_young = time.time() - roster.started_at < rules.FORGIVES_AFTER_SECONDS
        crew.restarts = self._terms.restarts - roster.failures * is_young
        crew.is_told_over = roster.phase != RUNNING
        crew.is_told_paused, crew.is_told_of_a_result = roster.has_paused, roster.has_a_result
        crew.is_told_of_a_rendezvous = roster.is_at_a_rendezvous
        is_told_to_go = self._leaves in (Cause.ORDER, Cause.SIGNAL) or self._seat.is_relieved
        if roster.phase == FAILING and self._left_at is None:
            crew.abandon()
        elif is_told_to_go or roster.phase in STOPS:
            crew.ask_to_stop(self._grace, spares_savers=not is_told_to_go)
        if self._name in roster.hurried:
            crew.dismiss(0)
        crew.tend()
        if crew.has_quit_on_a_warning:
            self._leave(Cause.WARNING)
        is_a_spare = self._seat.restart_count > roster.restart_count
        due = {it for it in crew.progress.starting if is_a_spare or it.starts > 1}
        idle = [it for it in crew.progress.in_rings | due if it.running and it.name in roster.idle]
        self._idle_since = {worker: self._idle_since.get(worker, now) for worker in idle}
        if crew.is_stopping and roster.phase == RUNNING:
            crew.dismiss(0, self._hung())  # The ring has nothing more to get from them.
        if not ((roster.phase == CLOSING or crew.is_stopping) and crew.awaits_a_ring):
            self._not_stranded_at = now
        elif now - self._not_stranded_at > self._terms.lost_after:
            crew.dismiss(0)  # No ring will form, and they have nothing to save.
        if crew.is_lost and crew.is_done:
            crew.announce_loss("this generation is over")
        is_its_own_end = not (crew.is_lost or crew.is_stopping or crew.is_paused)
        # Those that have waited in vain for another host's workers are not at fault.
        is_its_own_end &= roster.last_formed == roster.generation or not crew.has_joined
        self._has_given_up |= bool(crew.code) and is_its_own_end and roster.phase == RUNNING

    def _time_a_stuck_ring(self, delegate: Delegate) -> None:
        """In ticks, so that a pause of this host does not count. No ring forms without a store."""
        has_a_store = time.monotonic() - delegate.heard_at < self._terms.lost_after
        is_stuck = has_a_store and not delegate.trouble and self._crew and self._crew.is_stuck
        self._stuck_ticks = self._stuck_ticks + 1 if is_stuck else 0
        if not has_a_store:  # The roster may be out of date.
            self._idle_since = {}

    def _hung(self, least_seconds: float = 0) -> list[Process]:
        seconds = max(least_seconds, _IDLE_TIMES_LOST_AFTER * self._terms.lost_after)
        limit = time.monotonic() - seconds
        return [worker for worker, since in self._idle_since.items() if since < limit]

    def _processes(self, roster: Roster, places: list[dict[str, str]]) -> list[Process]:
        layout, board, folder = self._layout, self._board, self._supervisor.directory
        env = {key: value for key, value in os.environ.items() if key not in OF_A_PLACE}
        env |= layout.shared(folder, roster.size) | self._meeting.variables(roster.master)
        env |= {
            "RINGSUM_COORDINATOR": board.url,
            "RINGSUM_JOB": board.job,
            "RINGSUM_HOST": host_of(self._name),
            "RINGSUM_GENERATION": str(roster.generation),
            "GROUP_WORLD_SIZE": str(roster.size),
            "TORCHELASTIC_RUN_ID": board.job,
            "TORCHELASTIC_MAX_RESTARTS": str(self._terms.restarts),
        }
        # Generations of two Slurm jobs are not compared, so only agents know that the last is over.
        others = [it.claim.allocation for it in roster.earlier if it.opened != 0]
        if others and others[-1] != self._terms.claim.allocation:
            env["_RINGSUM_FOLLOWS"] = str(launch_id(others[-1]))
        is_first = roster.last_formed < 0 and roster.earlier and roster.earlier[-1].is_held
        if is_first or self._changed == roster.last_formed == roster.generation - 1:
            env[FOLLOWS_AN_ORDER] = "1"
        supervisor, command, output = self._supervisor, self._command, self._output
        return [Process(supervisor, own[WORKER], command, env | own, output) for own in places]

    def _muster(self, roster: Roster, at: int) -> Crew:
        seated = {
            "RINGSUM_RESTART_COUNT": str(self._seat.restart_count),
            "TORCHELASTIC_RESTART_COUNT": str(self._seat.restart_count),
            "RINGSUM_STANDS_IN": str(int(self._seat.stands_in)),
            "_RINGSUM_IS_LATECOMER": str(int(self._seat.restart_count > roster.restart_count)),
            "GROUP_RANK": str(at),
        }
        workers = self._processes(roster, [seated | self._layout.own(at, n) for n in self._indices])
        warm, self._warm = self._warm, None
        if warm and warm.generation == roster.generation:
            warm.take(workers)
        elif warm:
            warm.stop()
        crew = Crew(workers, self._supervisor.directory, self._output)
        crew.is_all_of_the_job, crew.forgives_after = False, rules.FORGIVES_AFTER_SECONDS
        crew.grace, crew.knows_the_past = self._grace, roster.opened is not None
        crew.progress.opened, crew.after = roster.opened or 0, self._terms.after
        return crew

    def _stand_up(self) -> None:
        """Others have taken the place of any workers that are left, so those must not save."""
        if crew := self._crew:
            if not crew.is_done:
                self._say("the job went on without this host, so its workers are killed")
            kill_together(crew.workers)
            kill_strays(self._supervisor.directory)
            shutil.rmtree(self._supervisor.directory / "state", ignore_errors=True)
            self._check.doubt()
        self._crew, self._idle_since = None, {}

    @property
    def _has_done_its_part(self) -> bool:
        """Such a host may go while others finish, as rank 0 does with a last export."""
        return bool(self._crew and self._crew.fate == Fate.FINISHED and not self._crew.is_stopping)

    def _report(self) -> Report:
        report = Report(
            self._terms.claim,
            self._terms.hosts,
            self._meeting.address,
            leaves=Cause.NONE if self._has_done_its_part else self._leaves,
            has_given_up=self._is_out,
            health=self._check.health,
            ticket=self._seat.ticket,
            fate=Fate.STOPPED,
        )
        if not (crew := self._crew):
            return report
        is_stuck = self._stuck_ticks * _TICK_SECONDS > STUCK_AFTER_SECONDS
        # A scheduler's signal may have come to a worker first.
        is_excused = self._leaves in (Cause.SIGNAL, Cause.WARNING)
        fate = Fate.STOPPED if is_excused and crew.fate == Fate.FAILED else crew.fate
        return report._replace(
            fate=fate,
            failure=0 if is_excused else crew.failure,
            is_whole=crew.is_whole,
            is_lost=crew.is_lost,
            has_joined=crew.has_joined,
            has_formed=bool(crew.formed),
            is_in_a_ring=crew.is_live,
            is_paused=crew.is_paused,
            pause=crew.progress.pause,
            stage=crew.progress.stage,
            opened=crew.progress.opened,
            has_finishers=bool(crew.progress.finishers),
            is_ailing=not crew.is_done and bool(crew.failure or self._hung(self._grace)),
            is_stuck=is_stuck,
            has_a_newcomer=is_stuck and crew.has_a_newcomer,
        )

    def _parting(self, delegate: Delegate, roster: Roster | None) -> int | None:
        """The code to exit with before the roster says that the job has ended, if it is time."""
        crew, now = self._crew, time.monotonic()
        if crew and not crew.is_done:
            return None
        unheard = now - max(delegate.heard_at, self._busy_at)
        is_cut_off = unheard > self._terms.lost_after + delegate.period
        if crew and is_cut_off:
            # Without the store nobody learns of the pause, and so nobody requeues the job.
            has_saved = crew.is_paused or (crew.is_whole and self._left_at is not None)
            if has_saved and crew.fate != Fate.FINISHED:
                return LOST if unheard > _AWAITS_THE_STORE_SECONDS else None
            has_waited = self._left_at or unheard > _AWAITS_THE_STORE_SECONDS
            if crew.fate == Fate.FINISHED and has_waited:
                return 0
        if self._left_at is not None:
            # If the signal has gone to all, the job is about to stop, and its code is ours.
            has_spread = now - self._left_at > rules.SIGNAL_SPREADS_SECONDS + 2 * delegate.period
            is_listed = roster and self._name in roster.present and not self._has_done_its_part
            is_free = not (is_listed or (roster and roster.phase in STOPS))
            return self._parting_code if is_cut_off or (has_spread and is_free) else None
        if unheard > rules.GIVES_UP_AFTER_SECONDS:
            raise Error(f"the store has not answered for {unheard:.0f} s: {delegate.trouble}")
        return None

    @property
    def _parting_code(self) -> int:
        return {Cause.SIGNAL: 128 + self._signal, Cause.WARNING: LOST}.get(self._leaves, 0)

    def _print_news(self, roster: Roster) -> None:
        if self._news_of != roster.identity:  # What came before this agent's time is no news.
            self._news_of = roster.identity
            self._last_news = roster.news[-1][0] - (roster.phase == ENDED) if roster.news else 0
        for number, line in roster.news:
            if number > self._last_news:
                self._last_news = number
                if self._speaks_for_all(roster) or host_of(self._name) in re.split("[ ,;]", line):
                    self._say(line)

    def _speaks_for_all(self, roster: Roster) -> bool:
        """Slurm puts all hosts' lines in one file, so in a large fleet only the first few do."""
        return self._name not in roster.present[_SPEAKERS:]

    def _remind(self, delegate: Delegate, roster: Roster | None) -> None:
        if time.monotonic() - self._reminded_at < _REMINDS_EVERY_SECONDS:
            return
        self._reminded_at = time.monotonic()
        if delegate.trouble:
            self._say(delegate.trouble)
        elif roster and not roster.admits(self._name, self._terms.claim):
            name = roster.claim.launch
            other = f"--launch {name}" if name else "a launch with no --launch"
            self._say(f"this launch of job {self._board.job} waits for the end of {other}")
        elif roster and roster.phase == GATHERING and self._speaks_for_all(roster):
            here = [*map(host_of, roster.spares)]
            missing = self._terms.names.difference(here)
            who = f"missing: {some_of(missing)}" if missing else f"here: {some_of(here)}"
            self._say(f"job {self._board.job} has {len(here)} of {self._terms.hosts} hosts; {who}")
