"""Fresh, uneven gradients at the cost of one multiplication a value, and samples of them."""

import math
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringsum.lab.bench.mixes import SPARSE_TENSOR, Shapes, total_size

Floats = NDArray[np.float32]
Tensors = Mapping[str, Floats]

RUN_VALUES = 256
_RUNS = 64
# The noise is twice this long, and stays in the cache.
_PIECE_VALUES = 1 << 17
# NumPy copies rows that are shorter than its buffer before it scales them, at half as much again.
_BUFFER_VALUES = 128
_VALUES_A_THREAD = 200_000_000
_MODEL_SEED = 0


class Gradients:
    """One worker's gradient: heavy tails, scales decades apart, and an embedding's sparse rows.

    Drawing a billion random numbers takes far longer than summing them. So each worker draws a
    little noise once, and every step scales pieces of it taken at random offsets.
    """

    def __init__(self, shapes: Shapes, rank: int) -> None:
        self.flat = np.empty(total_size(shapes), np.float32)
        self.tensors = cut_into_tensors(self.flat, shapes)
        self._random = np.random.default_rng([_MODEL_SEED, 1 + rank])
        self._noise = self._random.standard_t(4, 2 * _PIECE_VALUES).astype(np.float32)
        # Scales belong to the model, so they are the same on all workers and in all steps.
        model = np.random.default_rng(_MODEL_SEED)
        self._row_scales = {}
        for name, shape in shapes.items():
            rows = shape[0] if len(shape) == 2 else 1
            scales = 10 ** model.uniform(-4, -1) * model.lognormal(0, 0.7, (rows, 1))
            self._row_scales[name] = scales.astype(np.float32)

    def refresh(self) -> None:
        seeds = self._random.integers(1 << 62, size=len(self.tensors)).tolist()
        count = 1 + self.flat.size // _VALUES_A_THREAD
        with ThreadPoolExecutor(count) as threads:
            list((threads.map if count > 1 else map)(self._draw, self.tensors, seeds))

    def _draw(self, name: str, seed: int) -> None:
        tensor, scales = self.tensors[name], self._row_scales[name]
        if name == SPARSE_TENSOR:
            scales = scales * self._touched_rows(len(scales))
        if tensor.size:
            np.setbufsize(_BUFFER_VALUES)  # For this thread alone.
            self._fill(tensor.reshape(len(scales), -1), scales, Random(seed))

    def _fill(self, matrix: Floats, scales: Floats, random: Random) -> None:
        rows, columns = matrix.shape
        rows_at_once = max(1, _PIECE_VALUES // columns)
        for row in range(0, rows, rows_at_once):
            for column in range(0, columns, _PIECE_VALUES):
                piece = matrix[row : row + rows_at_once, column : column + _PIECE_VALUES]
                offset = int(random.random() * _PIECE_VALUES)
                noise = self._noise[offset : offset + piece.size].reshape(piece.shape)
                np.multiply(noise, scales[row : row + rows_at_once], out=piece)

    def _touched_rows(self, rows: int) -> NDArray[np.bool_]:
        """Words follow Zipf's law, so a batch touches the common rows and few of the rest."""
        chances = 0.01 * rows / np.arange(1, rows + 1)
        return (self._random.random(rows) < chances)[:, None]


class Sampler:
    """Picks the same few runs of values, spread over the model, on every worker in every step."""

    def __init__(self, shapes: Shapes) -> None:
        sizes = {name: math.prod(shape) for name, shape in shapes.items()}
        names = list(sizes)
        ends = np.cumsum(list(sizes.values()))
        # The first and last values are among them: that is where mistakes are likeliest.
        positions = np.linspace(0, ends[-1] - 1, _RUNS).astype(np.int64)
        runs = set()
        for position, index in zip(positions, ends.searchsorted(positions, "right"), strict=True):
            within = int(position - ends[index]) + sizes[names[index]]
            runs.add((names[index], within - within % RUN_VALUES))
        self._runs = sorted(runs)

    def take(
        self, tensors: Mapping[str, Any], widen: Callable[[Any], Floats] = np.asarray
    ) -> Floats:
        """One row for each run, filled up with zeros where a tensor ends."""
        sample = np.zeros((len(self._runs), RUN_VALUES), np.float32)
        for row, (name, start) in zip(sample, self._runs, strict=True):
            run = widen(tensors[name].reshape(-1)[start : start + RUN_VALUES])
            row[: run.size] = run
        return sample


def cut_into_tensors(flat: Floats, shapes: Shapes) -> dict[str, Floats]:
    ends = np.cumsum([math.prod(shape) for shape in shapes.values()])
    parts = np.split(flat, ends[:-1])
    return {name: part.reshape(shapes[name]) for name, part in zip(shapes, parts, strict=True)}
