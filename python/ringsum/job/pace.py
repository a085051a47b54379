"""A worker may take fewer batches than its quota, so that the others need not wait for it.

A late worker's note is dropped, so each decides for itself, from its own times.
"""

import time
from collections import deque

import numpy as np
import torch
from numpy.typing import NDArray

_ROUNDS = 3
"""A worker is slow if it was in so many in a row. One long batch is not its fault."""
_LEAST_SHARE, _LEAST_SECONDS = 0.1, 0.1
"""By which it must hold the others up."""
_SHORT_BATCH = 0.7
"""Of the mean. With less time left than that, a forward pass is not worth trying."""
_TIMES_KEPT = 32
SECONDS = np.append(0.0, np.ldexp(16 + np.arange(255) % 16, np.arange(255) // 16) / 16_000)
"""What a note's byte stands for: none, or from 1 ms to a minute. It is the same on all machines."""


def mark_of(seconds: float) -> int:
    return int(SECONDS[:-1].searchsorted(seconds))


class Pace:
    """For `micro_batches`: a worker that stays slow takes fewer."""

    def __init__(self, micro_batches: int) -> None:
        self._most = self.batches = micro_batches
        self.own: deque[float] = deque([0.0] * _ROUNDS, _ROUNDS)
        """The last rounds' seconds for a batch."""

    def follow(self, theirs: NDArray[np.float64]) -> None:
        """Chooses the number with which the whole job counts the most batches in a second."""
        own, most = min(*self.own, SECONDS[-1]), self._most
        if own * most < _LEAST_SECONDS:
            self.batches = most
        elif len(theirs := np.sort(theirs[theirs > 0])):
            usual = most * float(theirs[(len(theirs) - 1) // 2])
            is_slow = own * most - usual > max(_LEAST_SECONDS, _LEAST_SHARE * usual)
            others = most * max(1, len(theirs) - 1)
            self.batches = max(
                range(1 if is_slow else most, most + 1),
                key=lambda count: (others + count) / max(usual, count * own),
            )


class Deadline:
    """For `step_seconds`. A forward pass shows whether its backward pass will end in time."""

    def __init__(self, seconds: float, device: torch.device) -> None:
        self._seconds, self._device = seconds, device
        self._passes: deque[tuple[float, float]] = deque(maxlen=_TIMES_KEPT)
        """The seconds of recent batches' two passes."""
        self._end = self._began = self._forward = 0.0
        self._is_first = True

    def begin_step(self) -> None:
        self._end, self._is_first = time.monotonic() + self._seconds, True

    def begin_batch(self) -> None:
        self._began = self._now()

    def batches_left(self) -> int:
        """After a forward pass: how many more may fit. It is -1 if even this one will not."""
        self._forward = forward = (now := self._now()) - self._began
        usual, backward = np.median(self._passes or [(forward, 2 * forward)], axis=0).tolist()
        spare = self._end - now - forward * backward / usual
        if spare < 0:
            return 0 if self._is_first else -1
        return int(spare / (usual + backward) + 1 - _SHORT_BATCH)

    def end_batch(self) -> None:
        self._passes.append((self._forward, self._now() - self._began - self._forward))
        self._is_first = False

    def _now(self) -> float:
        if self._device.type != "cpu":
            torch.get_device_module(self._device).synchronize(self._device)
        return time.monotonic()
