"""Draws a model and its gradients from a seed: odd shapes, rare rows, and steps of any size."""

import math
import os

import numpy as np

STEPS = 48
MOST_ERROR = 1.5
"""Of a step, over the larger of its sum's energy and its members' total energy."""
TILE_VALUES = 64 * 64
LEAST_COMPRESSION = 15
SPAN = 1e6
_NOISE = np.random.default_rng(0).laplace(size=1 << 22).astype(np.float32)
"""Gradients are cut from this at random places, since drawing them would take most of the time."""


def seeds(usual: int) -> range:
    """`make drawn-steps` asks for more, and for others."""
    first = int(os.environ.get("FIRST_DRAW", 0))
    return range(first, first + usual * int(os.environ.get("TIMES_THE_DRAWS", 1)))


class Draw:
    def __init__(self, seed: int) -> None:
        self.seed, self.dice = seed, np.random.default_rng([seed, 0])
        dice = self.dice

        def between(least: int, most: int) -> int:
            return int(dice.integers(least, most + 1))

        kernel = between(1, 3)
        self.shapes = {
            "matrix": (between(150, 300), between(150, 400)),
            "convolution": (between(70, 130), between(60, 90), kernel, kernel),
            "narrow": (between(900, 2000), between(5, 31)),
            "flat": (between(2, 23), between(2100, 3000)),
            "vector": (between(4096, 9000),),
            "table": (between(200, 500), between(24, 100)),
            "bias": (between(1, 300),),
            "gain": (),
        }
        self.has_rare_rows = bool(dice.integers(2))
        self.tuning = {"early_steps": int(dice.choice([0, 10, 100]))}
        self._common = int(dice.choice([0, 0, 1, 5]))
        """The size of the part that all members share, over that of their own."""
        self._cancels = bool(dice.random() < 0.2)
        self._spread = int(dice.choice([1, 3, 10]))
        """How far members' sizes lie apart."""
        shared = self._draw_sizes()
        is_alike = dice.random() < 0.7
        self._sizes = {name: shared if is_alike else self._draw_sizes() for name in self.shapes}
        self._scales = {name: self._draw_scales(shape) for name, shape in self.shapes.items()}

    def gradient(self, step: int, *who: int) -> dict[str, np.ndarray]:
        own = np.random.default_rng([self.seed, 1, step, *who])
        shared = np.random.default_rng([self.seed, 2, step])
        factor, sign = self._spread ** own.random(), (-1) ** (self._cancels * sum(who))
        gradient = {}
        for name, shape in self.shapes.items():
            values = factor * _noise(own, shape)
            if self._common:
                values += sign * self._common * _noise(shared, shape)
            if name == "table" and self.has_rare_rows:
                values *= own.random((shape[0], 1)) < 3 / (3 + np.arange(shape[0])[:, None]) ** 1.2
            size = float(self._sizes[name][step % STEPS]) * self._scales[name]
            gradient[name] = np.asarray(size * values, np.float32)
        return gradient

    def _draw_sizes(self) -> np.ndarray:
        dice, steps = self.dice, np.arange(STEPS)
        period = dice.integers(2, STEPS // 2)
        exponents = [
            dice.random(STEPS),  # Scattered.
            dice.random(STEPS) < 0.1,  # Spikes.
            dice.random(STEPS) > 0.1,  # Dips.
            steps < dice.integers(1, 4),  # A spike from the first step on.
            steps // period % 2,  # Tasks in turns.
            steps % period / (period - 1),  # Buckets, sorted up.
            1 - steps % period / (period - 1),  # And down.
            1 - steps / (STEPS - 1),  # A steady fall.
        ]
        return 10 ** dice.uniform(-6, 0) * SPAN ** exponents[dice.integers(len(exponents))]

    def _draw_scales(self, shape: tuple[int, ...]) -> np.ndarray:
        """Rows and columns differ in size, as a real layer's do."""
        sigma, axes = self.dice.choice([0, 0.5, 1.5]), np.eye(len(shape), dtype=bool)
        sides = (self.dice.lognormal(0, sigma, np.where(axis, shape, 1)) for axis in axes[:2])
        return np.asarray(math.prod(sides), np.float32)


def _noise(dice: np.random.Generator, shape: tuple[int, ...]) -> np.ndarray:
    size = math.prod(shape)
    return _NOISE[dice.integers(len(_NOISE) - size) :][:size].reshape(shape)


def energy(values: np.ndarray) -> float:
    return float(np.vdot(values, values))


def errors(sums, gradients) -> dict[str, float]:
    """Of each tensor of a tile or more, as `MOST_ERROR` counts it."""
    found = {}
    for name in (name for name in sums if sums[name].size >= TILE_VALUES):
        own = [each[name] for each in gradients]
        true = sum(own)
        error = energy(sums[name] - true)
        found[name] = error and error / max(energy(true), sum(map(energy, own)))
    return found
