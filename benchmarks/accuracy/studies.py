"""The tables that this benchmark can fill. Each row is compared with float32 on the same seeds."""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any

from ringsum.widths import MUON_BITS

from .runs import Run

# The defaults and the learning rates were chosen on seeds below 100.
FIRST_FRESH_SEED = 101
TEXTBOOK = {"scale": "least-error", "feedback": 1, "row_column_scales": False}
OPTIMIZER_NAMES = {"adamw": "AdamW", "muon": "Muon", "sgd": "SGD"}


@dataclass(frozen=True)
class Row:
    label: str
    run: Run
    reference: Run
    seeds: tuple[int, ...]

    def runs(self) -> list[Run]:
        return [replace(self.run, seed=seed) for seed in self.seeds]

    def references(self) -> list[Run]:
        return [replace(self.reference, seed=seed) for seed in self.seeds]

    @property
    def is_gated(self) -> bool:
        """Whether it runs ringsum as `DataParallel` would set it up."""
        return self.run.method == "ringsum" and self.run.settings == _defaults(self.run.optimizer)


@dataclass(frozen=True)
class Study:
    title: str
    rows: list[Row]
    gate_percent: float = 0.4
    """How far above float32 the defaults may end."""

    def runs(self) -> list[Run]:
        """Each once, though rows share their references."""
        every = [run for row in self.rows for run in (*row.references(), *row.runs())]
        return [run for index, run in enumerate(every) if run not in every[:index]]


def _defaults(optimizer: str) -> dict[str, Any]:
    return {"bits": MUON_BITS} if optimizer == "muon" else {}


def case(task: str, optimizer: str, rate: float, **changes: Any) -> Run:
    network = "convolutional" if optimizer == "sgd" else "transformer"
    settings = _defaults(optimizer)
    return Run(task, network, optimizer=optimizer, rate=rate, settings=settings, **changes)


def cases(rates: Iterable[float], **changes: Any) -> list[Run]:
    """Each rate is the best for float32, on a grid with steps of 1.5 to 2."""
    kinds = [(task, name) for name in ("adamw", "muon") for task in ("speech", "text")]
    kinds.append(("speech", "sgd"))
    return [case(*kind, rate, **changes) for kind, rate in zip(kinds, rates, strict=True)]


SMALL = cases([0.012, 0.018, 0.018, 0.018, 0.4])
LARGE_BATCH = cases([0.04, 0.018, 0.027, 0.027, 0.8], batch=2048)
MEDIUM = cases([0.003, 0.002, 0.007, 0.003, 0.2], width=256, workers=32)
LARGEST = [
    case("text", optimizer, rate, width=512, layers=6, steps=600, workers=32)
    for optimizer, rate in (("adamw", 0.0008), ("muon", 0.002))
]
SMALL_ADAMW, MEDIUM_ADAMW = SMALL[:2], MEDIUM[:2]


def rows(runs: Iterable[Run], seeds: int, label: str = "", **changes: Any) -> list[Row]:
    """One for each run, with these changes, against that run in float32."""
    fresh = tuple(range(FIRST_FRESH_SEED, FIRST_FRESH_SEED + seeds))

    def row(run: Run) -> Row:
        name = f"{OPTIMIZER_NAMES[run.optimizer]}, {run.task}{label and ', '}{label}"
        return Row(name, replace(run, **changes), run.in_float32(), fresh)

    return [*map(row, runs)]


def ring(runs: Iterable[Run], seeds: int, label: str, **settings: Any) -> list[Row]:
    return rows(runs, seeds, label, settings=settings)


def fewer_steps(runs: Iterable[Run], seeds: int) -> list[Row]:
    """What a gap is worth."""
    return [
        replace(row, run=replace(row.reference, steps=row.run.steps * 9 // 10))
        for row in rows(runs, seeds, "float32, 10% fewer steps")
    ]


def diloco(run: Run, workers: int, rate: float, outer_momentum: float) -> list[Row]:
    """Every 7 steps in float16 is 14x. Its rates and momentum were tuned at the small batch."""
    settings = {"period": 7, "outer_rate": 1, "outer_momentum": outer_momentum}
    label = f"DiLoCo, {workers} workers, batch {run.batch}"
    return rows([run], 3, label, method="diloco", settings=settings, workers=workers, rate=rate)


def at_rates(run: Run) -> list[Row]:
    run = run.in_float32()
    label = f"{run.optimizer}, {run.task}, width {run.width}, batch {run.batch}, rate"
    rates = [round(run.rate * factor, 5) for factor in (0.5, 0.7, 1.4, 2)]
    return [Row(f"{label} {rate}", replace(run, rate=rate), run, (0, 1)) for rate in rates]


def by_name(*lists: list[Row]) -> list[Row]:
    """Keeps the rows of one optimizer and task together."""
    return sorted((row for each in lists for row in each), key=lambda r: r.label.split(", ")[:2])


SHORT_ADAMW = case("speech", "adamw", 0.012, workers=64, batch=64, steps=150)
SHORT_MUON = case("text", "muon", 0.01, workers=8, width=128, steps=60)
NARROW_QKV = {"tensor_bits": {"*.qkv.weight": 1}}
SMALL_TENSORS = ["*.bias", "*norm.weight", "positions", "input.weight"]
BEST_AT_25X = {
    "schedule": "direct",
    "bits": 1,
    "tensor_bits": dict.fromkeys(SMALL_TENSORS, 4) | {"output.weight": 2},
}
ABLATIONS = {"scale": "least-error", "row_column_scales": False, "turns": False}

STUDIES = {
    "gate": Study(
        "The accuracy gate",
        by_name(
            rows(SMALL, 10, "8 workers", workers=8),
            rows(SMALL, 10, "16 workers", workers=16),
            rows(SMALL, 10, "256 workers"),
            rows(LARGE_BATCH[:3], 8, "256 workers, 8x the batch"),
            rows(LARGE_BATCH[3:4], 12, "256 workers, 8x the batch"),
            rows(LARGE_BATCH[4:], 20, "256 workers, 8x the batch"),
            rows(MEDIUM, 6, "32 workers, 4x the width"),
        ),
    ),
    "size": Study(
        "The gap against the model's size",
        by_name(
            rows(SMALL[:4], 10, workers=32),
            rows(MEDIUM[:4], 6),
            rows(LARGEST, 3),
        ),
    ),
    "muon": Study(
        "Widths for Muon",
        [
            *ring([MEDIUM[3]], 6, "2 bits", matrix_bits=2),
            *ring([LARGEST[1]], 3, "2 bits", matrix_bits=2),
            *ring([MEDIUM[3]], 6, "3 bits", bits=3),
            *ring([MEDIUM[3]], 6, "4 bits for its matrices, 2 for the rest", matrix_bits=4),
            *rows([MEDIUM[3]], 6, "4 bits"),
            *rows([LARGEST[1]], 3, "4 bits"),
            *fewer_steps([MEDIUM[3]], 6),
        ],
    ),
    "comparison": Study(
        "Ways to sum 256 workers' gradients",
        by_name(
            rows(SMALL_ADAMW, 10, "the defaults"),
            fewer_steps(SMALL_ADAMW, 10),
            rows(SMALL_ADAMW, 10, "float16", method="float16"),
            rows(SMALL_ADAMW, 3, "PowerSGD", method="powersgd"),
            ring(SMALL_ADAMW, 3, "`flat`, textbook feedback", schedule="flat", tuning=TEXTBOOK),
        ),
    ),
    "diloco": Study(
        "DiLoCo at the same bytes",
        [
            *diloco(SMALL[1], 8, 0.008, 0.25),
            *diloco(SMALL[1], 32, 0.008, 0.25),
            *diloco(SMALL[1], 256, 0.008, 0.25),
            *diloco(LARGE_BATCH[1], 8, 0.008, 0.25),
            *diloco(LARGE_BATCH[1], 256, 0.008, 0.25),
        ],
    ),
    "fewer-bits": Study(
        "More compression than the defaults",
        by_name(
            ring(SMALL_ADAMW, 10, "`direct`, 2 bits", schedule="direct"),
            ring(SMALL_ADAMW, 10, "`direct`, `qkv` at 1 bit", schedule="direct", **NARROW_QKV),
            ring(MEDIUM_ADAMW, 6, "`qkv` at 1 bit", **NARROW_QKV),
            ring(LARGEST[:1], 3, "`qkv` at 1 bit", **NARROW_QKV),
            ring(SMALL_ADAMW, 10, "`direct`, 1 bit", schedule="direct", bits=1),
            ring(MEDIUM_ADAMW, 6, "`direct`, 1 bit", schedule="direct", bits=1),
            ring(LARGEST[:1], 3, "`direct`, 1 bit", schedule="direct", bits=1),
            ring(MEDIUM_ADAMW, 6, "the same, with more at the ends", **BEST_AT_25X),
            ring(LARGEST[:1], 3, "the same, with more at the ends", **BEST_AT_25X),
        ),
    ),
    "late": Study(
        "Late workers in every step",
        by_name(
            rows(SMALL_ADAMW, 3),
            *(
                rows(SMALL_ADAMW, 3, f"2% late by {cause}, {policy}", late=late)
                for cause in ("chance", "rare data")
                for policy in ("drop", "carry")
                for late in [{"cause": cause, "policy": policy}]
            ),
        ),
    ),
    "ablation": Study(
        "The defaults, with one setting changed",
        by_name(
            rows(SMALL_ADAMW, 6),
            *(ring(SMALL_ADAMW, 6, f"`{k}` = {v}", tuning={k: v}) for k, v in ABLATIONS.items()),
            *(ring(SMALL_ADAMW, 6, f"`feedback` = {f}", tuning={"feedback": f}) for f in (0, 1)),
        ),
    ),
    "rates": Study(
        "Learning rates for float32",
        [row for run in (*SMALL, *LARGE_BATCH, *MEDIUM, *LARGEST) for row in at_rates(run)],
    ),
    "short": Study(
        "Short runs",
        [
            *rows([SHORT_ADAMW], 1),
            *ring([SHORT_ADAMW], 1, "textbook", schedule="flat", tuning=TEXTBOOK),
            *rows([SHORT_MUON], 1),
            *ring([SHORT_MUON], 1, "2 bits"),
        ],
        # One seed, and a loss that still falls steeply, call for a wider gate.
        gate_percent=2.0,
    ),
}
