"""One training run: its description, how to carry it out, and the file that keeps results."""

import json
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from . import corpora, model
from .baselines import Float16, Float32, PowerSgd
from .late import LateWorkers
from .members import Members
from .training import Summer, train

# What PowerSGD must match: the default settings' compression on a large model.
POWERSGD_COMPRESSION = 15


@dataclass(frozen=True)
class Run:
    label: str
    task: str = "speech"
    seed: int = 0
    method: str = "ringsum"
    settings: dict[str, Any] = field(default_factory=dict)
    """For `ringsum.join`."""
    workers: int = 256
    width: int = 64
    steps: int = 1000
    rate: float = 0.012
    late: dict[str, Any] = field(default_factory=dict)
    """For `LateWorkers`, if any are."""


@dataclass(frozen=True)
class Result:
    run: Run
    curve: list[tuple[int, float]]
    """Validation loss, by steps done."""
    compression: float
    seconds: float

    @property
    def loss(self) -> float:
        return self.curve[-1][1]


def execute(run: Run, threads: int, on_point: Callable[[int, float], None]) -> Result:
    corpus = corpora.load(run.task)
    shapes = model.shapes_for(corpus, run.width)
    started = time.monotonic()
    curve = []
    late = LateWorkers(corpus, seed=run.seed, **run.late) if run.late else None
    with _summer(run, shapes) as summer:
        for step, loss in train(
            corpus,
            shapes,
            summer,
            steps=run.steps,
            rate=run.rate,
            seed=run.seed,
            threads=threads,
            late=late,
        ):
            curve.append((step, round(loss, 5)))
            on_point(step, loss)
        return Result(run, curve, round(summer.compression(), 3), round(time.monotonic() - started))


def _summer(run: Run, shapes: model.Shapes) -> AbstractContextManager[Summer]:
    match run.method:
        case "float32":
            return nullcontext(Float32(shapes, run.workers))
        case "float16":
            return nullcontext(Float16(shapes, run.workers))
        case "powersgd":
            return nullcontext(PowerSgd(shapes, run.workers, POWERSGD_COMPRESSION, run.seed))
        case _:
            return Members(shapes, run.workers, **run.settings)


def load(path: Path) -> list[Result]:
    records = map(json.loads, path.read_text().splitlines() if path.exists() else [])
    return [Result(**record | {"run": Run(**record["run"])}) for record in records]


def append(path: Path, result: Result) -> None:
    """One line in one write, so that several processes can share the file."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        file.write(json.dumps(asdict(result), separators=(",", ":")) + "\n")
