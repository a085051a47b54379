"""The training loop: clipping, warm-up and cosine decay, around any way of sharing the work."""

import math
from collections.abc import Iterator
from concurrent.futures import Executor
from typing import Protocol

import numpy as np

from . import model, optimizers
from .corpora import Batch, Corpus
from .late import LateWorkers

CLIP_NORM = 1.0
WARM_UP_SHARE = 0.05
VALIDATE_EVERY = 100
# Sequences in one pass: few enough for the activations to stay in cache.
SHARD = 32


class Summer(Protocol):
    """A way to add up the workers' gradients."""

    gradients: np.ndarray
    """One row for each worker, for the caller to fill."""

    def sum(self) -> np.ndarray: ...

    def compression(self) -> float:
        """A float32 ring's bytes over this method's."""


class Trainer(Protocol):
    """A way for workers to train one model together."""

    weights: model.Tensors

    def step(self, batch: Batch, rate: float) -> None: ...

    def compression(self) -> float: ...


class DataParallel:
    """Every step sums all workers' gradients, and updates one copy of the weights."""

    def __init__(
        self,
        shapes: model.Shapes,
        values: np.ndarray,
        optimizer: str,
        summer: Summer,
        pool: Executor,
        late: LateWorkers | None,
    ) -> None:
        self.shapes, self.summer, self.pool, self.late = shapes, summer, pool, late
        self.weights = model.views(values, shapes)
        self.optimizers = optimizers.for_tensors(optimizer, self.weights)

    def step(self, batch: Batch, rate: float) -> None:
        rows = self.summer.gradients
        passes = min(len(rows), len(batch[0]) // SHARD)
        gradients = [model.views(part, self.shapes) for part in np.split(rows, passes)]
        inputs, targets = (np.split(part, passes) for part in batch)
        list(self.pool.map(model.loss, [self.weights] * passes, inputs, targets, gradients))
        batches = self.late.skip(batch[1], rows) if self.late else len(rows)
        mean = model.views(clipped(self.summer.sum() / batches), self.shapes)
        list(self.pool.map(lambda name: self.optimizers[name].step(mean[name], rate), mean))

    def compression(self) -> float:
        return self.summer.compression()


def train(
    corpus: Corpus,
    trainer: Trainer,
    pool: Executor,
    rng: np.random.Generator,
    *,
    batch: int,
    steps: int,
    rate: float,
) -> Iterator[tuple[int, float]]:
    """Yields steps done and validation loss. The batches depend on nothing but `rng`."""
    starts = corpus.starts(held_out=False)
    inputs, targets = (np.split(part, len(part) // SHARD) for part in corpus.validation())
    for step in range(1, steps + 1):
        trainer.step(corpus.batch(rng.choice(starts, batch)), rate * _schedule(step / steps))
        if step % VALIDATE_EVERY == 0 or step == steps:
            losses = pool.map(model.loss, [trainer.weights] * len(inputs), inputs, targets)
            yield step, float(np.mean(list(losses)))


def clipped(gradient: np.ndarray) -> np.ndarray:
    """Overwrites its argument."""
    gradient *= CLIP_NORM / max(CLIP_NORM, float(np.linalg.norm(gradient)))
    return gradient


def _schedule(progress: float) -> float:
    return min(1, progress / WARM_UP_SHARE) * (1 + math.cos(math.pi * progress)) / 2
