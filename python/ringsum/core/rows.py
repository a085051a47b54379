"""Some rows of a table, which an exact tensor may carry in place of its own values.

It serves `ringsum.torch` and `ringsum.checkpoints`, and is no part of the public interface.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ringsum import _core


class Rows(NamedTuple):
    """If one member adds these to a tensor, all must, or add nothing. Its sum is then `Rows` too,
    with each number once and in order."""

    numbers: NDArray[np.int64]
    values: NDArray[Any]
    """A float32 row for each number. Or uint8, if no other row has that number: these arrive bit
    for bit, though as float32."""


def stand_in_size(height: int, width: int) -> int:
    """The values that an exact tensor needs, to carry any rows of such a table."""
    return max(1, -(-height * (1 + width) // _core.ROWS_EXPANSION))


def most_rows(size: int, width: int) -> int:
    return size * _core.ROWS_EXPANSION // (1 + width)
