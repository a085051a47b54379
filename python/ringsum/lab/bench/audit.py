"""Checks a benchmark's answers: agreement from digests, error and conservation from samples."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringsum.lab.bench.gradients import Floats

Doubles = NDArray[np.float64]


def _nothing() -> Doubles:
    return np.zeros(())


@dataclass
class Books:
    """One worker's samples, or field by field the sum of many workers'. A row is a run of values.

    A run's *leak* is the norm of `delivered + residuals - submitted`, over the root of the energy
    of all those terms. Rounding leaks about 1e-7. One lost or doubled gradient leaks about
    `1 / sqrt(workers * steps)`, which is 1e-3 even at a thousand of each.
    """

    owed: Doubles = field(default_factory=_nothing)
    energy: Doubles = field(default_factory=_nothing)
    last_gradient: Doubles = field(default_factory=_nothing)
    last_sums: Doubles = field(default_factory=_nothing)

    def submitted(self, gradient: Floats) -> None:
        self.last_gradient = self._book(gradient, +1)

    def delivered(self, sums: Floats) -> None:
        """Only one worker books the sums. The digests show that the others have the same."""
        self.last_sums = self._book(sums, -1)

    def held_back(self, residual: Floats) -> None:
        """After the last step."""
        self._book(residual, -1)

    @property
    def error(self) -> float:
        """The last step's squared error, over the true sum's energy."""
        energy = float(np.square(self.last_gradient).sum())
        error = float(np.square(self.last_sums - self.last_gradient).sum())
        return error / energy if energy else 0.0

    @property
    def leaks(self) -> Doubles:
        scale = np.sqrt(np.maximum(self.energy, np.finfo(np.float64).tiny))
        return np.asarray(np.linalg.norm(self.owed, axis=1) / scale)

    def leaking_runs(self, allowed_leak: float) -> int:
        # Written so that a NaN counts.
        return int(np.count_nonzero(~(self.leaks <= allowed_leak)))

    def _book(self, sample: Floats, sign: int) -> Doubles:
        exact = sample.astype(np.float64)
        self.owed = self.owed + sign * exact
        self.energy = self.energy + np.square(exact).sum(axis=1)
        return exact


def disagreements(digests: Mapping[Any, int]) -> int:
    """Takes how many workers had each digest, and gives how many differed from most."""
    return sum(digests.values()) - max(digests.values())
