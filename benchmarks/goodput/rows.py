"""The jobs that are measured. All have the reference job's ratio of compute to wire."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any

from ringsum.lab import Fleet, Topology

from benchmarks.goodput.spot import Spot

if TYPE_CHECKING:
    from ringsum.torch import Batches

STEP_SECONDS = 1.5
"""Of compute. A third of each batch's is its forward pass."""
BITS_A_SECOND_FOR_A_VALUE = 10e9 / 1.2e9
ITEMS = 2_000_000


def even_data(row: "Row", seed: int) -> "Batches":
    from ringsum.torch import Batches

    return Batches(range(ITEMS), 1, list)


def even_cost(row: "Row", seed: int, items: list[int]) -> float:
    return STEP_SECONDS / row.micro_batches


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
FOUR_PASSES = Row(0.86, workers=64, values=9_600_000, micro_batches=4)

ROWS = {
    "spot": replace(ONE_PASS, goal=0.8, workers=64, steps=40, faults=Spot(lifetime=256)),
    "one-pass": ONE_PASS,
    "four-passes": FOUR_PASSES,
    "carry": replace(FOUR_PASSES, goal=0.96, run={"carry": True}),
}
