"""The tables that this benchmark can fill. Each row is compared with float32 on the same seeds."""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any

from ringsum.core.widths import LION_TUNING, MUON_BITS, RELATIVE_STEP_BITS

from .runs import Run

# The defaults and the learning rates were chosen on seeds below 100.
FIRST_FRESH_SEED = 101
TEXTBOOK = {"feedback": 1, "shrink": 0, "row_column_scales": False}
"""The nearest that the codec comes to a plain ring with error feedback."""
OPTIMIZER_NAMES = {
    "adamw": "AdamW",
    "muon": "Muon",
    "sgd": "SGD",
    "lion": "Lion",
    "adafactor": "Adafactor",
    "scaled": "ScaledAdam",
}
BITS = {"muon": MUON_BITS, "adafactor": RELATIVE_STEP_BITS, "scaled": RELATIVE_STEP_BITS}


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
        has_defaults = self.run.settings == _defaults(self.run.optimizer) and not self.run.carried
        return (
            self.run.method == "ringsum" and has_defaults and self.run.rate == self.reference.rate
        )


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
    if optimizer == "lion":
        return {"tuning": LION_TUNING}
    return {"bits": BITS[optimizer]} if optimizer in BITS else {}


def case(task: str, optimizer: str, rate: float, **changes: Any) -> Run:
    network = "convolutional" if optimizer == "sgd" else "transformer"
    network = "conformer" if task == "spoken" else network
    settings = _defaults(optimizer)
    return Run(task, network, optimizer=optimizer, rate=rate, settings=settings, **changes)


def tuned(task: str, optimizer: str, rate: float, warm_up: float, **changes: Any) -> Run:
    """One pass over the data, at the best rate and warm-up for float32: see the study `rates`."""
    return case(task, optimizer, rate, warm_up=warm_up, **changes)


SMALL = [
    tuned("long-speech", "adamw", 0.032, 0.6),
    tuned("long-text", "adamw", 0.08, 0.6),
    tuned("long-speech", "sgd", 1.6, 0.6),
]
WIDE = [
    tuned("long-speech", "adamw", 0.008, 0.6, width=256),
    tuned("long-text", "adamw", 0.008, 0.6, width=256),
    tuned("long-speech", "sgd", 0.8, 0.6, width=256),
]
LARGE_BATCH = [
    tuned("long-text", "adamw", 0.032, 0.6, width=128, batch=2048),
    tuned("long-text", "sgd", 2.4, 0.6, batch=2048),
]
OTHER_OPTIMIZERS = [
    tuned(*recipe, width=256, workers=32)
    for recipe in [
        ("long-speech", "lion", 0.002, 0.6),
        ("long-text", "lion", 0.001, 0.6),
        ("long-speech", "adafactor", 0.06, 0.03),
        ("long-text", "adafactor", 0.06, 0.3),
        ("long-speech", "scaled", 0.12, 0.03),
        ("long-text", "scaled", 0.12, 0.3),
        ("long-speech", "muon", 0.006, 0.03),
        ("long-text", "muon", 0.006, 0.1),
    ]
]
RECOGNIZER, LONGEST, LARGEST, SCALED_RECOGNIZER = (
    tuned("spoken", *recipe, width=width, layers=layers, steps=steps, batch=32, workers=32)
    for recipe, width, layers, steps in [
        (("adamw", 0.008, 0.4), 96, 4, 2048),
        (("adamw", 0.008, 0.1), 64, 3, 10240),
        (("adamw", 0.002, 0.4), 384, 6, 768),
        (("scaled", 0.06, 0.1), 96, 4, 2048),
    ]
)

# Several passes over less data, with a short warm-up. Only the rate was tuned.
BRIEF = [case("speech", "adamw", 0.012), case("text", "adamw", 0.018)]
BRIEF_LARGE_BATCH = case("text", "adamw", 0.018, batch=2048)
BRIEF_MUON = case("text", "muon", 0.003, width=256, workers=32)
BRIEF_LARGEST_MUON = case("text", "muon", 0.002, width=512, layers=6, steps=600, workers=32)


def rows(runs: Iterable[Run], seeds: int, label: str = "", **changes: Any) -> list[Row]:
    """One for each run, with these changes, against that run in float32."""
    fresh = tuple(range(FIRST_FRESH_SEED, FIRST_FRESH_SEED + seeds))

    def row(run: Run) -> Row:
        task = run.task.removeprefix("long-")
        name = f"{OPTIMIZER_NAMES[run.optimizer]}, {task}{label and ', '}{label}"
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


def faster(each: list[Row], factor: float) -> list[Row]:
    """At another rate than float32's best."""
    return [
        replace(
            row,
            label=f"{row.label}, {factor:g}x the rate",
            run=replace(row.run, rate=round(factor * row.run.rate, 5)),
        )
        for row in each
    ]


def at_rates(run: Run) -> list[Row]:
    [row] = rows([run], 1, f"width {run.width}, batch {run.batch}")
    row = replace(row, run=row.reference, seeds=(0,))
    return faster([row], 0.5) + faster([row], 2)


def by_name(*lists: list[Row]) -> list[Row]:
    """Keeps the rows of one optimizer and task together."""
    return sorted((row for each in lists for row in each), key=lambda r: r.label.split(", ")[:2])


SHORT_ADAMW = case("speech", "adamw", 0.012, workers=64, batch=64, steps=150)
SHORT_MUON = case("text", "muon", 0.01, workers=8, width=128, steps=60)
AT_24X = {"settings": {"compression": 24}}
AT_2_BITS = {"settings": {"bits": 2}}
INTERRUPTIONS = ("flushes", "resumes")
ABLATIONS = {"row_column_scales": False, "memory": 1, "shrink": 0, "early_steps": 0}
NO_HOLDBACK = {"settings": {"tuning": {"shrink": 0}}}
CHEAP = [replace(SMALL[0], workers=32)]
"""It shows a gap at the least cost: its seeds differ by 0.07%, and a run takes minutes."""

STUDIES = {
    "gate": Study(
        "The accuracy gate",
        by_name(
            rows(SMALL, 10, "8 workers", workers=8),
            rows(SMALL, 10),
            rows(WIDE, 5, "4x the width"),
            rows(LARGE_BATCH[:1], 6, "8x the batch"),
            rows(LARGE_BATCH[1:], 16, "8x the batch"),
            rows(LARGE_BATCH[1:], 16, "8x the batch, `bits=2`", **AT_2_BITS),
            rows(SMALL[:1], 10, "`bits=2`", **AT_2_BITS),
        ),
        gate_percent=0.3,
    ),
    "interruptions": Study(
        "Flushes, and resumes without one",
        by_name(
            *(rows(SMALL[:2], 10, f"ten {by}", interrupted_by=by) for by in INTERRUPTIONS),
            rows(SMALL[:1], 10, "ten resumes, `bits=2`", interrupted_by="resumes", **AT_2_BITS),
            *(
                rows(WIDE[:2], 6, f"4x the width, ten {by}", interrupted_by=by, workers=32)
                for by in INTERRUPTIONS
            ),
        ),
        gate_percent=0.3,
    ),
    "carry": Study(
        "The last micro-batch counts in the next step, as it could in release 366eaa30",
        by_name(
            *(rows(SMALL[:2], 10, f"of {n}", workers=8, carried=1 / n) for n in (8, 4)),
            rows(SMALL[:2], 10, "none", workers=8),
        ),
        gate_percent=0.3,
    ),
    "two-rounds": Study(
        "The late part of each step travels at 1 bit",
        by_name(
            *(rows(SMALL[:1], 5, f"{n} workers", workers=n) for n in (8, 32)),
            *(rows(SMALL[:1], 5, f"{n}, two parts", workers=n, late_share=5 / 16) for n in (8, 32)),
        ),
        gate_percent=0.3,
    ),
    "optimizers": Study(
        "Other optimizers, at the widths that they are given", rows(OTHER_OPTIMIZERS, 6)
    ),
    "24x": Study(
        "compression=24",
        by_name(
            rows(SMALL[:2], 10, **AT_24X),
            rows(WIDE[:2], 5, "4x the width", **AT_24X),
            rows(WIDE[:2], 6, "4x the width, 32 workers", workers=32, **AT_24X),
            rows(LARGE_BATCH[:1], 6, "8x the batch", **AT_24X),
        ),
        gate_percent=0.5,
    ),
    "recognizer": Study(
        "A Conformer's phone error rate",
        [
            *rows([RECOGNIZER], 16),
            *rows([RECOGNIZER], 12, "`bits=3`", settings={"bits": 3}),
            *rows([RECOGNIZER], 16, "`bits=2`", **AT_2_BITS),
            *(
                row
                for by in INTERRUPTIONS
                for row in rows([RECOGNIZER], 8, f"ten {by}", interrupted_by=by)
            ),
            *rows([RECOGNIZER], 8, "24x", **AT_24X),
            *rows([SCALED_RECOGNIZER], 8),
            *rows([LONGEST], 8, "10,240 steps"),
            *rows([LONGEST], 4, "10,240 steps, 24x", **AT_24X),
            *rows([LARGEST], 6, "768 steps"),
            *rows([LARGEST], 3, "768 steps, `bits=2`", **AT_2_BITS),
            *rows([LARGEST], 3, "768 steps, `bits=3`", settings={"bits": 3}),
            *rows([LARGEST], 3, "768 steps, 24x", **AT_24X),
        ],
        gate_percent=1.0,
    ),
    "widths": Study(
        "What more bytes gain",
        [
            *ring(CHEAP, 6, "24x", compression=24),
            *rows(CHEAP, 6, "16x"),
            *ring(CHEAP, 6, "10x", compression=10),
            *ring(CHEAP, 6, "8x", compression=8),
        ],
    ),
    "leads": Study(
        "Ways to close the gap that ringsum does not have",
        [
            *rows([CHEAP[0].in_float32()], 6, "float32, filtered", lead="filter"),
            *rows(CHEAP, 6),
            *rows(CHEAP, 6, "true second moment", lead="second moment"),
            *rows(CHEAP, 6, "no holdback", **NO_HOLDBACK),
            *rows(CHEAP, 6, "no holdback, true second moment", lead="second moment", **NO_HOLDBACK),
            *rows(CHEAP, 6, "ten resumes", interrupted_by="resumes"),
            *rows(
                CHEAP,
                6,
                "ten resumes that keep the holdback",
                interrupted_by="resumes",
                lead="filter",
                **NO_HOLDBACK,
            ),
        ],
    ),
    "muon": Study(
        "Widths for Muon",
        [
            *ring([BRIEF_MUON], 6, "2 bits", bits=2),
            *ring([BRIEF_LARGEST_MUON], 3, "2 bits", bits=2),
            *ring([BRIEF_MUON], 6, "3 bits", bits=3),
            *ring(
                [BRIEF_MUON], 6, "4 bits for its matrices, 2 for the rest", bits=2, matrix_bits=4
            ),
            *rows([BRIEF_MUON], 6, "4 bits"),
            *rows([BRIEF_LARGEST_MUON], 3, "4 bits"),
            *fewer_steps([BRIEF_MUON], 6),
        ],
    ),
    "comparison": Study(
        "Ways to sum 256 workers' gradients",
        by_name(
            ring(BRIEF, 10, "`bits=2`", bits=2),
            fewer_steps(BRIEF, 10),
            rows(BRIEF, 10, "float16", method="float16"),
            rows(BRIEF, 3, "PowerSGD", method="powersgd"),
            ring(BRIEF, 3, "`flat`, textbook feedback", bits=2, schedule="flat", tuning=TEXTBOOK),
        ),
    ),
    "diloco": Study(
        "DiLoCo at the same bytes",
        [
            *diloco(BRIEF[1], 8, 0.008, 0.25),
            *diloco(BRIEF[1], 32, 0.008, 0.25),
            *diloco(BRIEF[1], 256, 0.008, 0.25),
            *diloco(BRIEF_LARGE_BATCH, 8, 0.008, 0.25),
            *diloco(BRIEF_LARGE_BATCH, 256, 0.008, 0.25),
        ],
    ),
    "late": Study(
        "Late workers in every step",
        by_name(
            rows(BRIEF, 3, **AT_2_BITS),
            *(
                rows(BRIEF, 3, f"2% late by {cause}, {policy}", late=late, **AT_2_BITS)
                for cause in ("chance", "rare data")
                for policy in ("drop", "carry")
                for late in [{"cause": cause, "policy": policy}]
            ),
        ),
    ),
    "ablation": Study(
        "2 bits, with one setting changed",
        by_name(
            rows(BRIEF, 6, **AT_2_BITS),
            *(ring(BRIEF, 6, f"`{k}` = {v}", bits=2, tuning={k: v}) for k, v in ABLATIONS.items()),
            *(ring(BRIEF, 6, f"`feedback` = {f}", bits=2, tuning={"feedback": f}) for f in (0, 1)),
        ),
    ),
    "rates": Study(
        "Learning rates for float32",
        [
            row
            for run in (
                *SMALL,
                *WIDE,
                *LARGE_BATCH,
                *OTHER_OPTIMIZERS,
                RECOGNIZER,
                LONGEST,
                LARGEST,
                SCALED_RECOGNIZER,
            )
            for row in at_rates(run)
        ],
    ),
    "short": Study(
        "Short runs",
        [
            *rows([SHORT_ADAMW], 1),
            *ring([SHORT_ADAMW], 1, "textbook", bits=2, schedule="flat", tuning=TEXTBOOK),
            *rows([SHORT_MUON], 1),
            *ring([SHORT_MUON], 1, "2 bits", bits=2),
        ],
        # One seed, and a loss that still falls steeply, call for a wider gate.
        gate_percent=2.0,
    ),
}
