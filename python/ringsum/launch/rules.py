"""The next roster, as a function of the last and of the agents' reports. Any agent may apply it.

A generation gives seats to some agents, and the rest are spares. While a ring goes on, a seat
that falls free goes to a spare. Otherwise the generation is stopped, and once all its workers have
ended or their agents are silent, another starts on the hosts that are left. Silence is no proof
that a ring has stopped, so silent agents keep their seats while theirs may be stepping.

A generation keeps all its seats, so that each rank is accounted for at its end.

Past a `Job`, a launch succeeds if the scripts that `--after` names have run to their end. Otherwise
all start again on the hosts that are left, as one of `--restarts`, or the launch ends.

The rules go by the `reasons` that agents state. A worker's code is only passed on, as a failure's.
"""

import copy
import math
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Set
from functools import cached_property
from typing import NamedTuple

from ringsum.core.errors import BROKEN, LOST
from ringsum.core.names import by_number, some_of
from ringsum.launch.identity import Claim
from ringsum.launch.reasons import (
    After,
    Cause,
    Fate,
    Health,
    Result,
    is_past_a_job,
    run_again,
    succeeds_without,
    unfinished,
    worst,
)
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
from ringsum.launch.silence import lacks_proof_of_an_end

FORGIVES_AFTER_SECONDS = 3600.0
"""A run that lasts so long is in no crash loop."""
GIVES_UP_AFTER_SECONDS = 1800.0
"""Of waiting for enough hosts, or for the store."""
SIGNAL_SPREADS_SECONDS = 3.0
ANSWERS_A_SECOND = 50
_FAILED = 1
_UNHEARD = Report(Claim(), 0)


class Sight(NamedTuple):
    """What one agent knows, besides the roster. It counts only time in which the store answered."""

    reports: Mapping[str, Report]
    since_roll: float
    """Since the roll was called, or the roster last counted answers to that."""
    since_epoch: float
    stepping: Callable[[], Set[str] | None]
    """The members of a ring that can go on. None while this agent does not know."""
    lost: Callable[[], Set[int]]
    """The seats that this generation's ring has blamed for its end, in lockstep."""
    skipped: Set[str] = frozenset()
    """The members that none of the ring's recent steps has counted."""
    period: float = 0.0
    is_ring_heard: bool = True
    """Whether any member has answered, so that `stepping` is the ring's own word."""
    members: Callable[[], Set[str] | None] = lambda: None
    """The hosts of a stored ring that could step without the store. None if that may not know."""
    since_silence: float = 0.0
    """Since a seat last fell silent, or the ring was last seen to step."""


def patience(terms: Terms, roster: Roster) -> float:
    """It spaces roll calls, since each answer is a write."""
    return terms.lost_after + len(roster.present) / ANSWERS_A_SECOND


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
            own = [self.reports[agent] for agent in self.present.difference(roster.waiting)]
            if own and self._is_abandoned(own) and not self._may_step_unseen:
                roster.identity = "abandoned"  # These have run nothing, so its end is not theirs.
                return self._next_launch()
            if any(report.claim == self.terms.claim for report in own):
                self._go_on(own, is_answered)
            elif (not own and not self._may_step_unseen) or self._blocks_a_whole_launch():
                return self._next_launch()
        if is_answered and self._needs_a_roll_call(has_changed=roster.epoch != epoch):
            roster.roll += 1
        return roster

    def _go_on(self, own: list[Report], is_answered: bool) -> None:
        roster = self.roster
        self.wanted = roster.resized_to or max(report.hosts for report in own)
        self.most = roster.resized_to or math.inf
        self.least = min(self.terms.min_hosts, self.wanted)
        roster.per_host = self.terms.per_host
        self._keep_statements()
        if roster.phase == GATHERING:
            self._gather(is_answered)
        elif roster.phase == RUNNING:
            self._run()
        elif is_answered and all(map(self._has_ended, roster.seats)) and not self._may_step_unseen:
            self._conclude()

    # ---- Who is there

    def _take_answers(self) -> bool:
        """Returns whether all that are present have answered. None is lost while answers come."""
        roster = self.roster
        answered = {agent for agent, report in self.reports.items() if report.roll == roster.roll}
        silent, limit = self.present - answered, self.terms.lost_after + self.sight.period
        if silent and len(silent) != roster.awaited:
            if self.sight.since_roll > 2 * self.sight.period:  # All read each new roster.
                roster.awaited = len(silent)
        elif silent and self.sight.since_roll > limit:
            roster.tell(f"{_hosts(silent)} did not answer for {limit:.0f} s")
            self.present -= silent
            roster.epoch += roster.phase in (CHANGING, PAUSING)  # The others' answers are old.
        seated = {seat.agent for seat in roster.seats}
        gone = {agent for agent, report in self.reports.items() if report.leaves} - seated
        if answered - gone - self.present:
            roster.epoch += 1
        self.present = (self.present | answered) - gone
        roster.present = sorted(self.present, key=_in_order)
        self._admit()
        return self.present <= answered

    def _admit(self) -> None:
        roster = self.roster
        roster.commands, roster.boots, roster.waiting = {**roster.commands}, {**roster.boots}, []
        for agent in filter(self.reports.__contains__, roster.present):
            if not roster.admits(agent, claim := self.reports[agent].claim):
                roster.waiting.append(agent)
            elif roster.phase in (GATHERING, RUNNING):
                roster.commands[host_of(agent)] = claim.command
                roster.boots[host_of(agent)] = claim.boot

    def _needs_a_roll_call(self, *, has_changed: bool) -> bool:
        """A ring that steps with all its workers needs none, so a healthy job writes nothing."""
        roster = self.roster
        if has_changed:
            roster.idle_rolls = 0
            return roster.phase != RUNNING or bool(roster.spares)
        if any(self.reports[agent].first_roll == roster.roll for agent in roster.waiting):
            return True  # It is refused only by a launch that is shown to be alive.
        if self.sight.since_roll < (gap := patience(self.terms, roster) / 2):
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
        if self.sight.since_roll < gap * 2 ** min(idle // 8, 6):
            return False
        roster.idle_rolls, roster.stepping = idle + 1, len(members)
        return True

    def _are_stepping(self, seats: Iterable[int]) -> bool:
        members = self.sight.stepping()
        return members is None or members >= self.roster.workers_at(seats)

    @cached_property
    def _may_step_unseen(self) -> bool:
        roster, sight = self.roster, self.sight
        seated = {seat.agent: self._report(seat) for seat in roster.seats if seat.agent}
        if not lacks_proof_of_an_end(roster, self.reports, seated, sight.members):
            return False
        return sight.since_silence <= self.terms.replace_after or sight.stepping() != set()

    def _have_any_joined(self) -> bool:
        return any(self._report(seat).has_joined for seat in self.roster.seats)

    def _is_abandoned(self, own: list[Report]) -> bool:
        """All of the last launch were killed, and these agents have come since."""
        roster, reports = self.roster, self.reports
        seated = {seat.agent for seat in roster.seats} & reports.keys()
        if not roster.size or seated & self.present:
            return False
        if roster.silent and not seated:
            return False  # The store has lost their reports, and one of these has put this back.
        last_heard = max((reports[agent].roll for agent in seated), default=roster.roll_of_the_stop)
        return all(report.first_roll >= last_heard for report in own)

    def _blocks_a_whole_launch(self) -> bool:
        """Too few hosts hold the job's name, and this agent's launch has enough to run."""
        terms, claims = self.terms, [self.reports[agent].claim for agent in self.roster.waiting]
        own = terms.claim
        alike = [it for it in claims if own.launch or it.command == own.command]
        waiting = sum(it.kind == own.kind for it in alike)
        return (
            self.roster.phase == GATHERING
            and self.sight.since_epoch > patience(terms, self.roster)
            and len(self._fit(self.present)) < self._least_hosts(terms.hosts)
            and terms.min_hosts <= waiting
        )

    def _report(self, seat: Seat) -> Report:
        """What is known of a seat's workers. Its agent may not have seen its ticket yet."""
        report = self.reports.get(seat.agent, _UNHEARD)
        is_current = report.ticket == seat.ticket
        return report if is_current else _UNHEARD._replace(leaves=report.leaves)

    def _is_silent(self, seat: Seat) -> bool:
        return bool(seat.agent) and not (seat.agent in self.present or self._report(seat).is_done)

    def _has_ended(self, seat: Seat) -> bool:
        return seat.agent not in self.present or self._report(seat).is_done

    def _fit(self, agents: Iterable[str], health: Health = Health.WELL) -> list[str]:
        barred = {*self.roster.waiting, *self.roster.draining}
        reports = ((agent, self.reports[agent]) for agent in agents if agent not in barred)
        return [a for a, r in reports if r.health == health and not (r.leaves or r.has_given_up)]

    # ---- What has been stated

    def _keep_statements(self) -> None:
        """The roster keeps them, since their agents may die or lose their seats."""
        roster = self.roster
        reports = [self._report(seat) for seat in roster.seats]
        roster.is_whole |= any(report.is_whole for report in reports)
        if any(report.has_formed for report in reports):
            roster.last_formed = roster.generation
        if roster.opened is not None:
            roster.opened = max([roster.opened, *(report.opened for report in reports)])
        if (stage := max((report.stage for report in reports), default=0)) > roster.stage:
            roster.stage = stage
            if roster.has_a_result:  # That script had ended early.
                roster.has_a_result = False
                self._enter(RUNNING)
        joining = sum(report.is_stuck and not report.is_in_a_ring for report in reports)
        roster.is_at_a_rendezvous = 2 * joining >= sum(bool(it.agent) for it in roster.seats) > 0
        roster.has_paused |= any(report.is_paused for report in reports)
        asked = {report.pause for report in reports}
        if Cause.ORDER in asked:
            roster.pause = Cause.ORDER
        elif Cause.SCRIPT in asked and not roster.pause:  # Its own handler of a signal may ask.
            roster.pause = Cause.SIGNAL if self._are_any_signalled() else Cause.SCRIPT

    def _are_any_signalled(self) -> bool:
        return any(seat.is_relieved or self._report(seat).leaves for seat in self.roster.seats)

    def _has_finishers(self, report: Report) -> bool:
        return report.has_finishers and report.stage == self.roster.stage

    # ---- Between generations

    def _next_launch(self) -> Roster:
        """This agent's launch takes over. One that had yet to start waits for its turn."""
        if self.roster.size:
            self.roster.phase, self.roster.result = ENDED, Result.INTERRUPTED
        roster = Roster.first(self.terms, self.roster.buckets, self.roster)
        roster.tell("too few agents of the last launch are left, so this is a new one")
        return roster

    def _least_hosts(self, wanted: int) -> int:
        """Hosts that come after their job's end must not run it again."""
        roster = self.roster
        ends = [it.result for it in roster.earlier if it.has_run(roster.claim.command)]
        has_succeeded = ends[-1:] == [Result.SUCCEEDED]
        least = min(self.terms.min_hosts, wanted)
        return max(least, (wanted // 2 + 1) * (has_succeeded and not roster.size))

    def _gather(self, is_answered: bool) -> None:
        fit, least = self._fit(self.roster.present), self._least_hosts(self.wanted)
        is_checking = bool(self._fit(self.roster.present, Health.UNKNOWN))
        has_waited = self.sight.since_epoch > self.terms.wait and not is_checking
        if is_answered and (len(fit) >= self.wanted or (len(fit) >= least and has_waited)):
            self._start(fit)
        elif self.sight.since_epoch > self.terms.wait + GIVES_UP_AFTER_SECONDS:
            self._fail(_FAILED, f"it needs {least} hosts, and has had only {len(fit)} for too long")

    def _start(self, fit: list[str]) -> None:
        """Hosts keep their ranks if they can, since they may have cached their data."""
        roster, size = self.roster, min(self.wanted, len(fit))
        roster.benched = [agent for agent in dict.fromkeys(roster.benched) if agent in fit]
        agents = set(fit).difference(roster.benched)
        chosen = [seat.agent if seat.agent in agents else "" for seat in roster.seats]
        spares = sorted(agents - {*chosen}, key=_in_order) + roster.benched
        chosen = [agent or (spares.pop(0) if spares else "") for agent in chosen] + spares
        chosen = [*filter(None, chosen)][:size]
        roster.seats = [Seat(agent, roster.serial + 1, roster.restart_count) for agent in chosen]
        roster.size = size
        roster.generation, roster.started_at = roster.generation + 1, time.time()
        roster.master, roster.has_a_result = self.reports[chosen[0]].address, False
        roster.stage, roster.pause, roster.idle = 0, Cause.NONE, []
        roster.has_paused = roster.is_signalled = False
        spares = self._fit(roster.spares)
        line = f"generation {roster.generation} starts on {size} of {self.wanted} hosts"
        if size < self.wanted and (missing := self.terms.names - {*map(host_of, self.present)}):
            line += f", without {some_of(missing)}"
        self._enter(RUNNING, line + (f"; spares: {_hosts(spares)}" if spares else ""))

    # ---- In a generation

    def _run(self) -> None:
        roster = self.roster
        seats = {seat: self._report(seat) for seat in roster.seats if seat.agent}
        is_live = any(r.is_in_a_ring and s.agent in self.present for s, r in seats.items())
        leaving = [seat.agent for seat, report in seats.items() if report.leaves]
        staying = [report for report in seats.values() if not report.leaves]
        failed = [report for report in staying if report.failure or report.is_lost]
        succeeded = [report for report in staying if report.fate == Fate.FINISHED]
        vacant = [at for at, seat in enumerate(roster.seats[: roster.size]) if not seat.agent]
        is_shrunken = any(at >= self.most for at in vacant)
        # Without restarts, spares are held back until the script comes to its next job.
        is_fillable = not self.terms.restarts and 0 < len(vacant) <= len(self._spares())
        is_short = any(at < self.most for at in vacant) and not is_fillable
        is_short |= any(map(self._is_silent, seats))
        is_short |= any(report.fate == Fate.STOPPED for report in staying)
        is_warned = any(report.leaves == Cause.WARNING for report in seats.values())
        # Past a `Job` nobody needs the others, which may be exporting.
        can_spare = is_live and (is_past_a_job(roster.stage) or self._has_enough())

        if any(r.fate == Fate.FINISHED and self._has_finishers(r) for r in seats.values()):
            roster.has_a_result = True
            self._enter(CLOSING)
        elif leaving and (roster.is_whole or is_warned or not can_spare):
            self._halt(CHANGING, f"{_hosts(leaving)} must leave, so all workers get SIGTERM")
        elif roster.has_paused:
            self._halt(PAUSING)
        elif any(roster.is_whole or report.is_lost for report in failed):
            self._halt(FAILING)
        elif succeeded and not is_live and (not roster.is_whole or len(succeeded) == len(seats)):
            self._halt(CLOSING)
        elif not is_live and (failed or is_short):
            self._halt(FAILING)
        elif not is_live and is_shrunken:
            self._halt(CHANGING, "the job has shrunk, so all workers start again at its new size")
        elif is_live and (phase := self._phase_of_a_resume()):
            self._halt(phase, "its ring cannot go on, and its lost workers will not be back")
        elif (is_live or is_fillable) and not roster.is_whole:
            self._refill()
        elif len(seats) < self.wanted and not succeeded and self._may_restart_to_grow():
            newcomers = _hosts(self._fit(roster.spares))
            self._halt(CHANGING, f"the job grows by {newcomers}, so all workers get SIGTERM")
        elif len(seats) > self.most and not succeeded and roster.is_whole:
            self._halt(CHANGING, "the job shrinks, so all workers get SIGTERM")

    def _halt(self, phase: str, line: str = "") -> None:
        if not self._may_step_unseen:
            self._enter(phase, line)
        elif not self.roster.is_whole:
            self._refill(may_seat=False)  # Hosts that leave may still go.

    def _has_enough(self) -> bool:
        return len(self._fit(self.roster.present)) >= self.least

    def _phase_of_a_resume(self) -> str | None:
        """A ring waits for lost members that might be going on without it. Only agents know that
        those will not be back, since they have left, or new workers have their names."""
        seats = self.roster.seats
        reports = [self._report(seat) for seat in seats if seat.agent in self.present]
        missed = [seat for seat in seats if seat.is_missed and not seat.agent]
        is_due = missed or any(report.has_a_newcomer for report in reports)
        if not (is_due and all(it.is_stuck for it in reports)) or self._may_step_unseen:
            return None
        if any(map(self._is_silent, seats)) and not self._has_enough():
            return None  # Only their return can help.
        if self.roster.failures < self.terms.restarts or any(seat.failure for seat in missed):
            return FAILING
        return CHANGING if missed else None  # An order or a warned preemption costs no restart.

    def _may_restart_to_grow(self) -> bool:
        has_settled = self.roster.is_whole and self.sight.since_epoch > self.terms.wait
        return has_settled and self.terms.restarts > 0 and bool(self._fit(self.roster.spares))

    def _spares(self) -> list[str]:
        """Those that may take a seat now, best first. Past a `Job`, that is a restart."""
        roster = self.roster
        if is_past_a_job(roster.stage) and not self.terms.restarts:
            return []
        return sorted(self._fit(roster.spares), key=lambda agent: agent in roster.benched)

    def _refill(self, *, may_seat: bool = True) -> None:
        """A silent agent keeps its seat while its workers may step, or no spare could take it."""
        roster, spares = self.roster, self._spares() if may_seat else []
        seats = roster.seats + [Seat()] * min(len(spares), self.wanted - len(roster.seats))
        for at, seat in enumerate(seats):
            seat = self._vacated(at, seat, has_a_spare=bool(spares))
            if seat.is_missed and (members := self.sight.stepping()):
                seat = seat._replace(is_missed=bool(members & self.roster.workers_at([at])))
            if spares and not seat.agent and at < self.most:
                spares.remove(spare := min(spares, key=lambda it: host_of(it) != seat.last_host))
                count = max(seat.restart_count, roster.restart_count) + 1
                seat = seat._replace(agent=spare, ticket=roster.serial + 1, restart_count=count)
                place = seat.last_host and f"takes the place of {seat.last_host}"
                roster.tell(f"{host_of(spare)} {place or 'joins the job'}")
            seats[at] = seat
        self._relieve(seats, len({*spares} - {*roster.benched}))
        self._shrink(seats)
        if seats != roster.seats:
            roster.seats, roster.idle_rolls = seats, 0

    def _vacated(self, at: int, seat: Seat, *, has_a_spare: bool) -> Seat:
        roster, report, host = self.roster, self._report(seat), host_of(seat.agent)
        is_silent = self._is_silent(seat)
        stands_in = seat.stands_in or is_silent
        free = Seat(last_host=host, stands_in=stands_in, failure=report.failure)
        if report.failure and self._has_finishers(report) and not has_a_spare:
            return seat  # A script's own error after its `Job` fails the launch.
        if (report.leaves or seat.is_relieved) and self._has_ended(seat):
            if report.leaves and not (has_a_spare or self._has_enough() or self._may_step_unseen):
                return seat  # The job may have to stop, and then this host's cause counts.
            roster.is_signalled |= is_silent
            roster.tell(f"{host} has left" if report.leaves else f"{host} has given up its place")
            # The ring makes up for a rank that was told to go, but not for rank 0's last save.
            is_excused = at > 0 and (report.leaves or at >= self.most)
            owed = 0 if is_excused else report.failure or _FAILED
            return free._replace(owed=owed, left_for=report.leaves, is_missed=not stands_in)
        if report.fate == Fate.FAILED:
            roster.tell(f"the workers of {host} have failed for good, with code {report.failure}")
            return free._replace(owed=report.failure, is_missed=not stands_in)
        if is_silent and (has_a_spare or at >= self.most) and self._is_out_of_the_ring(at):
            return free._replace(owed=_FAILED * (at < self.most))
        return seat

    def _is_out_of_the_ring(self, at: int) -> bool:
        return not self._are_stepping([at]) and (
            self.sight.is_ring_heard or not self._may_step_unseen
        )

    def _relieve(self, seats: list[Seat], spares: int) -> None:
        """Hosts with a worker that does no work give way to so many spares with no such record."""
        roster = self.roster
        if (members := self.sight.stepping()) is not None:
            workers = self.roster.workers_at(range(len(seats)))
            idle = sorted(workers - (members - self.sight.skipped))
            # A script may name its workers itself.
            roster.idle = idle if members and members <= workers else []
        ailing = [at for at, seat in enumerate(seats) if self._report(seat).is_ailing]
        # One at a time, or their leaving could stop the ring.
        is_due = not (is_past_a_job(roster.stage) or any(seat.is_relieved for seat in seats))
        for at in ailing[:1] if spares and is_due else ():
            seats[at] = seats[at]._replace(is_relieved=True)
            roster.benched = [*roster.benched, seats[at].agent]
            roster.tell(f"a worker of {host_of(seats[at].agent)} does no work, and a spare is free")

    def _shrink(self, seats: list[Seat]) -> None:
        """The last seats go. A `Job` pauses if half its workers leave at once, so fewer do."""
        taken = [at for at, seat in enumerate(seats) if seat.agent]
        if is_past_a_job(self.roster.stage) or any(seat.is_relieved for seat in seats):
            return
        wave = taken[::-1][: max(1, (len(taken) - 1) // 2)]
        for at in (at for at in wave if at >= self.most):
            seats[at] = seats[at]._replace(is_relieved=True)

    # ---- When all its workers have ended

    def _conclude(self) -> None:
        roster = self.roster
        reports = [self._report(seat) for seat in roster.seats]
        causes = {report.leaves for report in reports} - {Cause.NONE}
        is_past = is_past_a_job(roster.stage)
        if is_past and (failure := worst(it.failure for it in reports if self._has_finishers(it))):
            self._fail(failure, "a worker failed after the last checkpoint")
        elif is_past and not self._owing():
            if lost := self._unfinished():
                roster.tell(succeeds_without(self.roster.workers_at(lost)))
            self._end(Result.SUCCEEDED)
        elif roster.phase == CLOSING and not is_past and (not causes or self._has_enough()):
            codes = {seat: self._final_code(seat) for seat in roster.seats}
            hosts = some_of(host_of(s.agent) or s.last_host for s, code in codes.items() if code)
            why = f"the workers of {hosts} did not finish"
            if roster.last_formed != roster.generation and self._have_any_joined():
                ended = (s.agent for s in roster.seats if self._report(s).fate == Fate.FINISHED)
                why = f"no ring can form without {_hosts(ended)}, where the command exited with 0"
            if failure := worst(codes.values()):
                self._fail(failure, why)
            else:
                self._end(Result.SUCCEEDED)
        elif roster.phase == FAILING and causes:
            self._enter(CHANGING)  # The news of a signal has come after that of its effect.
        elif self.sight.since_epoch < SIGNAL_SPREADS_SECONDS and roster.phase != FAILING:
            pass  # Spares may yet be signalled too.
        elif roster.has_paused and self._is_held():
            self._end(Result.HELD, "it has saved and paused")
        elif Cause.WARNING in causes:
            self._end(Result.INTERRUPTED, "its workers have quit on a warning")
        elif self._awaits_health_checks():
            pass
        elif is_past:
            self._restart_past_a_job(reports, causes)
        elif self._may_start_again(reports):
            self._start_again(reports, causes)

    def _awaits_health_checks(self) -> bool:
        present = self.roster.present
        return len(self._fit(present)) < self.wanted and bool(self._fit(present, Health.UNKNOWN))

    def _unfinished(self) -> list[int]:
        seats = enumerate(self.roster.seats)
        return [at for at, seat in seats if self._report(seat).fate != Fate.FINISHED]

    def _owing(self) -> list[int]:
        """The seats without which the launch cannot succeed."""
        needed = self.roster.size if self.terms.after == After.ALL else 1
        return [at for at in self._unfinished() if at < needed]

    def _restart_past_a_job(self, reports: list[Report], causes: Set[Cause]) -> None:
        """An ended `Job` stays so under any WORLD_SIZE, so the hosts that are left will do."""
        roster, terms, fit = self.roster, self.terms, self._fit(self.roster.present)
        owing = [roster.seats[at] for at in self._owing()]
        why = f"its {unfinished(host_of(seat.agent) or seat.last_host for seat in owing)}"
        causes = {*causes, *(seat.left_for for seat in owing if not seat.agent)} - {Cause.NONE}
        failure = worst(self._report(it).failure if it.agent else it.failure for it in owing)
        self._forgive()
        may_restart = roster.failures < terms.restarts and failure != BROKEN
        if min(self._owing()) >= self.most and len(fit) >= self.least:
            roster.restart_count += 1
            roster.tell(f"{why}; all workers start again at the job's new size")
            self._start(fit)
        elif may_restart and len(fit) >= self.least:
            roster.failures += 1
            roster.restart_count += 1  # That tells the `Job` to stay finished.
            roster.benched = [*roster.benched, *(seat.agent for seat in owing)]
            roster.tell(f"{why}; restart {roster.failures} of {terms.restarts}, of all workers")
            self._start(fit)
        elif may_restart and not failure:
            self._end(Result.INTERRUPTED, why)
        elif causes:
            self._stop(causes, why)
        else:
            advice = run_again(
                has_rank_0=0 not in self._owing(), is_named=bool(roster.claim.launch)
            )
            self._fail(failure or _FAILED, f"{why}. {advice}")

    def _final_code(self, seat: Seat) -> int:
        """Workers that were killed as they waited are excused only by a ring that did the job."""
        report = self._report(seat)
        owed = 0 if report.has_formed else seat.owed
        was_stranded = report.has_joined and not report.has_formed
        has_had_a_ring = self.roster.last_formed == self.roster.generation
        is_excused = has_had_a_ring and (was_stranded or not report.leaves)
        is_cut_off = report.fate == Fate.STOPPED and not is_excused
        return _FAILED if self._is_silent(seat) or is_cut_off else report.failure or owed

    def _is_held(self) -> bool:
        """Only a pause that the agents' own signals have caused ends by itself."""
        roster = self.roster
        is_signalled = roster.pause == Cause.SIGNAL if roster.pause else roster.is_signalled
        is_signalled |= self._are_any_signalled() or roster.phase != PAUSING
        return roster.pause == Cause.ORDER or not is_signalled

    def _may_start_again(self, reports: list[Report]) -> bool:
        """Counts a failure of the generation, and ends the launch if it is one too many."""
        roster, terms, fit = self.roster, self.terms, self._fit(self.roster.present)
        code = worst(report.failure for report in reports)
        last_code = code or worst(it.failure for it in roster.seats if not it.agent) or _FAILED
        is_signalled = any(report.leaves for report in reports)
        has_failed = roster.phase == FAILING and not is_signalled
        has_lost_a_host = any(not seat.agent or self._is_silent(seat) for seat in roster.seats)
        has_had_a_ring = roster.last_formed == roster.generation
        roster.restart_count += has_had_a_ring or (has_failed and any(r.failure for r in reports))
        self._forgive()
        if has_failed and (code == BROKEN or not has_lost_a_host or not terms.restarts):
            blamed = [roster.seats[at].agent for at in sorted(self._culprits(reports))]
            why = f"it lost a worker on {_hosts(blamed)}" if blamed else "it lost a worker"
            if code == BROKEN or roster.failures >= terms.restarts:
                self._fail(last_code, f"{why}, after {roster.failures} restarts")
                return False
            roster.failures += 1
            roster.tell(f"{why}; restart {roster.failures} of {terms.restarts}, of all workers")
            twice, roster.suspects = {*blamed} & {*roster.suspects}, blamed
            if twice and len({*fit} - twice - {*roster.benched}) >= self.wanted:
                # The next host that is sick needs two tries too.
                roster.benched, roster.failures = [*roster.benched, *twice], roster.failures - 1
                roster.tell(f"{_hosts(twice)} failed twice, and spares take over")
        return roster.phase != ENDED

    def _forgive(self) -> None:
        if time.time() - self.roster.started_at > FORGIVES_AFTER_SECONDS:
            self.roster.failures, self.roster.suspects = 0, []

    def _start_again(self, reports: list[Report], causes: Set[Cause]) -> None:
        roster, least, fit = self.roster, self.least, self._fit(self.roster.present)
        if self._has_enough():
            self._start(fit)
        elif causes:
            self._stop(causes, f"{len(fit)} hosts would be left, and it needs {least}")
        elif any(report.has_given_up and report.failure for report in reports):
            failure = worst(report.failure for report in reports)
            self._fail(failure, "the workers of too many hosts have used up their restarts")
        else:
            roster.seats, roster.roll_of_the_stop = [], roster.roll
            self._enter(GATHERING, f"{len(fit)} hosts are left, and it needs {least}")

    def _culprits(self, reports: list[Report]) -> Set[int]:
        """Workers also fail when they have waited too long for one that hangs in its start."""
        failed = {at for at, report in enumerate(reports) if report.failure not in (0, LOST)}
        taken = {at for at, seat in enumerate(self.roster.seats) if seat.agent}
        absent = {at for at in taken if not reports[at].has_joined}
        if failed and not failed & absent and 0 < len(absent) <= len(reports) / 2:
            return absent
        return failed or taken & self.sight.lost()

    def _stop(self, causes: Set[Cause], why: str) -> None:
        """A requeue would put a drained host back to work."""
        self._end(Result.HELD if causes == {Cause.ORDER} else Result.INTERRUPTED, why)

    def _fail(self, failure: int, why: str) -> None:
        self.roster.failure = failure
        self._end(Result.FAILED, why)

    def _end(self, result: Result, why: str = "") -> None:
        roster = self.roster
        roster.result = result
        final = {
            Result.SUCCEEDED: "has succeeded",
            Result.FAILED: f"has failed with code {roster.failure}: {why}",
        }
        if result in final:
            lives = Counter(map(host_of, self.present.difference(roster.waiting)))
            hosts = {host for host in roster.commands if lives[host] == 1}
            roster.returned = [agent for agent in roster.spares if host_of(agent) in hosts]
        words = final.get(result, f"has stopped, and the same command resumes it: {why}")
        self._enter(ENDED, f"the job {words}")

    def _enter(self, phase: str, line: str = "") -> None:
        self.roster.phase, self.roster.epoch = phase, self.roster.epoch + 1
        if line:
            self.roster.tell(line)


def _in_order(agent: str) -> tuple[tuple[int, str], str]:
    return by_number(host_of(agent)), agent


def _hosts(agents: Iterable[str]) -> str:
    return some_of(map(host_of, agents))
