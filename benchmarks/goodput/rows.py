"""The jobs that are measured. All have the reference job's ratio of compute to wire."""

import random
from collections.abc import Callable, Mapping
from dataclasses import astuple, dataclass, field, replace
from functools import cache
from typing import TYPE_CHECKING, Any

import numpy as np
from ringsum.lab import Fleet, Topology

from benchmarks.goodput.spot import Spot

if TYPE_CHECKING:
    from ringsum.torch import Batches

STEP_SECONDS = 1.5
"""Of compute. A third of each batch's is its forward pass."""
BITS_A_SECOND_FOR_A_VALUE = 10e9 / 1.2e9
ITEMS = 2_000_000
UTTERANCES, BATCH_SECONDS = 200_000, 200.0


def even_data(row: "Row", seed: int) -> "Batches":
    from ringsum.torch import Batches

    return Batches(range(ITEMS), 1, list)


def even_cost(row: "Row", seed: int, items: list[int]) -> float:
    return STEP_SECONDS / row.micro_batches


def noisy_cost(row: "Row", seed: int, items: list[int]) -> float:
    """It varies by 25%, and nothing tells the job."""
    dice = random.Random(f"{seed} {items}")
    return even_cost(row, seed, items) * dice.lognormvariate(-(0.25**2) / 2, 0.25)


@cache
def durations(seed: int) -> Any:
    """Seconds of utterances: 12 on average, and up to 40."""
    return np.random.default_rng(seed).gamma(4, 3, UTTERANCES).clip(0.3, 40)


def speech(row: "Row", seed: int, **options: Any) -> "Batches":
    from ringsum.torch import Batches

    return Batches.by_duration(range(UTTERANCES), durations(seed), BATCH_SECONDS, list, **options)


def speech_of_known_cost(row: "Row", seed: int) -> "Batches":
    assert isinstance(row.cost, SpeechCost)
    return speech(row, seed, cost=row.cost.of)


@dataclass(frozen=True)
class SpeechCost:
    """A batch's time, as shares of three kinds of work in an average batch."""

    frames: float
    attention: float
    items: float

    def __call__(self, row: "Row", seed: int, items: list[int]) -> float:
        return (
            even_cost(row, seed, items) * self.of(len(items), durations(seed)[items].max()).item()
        )

    def of(self, count: Any, longest: Any, total: Any = None) -> Any:
        # An average batch is 192 s when padded, has 16 items, and its longest has 15.7 s.
        kinds = count * longest / 192, count * longest**2 / 192 / 15.7, count / 15.5
        return np.dot(astuple(self), kinds)


@dataclass(frozen=True)
class Row:
    goal: float
    workers: int
    values: int
    """The links' rate follows from it. With under 100,000 the job runs on loopback."""
    micro_batches: int = 1
    data: Callable[["Row", int], "Batches"] = even_data
    """Given the seed. Each batch is a list of its items' numbers."""
    cost: Callable[["Row", int, list[int]], float] = even_cost
    """A batch's seconds. They must follow from the seed and its items alone."""
    run: Mapping[str, Any] = field(default_factory=dict)
    """More arguments for `job.run`. A release that lacks one runs without it, and says so."""
    job: Mapping[str, Any] = field(default_factory=dict)
    """More arguments for `Job`."""
    warm_up: int = 4
    steps: int = 12
    """Those that are timed."""
    faults: Callable[[Fleet, int], None] | None = None
    """Given the seed, and called again and again from the warm-up's end until the last step. Each
    machine counts as up throughout, so it must start again whatever it ends."""

    @property
    def topology(self) -> Topology | None:
        return Topology(self.values * BITS_A_SECOND_FOR_A_VALUE) if self.values >= 1e5 else None


ONE_PASS = Row(0.96, workers=256, values=2_400_000)
FOUR_PASSES = Row(0.86, workers=64, values=4_800_000, micro_batches=4)
UNEVEN = Row(0.95, 64, 16_384, micro_batches=4, data=speech, cost=SpeechCost(0.4, 0.6, 0), steps=20)
"""Its batches' costs vary by 25%."""
NOISY = replace(UNEVEN, goal=0.9, data=even_data, cost=noisy_cost, run={"step_seconds": 1.77})
SPEECH = replace(UNEVEN, goal=0.84, workers=24, values=9_600_000, cost=SpeechCost(0.45, 0.5, 0.05))

ROWS = {
    "spot": replace(ONE_PASS, goal=0.8, workers=64, steps=40, faults=Spot(lifetime=256)),
    "one-pass": ONE_PASS,
    "four-passes": FOUR_PASSES,
    "two-rounds": replace(FOUR_PASSES, goal=0.96, run={"two_rounds": True}),
    "uneven": UNEVEN,
    "uneven-told": replace(UNEVEN, data=speech_of_known_cost),
    "uneven-by-items": replace(UNEVEN, cost=SpeechCost(0.7, 0, 0.3)),
    "uneven-constant": replace(UNEVEN, run={"batches_per_step": 250}),
    "noisy": NOISY,
    "speech": SPEECH,
    "speech-two-rounds": replace(SPEECH, goal=0.92, run={"two_rounds": True}),
}
