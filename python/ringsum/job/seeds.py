"""Random numbers that are the same whichever worker draws them."""

import hashlib
import random
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import torch
from numpy.typing import NDArray

Integers = NDArray[np.int64]

_LISTED_UP_TO = 1 << 16
_FEISTEL_ROUNDS = 6
_COMPUTED_AHEAD = 1024
"""So many places cost little more than one."""


def number_of(*key: object) -> int:
    """64 bits that depend on a key of plain integers and strings."""
    return int.from_bytes(hashlib.blake2b(repr(key).encode(), digest_size=8).digest(), "big")


def seed_everything(*key: object) -> None:
    """Seeds the global generators of Python, NumPy and PyTorch. A job gives these keys:

    a loss   seed, "train", *job.batch
    a score  seed, the evaluation's name, *job.batch
    update   seed, "update", job.step, the turn, which is 0 but for a GAN
    a task   seed, "task", the evaluation's or the function's name, job.step
    """
    seed = number_of(*key)
    random.seed(seed)
    np.random.seed(divmod(seed, 1 << 32))
    torch.default_generator.manual_seed(seed)
    if torch.cuda.is_initialized():
        torch.cuda.manual_seed_all(seed)


@contextmanager
def seeded_aside(*key: object) -> Iterator[None]:
    """As `seed_everything`, but the generators afterwards go on from where they were."""
    python, numpy = random.getstate(), np.random.get_state()
    devices = range(torch.cuda.device_count() if torch.cuda.is_initialized() else 0)
    try:
        with torch.random.fork_rng(devices):
            seed_everything(*key)
            yield
    finally:
        random.setstate(python)
        np.random.set_state(numpy)


class Permutation:
    """A shuffle of `range(size)`. A large one is never listed: a Feistel network computes it."""

    def __init__(self, size: int, *key: object) -> None:
        self._size = size
        self._keys = [np.uint64(number_of(*key, turn)) for turn in range(_FEISTEL_ROUNDS)]
        self._listed, self._first, self._ahead = None, 0, np.zeros(0, np.int64)
        if size <= _LISTED_UP_TO:
            self._listed = np.argsort(_mixed(np.arange(size, dtype=np.uint64) + self._keys[0]))

    def at(self, place: int) -> int:
        return int(self.between(place, place + 1)[0])

    def between(self, start: int, stop: int) -> Integers:
        if self._listed is not None:
            return self._listed[start:stop]
        stop = min(stop, self._size)
        if not self._first <= start <= stop <= self._first + len(self._ahead):
            end = min(max(stop, start + _COMPUTED_AHEAD), self._size)
            values = self._enciphered(np.arange(start, end, dtype=np.uint64))
            while (beyond := values >= self._size).any():
                values[beyond] = self._enciphered(values[beyond])
            self._first, self._ahead = start, values.astype(np.int64)
        return self._ahead[start - self._first : stop - self._first]

    def _enciphered(self, values: NDArray[np.uint64]) -> NDArray[np.uint64]:
        """A bijection on the smallest square above the size, so that few values fall beyond it."""
        side = np.uint64(int(self._size**0.5) + 1)
        left, right = np.divmod(values, side)
        for key in self._keys:
            left, right = right, (left + _mixed(right + key) % side) % side
        return np.asarray(left * side + right)


def _mixed(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """The finalizer of SplitMix64."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))
