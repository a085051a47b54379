"""A slow worker takes fewer micro-batches, so that the others need neither wait for it nor skip it.

Each note says how long its worker took for a batch. A late worker's note is dropped, so each
decides for itself, from the others' notes and its own times.
"""

import math
from collections import deque

import numpy as np

from ringsum.job.seeds import Integers

_ROUNDS = 3
"""A worker is slow if it was in so many in a row. One long batch is not its fault."""
_LEAST_SHARE, _LEAST_SECONDS = 0.1, 0.1
"""By which it must hold the others up."""
_SHORTEST_SECONDS, _MARKS_AN_OCTAVE, _LAST_MARK = 0.001, 8, 127


class Pace:
    def __init__(self, micro_batches: int) -> None:
        self._most = self.batches = micro_batches
        self._own: deque[float] = deque([0.0] * _ROUNDS, _ROUNDS)

    def mark(self, seconds: float) -> int:
        """Takes this round's time for a batch, and gives it in seven bits. Zero stands for none."""
        self._own.append(seconds)
        octaves = math.log2(max(seconds / _SHORTEST_SECONDS, 1.0))
        return min(1 + round(_MARKS_AN_OCTAVE * octaves), _LAST_MARK)

    def follow(self, marks: Integers) -> None:
        """Chooses the number with which the whole job counts the most batches in a second."""
        own, most = min(self._own), self._most
        if own * most < _LEAST_SECONDS:
            self.batches = most
        elif len(marks := np.sort(marks[marks > 0])):
            middle = int(marks[(len(marks) - 1) // 2])
            usual = most * _SHORTEST_SECONDS * 2 ** ((middle - 1) / _MARKS_AN_OCTAVE)
            is_slow = own * most - usual > max(_LEAST_SECONDS, _LEAST_SHARE * usual)
            others = most * max(1, len(marks) - 1)
            self.batches = max(
                range(1 if is_slow and middle < _LAST_MARK else most, most + 1),
                key=lambda count: (others + count) / max(usual, count * own),
            )
