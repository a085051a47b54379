"""What a job's agents share through its store: one roster, and a report from each agent."""

import secrets
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from ringsum.launch.identity import Claim, Outcome, jobs_opened
from ringsum.launch.reasons import After, Cause, Fate, Health, Result, exit_code

GATHERING, RUNNING, CLOSING, ENDED = "gathering", "running", "closing", "ended"
"""Before a generation; in it; once it has its result, and some workers still run; afterwards."""
FAILING, CHANGING, PAUSING = STOPS = "failing", "changing", "pausing"
"""The phases in which a generation is stopped: killed, or signalled so that it may save."""

SPARE = "spare"
_NEWS_KEPT = 12
_OUTCOMES_KEPT = 32


class Terms(NamedTuple):
    """An agent's options, as the rules need them."""

    hosts: int
    min_hosts: int
    per_host: int
    restarts: int
    wait: float
    lost_after: float
    claim: Claim
    names: frozenset[str] = frozenset()
    is_requeued: bool = False
    after: After = After.ALL
    replace_after: float = 600.0
    """RINGSUM_REPLACE_AFTER, which outlasts a ring's lease."""


class Report(NamedTuple):
    """An agent writes it when it has changed, and to answer a roll call."""

    claim: Claim
    hosts: int
    address: str = ""
    """Its MASTER_ADDR:MASTER_PORT for the next generation."""
    first_roll: int = 0
    roll: int = 0
    leaves: Cause = Cause.NONE
    has_given_up: bool = False
    """It takes no other seat: its workers have used up their restarts, or it is about to exit."""
    ticket: int = 0
    """Of the seat that the rest is about."""
    fate: Fate = Fate.WORKING
    failure: int = 0
    """The code of the first worker to fail for good. Others may still run."""
    is_whole: bool = False
    is_lost: bool = False
    """They cannot go on, unless all the job's workers start again."""
    has_joined: bool = False
    """All its workers have got as far as `join`."""
    has_formed: bool = False
    is_in_a_ring: bool = False
    is_paused: bool = False
    pause: Cause = Cause.NONE
    """Who has asked for a pause, by the workers' word."""
    stage: int = 0
    opened: int = 0
    has_finishers: bool = False
    """Some have come past the `Job` that ends at that stage."""
    is_cut_short: bool = False
    """Unused. It keeps the places of the rest, so that 0.3.0's agents can read and refuse it."""
    is_ailing: bool = False
    """One has failed for good, or the ring has long gone on without it."""
    is_stuck: bool = False
    """For some time, its workers have only waited for a ring, though the store has answered."""
    has_a_newcomer: bool = False
    """One of those has yet to be in any ring."""
    health: Health = Health.WELL

    @classmethod
    def read(cls, row: list[Any]) -> "Report":
        """From JSON."""
        return cls(Claim(*row[0]), *row[1:])

    @property
    def is_done(self) -> bool:
        return self.fate != Fate.WORKING

    @property
    def ip(self) -> str:
        return self.address.rpartition(":")[0]


class Seat(NamedTuple):
    """A host's place in a generation. Its index gives the ranks."""

    agent: str = ""
    ticket: int = 0
    """Differs each time that the seat is given."""
    restart_count: int = 0
    owed: int = 0
    """The code of the host that failed here. It is the job's, unless another makes up for it."""
    last_host: str = ""
    stands_in: bool = False
    """A host that had it in this generation went silent, and its workers may live."""
    is_relieved: bool = False
    """Its workers must stop, since a spare can do better."""
    left_for: Cause = Cause.NONE
    failure: int = 0
    """Why it last fell free, as its agent stated that."""
    is_missed: bool = False
    """Its workers have left for good, and no ring has yet been seen to go on without them."""


@dataclass
class Roster:
    """Any agent may write the next one, by compare-and-swap."""

    claim: Claim
    """That of the agent that opened this launch."""
    buckets: int
    """How many keys hold the reports."""
    commands: dict[str, str] = field(default_factory=dict)
    boots: dict[str, str] = field(default_factory=dict)
    """Both of each host that has been admitted."""
    identity: str = field(default_factory=lambda: secrets.token_hex(8))
    serial: int = 0
    phase: str = GATHERING
    epoch: int = 0
    """Counts changes of phase and arrivals. Agents time their waits from its last change."""
    roll: int = 1
    awaited: int = 0
    """How many had yet to answer it, when they were last counted."""
    idle_rolls: int = 0
    """Those in a row that were called since the ring had only `stepping` members."""
    stepping: int = 0
    listed_at: float = 0.0
    """When `ringsum hosts` last called the roll."""
    roll_of_the_stop: int = 0
    """The last before a generation ended with too few hosts for another."""
    present: list[str] = field(default_factory=list)
    """The agents that have missed no roll call since they last answered one."""
    waiting: list[str] = field(default_factory=list)
    """Those of them that are of other launches."""
    returned: list[str] = field(default_factory=list)
    draining: list[str] = field(default_factory=list)
    """All that were ordered out of this launch. A stalled one learns of that when it wakes."""
    hurried: list[str] = field(default_factory=list)
    """Those of them whose workers are to be killed at once."""
    resized_to: int = 0
    """How many hosts `ringsum resize` has asked for."""
    per_host: int = 1
    idle: list[str] = field(default_factory=list)
    """The workers without which the ring goes on."""
    generation: int = -1
    size: int = 0
    """How many hosts the generation began with."""
    seats: list[Seat] = field(default_factory=list)
    master: str = ""
    started_at: float = 0.0
    is_whole: bool = False
    restart_count: int = 0
    failures: int = 0
    """Generations in a row that have failed."""
    suspects: list[str] = field(default_factory=list)
    """The agents whose workers caused the last of those."""
    benched: list[str] = field(default_factory=list)
    """Those that caused two in a row. They get a seat only if no other spare is left."""
    last_formed: int = -1
    """The last generation of this launch that had a ring."""
    opened: int | None = 0
    """How many of the script's jobs have had a ring, and so a folder. None if nobody knows."""
    stage: int = 0
    """The furthest that a script of this generation has come."""
    is_at_a_rendezvous: bool = False
    """Half its hosts' workers wait in `join`."""
    has_a_result: bool = False
    """A script has run to its end, after a `Job` that had confirmed its last checkpoint."""
    pause: Cause = Cause.NONE
    """Who has asked this generation to pause."""
    has_paused: bool = False
    """It has saved for that."""
    is_signalled: bool = False
    """Workers of it were signalled, and their agent could not say what came of that."""
    result: Result = Result.NONE
    failure: int = 0
    earlier: list[Outcome] = field(default_factory=list)
    """The job's last launches, oldest first."""
    news: list[tuple[int, str]] = field(default_factory=list)

    @classmethod
    def read(cls, fields: dict[str, Any]) -> "Roster":
        """From JSON."""
        roster = cls(**fields)
        roster.claim, roster.seats = Claim(*roster.claim), [Seat(*it) for it in roster.seats]
        roster.earlier = [Outcome(it[0], Claim(*it[1]), *it[2:]) for it in roster.earlier]
        return roster

    @classmethod
    def first(cls, terms: Terms, buckets: int, last: "Roster | None" = None) -> "Roster":
        """Opens a launch, once the last has ended. Nothing else makes an identity."""
        roster = cls(terms.claim, buckets)
        if last:
            roster.serial, roster.roll = last.serial, last.roll + 1
            roster.generation, roster.earlier = last.generation, last.outcomes
        if terms.is_requeued:
            roster.opened = jobs_opened(roster.earlier, terms.claim)
        return roster

    @property
    def code(self) -> int:
        return exit_code(self.result, self.failure)

    @property
    def spares(self) -> list[str]:
        others = {*self.waiting, *(seat.agent for seat in self.seats)}
        return [agent for agent in self.present if agent not in others]

    @property
    def outcomes(self) -> list[Outcome]:
        """Of the launches that have ended, which may include this one."""
        if self.phase != ENDED:
            return self.earlier
        commands = self.commands if {*self.commands.values()} - {self.claim.command} else {}
        end = self.result, self.failure, self.opened, self.returned
        own = Outcome(self.identity, self.claim, commands, *end)
        return [*self.earlier, own][-_OUTCOMES_KEPT:]

    def admits(self, agent: str, claim: Claim) -> bool:
        """Agents of other launches answer roll calls too, while they wait for this one's end."""
        host = host_of(agent)
        if claim.kind != self.claim.kind:
            return False
        if host in self.commands:
            # A shell begins again after a reboot, so it is at the first stage that had this name.
            is_first = claim.launch and not any(it.closes(claim) for it in self.earlier)
            has_rebooted = claim.boot != self.boots[host] and claim.srun == self.claim.srun
            return claim.command == self.commands[host] or bool(is_first and has_rebooted)
        if claim.command == self.claim.command or claim.command in self.commands.values():
            return True
        may_be_late = any(it.may_lack(host, claim) for it in self.earlier)
        return bool(claim.launch) and claim.srun == self.claim.srun and not may_be_late

    def end_for(self, agent: str, claim: Claim, identity: str) -> Outcome | None:
        """That of an agent's launch, if it has ended. `identity` is of the one that it entered."""
        outcomes = self.outcomes
        for it in reversed(outcomes):
            is_named = it.closes(claim) and it.has_run(claim.command)
            if is_named or it.identity == identity or agent in it.returned:
                return it
        is_in_use = self.phase != ENDED and claim.kind == self.claim.kind
        namesakes = [it for it in outcomes if it.closes(claim) and not is_in_use]
        return next((it for it in namesakes[-1:] if it.may_lack(host_of(agent), claim)), None)

    def is_repeated_by(self, agent: str, claim: Claim) -> bool:
        """Whether this launch has succeeded with that host, which now gives it again."""
        host = host_of(agent)
        was_there = agent not in self.present and host in map(host_of, self.present)
        has_succeeded = bool(claim.launch) and self.result == Result.SUCCEEDED
        return has_succeeded and was_there and self.boots.get(host) == claim.boot

    def seat_of(self, agent: str) -> int | None:
        return next((at for at, seat in enumerate(self.seats) if seat.agent == agent), None)

    @property
    def silent(self) -> set[str]:
        """The agents that have a seat, and are not present."""
        return {seat.agent for seat in self.seats} - {"", *self.present}

    def standing(self, agent: str, report: Report | None) -> tuple[str, str]:
        """Of a host without a seat: a word, and what may follow its name."""
        if agent in self.draining or (report and report.leaves):
            return "leaves", ""
        if report and report.has_given_up:
            return "failed", ", and takes no place until its agent is restarted"
        if report and report.health:
            return "unfit", f": {Health(report.health).value}"
        if agent in self.benched:
            return "failed", ", and takes a place only if no spare is left"
        return SPARE, ""

    def workers_at(self, seats: Iterable[int]) -> set[str]:
        return {f"w{at * self.per_host + n}" for at in seats for n in range(self.per_host)}

    def tell(self, line: str) -> None:
        """Every agent prints it."""
        number = self.news[-1][0] + 1 if self.news else 1
        self.news = [*self.news, (number, line)][-_NEWS_KEPT:]


def new_agent(host: str) -> str:
    """Names one life of an agent. A host that comes back has another."""
    return f"{host}/{secrets.token_hex(3)}"


def host_of(agent: str) -> str:
    return agent.rpartition("/")[0]
