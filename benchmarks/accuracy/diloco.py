"""DiLoCo (Douillard and others, 2023): workers train apart, and average every few steps."""

from concurrent.futures import Executor

import numpy as np

from . import model
from .baselines import round_to_float16
from .corpora import Batch
from .optimizers import AdamW, Sgd
from .training import clipped


class Diloco:
    """AdamW on each worker. Every `period` steps they average how far they moved, in float16, and
    SGD with Nesterov momentum takes that as its gradient."""

    def __init__(
        self,
        shapes: model.Shapes,
        values: np.ndarray,
        workers: int,
        pool: Executor,
        *,
        period: int,
        outer_rate: float,
        outer_momentum: float,
    ) -> None:
        self.shapes, self.pool, self.period, self.outer_rate = shapes, pool, period, outer_rate
        self.weights = model.views(values, shapes)
        self.outer = Sgd(values, outer_momentum, nesterov=True)
        self.replicas = np.tile(values, (workers, 1))
        self.inner = [AdamW(replica) for replica in self.replicas]

    def step(self, batch: Batch, rate: float) -> None:
        def step_alone(inner: AdamW, inputs: np.ndarray, targets: np.ndarray) -> None:
            gradient = np.empty((1, len(inner.values)), np.float32)
            weights = model.views(inner.values, self.shapes)
            model.loss(weights, inputs, targets, model.views(gradient, self.shapes))
            inner.step(clipped(gradient[0]), rate)

        shares = (np.split(part, len(self.inner)) for part in batch)
        list(self.pool.map(step_alone, self.inner, *shares))
        if self.inner[0].steps % self.period == 0:
            moved = round_to_float16(self.outer.values - self.replicas).mean(axis=0)
            self.outer.step(moved, self.outer_rate)
            self.replicas[:] = self.outer.values

    def compression(self) -> float:
        return 2 * self.period
