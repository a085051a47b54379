"""Finds replicas that train on the same samples, by a digest of their first steps' inputs.

Data that is split by a rank inside the replica differs from process to process, and not from
replica to replica. Data that is the same on all processes would be so under DDP too.

A few inputs may agree by chance, as class labels do. So replicas are refused only once they have
agreed, step after step, on several different samples, or for many steps.
"""

import dataclasses
import hashlib
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor

from ringsum.core.step import Array
from ringsum.torch import private
from ringsum.torch.packing import bytes_of
from ringsum.torch.support import Unsupported

_BYTES = 8
FLOAT_COUNT = 2 * _BYTES
"""Each holds a byte, so that the sum over the job is exact."""
_STEPS, _DEPTH = 16, 4
_SAMPLES_BEYOND_CHANCE, _STEPS_BEYOND_CHANCE = 6, 12
_ROWS = 8


class Inputs(NamedTuple):
    """One process's, in one step."""

    digest: bytes = b""
    samples: frozenset[tuple[int, bytes]] = frozenset()
    """The first rows of each tensor: its place among the inputs, and the row's digest."""


class Batches:
    def __init__(self) -> None:
        self.steps_left = _STEPS
        self._inputs = self._last = Inputs()
        self._common: set[tuple[int, bytes]] = set()
        """Samples that all replicas have had since they last differed, and not all processes."""
        self._split_steps = 0

    def note(self, inputs: Any) -> None:
        """Those of a forward pass with gradients."""
        for place, each in enumerate(_tensors_in(inputs) if self.steps_left else ()):
            if private.is_plain(each) and not each.is_nested:
                data = bytes_of(each.resolve_conj().resolve_neg()).cpu().numpy()
                rows = data.reshape(len(each), -1) if each.dim() and data.size else [data]
                samples = {(place, _digest(row.data)) for row in rows[:_ROWS]}
                digest = _digest(self._inputs.digest + _digest(data.data))
                self._inputs = Inputs(digest, self._inputs.samples | samples)

    def take(self) -> Inputs:
        """Those of the step that is ending."""
        inputs, self._inputs = self._inputs, Inputs()
        self.steps_left -= bool(self.steps_left)
        return inputs

    def check(self, inputs: Sequence[Inputs], sums: Array, members: int, is_even: bool) -> None:
        """Given each process's. Unless the replicas are of one size, which `is_even` says, only
        their first processes can be compared."""
        first, *others = inputs
        if members == 1 or not first.digest:
            return
        part = slice(_BYTES, None) if is_even else slice(_BYTES)
        if not np.array_equal(combine(inputs)[part] * members, sums[part]):
            self._common, self._split_steps = set(), 0
            return
        # A lone process has only its last step to differ from.
        others, self._last = others or [self._last if self._last.digest else first], first
        if any(other.digest != first.digest for other in others):
            on_all = first.samples.intersection(*(other.samples for other in others))
            for each in inputs if is_even else [first]:
                self._common |= each.samples - on_all
            self._split_steps += 1
        count = max(Counter(place for place, _ in self._common).values(), default=0)
        if count >= _SAMPLES_BEYOND_CHANCE or self._split_steps >= _STEPS_BEYOND_CHANCE:
            raise Unsupported(
                "all replicas gave the model the same samples in this step, so the data is split "
                "by a rank that counts only one replica's processes, such as RANK. "
                "Give samplers, streams and seeds ringsum.replicas.rank() and world_size(). "
                "If the inputs are meant to be the same, give check_batches=False"
            )


def combine(inputs: Sequence[Inputs]) -> Array:
    """The replica's part in the step: the digest of its first process, and one of them all."""
    first, whole = inputs[0].digest, _digest(b"".join(each.digest for each in inputs))
    return np.array([*first, *whole] if first else [0] * FLOAT_COUNT, np.float32)


def _digest(data: bytes | memoryview) -> bytes:
    return hashlib.blake2b(data, digest_size=_BYTES).digest()


def _tensors_in(inputs: Any, depth: int = _DEPTH) -> Iterator[Tensor]:
    """A batch may be a dataclass, or a mapping that is no dict, as a tokenizer's is."""
    for each in private.leaves(inputs) if depth else ():
        if isinstance(each, Tensor):
            yield each
        elif isinstance(each, Mapping):
            yield from _tensors_in([*each.values()], depth - 1)
        elif dataclasses.is_dataclass(each):
            fields = dataclasses.fields(each)
            yield from _tensors_in([getattr(each, x.name, None) for x in fields], depth - 1)
