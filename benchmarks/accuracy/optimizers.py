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
        self.true_share = 1.0
        """Of the next gradient's energy. Only `leads` changes it."""

    def step(self, gradient: np.ndarray, rate: float) -> None:
        self.steps += 1
        self.mean += (1 - BETAS[0]) * (gradient - self.mean)
        self.square += (1 - BETAS[1]) * (self.true_share * gradient * gradient - self.square)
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


class Lion:
    """Its steps are signs, so it takes a lower rate than AdamW, and more weight decay."""

    def __init__(self, values: np.ndarray) -> None:
        self.values = values
        self.mean = np.zeros_like(values)

    def step(self, gradient: np.ndarray, rate: float) -> None:
        change = gradient - self.mean
        self.values -= rate * (np.sign(self.mean + 0.1 * change) + 10 * WEIGHT_DECAY * self.values)
        self.mean += 0.01 * change


class Adafactor:
    """As `torch.optim.Adafactor`: no momentum, and steps in proportion to the tensor's size."""

    def __init__(self, values: np.ndarray) -> None:
        self.values = values
        self.squares: list[np.ndarray | float] = [0.0, 0.0]
        self.steps = 0

    def step(self, gradient: np.ndarray, rate: float) -> None:
        self.steps += 1
        square = gradient * gradient + 1e-30
        now = (
            [square.mean(axis, keepdims=True) for axis in (-1, -2)] if square.ndim > 1 else [square]
        )
        pairs = zip(self.squares, now, strict=False)
        self.squares = [old + self.steps**-0.8 * (new - old) for old, new in pairs]
        update = gradient / np.sqrt(self.squares[0])
        if square.ndim > 1:
            update *= np.sqrt(self.squares[0].mean(-2, keepdims=True) / self.squares[1])
        self.values -= rate * max(1e-3, _rms(self.values)) / max(1, _rms(update)) * update


class ScaledAdam:
    """After icefall's: steps in proportion to the tensor's size, and an Adam for that size."""

    def __init__(self, values: np.ndarray) -> None:
        self.values = values
        self.momentum, self.square = np.zeros_like(values), np.zeros_like(values)
        self.size_square = 0.0
        self.steps = 0

    def step(self, gradient: np.ndarray, rate: float) -> None:
        self.steps += 1
        correction = 1 - BETAS[1] ** self.steps
        self.square += (1 - BETAS[1]) * (gradient * gradient - self.square)
        update = (
            max(1e-2, _rms(self.values)) * gradient / (np.sqrt(self.square / correction) + 1e-8)
        )
        size_gradient = float(np.vdot(self.values, gradient))
        self.size_square += (1 - BETAS[1]) * (size_gradient**2 - self.size_square)
        update += (
            0.1 * size_gradient / (math.sqrt(self.size_square / correction) + 1e-8) * self.values
        )
        self.momentum += (1 - BETAS[0]) * (rate * update - self.momentum)
        self.values -= self.momentum


OPTIMIZERS = {
    "adamw": AdamW,
    "sgd": Sgd,
    "lion": Lion,
    "adafactor": Adafactor,
    "scaled": ScaledAdam,
}


def for_tensors(optimizer: str, weights: Tensors) -> dict[str, Optimizer]:
    """Muon takes only the hidden matrices, and leaves the rest to AdamW."""
    hidden = hidden_matrices({name: tensor.shape for name, tensor in weights.items()})
    for_hidden, for_rest = (Muon, AdamW) if optimizer == "muon" else [OPTIMIZERS[optimizer]] * 2
    return {
        name: (for_hidden if name in hidden else for_rest)(tensor)
        for name, tensor in weights.items()
    }


def _rms(values: np.ndarray) -> float:
    return float(np.linalg.norm(values)) / math.sqrt(values.size)


def _orthogonalize(matrix: np.ndarray) -> np.ndarray:
    """Five Newton-Schulz steps, which take every singular value to about 1."""
    is_tall = matrix.shape[0] > matrix.shape[1]
    x = (matrix.T if is_tall else matrix) / (float(np.linalg.norm(matrix)) + 1e-12)
    for _ in range(5):
        gram = x @ x.T
        x = 3.4445 * x + (-4.775 * gram + 2.0315 * gram @ gram) @ x
    return x.T if is_tall else x
