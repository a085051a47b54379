"""Loads one worker's batches ahead of time, and never those of a step that it has missed."""

import copy
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

from torch.utils import data

_KEPT_SETTINGS = (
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


class Prefetcher:
    """Batches are numbered through a run of steps, `accumulation` to each."""

    def __init__(self, loader: "data.DataLoader[Any]", accumulation: int) -> None:
        self._accumulation = accumulation
        self._feed = Feed()
        settings = loading_settings(loader)
        self._loader = data.DataLoader(loader.dataset, batch_sampler=self._feed, **settings)
        self._lead = 0
        """How many batches a job may use while this worker's next request is being loaded."""
        if loader.num_workers:
            self._lead = loader.num_workers * ((loader.prefetch_factor or 2) + 1) + 2 * accumulation
        self._spare: list[Any] = []
        self._asked: deque[int] = deque()
        self._next, self._last_taken, self._was_slow = 0, -1, False
        self.plan(lambda _: [], 0)

    def plan(self, batches: Callable[[int], list[list[int]]], steps: int) -> None:
        """`batches` gives the samples of a step's batches, or none at all."""
        self._batches, self._steps = batches, steps
        self._loaded: Iterator[Any] | None = None

    def follow(self, loader: "data.DataLoader[Any]") -> bool:
        """Whether its settings had changed. If so, batches must be planned again."""
        if has_changed := follow_settings(self._loader, loader):
            self._spare = []
        return has_changed

    def take(self, step: int, index: int, is_behind: Callable[[], bool]) -> list[Any]:
        """That batch, or nothing if it was left out or `is_behind` says that it is too late."""
        number = step * self._accumulation + index
        if self._loaded is None or number <= self._last_taken:
            self._start(number)
        loaded, self._loaded = self._loaded, None  # After an exception, it starts again.
        assert loaded is not None
        # Where loading sets the pace, a loader that is late stays late unless it leaves some out.
        self._next = max(self._next, number + self._lead * self._was_slow)
        self._was_slow, taken = False, []
        while (self._asked[0] if self._asked else self._next) <= number and not self._was_slow:
            batch = next(loaded)
            self._was_slow = is_behind()
            if self._asked.popleft() == number:
                taken, self._last_taken = [batch], number
        self._loaded = loaded
        self._spare = self._spare or copy.deepcopy(taken)
        return taken

    def spare(self, samples: Callable[[], list[int]]) -> Any:
        """A copy of the first batch that was loaded. Only if there is none are `samples` read."""
        if not self._spare:
            self._loaded, self._feed.batches = None, iter([samples()])
            self._spare = [*self._loader]
        return copy.deepcopy(self._spare[0])

    def _start(self, number: int) -> None:
        self._loaded = None  # Ends the loader's processes before it starts new ones.
        self._next, self._last_taken, self._was_slow = number, -1, False
        self._asked.clear()
        self._feed.batches = self._requests()
        self._loaded = iter(self._loader)

    def _requests(self) -> Iterator[list[int]]:
        planned, batches = -1, []
        while self._next < self._steps * self._accumulation:
            number, self._next = self._next, self._next + 1
            step, index = divmod(number, self._accumulation)
            if step != planned:
                planned, batches = step, self._batches(step)
            if index < len(batches):
                self._asked.append(number)
                yield batches[index]


class Feed:
    """The inner DataLoader's batch sampler."""

    batches: Iterator[list[int]]

    def __iter__(self) -> Iterator[list[int]]:
        return self.batches


def follow_settings(inner: "data.DataLoader[Any]", loader: "data.DataLoader[Any]") -> bool:
    """In place, so that persistent workers keep the old ones, as the script's own would."""
    ours = loading_settings(inner)
    changed = {key: now for key, now in loading_settings(loader).items() if now is not ours[key]}
    for key, now in changed.items():
        setattr(inner, key, now)
    return bool(changed)


def loading_settings(loader: "data.DataLoader[Any]") -> dict[str, Any]:
    """Those that say how batches are loaded, and not which."""
    return {key: getattr(loader, key) for key in _KEPT_SETTINGS}
