"""Warns when the residual keeps growing, which means that gradients arrive ever later."""

import logging
import math
from collections import deque
from itertools import pairwise

from ringsum.core.step import Report

logger = logging.getLogger("ringsum")

_WINDOW_STEPS = 20
_RISES = 3
# With what owners hold back, the residual has the energy of a few sums, and more at 24x.
_HARMLESS = 32.0
# How much more it must grow before the warning is repeated.
_REPEAT_FACTOR = 4.0


class GrowthWatch:
    """Follows the least residual of each window of steps, so that a spike is not growth."""

    def __init__(self, worker: str) -> None:
        self._worker = worker
        self._window: list[float] = []
        self._lows: deque[float] = deque(maxlen=_RISES + 1)
        self._warn_above = _HARMLESS

    def note(self, report: Report, waiting_share: float) -> None:
        """The share that waits for a gradient, as in a table's untouched rows, is no growth."""
        if math.isfinite(residual := report.residual * (1 - waiting_share)):
            self._window.append(residual)
        if len(self._window) < _WINDOW_STEPS:
            return
        low = min(self._window)
        self._window.clear()
        self._lows.append(low)
        rises = sum(later > earlier for earlier, later in pairwise(self._lows))
        if rises == _RISES and low > self._warn_above:
            self._warn_above = low * _REPEAT_FACTOR
            logger.warning(
                "%s: the residual keeps growing, and holds %.0f times the energy of a step's sum. "
                "Training may suffer: use more bits, or the default schedule and tuning. "
                "Worst tensors: %s",
                self._worker,
                low,
                ", ".join(tensor.tensor for tensor in report.worst),
            )
