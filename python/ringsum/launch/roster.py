"""What a job's agents share through its store: one roster, and a report from each agent."""

import secrets
from dataclasses import dataclass, field
from typing import NamedTuple

from ringsum.core.errors import LOST

GATHERING, RUNNING, CLOSING, ENDED = "gathering", "running", "closing", "ended"
"""Before a generation; in it; once it has its result, and some workers still run; afterwards."""
FAILING, CHANGING, PAUSING = STOPS = "failing", "changing", "pausing"
"""The phases in which a generation is stopped: killed, or signalled so that it may save."""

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
    shape: str
    """The options and the command that all agents must share, in words."""
    names: frozenset[str] = frozenset()
    launch: str = ""


class Report(NamedTuple):
    """An agent writes it when it has changed, and to answer a roll call."""

    shape: str
    hosts: int
    address: str = ""
    """Its MASTER_ADDR:MASTER_PORT for the next generation."""
    launch: str = ""
    first_roll: int = 0
    roll: int = 0
    is_leaving: bool = False
    heeds_a_warning: bool = False
    """It leaves since a worker has quit on a warning of a time limit, which holds for all hosts."""
    has_given_up: bool = False
    """It takes no other seat: its workers have used up their restarts, or it is about to exit."""
    ticket: int = 0
    """Of the seat that the rest is about."""
    is_done: bool = False
    code: int = 0
    is_whole: bool = False
    is_lost: bool = False
    has_joined: bool = False
    """All its workers have got as far as `join`."""
    has_formed: bool = False
    is_in_a_ring: bool = False
    is_paused: bool = False
    is_held: bool = False
    has_finished: bool = False
    is_stuck: bool = False
    """For some time, its workers have only waited for a ring, though the store has answered."""
    has_a_newcomer: bool = False
    """One of those has yet to be in any ring."""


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


class Outcome(NamedTuple):
    """How a launch has ended, for its agents that hear of that late, or come after it."""

    identity: str
    launch: str
    shape: str
    code: int
    is_held: bool

    def settles(self, terms: Terms) -> bool:
        """Whether an agent that comes with these terms has nothing left to run."""
        is_its = (self.launch, self.shape) == (terms.launch, terms.shape)
        return bool(self.launch) and is_its and self.code != LOST


@dataclass
class Roster:
    """Any agent may write the next one, by compare-and-swap."""

    shape: str
    buckets: int
    """How many keys hold the reports."""
    launch: str = ""
    """What the user calls this launch."""
    identity: str = field(default_factory=lambda: secrets.token_hex(8))
    serial: int = 0
    phase: str = GATHERING
    epoch: int = 0
    """Counts changes of phase and arrivals. Agents time their waits from its last change."""
    roll: int = 1
    idle_rolls: int = 0
    """Those in a row that were called since the ring had only `stepping` members."""
    stepping: int = 0
    roll_of_the_stop: int = 0
    """The last before a generation ended with too few hosts for another."""
    present: list[str] = field(default_factory=list)
    """The agents that have missed no roll call since they last answered one."""
    draining: list[str] = field(default_factory=list)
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
    has_a_result: bool = False
    """A script has ended whose `Job` had confirmed its last checkpoint."""
    code: int = 0
    is_held: bool = False
    """It has paused on request, and not for a signal, so no scheduler should start it again."""
    earlier: list[Outcome] = field(default_factory=list)
    """The job's last launches, oldest first."""
    news: list[tuple[int, str]] = field(default_factory=list)

    @property
    def spares(self) -> list[str]:
        seated = {seat.agent for seat in self.seats}
        return [agent for agent in self.present if agent not in seated]

    @property
    def outcomes(self) -> list[Outcome]:
        """Of the launches that have ended, which may include this one."""
        own = [Outcome(self.identity, self.launch, self.shape, self.code, self.is_held)]
        return (self.earlier + own * (self.phase == ENDED))[-_OUTCOMES_KEPT:]

    def successor(self, terms: Terms, buckets: int) -> "Roster":
        """The first roster of the next launch, once this one has ended."""
        return Roster(
            terms.shape,
            buckets,
            terms.launch,
            serial=self.serial,
            roll=self.roll + 1,
            generation=self.generation,
            earlier=self.outcomes,
        )

    def is_of(self, agent: Terms | Report) -> bool:
        """Agents of other launches answer roll calls too, while they wait for this one's end."""
        return (agent.shape, agent.launch) == (self.shape, self.launch)

    def seat_of(self, agent: str) -> int | None:
        return next((at for at, seat in enumerate(self.seats) if seat.agent == agent), None)

    def tell(self, line: str) -> None:
        """Every agent prints it."""
        number = self.news[-1][0] + 1 if self.news else 1
        self.news = [*self.news, (number, line)][-_NEWS_KEPT:]


def new_agent(host: str) -> str:
    """Names one life of an agent. A host that comes back has another."""
    return f"{host}/{secrets.token_hex(3)}"


def host_of(agent: str) -> str:
    return agent.rpartition("/")[0]
