"""Tells every worker whose planned batches are in a step.

`step.members` cannot: a member whose model has just been replaced hands in nothing. So each worker
has one bit in a metadata tensor, 24 to a float32, where adding them is exact.
"""

from collections.abc import Callable

import numpy as np

from ringsum.errors import BadInput
from ringsum.step import Array, Step

_BITS = 24
FLOAT_COUNT = 86
MAX_WORKERS = _BITS * FLOAT_COUNT

Listener = Callable[[int, tuple[str, ...] | None, set[int]], None]
"""Takes a step's number, its members unless it was refused, and the places that were claimed."""


class Claims:
    def __init__(self) -> None:
        self.listener: Listener | None = None
        self._step = -1
        self._place: int | None = None

    def make(self, step: int, place: int | None) -> None:
        """The gradient for `step` is of the batches of this place, or with None of none at all."""
        self._step, self._place = step, place

    def is_idle(self, step: int) -> bool:
        return self._step == step and self._place is None

    def encode(self, step: int) -> Array:
        values = np.zeros(FLOAT_COUNT, np.float32)
        if self._step == step and self._place is not None:
            values[self._place // _BITS] = 1 << self._place % _BITS
        return values

    def note(self, step: int, outcome: Step | BadInput) -> None:
        if self.listener is None:
            return
        if isinstance(outcome, BadInput):
            return self.listener(step, None, set())
        bits = outcome.sums["(batches)"].astype(np.int64)[:, None] >> np.arange(_BITS) & 1
        self.listener(step, outcome.members + outcome.skipped, set(np.flatnonzero(bits).tolist()))
