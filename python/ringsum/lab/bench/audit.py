"""Checks a benchmark's answers: agreement from digests, error and conservation from samples."""

from collections import Counter
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from ringsum.lab.bench.gradients import Floats

_Doubles = NDArray[np.float64]


class Audit:
    """Samples have a row for each run of values, and are added in float64.

    A run's *leak* is the norm of `delivered + residuals - submitted`, over the root of the energy
    of all those terms. Rounding leaks about 1e-7. One lost or doubled gradient leaks about
    `1 / sqrt(workers * steps)`, which is 1e-3 even at a thousand of each.
    """

    def __init__(self) -> None:
        self.disagreements = 0
        """Results that differed from most workers' in the same step."""
        self._owed: _Doubles = np.zeros(())
        self._energy: _Doubles = np.zeros(())
        self._true_sum: _Doubles = np.zeros(())
        self._error_energy = 0.0
        self._sum_energy = 0.0

    def submitted(self, gradient: Floats) -> None:
        self._true_sum = self._true_sum + gradient.astype(np.float64)
        self._book(gradient, +1)

    def delivered(self, sums: Floats, digests: Sequence[int]) -> None:
        """Ends a step."""
        self.disagreements += len(digests) - max(Counter(digests).values())
        self._error_energy += float(np.square(sums - self._true_sum).sum())
        self._sum_energy += float(np.square(self._true_sum).sum())
        self._true_sum = np.zeros(())
        self._book(sums, -1)

    def held_back(self, residual: Floats) -> None:
        """Takes one worker's residual, after the last step."""
        self._book(residual, -1)

    @property
    def error(self) -> float:
        """One step's squared error, over the true sum's energy."""
        return self._error_energy / self._sum_energy if self._sum_energy else 0.0

    @property
    def leaks(self) -> _Doubles:
        scale = np.sqrt(np.maximum(self._energy, np.finfo(np.float64).tiny))
        return np.asarray(np.linalg.norm(self._owed, axis=1) / scale)

    def wrong(self, allowed_leak: float) -> int:
        # Written so that a NaN counts.
        return self.disagreements + int(np.count_nonzero(~(self.leaks <= allowed_leak)))

    def _book(self, sample: Floats, sign: int) -> None:
        exact = sample.astype(np.float64)
        self._owed = self._owed + sign * exact
        self._energy = self._energy + np.square(exact).sum(axis=1)
