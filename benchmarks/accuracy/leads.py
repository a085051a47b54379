"""Ways to close the gap that ringsum does not have, built around a `Summer` to measure their gain.

See journal/leads-on-the-gap.md.
"""

import numpy as np

from . import model
from .optimizers import AdamW
from .training import Summer


class _Around:
    def __init__(self, summer: Summer) -> None:
        self.gradients, self.compression, self._summer = (
            summer.gradients,
            summer.compression,
            summer,
        )


class Filtered(_Around):
    """The holdback's filter at 2 bits, outside the codec, where no resume loses what it holds."""

    EARLY_STEPS, INTAKE, RELEASE = 100, 1 - 1.65**-0.5, 0.04

    def __init__(self, summer: Summer) -> None:
        super().__init__(summer)
        self._held, self._steps = np.zeros_like(self.gradients[0]), 0

    def sum(self) -> np.ndarray:
        sums, self._steps = self._summer.sum(), self._steps + 1
        if self._steps <= self.EARLY_STEPS:
            return sums
        change = self.INTAKE * sums - self.RELEASE * self._held
        self._held += change
        return sums - change


class TrueSecondMoment(_Around):
    """Gives each tensor's second moment the energy of the exact sum, which no worker could know."""

    def __init__(self, summer: Summer, shapes: model.Shapes, optimizers: dict[str, AdamW]) -> None:
        super().__init__(summer)
        self._shapes, self._optimizers = shapes, optimizers

    def sum(self) -> np.ndarray:
        sums, exact = self._summer.sum(), model.views(self.gradients.sum(axis=0), self._shapes)
        for name, given in model.views(sums, self._shapes).items():
            if energy := float(np.vdot(given, given)):
                self._optimizers[name].true_share = (
                    float(np.vdot(exact[name], exact[name])) / energy
                )
        return sums
