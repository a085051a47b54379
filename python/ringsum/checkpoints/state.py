"""How a state is shown to a checkpoint: a header, and named buffers that are used in place."""

import json
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar

from numpy.typing import NDArray

from ringsum.checkpoints.blocks import Block
from ringsum.checkpoints.errors import Changed
from ringsum.core.buffers import Buffer, Bytes, flat, read, write

T = TypeVar("T")


class Replica(Protocol):
    """The processes of one member, which all make the same calls to their `Checkpoints`."""

    rank: int
    size: int

    def call(self, what: str, work: Callable[[list[Any]], T], own: object = None) -> T:
        """The first does `work` on what each has brought, and all get the result."""


@dataclass(frozen=True)
class Shard:
    """The bytes of one block of a tensor, which is all that this process holds of it."""

    own: Buffer
    block: Block
    saved: Sequence[Block]
    """The block that each process saves. They cover the tensor once."""

    @property
    def nbytes(self) -> int:
        return self.own.nbytes

    def read(self, start: int, stop: int, /) -> Bytes:
        return next(read(self.own, start, stop))

    def write(self, start: int, values: Bytes, /) -> None:
        write(self.own, start, values)


@dataclass(frozen=True)
class Tensor:
    """One buffer of a state."""

    name: str
    dtype: str
    """As NumPy and PyTorch name it, such as "float32" or "bfloat16"."""
    shape: tuple[int, ...]
    buffer: Buffer
    is_weight: bool = False
    """It must be finite, and does not change between `begin` and the next `apply`, so it is read
    in the background. Any other tensor is read inside `begin`."""
    aliases: tuple[str, ...] = ()
    """Its other names, if it is tied."""
    is_exposed: bool = False
    """A weight that work may change for a while, as weight noise does. That reaches no save."""


class State(Protocol):
    """All that a checkpoint holds. It must be the same on every member."""

    def tensors(self) -> tuple[bytes, Sequence[Tensor]]:
        """A header that `prepare` understands, and the buffers themselves."""

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        """The buffers that a checkpoint's are to be written into, in the same order."""

    def loaded(self) -> None:
        """They have all been written."""


class NamedArrays:
    """A state that is a fixed set of NumPy arrays, which the trainer updates in place.

    Those named in `may_be_infinite`, such as a best loss, need not be finite.
    """

    def __init__(
        self, arrays: Mapping[str, NDArray[Any]], may_be_infinite: Sequence[str] = ()
    ) -> None:
        self._tensors = [
            Tensor(name, array.dtype.name, array.shape, flat(array), name not in may_be_infinite)
            for name, array in sorted(arrays.items())
        ]
        self._header = json.dumps([(t.name, t.dtype, t.shape) for t in self._tensors]).encode()

    def tensors(self) -> tuple[bytes, Sequence[Tensor]]:
        return self._header, self._tensors

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        if header != self._header:
            theirs, ours = header[:300].decode(errors="replace"), self._header[:300].decode()
            raise Changed(f"the job's arrays are {theirs}, and this worker's are {ours}")
        return [tensor.buffer for tensor in self._tensors]

    def loaded(self) -> None:
        pass
