"""Blocks of a tensor, such as the rows or the columns that one process of a replica holds."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

Block = Sequence[Sequence[int]]
"""Where it starts and stops in each dimension. Its values lie in C order."""


def whole(shape: Sequence[int]) -> Block:
    return tuple((0, length) for length in shape)


def values_in(block: Block) -> int:
    return math.prod(max(0, stop - start) for start, stop in block)


def runs(
    source: Block, target: Block, size: int, start: int, stop: int
) -> Iterator[tuple[int, int, int]]:
    """The bytes of `source` from `start` to `stop` that `target` has too. A value has `size`.

    Each run is a place in the source, a place in the target, and a length.
    """
    both = [(max(a, c), min(b, d)) for (a, b), (c, d) in zip(source, target, strict=True)]
    cut = [at for at, each in enumerate(both) if not each == (*source[at],) == (*target[at],)]
    if not cut:
        yield start, start, stop - start
    elif length := size * values_in(both[cut[-1] :]):
        firsts = [*both[: cut[-1]], *((first, first + 1) for first, _ in both[cut[-1] :])]
        indices = np.ix_(*(range(*each) for each in firsts))
        places = np.zeros((2, *map(len, (range(*each) for each in firsts))), np.int64)
        for own, block in zip(places, (source, target), strict=True):
            for index, (first, last) in zip(indices, block, strict=True):
                own[...] = own * (last - first) + index - first
        ours, theirs = size * places.reshape(2, -1)
        is_wanted = (ours < stop) & (ours + length > start)
        for at, to in zip(ours[is_wanted].tolist(), theirs[is_wanted].tolist(), strict=True):
            skipped = max(0, start - at)
            yield at + skipped, to + skipped, min(length, stop - at) - skipped
