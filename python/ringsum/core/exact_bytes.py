"""Bytes as an exact tensor of the ring, so that one member's reach all through every link at once.

A float32 holds any whole number of 24 bits, and adding the other members' zeros does not change it.
"""

import numpy as np

from ringsum.core.step import Array

WIDTH = 3
"""Bytes in a value."""


def values_for(nbytes: int) -> int:
    return -(-nbytes // WIDTH)


def pack(data: memoryview) -> Array:
    count = values_for(len(data))
    padded = np.zeros(WIDTH * count, np.uint8)
    padded[: len(data)] = data
    values = padded[2 * count :] * np.float32(1 << 16)
    values += padded[: 2 * count].view("<u2")
    return values


def unpack(values: Array, nbytes: int) -> memoryview:
    whole, count = values.astype(np.int32), len(values)
    padded = np.empty(WIDTH * count, np.uint8)
    padded[: 2 * count].view("<u2")[:] = whole
    whole >>= 16
    padded[2 * count :] = whole
    return padded[:nbytes].data
