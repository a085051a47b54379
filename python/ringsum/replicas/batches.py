"""Finds replicas that train on the same samples, by a digest of their first steps' inputs.

Data that is split by a rank inside the replica differs from process to process, and not from
replica to replica. Data that is the same on all processes would be so under DDP too.
"""

import dataclasses
import hashlib
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from torch import Tensor

from ringsum.step import Array
from ringsum.torch import private
from ringsum.torch.packing import bytes_of
from ringsum.torch.support import Unsupported

FLOAT_COUNT = 8
"""Each holds a byte, so that the sum over the job is exact."""
_STEPS, _DEPTH = 8, 4


class Batches:
    def __init__(self) -> None:
        self.steps_left = _STEPS
        self._digest = self._last = b""

    def note(self, inputs: Any) -> None:
        """Those of a forward pass with gradients."""
        for each in _tensors_in(inputs) if self.steps_left else ():
            if private.is_plain(each) and not each.is_nested:
                digest = hashlib.blake2b(self._digest, digest_size=FLOAT_COUNT)
                digest.update(bytes_of(each.resolve_conj().resolve_neg()).cpu().numpy().data)
                self._digest = digest.digest()

    def take(self) -> bytes:
        """The digest of the step that is ending, if any."""
        digest, self._digest = self._digest, b""
        self.steps_left -= bool(self.steps_left)
        return digest

    def combine(self, digests: list[bytes]) -> Array:
        """The replica's, from its processes'. A lone process must differ from its last step."""
        others = digests[1:] or [self._last or digests[0]]
        self._last = first = digests[0]
        is_split = first and any(other != first for other in others)
        return np.array([*first] if is_split else [0] * FLOAT_COUNT, np.float32)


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


def check(ours: Array, sums: Array, members: int) -> None:
    if members > 1 and ours.any() and np.array_equal(ours * members, sums):
        raise Unsupported(
            "all replicas gave the model the same samples in this step, so the data is split by a "
            "rank that counts only one replica's processes, such as RANK. Give samplers, streams "
            "and seeds ringsum.replicas.rank() and world_size(). If the inputs are meant to be "
            "the same, give check_batches=False"
        )
