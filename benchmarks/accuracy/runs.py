"""One training run: its description, how to carry it out, and the file that keeps results."""

import json
import time
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np
from ringsum.core.widths import DEFAULT_COMPRESSION, wider_tensors

from . import corpora, leads, model
from .baselines import Float16, Float32, PowerSgd
from .diloco import Diloco
from .late import LateWorkers
from .members import Interrupted, Members
from .spoken import Utterances
from .training import DataParallel, Network, Summer, Trainer, train

# What PowerSGD must match: the default settings' compression on a large model.
POWERSGD_COMPRESSION = 15


@dataclass(frozen=True)
class Run:
    task: str = "speech"
    network: str = "transformer"
    width: int = 64
    layers: int = 2
    optimizer: str = "adamw"
    batch: int = 256
    """Sequences a step, over all workers."""
    steps: int = 1000
    rate: float = 0.012
    warm_up: float = 0.05
    """Its share of the steps."""
    seed: int = 0
    workers: int = 256
    method: str = "ringsum"
    settings: dict[str, Any] = field(default_factory=dict)
    """For `ringsum.join`, or for `Diloco`. `matrix_bits` is for each of the hidden matrices."""
    late: dict[str, Any] = field(default_factory=dict)
    """For `LateWorkers`, if any are."""
    interrupted_by: str = ""
    """Ten "flushes", or ten "resumes"."""
    lead: str = ""
    """Either "filter" or "second moment": see `leads`."""
    carried: float = 0.0
    """The share of each batch that counts in the next step, as under the former `carry`."""
    late_share: float = 0.0
    """The share of each batch that travels at 1 bit, as under `Job`'s `two_rounds`."""

    def in_float32(self) -> "Run":
        """An exact sum does not depend on the number of workers, so this takes the cheapest."""
        workers = 8 if self.network == "conformer" else self.batch // model.SHARD
        plain = replace(self, settings={}, late={}, interrupted_by="", lead="", carried=0.0)
        return replace(plain, method="float32", workers=workers, late_share=0.0)


@dataclass(frozen=True)
class Result:
    run: Run
    curve: list[tuple[int, float]]
    """Validation loss, by steps done."""
    values: int
    compression: float
    seconds: float
    error_rate: float | None = None
    """A recognizer's wrong phones, as a share of those in the held-out speech."""

    @property
    def loss(self) -> float:
        return self.curve[-1][1]

    @property
    def score(self) -> float:
        """What it is judged by."""
        return self.loss if self.error_rate is None else self.error_rate


def execute(run: Run, threads: int) -> Result:
    if run.network == "conformer":
        # Imported here, since only the recognizer needs JAX.
        from . import conformer as network

        corpus = Utterances(run.batch * run.steps)
        shapes = network.shapes_for(run.width, run.layers)
    else:
        network, corpus = model, corpora.load(run.task)
        shapes = model.shapes_for(corpus, run.network, run.width, run.layers)
    rng = np.random.default_rng(run.seed)
    values = network.initial_values(shapes, rng)
    started = time.monotonic()
    with ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(threads))
        trainer = _trainer(run, network, corpus, shapes, values, pool, stack)
        recipe = {key: getattr(run, key) for key in ("batch", "steps", "rate", "warm_up")}
        points = train(network, corpus, trainer, pool, rng, **recipe)
        curve = [(step, round(loss, 5)) for step, loss in points]
        compression = round(trainer.compression(), 3)
    error_rate = None
    if run.network == "conformer":
        error_rate = round(network.error_rate(trainer.weights, *corpus.validation()), 6)
    seconds = round(time.monotonic() - started)
    return Result(run, curve, len(values), compression, seconds, error_rate)


def _trainer(
    run: Run,
    network: Network,
    corpus: corpora.Corpus,
    shapes: model.Shapes,
    values: np.ndarray,
    pool: Executor,
    stack: ExitStack,
) -> Trainer:
    summer: Summer
    match run.method:
        case "diloco":
            return Diloco(shapes, values, run.workers, pool, **run.settings)
        case "float32":
            summer = Float32(shapes, run.workers)
        case "float16":
            summer = Float16(shapes, run.workers)
        case "powersgd":
            summer = PowerSgd(shapes, run.workers, POWERSGD_COMPRESSION, run.seed)
        case _:
            narrow = {f"+{name}": shape for name, shape in shapes.items() if run.late_share}
            settings, wider = _settings(run, shapes), wider_tensors(shapes, DEFAULT_COMPRESSION)
            settings["tensor_bits"] |= {name: wider.get(name[1:], 2) - 1 for name in narrow}
            summer = stack.enter_context(Members(shapes | narrow, run.workers, **settings))
            if run.interrupted_by:
                summer = Interrupted(summer, run.interrupted_by, run.steps)
    late = LateWorkers(corpus, seed=run.seed, **run.late) if run.late else None
    shares = run.carried, run.late_share
    trainer = DataParallel(network, shapes, values, run.optimizer, summer, pool, late, *shares)
    match run.lead:
        case "filter":
            trainer.summer = leads.Filtered(summer)
        case "second moment":
            trainer.summer = leads.TrueSecondMoment(summer, shapes, trainer.optimizers)
    return trainer


def _settings(run: Run, shapes: model.Shapes) -> dict[str, Any]:
    settings = dict(run.settings)
    widths = {}
    if bits := settings.pop("matrix_bits", None):
        widths = dict.fromkeys(model.hidden_matrices(shapes), bits)
    return settings | {"tensor_bits": widths}


def load(path: Path) -> list[Result]:
    records = map(json.loads, path.read_text().splitlines() if path.exists() else [])
    return [Result(**record | {"run": Run(**record["run"])}) for record in records]


def append(path: Path, result: Result) -> None:
    """One line in one write, so that several processes can share the file."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        file.write(json.dumps(asdict(result), separators=(",", ":")) + "\n")
