"""The training loop: clipping, warm-up and cosine decay, around any way of sharing the work."""

import math
from collections.abc import Iterator
from concurrent.futures import Executor
from typing import Protocol

import numpy as np

from . import model, optimizers
from .corpora import Batch, Corpus
from .late import LateWorkers
from .spoken import Utterances

CLIP_NORM = 1.0
VALIDATIONS = 2


class Network(Protocol):
    """The module `model`, or `conformer`."""

    SHARD: int

    def loss(
        self,
        weights: model.Tensors,
        inputs: np.ndarray,
        targets: np.ndarray,
        gradients: model.Tensors | None = None,
    ) -> float: ...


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
        network: Network,
        shapes: model.Shapes,
        values: np.ndarray,
        optimizer: str,
        summer: Summer,
        pool: Executor,
        late: LateWorkers | None,
        carried: float = 0.0,
        late_share: float = 0.0,
    ) -> None:
        """With a `late_share`, the summer has each tensor twice."""
        self.shapes, self.summer, self.pool, self.late = shapes, summer, pool, late
        self.network = network
        self.weights = model.views(values, shapes)
        self._carried, self._differences = carried, np.zeros(summer.gradients.shape, np.float32)
        self._late_share = late_share
        self.optimizers = optimizers.for_tensors(optimizer, self.weights)

    def step(self, batch: Batch, rate: float) -> None:
        rows = self.summer.gradients
        if self._carried:
            total = self._sum_and_carry(batch, rows)
        elif self._late_share:
            total = self._sum_in_two_parts(batch, rows)
        else:
            self._compute(batch, rows)
            batches = self.late.skip(batch[1], rows) if self.late else len(rows)
            total = self.summer.sum() / batches
        mean = model.views(clipped(total), self.shapes)
        list(self.pool.map(lambda name: self.optimizers[name].step(mean[name], rate), mean))

    def compression(self) -> float:
        return self.summer.compression()

    def _compute(self, batch: Batch, rows: np.ndarray, passes: int = 0) -> None:
        passes = passes or min(len(rows), len(batch[0]) // self.network.SHARD)
        gradients = [model.views(part, self.shapes) for part in np.split(rows, passes)]
        inputs, targets = (np.split(part, passes) for part in batch)
        list(self.pool.map(self.network.loss, [self.weights] * passes, inputs, targets, gradients))

    def _sum_in_two_parts(self, batch: Batch, rows: np.ndarray) -> np.ndarray:
        """As a `Job` with `two_rounds=True` does. Of four micro-batches, the third is late for the
        largest tensors, as far as the `late_share` allows, and the fourth for all."""
        early, late = np.split(rows, 2, 1)
        size, means = len(batch[0]) // 4, np.empty((3, *early.shape), np.float32)
        parts = zip(*(np.split(each, [2 * size, 3 * size]) for each in batch), strict=True)
        for part, its_means in zip(parts, means, strict=True):
            self._compute(part, its_means, 1)
        sizes = {name: each.size for name, each in self.weights.items()}
        room, first = (4 * self._late_share - 1) * early.shape[1], set()
        for name in sorted(sizes, key=lambda name: -sizes[name]):
            if (room := room - sizes[name]) >= 0:
                first.add(name)
        is_late = np.repeat([name in first for name in sizes], [*sizes.values()])
        early[:] = means[0] / 2 + means[1] * ~is_late / 4
        late[:] = means[2] / 4 + means[1] * is_late / 4
        return self.summer.sum().reshape(2, -1).sum(0) / len(rows)

    def _sum_and_carry(self, batch: Batch, rows: np.ndarray) -> np.ndarray:
        """As a `Job` with `carry=True` did."""
        last = round(self._carried * len(batch[0]))
        self._compute((batch[0][last:], batch[1][last:]), rows, 8)
        rows += self._carried / (1 - self._carried) * self._differences
        mean = self.summer.sum() / len(rows)
        self._compute((batch[0][:last], batch[1][:last]), self._differences, 2)
        self._differences -= mean
        return mean


def train(
    network: Network,
    corpus: Corpus | Utterances,
    trainer: Trainer,
    pool: Executor,
    rng: np.random.Generator,
    *,
    batch: int,
    steps: int,
    rate: float,
    warm_up: float,
) -> Iterator[tuple[int, float]]:
    """Yields steps done and validation loss. The batches depend on nothing but `rng`."""
    batches = corpus.batches(rng, batch)
    inputs, targets = (np.split(part, len(part) // model.SHARD) for part in corpus.validation())
    for step in range(1, steps + 1):
        trainer.step(next(batches), rate * _schedule(step / steps, warm_up))
        if step * VALIDATIONS % steps < VALIDATIONS:
            losses = pool.map(network.loss, [trainer.weights] * len(inputs), inputs, targets)
            yield step, float(np.mean(list(losses)))


def clipped(gradient: np.ndarray) -> np.ndarray:
    """Overwrites its argument."""
    gradient *= CLIP_NORM / max(CLIP_NORM, float(np.linalg.norm(gradient)))
    return gradient


def _schedule(progress: float, warm_up: float) -> float:
    return min(1, progress / warm_up) * (1 + math.cos(math.pi * progress)) / 2
