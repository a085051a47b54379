"""What a `Loader` asks of the thing that says which batches come when."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol


@dataclass
class Turn:
    """One worker's part in one step."""

    own: Sequence[Any]
    """Its batches: their indices, or a stream's batches themselves. There may be too few."""
    samples: Sequence[list[Any]]
    """What `loader.samples` says of each."""
    spare: Any
    """A batch for the script to run its loop on, if this worker has none."""
    fullness: float = 1.0
    """Their samples, over those of as many full batches."""
    note: bytes = b""
    """What the other workers must hear of it."""


class Source(Protocol):
    """Its place is the same on every worker, and moves only with a committed step."""

    lost: int
    needs_spares: bool
    """Some step may lack batches that `DistributedSampler` would not have padded it with."""
    has_short_steps: bool
    """In some step of each epoch, a worker may have a few batches but not `accumulation`."""

    @property
    def epoch(self) -> int: ...
    @property
    def is_over(self) -> bool:
        """Whether this epoch has had its last step."""

    @property
    def is_at_top(self) -> bool:
        """Whether it has had none."""

    @property
    def is_recut(self) -> bool:
        """Whether this epoch may end in such a step because it has resumed at another size."""

    @property
    def steps_per_epoch(self) -> int | None: ...
    @property
    def steps_left(self) -> int | None: ...
    @property
    def fraction(self) -> float:
        """Of this epoch, so far."""

    def turns(self) -> Iterator[Turn]:
        """This worker's, from the next step on."""

    def advance(self, notes: Sequence[bytes]) -> None:
        """By one step. The notes are those of its turns, by rank."""

    def next_epoch(self) -> None: ...
    def skip(self, steps: int) -> None:
        """To where that many steps from the very start would have led."""

    def place(self) -> object: ...
    def state_dict(self) -> dict[str, Any]: ...
    def load_state_dict(self, state: Mapping[str, Any]) -> None: ...
