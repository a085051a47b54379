"""What a day is: its job, and what befalls it when. All of it follows from the seed."""

import math
import random
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import count
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from ringsum.lab import Topology

from benchmarks.goodput.rows import (
    BATCH_SECONDS,
    BITS_A_SECOND_FOR_A_VALUE,
    STEP_SECONDS,
    SpeechCost,
)
from benchmarks.goodput.spot import WARNED_SHARE, WARNING_SECONDS
from benchmarks.sites import Halls

if TYPE_CHECKING:
    from ringsum.torch import Batches

SPEECH = SpeechCost(0.45, 0.5, 0.05)
UTTERANCES_A_WORKER = 5000
"""An epoch is 80 steps. With 1,000 workers it is 17,000 hours."""
LINKS_IN_THE_LINE = 4
SILENCE_SECONDS, FREEZE_SECONDS = 10, 2
WAVE_AWAY_SECONDS = 30
SLOWER = 5, 1.8
"""Two of the sick machines take so many times as long to compute."""
ONCE = "slow_link", "partition", "kill_leader", "nan", "spike", "save", "wave"


class Blow(NamedTuple):
    at: float
    """Seconds after the first step."""
    name: str
    what: str
    """A key of `machine.SIGNALS`, "down" or "up"."""
    why: str


@dataclass(frozen=True)
class Day:
    is_real: bool
    """Speech in four micro-batches, two halls and preemptions. Or else even batches in one hall."""
    run: Mapping[str, Any] = field(default_factory=dict)
    """More arguments for `job.run`."""
    tells_cost: bool = False
    workers: int = 64
    values: int = 6_000_000
    minutes: float = 20
    """Of compute. What the job loses comes on top."""
    seed: int = 0
    has_sick: bool = False
    """Five machines are sick from the first step on, each in another way."""
    preempt_every: float = 10
    """Seconds, on average. At that rate about six machines are on their way out or in."""
    round_trip_ms: float = 2
    """Between the halls."""

    @property
    def names(self) -> list[str]:
        return [f"w{rank}" for rank in range(self.workers)]

    @property
    def steps(self) -> int:
        return round(60 * self.minutes / STEP_SECONDS)

    @property
    def micro_batches(self) -> int:
        return 4 if self.is_real else 1

    @property
    def rate(self) -> float:
        """Links shrink with the model, so that every transfer takes as long as at full size."""
        return self.values * BITS_A_SECOND_FOR_A_VALUE

    @property
    def topology(self) -> Topology:
        kind = Halls if self.is_real else Topology
        return kind(self.rate, max(4, min(16, self.workers // 4)), oversubscription=4, loss=1e-4)

    @cached_property
    def sick(self) -> list[str]:
        return self.dice("sick").sample(self.names, 5) if self.has_sick else []

    def dice(self, purpose: object) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    # ---- The data

    @cached_property
    def durations(self) -> Any:
        """Seconds of utterances: 12 on average, and up to 40."""
        count = UTTERANCES_A_WORKER * self.workers
        return np.random.default_rng(self.seed).gamma(4, 3, count).clip(0.3, 40)

    def data(self) -> "Batches":
        """Each batch is a list of its items' numbers."""
        from ringsum.torch import Batches

        if not self.is_real:
            return Batches(range(30_000_000), 1, list, num_workers=1)
        options = {"num_workers": 1, "cost": SPEECH.of if self.tells_cost else None}
        items = range(len(self.durations))
        return Batches.by_duration(items, self.durations, BATCH_SECONDS, list, **options)

    def cost(self, items: Any) -> float:
        """A batch's seconds."""
        share = SPEECH.of(len(items), self.durations[items].max()) if self.is_real else 1.0
        return float(share * STEP_SECONDS / self.micro_batches)

    # ---- What befalls it

    def at(self, event: str) -> float:
        """Those that come once are spread over the day. The wave has its last two minutes."""
        last = max(60 * self.minutes - 120, 30) if self.is_real else 60 * self.minutes - 30
        return last * (1 + ONCE.index(event)) / (len(ONCE) - (not self.is_real))

    def step_of(self, event: str) -> int:
        """For those that the script itself brings about. A step takes about 1.75 s."""
        return math.ceil(self.at(event) / 1.75)

    def blows(self) -> list[Blow]:
        """All that befalls single machines, for longer than a day takes."""
        wave, blows = self._wave(), list[Blow]()
        spans = [(each[0].name, each[0].at, each[-1].at) for each in wave]
        for troubles in sorted(self._troubles(), key=lambda each: each[0].at):
            begins, ends = troubles[0].at, troubles[-1].at
            busy = {name for name, first, last in spans if first <= ends and begins <= last}
            if free := [name for name in self.names if name not in {*busy, *self.sick}]:
                name = self.dice(begins).choice(free)
                spans.append((name, begins, ends))
                blows += [each._replace(name=name) for each in troubles]
        return sorted([*blows, *(blow for each in wave for blow in each)], key=lambda it: it.at)

    def _wave(self) -> list[list[Blow]]:
        names = self.dice("wave").sample(self.names, self.workers // 3) if self.is_real else []
        return [_taken(self.at("wave"), name, "a wave", WAVE_AWAY_SECONDS) for name in names]

    def _troubles(self) -> Iterator[list[Blow]]:
        """The blows of each. They name no machine yet."""
        dice, end, at = self.dice("troubles"), 120 * self.minutes, 0.0
        for minute in range(math.ceil(end / 60)):
            freezes = Blow(60 * minute + dice.uniform(10, 11.5), "", "freeze", "a freeze")
            yield [freezes, freezes._replace(at=freezes.at + FREEZE_SECONDS, what="thaw")]
        for turn in count():
            at = (
                at + self.preempt_every * dice.uniform(0.5, 1.5)
                if self.is_real
                else 25 + 300 * turn
            )
            if at > end:
                return
            if self.is_real and dice.random() < WARNED_SHARE:
                yield _taken(at, "", "a warned preemption", 0)
            else:  # A machine that loses its power closes no connection.
                dies = Blow(at, "", "vanish", "a death")
                later = (dies._replace(at=at + SILENCE_SECONDS, what=it) for it in ("down", "up"))
                yield [dies, *later]


def _taken(at: float, name: str, why: str, away: float) -> list[Blow]:
    times = {"warn": at, "down": at + WARNING_SECONDS, "up": at + WARNING_SECONDS + away}
    return [Blow(when, name, what, why) for what, when in times.items()]


REAL = Day(is_real=True)
DAYS = {
    "real": REAL,
    "best": replace(REAL, run={"two_rounds": True}, tells_cost=True),
    "even": Day(is_real=False),
}
