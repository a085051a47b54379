"""Noise shaping, tried around the library: sums each matrix in the eigenbasis of its past sums.

The codec's row and column scales then follow the gradient's own directions. Residuals are not
turned when the basis moves, so this is an experiment, and does not conserve.
"""

from concurrent.futures import Executor

import numpy as np

from .model import Shapes, views
from .training import Summer

RATE = 0.02
REFRESH_EVERY = 20


class Eigenbasis:
    def __init__(self, shapes: Shapes, inner: Summer, pool: Executor) -> None:
        self.shapes, self.inner, self.pool, self.steps = shapes, inner, pool, 0
        self.gradients = inner.gradients
        names = [name for name, shape in shapes.items() if len(shape) == 2 and ".weight" in name]
        self.bases = {name: [np.eye(n, dtype="f4") for n in shapes[name]] for name in names}
        self.covariances = {name: [0 * side for side in self.bases[name]] for name in names}

    def sum(self) -> np.ndarray:
        list(self.pool.map(self._into_basis, self.gradients))
        sums = self.inner.sum()
        tensors = views(sums, self.shapes)
        list(self.pool.map(lambda name: self._back_and_learn(name, tensors[name]), self.bases))
        self.steps += 1
        return sums

    def compression(self) -> float:
        return self.inner.compression()

    def _into_basis(self, gradient: np.ndarray) -> None:
        tensors = views(gradient, self.shapes)
        for name, (left, right) in self.bases.items():
            tensors[name][:] = left.T @ tensors[name] @ right

    def _back_and_learn(self, name: str, matrix: np.ndarray) -> None:
        left, right = bases = self.bases[name]
        matrix[:] = left @ matrix @ right.T
        unit = matrix / (np.linalg.norm(matrix) + 1e-30)
        for basis, covariance, side in zip(
            bases, self.covariances[name], (unit, unit.T), strict=True
        ):
            covariance += RATE * (side @ side.T - covariance)
            if self.steps % REFRESH_EVERY == 5:
                fresh = np.linalg.eigh(covariance)[1]
                basis[:] = fresh * np.where((fresh * basis).sum(axis=0) < 0, -1, 1)
