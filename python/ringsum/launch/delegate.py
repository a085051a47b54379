"""An agent's dealings with the store, on a thread, so that a store that hangs delays no signal.

However many agents there are, the store gets at most 500 small reads a second from them. In each
period about three of them, drawn at random, also read all reports and apply the rules.
"""

import json
import math
import random
import threading
import time
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from queue import SimpleQueue

from ringsum import _core
from ringsum.core.errors import SettingError
from ringsum.core.launchers import GENERATIONS, rank_in, start
from ringsum.launch import rules
from ringsum.launch.board import AGENTS_A_BUCKET, Board
from ringsum.launch.identity import Claim
from ringsum.launch.old_agents import OldAgents
from ringsum.launch.roster import ENDED, GATHERING, RUNNING, Report, Roster, Terms, host_of

_LOOKS_A_SECOND = 500
_SHORTEST_PERIOD_SECONDS = 0.2
_SURVEYS_A_PERIOD = 3
_LOOK_SECONDS = 1.0


class Delegate:
    """The agent calls `offer` often, and reads the public attributes."""

    def __init__(self, board: Board, agent: str, terms: Terms) -> None:
        self.roster: Roster | None = None
        self.heard_at = self._read_at = time.monotonic()
        """When all calls of a look last succeeded. A full etcd still answers reads."""
        self.trouble = ""
        """Why the last call of the store failed."""
        self.error: BaseException | None = None
        self._board, self._agent, self._terms = board, agent, terms
        self._offered: tuple[Report, float] | None = None
        self._old_agents, self._old_agents_silence = OldAgents(board), 0.0
        self._filed: Report | None = None
        self._first_roll: int | None = None
        self._launch = ""
        """The identity of this agent's launch. One that was ending when it came is not that."""
        self._since_roll = self._since_epoch = self._since_silence = 0.0
        self._asks_the_ring_at = self._stays_away_for = 0.0
        self._observer = cache(lambda: _core.Observer(board.url, board.job, board.secret))
        self._answers: SimpleQueue[frozenset[str]] = SimpleQueue()
        self._answer: frozenset[str] | None = None
        """Of the ring, for this look alone."""
        self._skipped: frozenset[str] = frozenset()
        self._is_ring_heard = True
        self._is_closed, self._has_news = False, threading.Event()
        threading.Thread(target=self._serve, name="delegate", daemon=True).start()

    @property
    def period(self) -> float:
        return max(_SHORTEST_PERIOD_SECONDS, self._crowd / _LOOKS_A_SECOND)

    @property
    def _crowd(self) -> int:
        return max(self._terms.hosts, len(self.roster.present) if self.roster else 0)

    def offer(self, report: Report) -> None:
        """An agent that stops offering, as when a worker cannot be killed, misses roll calls."""
        was_leaving = bool(self._offered and self._offered[0].leaves)
        self._offered = report, time.monotonic()
        if report.leaves and not was_leaving:  # Or its workers' ends could pass for a failure.
            self._has_news.set()

    def close(self) -> None:
        self._is_closed = True

    def _serve(self) -> None:
        while not self._is_closed and not (self.roster and self.roster.phase == ENDED):
            self._has_news.clear()
            try:
                is_busy = self.tick()
            except Exception as error:
                self.error = error
                return
            self._has_news.wait(self.period * (random.uniform(0, 0.2) + (0 if is_busy else 0.8)))

    def tick(self) -> bool:
        """Returns whether to look again soon."""
        try:
            is_busy, self.trouble = self._look(), ""
            self.heard_at = time.monotonic()
        except (ConnectionError, PermissionError) as error:
            # Others could not answer either, so their time starts again.
            is_busy, self.trouble, self._since_roll = False, str(error), 0.0
            # It may come back empty, and be given an older roster whose next roll is our last.
            self._filed = self._filed and self._filed._replace(roll=0)
            if isinstance(error, PermissionError) and not self.roster:
                self.error = SettingError(self.trouble)
        return is_busy

    def _look(self) -> bool:
        if not self.roster and self._awaits_old_agents():
            return False
        self._answer = None if self._answers.empty() else self._answers.get()
        if not (roster := self._read()):
            return True
        if roster.phase == ENDED or not self._offered or self._stays_away_for > 0:
            return False
        report, offered_at = self._offered
        if time.monotonic() - offered_at > self._terms.lost_after:
            return False
        is_new = self._filed is None
        self._first_roll = self._first_roll or roster.roll
        report = report._replace(first_roll=self._first_roll, roll=roster.roll)
        if report != self._filed:
            if not self._board.file(self._agent, report, roster):
                return True
            self._filed = report
        is_due = is_new or self._is_refused_by(roster) or self._answer is not None
        is_drawn = is_due or random.random() < _SURVEYS_A_PERIOD / self._crowd
        return is_drawn and self._survey(roster)

    def _awaits_old_agents(self) -> bool:
        if self._old_agents_silence > self._terms.lost_after or not self._old_agents.may_run():
            return False
        self._old_agents_silence += self._time_a_read()
        return True

    def _time_a_read(self) -> float:
        """Since the last. A longer gap was this agent's own pause, or the store's."""
        gap, self._read_at = time.monotonic() - self._read_at, time.monotonic()
        return min(gap, self.period + _LOOK_SECONDS)

    def _read(self) -> Roster | None:
        """The current roster, or None if this agent has just tried to write one."""
        known, found = self.roster, self._board.roster()
        passed = self._time_a_read()
        if found and (end := self._own_end(found)):
            found = end
        elif known and (not found or _age(found) < _age(known)):
            # The store has come back empty or old. The roll call brings the reports back.
            self._board.replace(replace(known, roll=known.roll + 1))
            return None
        elif not found or found.phase == ENDED:
            self._board.replace(self._first_after(found))
            return None
        elif found.admits(self._agent, self._terms.claim) and found.phase in (GATHERING, RUNNING):
            self._launch = found.identity
        is_same_call = known and (known.roll, known.awaited) == (found.roll, found.awaited)
        self._since_roll = self._since_roll + passed if is_same_call else 0
        is_same_epoch = known and known.epoch == found.epoch
        self._since_epoch = self._since_epoch + passed if is_same_epoch else 0
        self._stays_away_for -= passed
        if known and found is not known:
            self._note_absences(known, found)
        self._since_silence += passed
        self.roster = found
        return found

    def _note_absences(self, known: Roster, found: Roster) -> None:
        if not (silent := found.silent) <= known.silent:
            self._since_silence = 0.0
        was_dropped = self._agent in known.present and self._agent not in found.present
        if was_dropped and silent and self._agent not in silent:
            # It would take the seat of one that is back from the same cut, and has yet to say so.
            self._stays_away_for = self._terms.lost_after + self.period

    def _own_end(self, found: Roster) -> Roster | None:
        """The last roster of this agent's launch, if that has ended."""
        if not (outcome := found.end_for(self._agent, self._terms.claim, self._launch)):
            return None
        if outcome.identity == found.identity:
            if not self.roster and found.is_repeated_by(self._agent, self._terms.claim):
                raise SettingError(
                    f"--launch {found.claim.launch} has already succeeded on this host, so nothing "
                    "has been run. To run the command again, give it a new --launch"
                )
            return found
        end = replace(found, phase=ENDED, result=outcome.result, failure=outcome.failure)
        end.present = []
        end.tell(f"this launch has ended with code {outcome.code}, and another has begun")
        return end

    def _first_after(self, last: Roster | None) -> Roster:
        return Roster.first(self._terms, math.ceil(self._terms.hosts / AGENTS_A_BUCKET), last)

    def _is_refused_by(self, roster: Roster) -> bool:
        """It has this launch's name, or neither has one, so nothing says whose turn it is."""
        claim = self._terms.claim
        # A host that has rebooted repeats an ended launch, and may have to give way.
        is_a_repeat = any(it.has_run(roster.claim.command) for it in roster.earlier)
        is_open = roster.phase == RUNNING or (roster.phase == GATHERING and not is_a_repeat)
        is_a_rival = is_open and roster.claim.launch == claim.launch
        return is_a_rival and not roster.admits(self._agent, claim)

    def _survey(self, roster: Roster) -> bool:
        reports = self._board.reports(roster)
        # This host's last agent may be about to be found dead, and then this one is admitted.
        host, since = host_of(self._agent), self._first_roll or 0
        twins = [it for it in roster.present if host_of(it) == host and it != self._agent]
        is_settled = all(it in reports and reports[it].roll > since for it in twins)
        for other, report in reports.items() if is_settled and self._is_refused_by(roster) else ():
            if roster.admits(other, report.claim) and report.roll > since:
                raise SettingError(_refusal(self._terms.claim, report.claim, host_of(other)))
        ages, lost = (self._since_roll, self._since_epoch), partial(self._lost, roster)
        sight = rules.Sight(reports, *ages, self._stepping, lost, self._skipped, self.period)
        self._since_silence *= not self._answer
        sight = sight._replace(
            is_ring_heard=self._is_ring_heard,
            members=partial(self._members, roster),
            since_silence=self._since_silence,
        )
        decided = rules.decide(roster, self._terms, sight)
        return decided != roster and self._board.replace(decided)

    def _lost(self, roster: Roster) -> set[int]:
        try:
            generation, workers, names = self._observer().last_loss() or (-1, 0, [])
        except PermissionError:  # The last run had another secret.
            return set()
        ranks = map(rank_in, names if generation % GENERATIONS == roster.generation else [])
        seats = {rank * roster.size // workers for rank in ranks if rank is not None}
        return seats & {*range(len(roster.seats))}

    def _members(self, roster: Roster) -> set[str] | None:
        own = start(roster.generation, lockstep=False)
        try:
            ring = self._observer().last_ring()
        except PermissionError:  # It is of a run with another secret, and so not of this launch.
            return set()
        if not ring:
            return None
        launch, generation, hosts = ring
        is_earlier = generation % GENERATIONS < roster.generation
        # Slurm has ended the run that it has requeued.
        is_earlier |= launch == own.launch and generation < own.generation
        return set() if is_earlier else {*hosts}

    def _stepping(self) -> frozenset[str] | None:
        """The ring may be slow to answer, so its answer is for the next survey, which it starts.

        All agents together ask about twice a second.
        """
        if self._answer is None and time.monotonic() > self._asks_the_ring_at:
            self._asks_the_ring_at = math.inf
            threading.Thread(target=self._ask_the_ring, daemon=True).start()
        return self._answer

    def _ask_the_ring(self) -> None:
        members, is_heard = frozenset[str](), False
        with suppress(ConnectionError, PermissionError):
            status = json.loads(self._observer().look())
            is_heard = bool(status["ring"] and status["metrics"])
            if is_heard and not status["metrics"]["blocked"]:
                members = frozenset(member["name"] for member in status["ring"]["members"])
                skips = [step["skipped"] for step in status["metrics"]["recent"]]
                self._skipped = members.intersection(*skips) if skips else frozenset()
        self._is_ring_heard = is_heard
        self._answers.put(members)
        self._asks_the_ring_at = time.monotonic() + max(1, self._crowd / 2)
        self._has_news.set()


def _refusal(own: Claim, other: Claim, host: str) -> str:
    if own.shape != other.shape:
        return (
            f"this agent has {own.shape}, and that on {host} has {other.shape}. Give every host "
            "the same, or this job a name of its own"
        )
    return (
        f"this agent has another command than that on {host}, and may be of another launch. Give "
        "every host the same, or each launch a --launch of its own. Within that, hosts with "
        "different names may differ in their commands, if one srun starts them all or none does. "
        "A host must come back with the command that it had, unless it has rebooted and no earlier "
        "stage had this --launch"
    )


def _age(roster: Roster) -> tuple[int, int]:
    return roster.generation, roster.serial
