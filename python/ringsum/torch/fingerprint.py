"""A few bits for each part of a replica. They ride in the step, where their sum is a vote."""

import zlib
from collections.abc import Mapping, Sequence
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor

from ringsum.core.step import Array
from ringsum.torch import private
from ringsum.torch.tensor_bytes import bytes_of

PARTS = 13
BITS = 16
"""The step is hashed too, so a difference that one step misses is found by the next."""
FLOAT_COUNT = PARTS * BITS

_TENSORS_SAMPLED = 8
"""One is too few: it may get no gradient, as a bias before a normalization gets none."""
_VALUES_SAMPLED, _ARRAY_VALUES_SAMPLED = 1024, 64

T = TypeVar("T")


def some(items: Sequence[T], step: int) -> Sequence[T]:
    """A few, and other ones at the next step."""
    stride = max(1, -(-len(items) // _TENSORS_SAMPLED))
    return items[step % stride :: stride]


def take(parts: Sequence[object], step: int, *, with_shards: bool = True) -> Array:
    """Each part is like a `state_dict`. Of its tensors a sample counts, and all else in full."""
    return bits(_hashes(parts, step, with_shards))


def _hashes(parts: Sequence[object], step: int, with_shards: bool = True) -> list[int]:
    hashes, owners, samples = np.zeros(PARTS, np.int64), [], []
    for index, part in enumerate(parts):
        tensors: list[Tensor] = []
        hashes[index] = zlib.crc32(f"{step} {_describe(part, tensors)}".encode())
        if not with_shards:
            tensors = [each for each in tensors if private.local(each) is each]
        # A list of tensors has been chosen by the caller.
        for tensor in tensors if isinstance(part, list) else some(tensors, step):
            values = private.local(tensor).detach().reshape(-1)
            stride = 1 + len(values) // _VALUES_SAMPLED
            owners.append(index)
            samples.append(bytes_of(values[step % stride :: stride]))
    for index, sample in zip(owners, _download(samples), strict=True):
        hashes[index] = zlib.crc32(sample, hashes[index])
    return [*map(int, hashes)]


def bits(hashes: Sequence[int]) -> Array:
    return (np.array(hashes, np.int64)[:, None] >> np.arange(BITS) & 1).astype(np.float32).ravel()


def differing(sums: Array, voters: int) -> list[int]:
    """Given the sum of the workers' `bits`, the hashes that are not the same on all."""
    is_split = (sums != 0) & (sums != voters)
    return [*map(int, np.flatnonzero(is_split.reshape(-1, BITS).any(axis=1)))]


def is_outvoted(ours: Array, sums: Array, voters: int) -> bool:
    return bool((2 * np.where(ours, voters - sums, sums) >= voters).any())


def digest(value: object) -> int:
    """Of a batch, or the like: a sample of each tensor, and all else in full."""
    return _hashes([[value]], 0)[0]


def _describe(value: object, tensors: list[Tensor]) -> str:
    """The same after a copy, which may reorder a dict, or fill in an optimizer's defaults."""
    if isinstance(value, Tensor):
        if value.layout == torch.strided:
            tensors.append(value)
        return "tensor"
    if isinstance(value, np.ndarray):
        return repr(value.flat[:: 1 + value.size // _ARRAY_VALUES_SAMPLED].tolist())
    if isinstance(value, np.generic):
        value = value.item()
    if value is None or isinstance(value, int | float | str | bytes):
        return repr(value)
    if isinstance(value, Mapping):
        keys = sorted((k for k, v in value.items() if v is not None and v is not False), key=str)
        return "{" + ",".join([f"{key}:{_describe(value[key], tensors)}" for key in keys]) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join([_describe(each, tensors) for each in value]) + "]"
    return type(value).__name__


def _download(samples: Sequence[Tensor]) -> list[Any]:
    """Waits for each device once."""
    arrays: list[Any] = [None] * len(samples)
    for device in {sample.device for sample in samples}:
        indices = [index for index, sample in enumerate(samples) if sample.device == device]
        joined, end = torch.cat([samples[index] for index in indices]).cpu().numpy(), 0
        for index in indices:
            start, end = end, end + len(samples[index])
            arrays[index] = joined[start:end]
    return arrays
