"""The optimizers of the gate. Each updates one tensor in place."""

import math
from typing import Protocol

import numpy as np

from .model import Tensors, hidden_matrices

BETAS = (0.9, 0.98)
WEIGHT_DECAY = 0.01


class Optimizer(Protocol):
    def step(self, gradient: np.ndarray, rate: float) -> None: ...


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


class Sgd:
    """With momentum, as `torch.optim.SGD` has it."""

    def __init__(self, values: np.ndarray, momentum: float = 0.9, nesterov: bool = False) -> None:
        self.values = values
        self.momentum = momentum
        self.nesterov = nesterov
        self.velocity = np.zeros_like(values)

    def step(self, gradient: np.ndarray, rate: float) -> None:
        self.values -= rate * self.direction(gradient)

    def direction(self, gradient: np.ndarray) -> np.ndarray:
        self.velocity *= self.momentum
        self.velocity += gradient
        return gradient + self.momentum * self.velocity if self.nesterov else self.velocity


class Muon:
    """As `torch.optim.Muon` with `adjust_lr_fn="match_rms_adamw"`: one rate serves both."""

    def __init__(self, values: np.ndarray) -> None:
        self.values = values
        self.sgd = Sgd(values, momentum=0.95, nesterov=True)

    def step(self, gradient: np.ndarray, rate: float) -> None:
        matrix = self.sgd.direction(gradient).reshape(len(gradient), -1)
        update = 0.2 * math.sqrt(max(matrix.shape)) * _orthogonalize(matrix)
        self.values -= rate * (update.reshape(gradient.shape) + WEIGHT_DECAY * self.values)


def for_tensors(optimizer: str, weights: Tensors) -> dict[str, Optimizer]:
    """Muon takes only the hidden matrices, and leaves the rest to AdamW."""
    hidden = hidden_matrices({name: tensor.shape for name, tensor in weights.items()})
    for_hidden, for_rest = {"adamw": (AdamW, AdamW), "muon": (Muon, AdamW), "sgd": (Sgd, Sgd)}[
        optimizer
    ]
    return {
        name: (for_hidden if name in hidden else for_rest)(tensor)
        for name, tensor in weights.items()
    }


def _orthogonalize(matrix: np.ndarray) -> np.ndarray:
    """Five Newton-Schulz steps, which take every singular value to about 1."""
    is_tall = matrix.shape[0] > matrix.shape[1]
    x = (matrix.T if is_tall else matrix) / (float(np.linalg.norm(matrix)) + 1e-12)
    for _ in range(5):
        gram = x @ x.T
        x = 3.4445 * x + (-4.775 * gram + 2.0315 * gram @ gram) @ x
    return x.T if is_tall else x
