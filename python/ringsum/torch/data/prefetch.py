"""Loads the batches of a worker's turns ahead of time, with the script's DataLoader settings."""

import copy
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice, tee
from typing import Any

from torch.utils import data

from ringsum.torch.data.samplers import is_stream
from ringsum.torch.errors import Unsupported

_SETTINGS = (
    "num_workers",
    "collate_fn",
    "pin_memory",
    "timeout",
    "worker_init_fn",
    "multiprocessing_context",
    "generator",
    "prefetch_factor",
    "persistent_workers",
)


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


def loading_settings(loader: Any) -> dict[str, Any]:
    """A DataLoader's arguments that say how batches are loaded, and not which."""
    return {key: getattr(loader, key) for key in _SETTINGS}


class Prefetcher:
    """Gives a turn's own batches, or else its spare one.

    Attributes:
        fills: Gives `accumulation` batches for every turn, with repeats, as a flat loop needs.
    """

    fills = False

    def __init__(self, loader: Any, accumulation: int) -> None:
        self._source, self._count, self._feed = loader, accumulation, _Feed()
        self._loader: data.DataLoader[Any] | None = None
        if not is_stream(loader):
            if type(loader).__iter__ is not data.DataLoader.__iter__:
                raise Unsupported(
                    f"ringsum loads the batches itself, so {type(loader).__name__}.__iter__ would "
                    "never run. Give a plain DataLoader, and do that work in its collate_fn or in "
                    "transform="
                )
            feed: dict[str, Any] = {"batch_sampler": self._feed}
            if loader.batch_sampler is None:
                feed = {"sampler": self._feed, "batch_size": None}
            self._loader = data.DataLoader(loader.dataset, **feed, **loading_settings(loader))
        self.close()

    @property
    def is_open(self) -> bool:
        return self._turns is not None

    def open(self, turns: Iterator[Turn], *, fills: bool) -> None:
        self.close()
        self.fills = fills
        self._turns: Iterator[Turn] | None = turns
        self._load_from(0)

    def close(self) -> None:
        """Ends the loader's processes, unless they are persistent."""
        self._turns = None
        self._turn: Turn | None = None
        self._loaded: Iterator[Any] = iter(())
        self._next: int | None = None
        """The index in the turn of the batch that `_loaded` gives next."""

    def turn(self) -> Turn:
        assert self._turns is not None
        self._turn = self._turn or next(self._turns)
        return self._turn

    def end_turn(self) -> None:
        is_used_up = self._turn and self._next == len(self._listed(self._turn))
        self._turn, self._next = None, 0 if is_used_up else None

    def batch(self, index: int) -> Any:
        turn = self.turn()
        if self._loader is None:
            batch = self._listed(turn)[index]
            return copy.deepcopy(batch) if len(turn.own) < self._count else batch
        if index != self._next:
            self._load_from(index)
        self._next = None  # After an exception, it starts again.
        batch = next(self._loaded)
        self._next = index + 1
        return batch

    def _listed(self, turn: Turn) -> list[Any]:
        own = turn.own or [turn.spare]
        return [own[at % len(own)] for at in range(self._count if self.fills else len(own))]

    def _load_from(self, index: int) -> None:
        assert self._turns is not None
        if self._loader is None:
            return
        for key, now in loading_settings(self._source).items():
            if now is not getattr(self._loader, key):
                setattr(self._loader, key, now)
        self._turns, ahead = tee(self._turns)
        turns = chain([self._turn] if self._turn else [], ahead)
        self._feed.batches = islice(chain.from_iterable(map(self._listed, turns)), index, None)
        self._loaded = iter(())  # Ends the loader's processes before it starts new ones.
        self._loaded, self._next = iter(self._loader), index


class _Feed:
    """The inner DataLoader's sampler."""

    batches: Iterator[Any]

    def __iter__(self) -> Iterator[Any]:
        return self.batches
