"""One training run: AdamW with clipping, warm-up and cosine decay, on sums from any method."""

import math
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol

import numpy as np

from . import model
from .corpora import Corpus
from .late import LateWorkers

BETAS = (0.9, 0.98)
WEIGHT_DECAY = 0.01
CLIP_NORM = 1.0
WARM_UP_SHARE = 0.05
VALIDATE_EVERY = 50
# Sequences in one pass: few enough for the activations to stay in cache.
SHARD = 32


class Summer(Protocol):
    """A way to add up the workers' gradients."""

    gradients: np.ndarray
    """One row for each worker, for the caller to fill."""

    def sum(self) -> np.ndarray: ...

    def compression(self) -> float:
        """A float32 ring's bytes over this method's."""


class AdamW:
    def __init__(self, values: np.ndarray) -> None:
        self.values = values
        self.mean = np.zeros_like(values)
        self.square = np.zeros_like(values)
        self.steps = 0

    def step(self, gradient: np.ndarray, rate: float) -> None:
        self.steps += 1
        self.mean += (1 - BETAS[0]) * (gradient - self.mean)
        self.square += (1 - BETAS[1]) * (gradient * gradient - self.square)
        mean = self.mean / (1 - BETAS[0] ** self.steps)
        square = self.square / (1 - BETAS[1] ** self.steps)
        self.values -= rate * (mean / (np.sqrt(square) + 1e-8) + WEIGHT_DECAY * self.values)


def train(
    corpus: Corpus,
    shapes: model.Shapes,
    summer: Summer,
    *,
    steps: int,
    rate: float,
    seed: int,
    threads: int,
    late: LateWorkers | None = None,
) -> Iterator[tuple[int, float]]:
    """Yields steps done and validation loss. The seed fixes the first weights and the batches."""
    rng = np.random.default_rng(seed)
    optimizer = AdamW(model.initial_values(shapes, rng))
    weights = model.views(optimizer.values, shapes)
    workers = len(summer.gradients)
    starts = corpus.starts(held_out=False)
    validation = [np.split(part, len(part) // SHARD) for part in corpus.validation()]
    shards = [slice(first, first + SHARD) for first in range(0, workers, SHARD)]
    gradients = [model.views(summer.gradients[shard], shapes) for shard in shards]

    def loss(inputs: np.ndarray, targets: np.ndarray, into: model.Tensors | None = None) -> float:
        return model.loss(weights, inputs, targets, into)

    with ThreadPoolExecutor(threads) as pool:
        for step in range(1, steps + 1):
            chosen = rng.choice(starts, workers)
            inputs, targets = zip(*(corpus.batch(chosen[shard]) for shard in shards), strict=True)
            list(pool.map(loss, inputs, targets, gradients))
            batches = late.skip(chosen, summer.gradients) if late else workers
            gradient = summer.sum() / batches
            gradient *= CLIP_NORM / max(CLIP_NORM, float(np.linalg.norm(gradient)))
            optimizer.step(gradient, rate * _schedule(step / steps))
            if step % VALIDATE_EVERY == 0 or step == steps:
                yield step, float(np.mean(list(pool.map(loss, *validation))))


def _schedule(progress: float) -> float:
    return min(1, progress / WARM_UP_SHARE) * (1 + math.cos(math.pi * progress)) / 2
