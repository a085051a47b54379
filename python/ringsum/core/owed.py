"""The owed sum as a checkpoint has it: one array for each compressed tensor.

It is the sum of all members' residuals. See journal/the-owed-sum.md.
"""

from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import ArrayLike

from ringsum.core.step import Array
from ringsum.core.tensors import Tensors


class Owed:
    def __init__(self, tensors: Tensors, bits: Mapping[str, int]) -> None:
        self._tensors = tensors
        self.compressed = {name for name in tensors.names if bits[name] < 32}
        self._discarded: tuple[int, set[str]] = 0, set()
        """A step, and the tensors whose owed sum it will drop."""

    def note_discard(self, next_step: int, names: Iterable[str]) -> None:
        step, earlier = self._discarded
        self._discarded = next_step, {*names, *(earlier if step == next_step else ())}

    def note_load(self) -> None:
        self._discarded = 0, set()

    def by_name(self, values: Array, next_step: int) -> dict[str, Array]:
        """The arrays are the ring's own memory, which never changes. Nobody may write to them."""
        step, discarded = self._discarded
        return {
            name: np.zeros_like(each) if step == next_step and name in discarded else each
            for name, each in sorted(self._tensors.split(values).items())
            if name in self.compressed
        }

    def by_number(self, owed: Mapping[str, ArrayLike]) -> tuple[list[tuple[int, Array]], bool]:
        """What this ring has places for, and whether that is all.

        A tensor that now travels as float32 has no place: it would deliver its sum in one step.
        """
        placed, is_whole = [], True
        for name, given in owed.items():
            values = np.asarray(given, np.float32)
            if name in self.compressed and values.shape == self._tensors.shapes[name]:
                if not np.isfinite(values).all():
                    raise ValueError(f"the checkpoint is damaged: its owed {name} is not finite")
                placed.append((self._tensors.index[name], np.ascontiguousarray(values).ravel()))
            else:
                is_whole &= not values.any()
        return placed, is_whole
