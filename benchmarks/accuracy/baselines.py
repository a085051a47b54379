"""What people use instead of ringsum, computed in one process: float32, float16 and PowerSGD."""

import math

import numpy as np

from .model import Shapes, value_count, views


class Float32:
    def __init__(self, shapes: Shapes, workers: int) -> None:
        self.gradients = np.zeros((workers, value_count(shapes)), np.float32)

    def sum(self) -> np.ndarray:
        return self.gradients.sum(axis=0)

    def compression(self) -> float:
        return 1


class Float16(Float32):
    """As PyTorch's float16 hook on a ring: divide first, then round the sum at every hop."""

    def sum(self) -> np.ndarray:
        workers = len(self.gradients)
        total = np.zeros(self.gradients.shape[1], np.float32)
        for gradient in self.gradients:
            total = round_to_float16(total + round_to_float16(gradient / workers))
        return total * workers

    def compression(self) -> float:
        return 2


def round_to_float16(values: np.ndarray) -> np.ndarray:
    """Rounds as `astype(np.float16)` does, short of overflow, but keeps float32.

    NumPy's own conversion is so slow on tiny values that a run would take an hour.
    """
    powers_of_two = (values.view(np.int32) & 0x7F800000).view(np.float32)
    # Adding this pushes out the 13 bits that float16 lacks, and more for its subnormals.
    shifter = np.maximum(powers_of_two, 2.0**-14) * (1.5 * 2**13)
    return values + shifter - shifter


class PowerSgd(Float32):
    """PowerSGD (Vogels and others, 2019) with error feedback and warm start; vectors go exactly.

    It is linear in the workers' gradients, so compressing their sum gives what a ring would. The
    rank is the lowest that spends at least as many bytes as `compression` allows.
    """

    def __init__(self, shapes: Shapes, workers: int, compression: float, seed: int) -> None:
        super().__init__(shapes, workers)
        self.shapes = shapes
        matrices = {name: shape for name, shape in shapes.items() if len(shape) == 2}
        vector_values = value_count(shapes) - value_count(matrices)
        values_per_rank = sum(rows + columns for rows, columns in matrices.values())
        rank = math.ceil((value_count(shapes) / compression - vector_values) / values_per_rank)
        self.values_sent = vector_values + rank * values_per_rank
        rng = np.random.default_rng(seed)
        self.right = {
            name: rng.standard_normal((columns, rank), np.float32)
            for name, (_, columns) in matrices.items()
        }
        self.residual = np.zeros(value_count(shapes), np.float32)

    def sum(self) -> np.ndarray:
        wanted = super().sum() + self.residual
        delivered = wanted.copy()
        tensors = views(delivered, self.shapes)
        for name, right in self.right.items():
            left = np.linalg.qr(tensors[name] @ right).Q
            right[:] = tensors[name].T @ left
            tensors[name][:] = left @ right.T
        self.residual = wanted - delivered
        return delivered

    def compression(self) -> float:
        return value_count(self.shapes) / self.values_sent
