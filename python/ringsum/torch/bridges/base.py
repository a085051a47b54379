"""What `Exchange` asks of a bridge between a model's memory and the ring's."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

import torch
from torch import Tensor

from ringsum.core.outputs import Memory, Outputs
from ringsum.torch.background import SerialExecutor

Arrival = Callable[[Mapping[str, Memory]], None]


class Event(Protocol):
    def synchronize(self) -> None: ...


class Past:
    def synchronize(self) -> None:
        """It has happened."""


PAST = Past()


class Bridge(ABC):
    """A step is `open`, `expect` and `send` for all tensors, `flush`, the commit, and `close`."""

    overwrites_gradients: bool
    """Whether a gradient's own memory can take its average, since the ring reads a copy."""

    def __init__(self, outputs: Outputs) -> None:
        self._outputs = outputs
        self._executor = SerialExecutor()
        """Does what autograd's thread need not, or must not wait for."""

    @abstractmethod
    def open(self, multiplier: float) -> None: ...

    @abstractmethod
    def expect(self, name: str, parameter: Tensor, dtype: torch.dtype) -> None:
        """Finds memory for an average. If that is the memory of `.grad`, then `.grad` becomes None,
        so that nobody finds an uncommitted average there."""

    def expect_all(self, parameters: Mapping[str, Tensor]) -> bool:
        """Before a backward pass. True if it has done `expect` for all that are not frozen."""
        return False

    @abstractmethod
    def expect_in(self, name: str, average: Tensor) -> None:
        """As `expect`, in contiguous memory that the caller provides."""

    def mark(self) -> Event:
        """Happens when what the calling thread has queued so far has been computed."""
        return PAST

    @abstractmethod
    def send(self, bucket: Mapping[str, Tensor], after: Sequence[Event], arrive: Arrival) -> None:
        """Has `arrive` called with the gradients in host memory, at the latest during `flush`."""

    def flush(self) -> None:
        self._executor.flush()

    def let_go(self) -> None:
        """As `flush`. From now on it neither reads nor sets any parameter's `.grad`."""
        self.flush()

    def targets(self) -> Mapping[str, Tensor]:
        """After `let_go`: the tensors that the ring is writing to, or none if it cannot tell."""
        return {}

    @abstractmethod
    def close(self) -> tuple[dict[str, Tensor], bool]:
        """The tensors that the ring wrote to, and whether they hold the whole of its last step."""

    def own_users(self, gradient: Tensor) -> int:
        """How many tensors in this one's memory are the bridge's."""
        return 0
