"""The next roster, as a function of the last and of the agents' reports. Any agent may apply it.

A generation gives seats to some agents, and the rest are spares. While a ring goes on, a seat
that falls free goes to a spare. Otherwise the generation is stopped, and once all its workers have
ended or their agents are silent, another starts on the hosts that are left.
"""

import copy
import time
from collections.abc import Callable, Iterable, Mapping, Set
from typing import NamedTuple

from ringsum.core.errors import BROKEN, LOST
from ringsum.core.names import by_number, some_of
from ringsum.launch.crew import by_blame
from ringsum.launch.roster import (
    CHANGING,
    CLOSING,
    ENDED,
    FAILING,
    GATHERING,
    PAUSING,
    RUNNING,
    Report,
    Roster,
    Seat,
    Terms,
    host_of,
)

FORGIVES_AFTER_SECONDS = 3600.0
"""A run that lasts so long is in no crash loop."""
GIVES_UP_AFTER_SECONDS = 1800.0
"""Of waiting for enough hosts, or for the store."""
SIGNAL_SPREADS_SECONDS = 3.0
_FAILED = 1


class Sight(NamedTuple):
    """What one agent knows, besides the roster. It counts only time in which the store answered."""

    reports: Mapping[str, Report]
    since_roll: float
    since_epoch: float
    stepping: Callable[[], Set[str] | None]
    """The members of a ring that can go on. None while this agent does not know."""
    lost: Callable[[], Set[int]]
    """The seats that this generation's ring has blamed for its end, in lockstep."""


def patience(terms: Terms, roster: Roster) -> float:
    """For the answers to a roll call, each of which is a write."""
    return terms.lost_after + len(roster.present) / 50


def decide(roster: Roster, terms: Terms, sight: Sight) -> Roster:
    return _Decision(copy.copy(roster), terms, sight).take()


class _Decision:
    """It replaces the roster's lists, and changes none in place."""

    def __init__(self, roster: Roster, terms: Terms, sight: Sight) -> None:
        self.roster, self.terms, self.sight = roster, terms, sight
        self.reports = sight.reports
        self.present = set(roster.present)

    def take(self) -> Roster:
        roster, epoch = self.roster, self.roster.epoch
        is_answered = self._take_answers()
        if roster.epoch == epoch and self.present and self.present <= self.reports.keys():
            own = [report for agent in self.present if roster.is_of(report := self.reports[agent])]
            if roster.is_of(self.terms):
                self._go_on(own, is_answered)
            elif not own or self._blocks_a_whole_launch():
                return self._next_launch()
        if is_answered and self._needs_a_roll_call(has_changed=roster.epoch != epoch):
            roster.roll += 1
        return roster

    def _go_on(self, own: list[Report], is_answered: bool) -> None:
        if not own:
            return
        roster, self.wanted = self.roster, max(report.hosts for report in own)
        if self._is_abandoned(own):
            self._begin_afresh()
        elif roster.phase == GATHERING:
            self._gather(is_answered)
        elif roster.phase == RUNNING:
            self._run()
        elif is_answered and all(map(self._has_ended, roster.seats)):
            self._conclude()

    # ---- Who is there

    def _take_answers(self) -> bool:
        """Returns whether all that are present have answered the last roll call."""
        roster = self.roster
        answered = {agent for agent, report in self.reports.items() if report.roll == roster.roll}
        limit = patience(self.terms, roster)
        if self.sight.since_roll > limit and (silent := self.present - answered):
            roster.tell(f"{_hosts(silent)} did not answer for {limit:.0f} s")
            self.present -= silent
        seated = {seat.agent for seat in roster.seats}
        gone = {agent for agent, report in self.reports.items() if report.is_leaving} - seated
        if answered - gone - self.present:
            roster.epoch += 1
        self.present = (self.present | answered) - gone
        roster.present = sorted(self.present, key=_in_order)
        roster.draining = [agent for agent in roster.draining if agent in self.present]
        return self.present <= answered

    def _needs_a_roll_call(self, *, has_changed: bool) -> bool:
        """A ring that steps with all its workers needs none, so a healthy job writes nothing."""
        roster = self.roster
        if has_changed:
            roster.idle_rolls = 0
            return roster.phase != RUNNING or bool(roster.spares)
        if self.sight.since_roll < patience(self.terms, roster) / 2:
            return False
        working = [at for at, seat in enumerate(roster.seats) if not self._has_ended(seat)]
        if roster.phase != RUNNING or not working:
            return True
        if (members := self.sight.stepping()) is None:
            return False
        if self._are_stepping(working):
            roster.idle_rolls = 0
            return False
        # A worker may hang for days, and 256 hosts' answers would fill etcd in one.
        idle = roster.idle_rolls if len(members) == roster.stepping else 0
        if self.sight.since_roll < patience(self.terms, roster) / 2 * 2 ** min(idle // 8, 6):
            return False
        roster.idle_rolls, roster.stepping = idle + 1, len(members)
        return True

    def _are_stepping(self, seats: Iterable[int]) -> bool:
        members, each = self.sight.stepping(), range(self.terms.per_host)
        return members is None or members >= {
            f"w{at * len(each) + n}" for at in seats for n in each
        }

    def _is_abandoned(self, own: list[Report]) -> bool:
        """All of the last launch were killed, and these agents have come since."""
        roster, reports = self.roster, self.reports
        seated = {seat.agent for seat in roster.seats} & reports.keys()
        if not roster.size or seated & self.present:
            return False
        last_heard = max((reports[agent].roll for agent in seated), default=roster.roll_of_the_stop)
        return all(report.first_roll >= last_heard for report in own)

    def _blocks_a_whole_launch(self) -> bool:
        """Too few hosts hold the job's name, and this agent's launch has enough to run."""
        terms, reports = self.terms, [self.reports[agent] for agent in self.present]
        waiting = sum((it.shape, it.launch) == (terms.shape, terms.launch) for it in reports)
        return (
            not self.roster.is_of(terms)
            and self.roster.phase == GATHERING
            and self.sight.since_epoch > patience(terms, self.roster)
            and len(self._fit(self.present)) < self._least_hosts(terms.hosts)
            and terms.min_hosts <= waiting
        )

    def _report(self, seat: Seat) -> Report:
        """What is known of a seat's workers. Its agent may not have seen its ticket yet."""
        report = self.reports.get(seat.agent, Report("", 0))
        is_current = report.ticket == seat.ticket
        return report if is_current else Report("", 0, is_leaving=report.is_leaving)

    def _is_silent(self, seat: Seat) -> bool:
        return (
            bool(seat.agent) and seat.agent not in self.present and not self._report(seat).is_done
        )

    def _has_ended(self, seat: Seat) -> bool:
        return seat.agent not in self.present or self._report(seat).is_done

    def _fit(self, agents: Iterable[str]) -> list[str]:
        return [
            agent
            for agent in agents
            if self.roster.is_of(report := self.reports[agent])
            and not (report.is_leaving or report.has_given_up or agent in self.roster.draining)
        ]

    # ---- Between generations

    def _begin_afresh(self) -> None:
        roster = self.roster
        roster.restart_count = roster.failures = roster.size = 0
        roster.seats, roster.is_whole, roster.last_formed = [], False, -1
        self._enter(GATHERING, "no agent of the last launch is left, so this is a new one")

    def _next_launch(self) -> Roster:
        """This agent's launch takes over. One that had yet to start waits for its turn."""
        if self.roster.size:
            self.roster.phase, self.roster.code = ENDED, LOST
        roster = self.roster.successor(self.terms, self.roster.buckets)
        roster.tell("too few agents of the last launch are left, so this is a new one")
        return roster

    def _least_hosts(self, wanted: int) -> int:
        """Hosts that come after their job's end must not run it again."""
        roster = self.roster
        has_succeeded = any(it.shape == roster.shape and not it.code for it in roster.earlier[-1:])
        return max(self.terms.min_hosts, (wanted // 2 + 1) * (has_succeeded and not roster.size))

    def _gather(self, is_answered: bool) -> None:
        fit, least = self._fit(self.roster.present), self._least_hosts(self.wanted)
        has_waited = self.sight.since_epoch > self.terms.wait
        if is_answered and (len(fit) >= self.wanted or (len(fit) >= least and has_waited)):
            self._start(fit)
        elif self.sight.since_epoch > self.terms.wait + GIVES_UP_AFTER_SECONDS:
            self._end(_FAILED, f"it needs {least} hosts, and has had only {len(fit)} for too long")

    def _start(self, fit: list[str]) -> None:
        """Hosts keep their ranks if they can, since they may have cached their data."""
        roster, size = self.roster, min(self.wanted, len(fit))
        roster.benched = [agent for agent in roster.benched if agent in fit]
        agents = set(fit).difference(roster.benched)
        chosen = [seat.agent if seat.agent in agents else "" for seat in roster.seats]
        spares = sorted(agents - {*chosen}, key=_in_order) + roster.benched
        chosen = [agent or (spares.pop(0) if spares else "") for agent in chosen] + spares
        chosen = [*filter(None, chosen)][:size]
        roster.seats = [Seat(agent, roster.serial + 1, roster.restart_count) for agent in chosen]
        roster.generation, roster.size, roster.started_at = roster.generation + 1, size, time.time()
        roster.master, roster.has_a_result = self.reports[chosen[0]].address, False
        spares = self._fit(roster.spares)
        line = f"generation {roster.generation} starts on {size} of {self.wanted} hosts"
        if size < self.wanted and (missing := self.terms.names - {*map(host_of, self.present)}):
            line += f", without {some_of(missing)}"
        self._enter(RUNNING, line + (f"; spares: {_hosts(spares)}" if spares else ""))

    # ---- In a generation

    def _run(self) -> None:
        roster = self.roster
        seats = {seat: self._report(seat) for seat in roster.seats if seat.agent}
        roster.is_whole |= any(report.is_whole for report in seats.values())
        if any(report.has_formed for report in seats.values()):
            roster.last_formed = roster.generation
        is_live = any(r.is_in_a_ring and s.agent in self.present for s, r in seats.items())
        leaving = [seat.agent for seat, report in seats.items() if report.is_leaving]
        staying = {seat: report for seat, report in seats.items() if not report.is_leaving}
        failed = [report for report in staying.values() if report.code or report.is_lost]
        succeeded = [report for report in staying.values() if report.is_done and not report.code]
        is_past_its_job = all(report.has_finished for report in seats.values())
        is_short = len(seats) < roster.size or any(map(self._is_silent, seats))

        if any(map(_has_the_result, seats.values())):
            roster.has_a_result = True
            self._enter(CLOSING)
        elif leaving and is_past_its_job and is_live:
            pass  # The others may be exporting, and `_conclude` must see this seat's report.
        elif leaving and (roster.is_whole or not is_live or not self._has_enough()):
            self._enter(CHANGING, f"{_hosts(leaving)} must leave, so all workers get SIGTERM")
        elif any(report.is_paused for report in seats.values()):
            self._enter(PAUSING)
        elif any(roster.is_whole or report.is_lost for report in failed):
            self._enter(FAILING)
        elif succeeded and not is_live and (not roster.is_whole or len(succeeded) == len(seats)):
            self._enter(CLOSING)
        elif not is_live and (failed or is_short):
            self._enter(FAILING)
        elif is_live and self._needs_a_resume():
            self._enter(
                FAILING, "its ring cannot go on, though all lost workers have been replaced"
            )
        elif is_live and not roster.is_whole:
            self._refill()
        elif len(seats) < self.wanted and not succeeded and self._may_restart_to_grow():
            newcomers = _hosts(self._fit(roster.spares))
            self._enter(CHANGING, f"the job grows by {newcomers}, so all workers get SIGTERM")

    def _has_enough(self) -> bool:
        return len(self._fit(self.roster.present)) >= self.terms.min_hosts

    def _needs_a_resume(self) -> bool:
        """A ring waits for lost members that might be going on without it. Only agents know that
        those will not be back, since new workers have their names."""
        seats = self.roster.seats
        reports = [self._report(seat) for seat in seats if seat.agent in self.present]
        is_hopeless = len(reports) == len(seats) and all(report.is_stuck for report in reports)
        may_restart = self.roster.failures < self.terms.restarts
        return is_hopeless and may_restart and any(report.has_a_newcomer for report in reports)

    def _may_restart_to_grow(self) -> bool:
        has_settled = self.roster.is_whole and self.sight.since_epoch > self.terms.wait
        return has_settled and self.terms.restarts > 0 and bool(self._fit(self.roster.spares))

    def _refill(self) -> None:
        """A silent agent keeps its seat while its workers step, or no spare could take it."""
        roster = self.roster
        spares = sorted(self._fit(roster.spares), key=lambda agent: agent in roster.benched)
        seats = roster.seats + [Seat()] * min(len(spares), self.wanted - len(roster.seats))
        for at, seat in enumerate(seats):
            report, host = self._report(seat), host_of(seat.agent)
            if report.is_leaving and self._has_ended(seat):
                seat = Seat(last_host=host, stands_in=seat.stands_in or self._is_silent(seat))
                roster.tell(f"{host} has left")
            elif report.is_done and report.code:
                seat = Seat(owed=report.code, last_host=host, stands_in=seat.stands_in)
                roster.tell(f"the workers of {host} have failed for good, with code {report.code}")
            elif self._is_silent(seat) and spares and not self._are_stepping([at]):
                seat = Seat(owed=_FAILED, last_host=host, stands_in=True)
            if spares and not seat.agent:
                spares.remove(spare := min(spares, key=lambda it: host_of(it) != seat.last_host))
                count = max(seat.restart_count, roster.restart_count) + 1
                seat = seat._replace(agent=spare, ticket=roster.serial + 1, restart_count=count)
                place = (
                    f"takes the place of {seat.last_host}" if seat.last_host else "joins the job"
                )
                roster.tell(f"{host_of(spare)} {place}")
            seats[at] = seat
        if seats != roster.seats:
            roster.seats, roster.idle_rolls = seats, 0

    # ---- When all its workers have ended

    def _conclude(self) -> None:
        roster = self.roster
        reports = [self._report(seat) for seat in roster.seats]
        is_signalled = any(report.is_leaving for report in reports)
        finishers = [report.code for report in reports if _has_the_result(report)]
        # What a script does after its `Job`, such as an export, must then be done again.
        is_cut_short = any(
            report.has_finished and (self._is_silent(seat) or (report.is_leaving and report.code))
            for seat, report in zip(roster.seats, reports, strict=True)
        )
        if any(finishers) or (finishers and not is_cut_short):
            self._end(_worst(finishers), "a worker failed after the last checkpoint")
        elif roster.phase == CLOSING and not is_cut_short:
            codes = {seat: self._final_code(seat) for seat in roster.seats}
            hosts = some_of(host_of(s.agent) or s.last_host for s, code in codes.items() if code)
            self._end(_worst(codes.values()), f"the workers of {hosts} did not finish")
        elif self.sight.since_epoch < SIGNAL_SPREADS_SECONDS and roster.phase != FAILING:
            pass  # Spares may yet be signalled too.
        elif any(r.is_held for r in reports) or (roster.phase == PAUSING and not is_signalled):
            roster.is_held = True
            self._end(LOST, "it has saved and paused")
        elif any(report.heeds_a_warning for report in reports):
            self._end(LOST, "its workers have quit on a warning")
        elif is_cut_short and not self._has_enough():
            self._end(LOST, "a script was cut off after its Job, and too few hosts are left")
        else:
            self._start_again(reports, is_signalled)

    def _final_code(self, seat: Seat) -> int:
        report = self._report(seat)
        owed = 0 if report.has_formed else seat.owed
        return _FAILED if self._is_silent(seat) else report.code or owed

    def _start_again(self, reports: list[Report], is_signalled: bool) -> None:
        roster, terms, fit = self.roster, self.terms, self._fit(self.roster.present)
        code = _worst(report.code for report in reports) or _FAILED
        has_failed = roster.phase == FAILING and not is_signalled
        has_lost_a_host = any(not seat.agent or self._is_silent(seat) for seat in roster.seats)
        # A `Job` that is told of a restart expects its folder, which its first run has made.
        roster.restart_count += any(r.has_formed or (r.code and has_failed) for r in reports)
        if time.time() - roster.started_at > FORGIVES_AFTER_SECONDS:
            roster.failures, roster.suspects = 0, []
        if has_failed and (code == BROKEN or not has_lost_a_host or not terms.restarts):
            blamed = [roster.seats[at].agent for at in sorted(self._culprits(reports))]
            why = f"it lost a worker on {_hosts(blamed)}" if blamed else "it lost a worker"
            if code == BROKEN or roster.failures >= terms.restarts:
                return self._end(code, f"{why}, after {roster.failures} restarts")
            roster.failures += 1
            roster.tell(f"{why}; restart {roster.failures} of {terms.restarts}, of all workers")
            twice, roster.suspects = {*blamed} & {*roster.suspects}, blamed
            if twice and len({*fit} - twice - {*roster.benched}) >= self.wanted:
                # The next host that is sick needs two tries too.
                roster.benched, roster.failures = [*roster.benched, *twice], roster.failures - 1
                roster.tell(f"{_hosts(twice)} failed twice, and spares take over")
        if self._has_enough():
            self._start(fit)
        elif is_signalled:
            self._end(LOST, f"{len(fit)} hosts would be left, and it needs {terms.min_hosts}")
        elif any(report.has_given_up for report in reports):
            self._end(code, "the workers of too many hosts have used up their restarts")
        else:
            roster.seats, roster.roll_of_the_stop = [], roster.roll
            self._enter(GATHERING, f"{len(fit)} hosts are left, and it needs {terms.min_hosts}")
        return None

    def _culprits(self, reports: list[Report]) -> Set[int]:
        """Workers also fail when they have waited too long for one that hangs in its start."""
        failed = {at for at, report in enumerate(reports) if report.code not in (0, LOST)}
        absent = {at for at, report in enumerate(reports) if not report.has_joined}
        if failed and not failed & absent and 0 < len(absent) <= len(reports) / 2:
            return absent
        return failed or self.sight.lost()

    def _end(self, code: int, why: str) -> None:
        self.roster.code = code
        words = {0: "has succeeded", LOST: f"has stopped, and the same command resumes it: {why}"}
        self._enter(ENDED, "the job " + words.get(code, f"has failed with code {code}: {why}"))

    def _enter(self, phase: str, line: str = "") -> None:
        self.roster.phase, self.roster.epoch = phase, self.roster.epoch + 1
        if line:
            self.roster.tell(line)


def _has_the_result(report: Report) -> bool:
    """Until a script has ended, it may go on to another `Job`."""
    return report.has_finished and report.is_done and not (report.is_leaving and report.code)


def _worst(codes: Iterable[int]) -> int:
    """As the job's code, 75 says that it has paused, so a failure never has it."""
    code = min(filter(None, codes), key=by_blame, default=0)
    return _FAILED if code == LOST else code


def _in_order(agent: str) -> tuple[tuple[int, str], str]:
    return by_number(host_of(agent)), agent


def _hosts(agents: Iterable[str]) -> str:
    return some_of(map(host_of, agents))
