"""The tables that this benchmark can fill. Each row is run on every task and seed."""

from dataclasses import dataclass, replace

from .corpora import TASKS
from .runs import Run

# The defaults were chosen on seeds below 100, so these played no part in it.
FRESH_SEEDS = (101, 102, 103)
TUNING_SEEDS = (0, 1, 2)

TEXTBOOK = {"scale": "least-error", "feedback": 1, "row_column_scales": False}
LARGE = {"width": 256, "rate": 0.003}

FLOAT32 = Run("float32", method="float32")
FEWER_STEPS = replace(FLOAT32, label="float32, 10% fewer steps", steps=900)
DEFAULT = Run("the defaults")


@dataclass(frozen=True)
class Study:
    title: str
    rows: list[Run]
    """The first is what the others are compared with."""
    seeds: tuple[int, ...]
    gate_percent: float = 0.4
    """How far above the first row the defaults may end."""

    def runs(self, row: Run) -> list[Run]:
        return [replace(row, task=task, seed=seed) for seed in self.seeds for task in TASKS]


def ring(schedule: str, bits: int) -> Run:
    label = f"`{schedule}`, {bits} bit{'s' * (bits > 1)}"
    return Run(label, settings={"schedule": schedule, "bits": bits})


def textbook(schedule: str) -> Run:
    label = f"`{schedule}`, 2 bits, textbook feedback"
    return Run(label, settings={"schedule": schedule, "tuning": TEXTBOOK})


def tuned(key: str, value: object) -> Run:
    return Run(f"`{key}` = {value}", settings={"tuning": {key: value}})


def late(row: Run, cause: str, policy: str) -> Run:
    label = f"{row.label}, 2% late by {cause}, {policy}"
    return replace(row, label=label, late={"cause": cause, "policy": policy})


def at_rates(row: Run, *rates: float) -> list[Run]:
    return [replace(row, label=f"rate {rate}", rate=rate) for rate in rates]


STUDIES = {
    "comparison": Study(
        "Ways to sum 256 workers' gradients",
        [
            FLOAT32,
            DEFAULT,
            textbook("flat"),
            FEWER_STEPS,
            Run("float16", method="float16"),
            Run("PowerSGD", method="powersgd"),
            textbook("direct"),
            *(ring(schedule, bits) for schedule in ("nested", "direct") for bits in (1, 2, 4)),
        ],
        FRESH_SEEDS,
    ),
    "gate": Study("The accuracy gate", [FLOAT32, DEFAULT, ring("direct", 2)], FRESH_SEEDS),
    "late": Study(
        "Late workers in every step",
        [
            FLOAT32,
            DEFAULT,
            *(late(DEFAULT, c, p) for c in ("chance", "rare data") for p in ("drop", "carry")),
        ],
        FRESH_SEEDS,
    ),
    "large": Study(
        "Models 14 and 9 times larger",
        [replace(row, **LARGE) for row in (FLOAT32, DEFAULT, FEWER_STEPS, ring("direct", 2))],
        FRESH_SEEDS,
    ),
    "short": Study(
        "A short run at 64 workers",
        [replace(row, workers=64, steps=150) for row in (FLOAT32, DEFAULT, textbook("flat"))],
        FRESH_SEEDS[:1],
        # One seed, and a loss that still falls steeply, call for a wider gate.
        gate_percent=2.0,
    ),
    "ablation": Study(
        "The defaults, with one setting changed",
        [
            FLOAT32,
            DEFAULT,
            tuned("scale", "least-error"),
            tuned("row_column_scales", False),
            tuned("turns", False),
            *(tuned("feedback", fraction) for fraction in (0, 0.1, 0.4, 1)),
        ],
        TUNING_SEEDS,
    ),
    "rates": Study(
        "Learning rates for float32",
        at_rates(FLOAT32, FLOAT32.rate, 0.003, 0.006, 0.009, 0.018, 0.027),
        TUNING_SEEDS,
    ),
    "large-rates": Study(
        "Learning rates for float32, on the larger models",
        at_rates(replace(FLOAT32, **LARGE), 0.003, 0.002, 0.0045, 0.006, 0.009),
        TUNING_SEEDS[:2],
    ),
}
