"""Has averages decoded straight into a framework's own memory, while the step is still running.

This is the seam between the ring and `ringsum.torch`, and no part of the public interface. What is
written here is not yet committed: a retry overwrites it, and a refusal leaves it meaningless.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ringsum import _core

BFLOAT16 = np.dtype([("bfloat16", "V2")])
"""Stands in for the type that NumPy lacks."""
Memory = NDArray[Any]


class Piece(NamedTuple):
    """`size` of a tensor's values from `start` on, which lie `offset` bytes into the queue."""

    tensor: str
    start: int
    size: int
    offset: int


class Outputs:
    """Between `open` and `close`, each diverted tensor goes where it is told to, as
    `sum * multiplier / divisor`. Tell it before handing that tensor in."""

    def __init__(self, core: _core.Ring, names: Iterable[str], diverted: Iterable[str]) -> None:
        self._core = _core.Outputs(core)
        self._names = list(names)
        self._index = {name: index for index, name in enumerate(self._names)}
        for name in diverted:
            self._core.divert(self._index[name])

    def open(self, multiplier: float) -> None:
        self._core.open(multiplier, None)

    def open_upload_queue(
        self, multiplier: float, memory: NDArray[np.float32]
    ) -> Iterator[list[Piece]]:
        """As `open`, and yields streamed pieces until `close`. Asking for more frees the last."""
        uploads, names = self._core.open(multiplier, memory), self._names
        assert uploads is not None
        return (
            [Piece(names[tensor], start, size, offset) for tensor, start, size, offset in pieces]
            for pieces in iter(uploads.take, None)
        )

    def write_to(self, name: str, array: Memory) -> None:
        """Nothing else may use `array` until `close`. It is fastest if it starts a cache line."""
        self._core.write_to(self._index[name], array)

    def write_all_to(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        write_to, index = self._core.write_to, self._index
        for name, array in arrays.items():
            write_to(index[name], array)

    def stream(self, name: str, dtype: np.dtype[Any]) -> None:
        self._core.stream(self._index[name], dtype)

    def ignore(self, name: str) -> None:
        self._core.ignore(self._index[name])

    def decode_again(self) -> None:
        """Writes the step that the caller was last given. No other may have been begun since."""
        self._core.decode_again()

    def close(self) -> bool:
        """Whether the step that the caller was last given has been written whole since `open`."""
        return self._core.close()
