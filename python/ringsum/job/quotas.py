"""How many batches each seat may take in the next step. Its note then says how many it took.

With `micro_batches` that is fixed. With `step_seconds` it is more than any seat will have time for.
With `batches_per_step` the seats share that number by their speed. A step that a fault has left
short commits all the same, and the next ones make it up. See journal/dealing-for-even-steps.md.
"""

from collections.abc import Callable, Sequence
from copy import deepcopy
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringsum import _core
from ringsum.job.errors import blaming, whole
from ringsum.job.seeds import Integers

Flags = NDArray[np.bool_]

_MOST_DRAWS = 65_535
"""What a note can say."""
_BY_SEAT = {"most": 0, "planned": 0, "slowness": 1.0}
_FIRST_DRAWS = 8
_MOST_STEPS_OWED = 2
_IF_LATE, _IF_IDLE = 1.5, 0.9
"""Factors of a seat's slowness. By the second, every seat has a batch sooner or later."""


@dataclass
class Quotas:
    draws: int
    """The length of a seat's queue for one step."""
    per_step: int | Callable[[int], int] | None = None
    has_deadline: bool = False
    owed: int = 0

    def __post_init__(self) -> None:
        self.is_fixed = not (self.per_step or self.has_deadline)
        self._first_draws = self.draws = _FIRST_DRAWS if self.has_deadline else self.draws
        self.most: Integers = np.zeros(0, np.int64)
        self.planned: Integers = np.zeros(0, np.int64)
        """How many of each seat's cards were dealt for the next step."""
        self.slowness = np.ones(0)
        """Each seat's time for a batch, over the usual one."""

    def state_dict(self) -> dict[str, Any]:
        return {key: getattr(self, key) for key in ("draws", "owed", *_BY_SEAT)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        vars(self).update(deepcopy(state))

    def resume(self, seats: int) -> None:
        """The checkpoint may be of another way to run, or of an earlier release."""
        self.draws = self._first_draws if self.is_fixed else self.draws
        if not self.per_step or len(self.most) != seats:
            self.reseat(np.zeros(len(self.most), bool), seats)
        self.owed *= bool(self.per_step)

    def reseat(self, stays: Flags, new: int) -> None:
        for key, first in _BY_SEAT.items():
            setattr(self, key, np.concatenate([getattr(self, key)[stays], np.full(new, first)]))

    def hear(self, step: int, counted: Integers, heard: Flags) -> None:
        """After a round of a step's first turn, with the seat of each batch that has counted."""
        if self.per_step:
            self.slowness[~heard & (self.most > 0)] *= _IF_LATE
            self.slowness[heard & (self.most == 0)] *= _IF_IDLE
        if self.per_step and len(counted):
            due = self._due(step)
            self.owed = min(max(0, self.owed + due - len(counted)), _MOST_STEPS_OWED * due)
        elif self.has_deadline and len(counted):
            most = int(np.bincount(counted).max())
            self.draws = min(max(self.draws - 1, most + 1, 3 * most // 2), _MOST_DRAWS)

    def totals(self, step: int, present: Flags) -> tuple[int, int]:
        """How many cards the present seats are to hold for that step, and with the next."""
        due = self._due(step)
        wanted = due + min(self.owed, (due + 1) // 2)
        both = wanted + self._due(step + 1)
        # Room for a seat that is twice as fast as the mean.
        self.draws = both // max(1, int(present.sum()), len(present) // 2) + 1
        return wanted, both

    def share_out(
        self, hands: Integers, is_indexed: bool, present: Flags, totals: Sequence[int], step: int
    ) -> None:
        """After a deal."""
        if totals:
            seats = self.slowness, present, self.planned
            self.most = _core.share_out(hands, is_indexed, *seats, totals[0], step)
        else:
            self.most = np.full(len(present), self.draws)

    def _due(self, step: int) -> int:
        if not callable(self.per_step):
            return self.per_step or 0
        with blaming(f"batches_per_step, for step {step},"):
            return whole("batches_per_step", self.per_step(step))
