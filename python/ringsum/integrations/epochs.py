"""Gives Accelerate's loaders `epochs(n)`, since Accelerate keeps no place in the data."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from typing import Any

import torch
from accelerate.data_loader import DataLoaderDispatcher, DataLoaderShard, skip_first_batches
from accelerate.state import GradientState
from torch.utils.data import RandomSampler

from ringsum.integrations.batches import old_place
from ringsum.torch.data.old_states import is_unclear
from ringsum.torch.errors import Unsupported


@dataclass
class Place:
    epoch: int = 0
    batches: int = 0
    """Of all workers together, so that a resume may have another number of those."""
    order: torch.Tensor | None = None
    """The state of the generator that shuffles, as the epoch began."""
    is_unclear: bool = False
    """An old checkpoint does not say whether the last epoch's end had been run."""


class Epochs:
    """Outside `epochs()` it is Accelerate's own loader.

    Attributes:
        flush_epochs: Makes each epoch's last step a flush, so that a checkpoint there is exact. It
            is off since a flush is not compressed. See journal/flushes-and-absent-gradients.md.
    """

    flush_epochs = is_in_epochs = False
    trained: Sequence[Any]
    _loaded: Place | None = None
    _start: Place | None = None
    """Where each pass of the epoch under way begins."""
    _now: Place | None = None

    def epochs(self, total: int) -> Iterator[int]:
        """`range(total)`, except that it goes on from a state that was loaded before it."""
        self._start, self._loaded, self.is_in_epochs = self._known() or Place(), None, True
        try:
            while (epoch := self._start.epoch) < total:
                self._now = self._start
                yield epoch
                self._now = self._start = Place(epoch + 1, 0, self._order())
        finally:
            self.is_in_epochs = False

    @property
    def epoch(self) -> int:
        return (self._known() or self._start or Place()).epoch

    @property
    def steps_per_epoch(self: Any) -> int:
        return math.ceil(len(self) / int(GradientState().num_steps))

    @property
    def is_resuming(self) -> bool:
        return bool(self.is_in_epochs and self._start and self._start.batches)

    def resume_at(self, steps: int) -> None:
        """For a checkpoint that has no place, such as one of DDP's. 0 begins the data afresh."""
        epoch, position = divmod(steps, self.steps_per_epoch) if steps else (0, 0)
        place = Place(epoch, position * GradientState().num_steps * _workers())
        if self._loaded and self._loaded.epoch == epoch:
            place.order = self._loaded.order
        self._loaded = place

    def place(self, unapplied: int) -> dict[str, Any] | None:
        """For a checkpoint, which has no gradient of the last `unapplied` batches."""
        if (now := self._loaded or self._now) is None:
            return None
        return asdict(replace(now, batches=max(0, now.batches - unapplied * _workers())))

    def load_place(self, place: Place) -> None:
        """As under DDP, going back to an earlier state does not send a running loop back."""
        if not self.is_in_epochs:
            self._loaded = place

    def __getattr__(self, name: str) -> Any:
        if name in ("samples", "counted", "lost", "postponed", "dropped", "progress"):
            raise AttributeError(
                f"Accelerate now deals the batches, and all of them count. Remove loader.{name} "
                "from the script, or use model.step and loader.steps_per_epoch"
            )
        return super().__getattr__(name)  # type: ignore[misc]

    def __iter__(self: Any) -> Iterator[Any]:
        batches = super().__iter__()  # type: ignore[misc]
        if not self.is_in_epochs:
            yield from batches
            return
        start, workers = self._start, _workers()
        if start.order is not None and (generator := self._generator()):
            generator.set_state(start.order)
        now = self._now = replace(start, order=self._order())
        self.set_epoch(start.epoch)
        if skipped := start.batches // workers:
            (batches := skip_first_batches(self, skipped)).set_epoch(start.epoch)
        for index, batch in enumerate(batches, skipped):
            if batch is None and skipped:  # Older releases give that if nothing is left.
                break
            now.batches = (index + 1) * workers
            if self.flush_epochs and index // GradientState().num_steps == self.steps_per_epoch - 2:
                for model in self.trained:
                    model.flush_at(model.step + 2)
            yield batch
        self._now = Place(start.epoch + 1, 0, self._order())
        self._start = replace(self._now, epoch=start.epoch)

    def _known(self) -> Place | None:
        if self._loaded is _UNKNOWN:
            raise Unsupported(
                "the checkpoint does not say where in the data it is, since it was not saved in a "
                "loop over loader.epochs(n). Write that loop, and for this checkpoint call "
                "loader.resume_at(steps) first, or resume_at(0) to begin the data afresh"
            )
        if self._loaded and self._loaded.is_unclear:
            raise Unsupported(
                "an older ringsum saved this checkpoint at an epoch's end, and did not record "
                "whether the lines after the loop over batches had run. If it was saved inside "
                "that loop, run those once now. Then, for this checkpoint only, call "
                f"loader.resume_at({self._loaded.epoch} * loader.steps_per_epoch)"
            )
        return self._loaded

    def _generator(self: Any) -> torch.Generator | None:
        if getattr(self, "synchronized_generator", None) is not None:
            return self.synchronized_generator  # type: ignore[no-any-return]
        # With one worker, or if rank 0 reads for all, a sampler's order is drawn and not kept.
        sampler = getattr(self.batch_sampler, "sampler", None)
        if type(sampler) is not RandomSampler:
            return None
        if sampler.generator is None:
            sampler.generator = torch.Generator().manual_seed(torch.initial_seed())
        return sampler.generator  # type: ignore[no-any-return]

    def _order(self) -> torch.Tensor | None:
        return generator.get_state() if (generator := self._generator()) else None


class _Shard(Epochs, DataLoaderShard):
    pass


class _Dispatcher(Epochs, DataLoaderDispatcher):
    pass


_UNKNOWN = Place()


def extended(prepared: Any, trained: Sequence[Any]) -> Epochs:
    """It shares all its attributes with `prepared`, which Accelerate saves and loads."""
    loader = object.__new__(_Dispatcher if isinstance(prepared, DataLoaderDispatcher) else _Shard)
    loader.__dict__ = vars(prepared)
    loader.trained = trained
    return loader


def load(loaders: Sequence[Epochs], saved: Mapping[str, Any]) -> bool:
    """Gives each loader its place in a checkpoint. Returns whether that has any."""
    places = [each and Place(**each) for each in saved.get("places", [])]
    if old := old_place(saved, GradientState().num_steps):
        places = [_upgraded(saved["loader"], *old)] * len(loaders)
    for index, loader in enumerate(loaders):
        loader.load_place(places[index] or _UNKNOWN if index < len(places) else _UNKNOWN)
    return any(places)


def _upgraded(state: Mapping[str, Any], epoch: int, batches: int) -> Place:
    """Before lockstep, a state was in the next epoch as soon as one had had its last step."""
    if state.get("is_ending") and epoch and not batches:
        epoch, batches = epoch - 1, 2**40
    order = None
    if "rules" in state:
        seed = state["rules"]["seed"] + epoch + state["shift"]
        order = torch.Generator().manual_seed(seed).get_state()
    return Place(epoch, batches * _workers(), order, is_unclear(state))


def _workers() -> int:
    return torch.distributed.get_world_size()
