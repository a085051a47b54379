"""Gives Accelerate's loaders `epochs(n)`, since Accelerate keeps no place in the data."""

import logging
import math
import secrets
import traceback
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import chain, islice
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
from accelerate.data_loader import DataLoaderDispatcher, DataLoaderShard
from accelerate.state import GradientState
from torch.utils.data import RandomSampler

from ringsum.core import files
from ringsum.integrations import marks
from ringsum.integrations.batches import OldPlace, old_place
from ringsum.integrations.generators import (
    Generators,
    State,
    held_generators,
    keeping_globals,
    parts_of,
)
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass, Passes
from ringsum.torch.data.old_states import is_unclear
from ringsum.torch.errors import Unsupported

logger = logging.getLogger("ringsum")

_LIKE_LOOPS = (
    "the checkpoint is from loop %d over loader.epochs(%d), and this launch's first such loop goes "
    "on from it. Have the script leave out the stages that it has finished"
)
_LEFT_OUT = (
    "the loop over loader.epochs(%d) is left out, since the checkpoint is from a later one, over "
    "epochs(%d). If you have lengthened that one, call loader.resume_at(its steps) before it"
)
_TRAINED_AGAIN = (
    "the checkpoint had finished this epoch, and another pass now trains on it again. If a pass "
    "only looks at the data, give it a line of its own, under torch.no_grad()"
)
_NO_PLACE = (
    "prepared loader %d was read in training outside its epochs(), so it begins again. To keep "
    "its place too, write: for epoch, _ in zip(first.epochs(n), second.epochs(n))"
)


@dataclass
class Place:
    epoch: int = 0
    mark: Mark = field(default_factory=Mark)
    order: torch.Tensor | None = None
    """The generator that shuffles, as the epoch began, in a checkpoint that has no marks."""
    is_unclear: bool = False
    """An old checkpoint does not say whether the last epoch's end had been run."""
    loops: Sequence[int] = ()
    """The argument of each call of `epochs()` until the checkpoint, as for a script's stages."""


class Epochs:
    """It is Accelerate's own loader, unless the script loops over `epochs()` or reads `epoch`.

    Attributes:
        flush_epochs: Makes each epoch's last step a flush, so that a checkpoint there is exact. It
            is off since a flush is not compressed. See journal/flushes-and-absent-gradients.md.
    """

    flush_epochs = is_in_epochs = False
    trained: Sequence[Any]
    passes: Passes
    _open: list[Pass]
    _undecided: tuple[tuple[Path, str], ...] = ()
    """A note for each checkpoint since a `break`, which either ends an epoch or stops the run."""
    _loaded: Place | None = None
    _start: Place | None = None
    """Where the epoch under way began, in this launch."""
    _training: Pass | None = None
    """The pass of that epoch in which a model has stepped."""
    _latest: Pass | None = None
    _loops: tuple[int, ...] = ()
    _unfollowed = 0
    """Open passes outside `epochs()`."""
    _trains_unfollowed = False
    _counts_itself = _is_read = _has_trained = False
    _reads_with_grad = False
    """If the checkpoint's pass did, a pass without gradients is not the one that resumes it."""
    _readers: dict[Pass, str]
    """The line of the script that read each pass of this epoch, up to the one that trains."""
    _saved_looks: Sequence[str] = ()

    def epochs(self, total: int) -> Iterator[int]:
        """`range(total)`, except that it goes on from a state that was loaded before it."""
        self._loops += (int(total),)
        if self._loaded and self._is_finished_stage(self._loaded.loops):
            return
        self._begin(start := self._known() or Place())
        self.is_in_epochs, self._counts_itself = True, False
        try:
            for epoch in range(start.epoch, total):
                yield epoch
                self._end_the_epoch()
                self._begin(Place(epoch + 1))
        finally:
            self.is_in_epochs = False

    @property
    def epoch(self: Any) -> int:
        """A script that reads it before training, as in `range(loader.epoch, n)`, goes on there."""
        self._counts_itself |= not (self.is_in_epochs or self._has_trained)
        if self._has_trained and self._start is None:
            return int(self.iteration)
        place: Place = self._known() or self._start or Place()
        return place.epoch + bool(self._counts_itself and not self._loaded and self._has_ended())

    @property
    def steps_per_epoch(self: Any) -> int:
        return math.ceil(len(self) / int(GradientState().num_steps))

    @property
    def is_resuming(self) -> bool:
        start = self._loaded or (None if self._training else self._start)
        return bool((self.is_in_epochs or self._counts_itself) and start and start.mark.batches)

    def resume_at(self, steps: int) -> None:
        """For a checkpoint that has no place, such as one of DDP's. 0 begins the data afresh."""
        epoch, position = divmod(steps, self.steps_per_epoch) if steps else (0, 0)
        old = self._loaded if self._loaded and self._loaded.epoch == epoch else Place()
        mark = old.mark.moved_to(position * GradientState().num_steps)
        self._loaded = Place(epoch, mark, old.order)

    def place(self, unapplied: int) -> Place | None:
        """For a checkpoint, which has no gradient of the last `unapplied` batches."""
        start = self._loaded or self._start
        if start is None or start is _UNKNOWN or (self._has_trained and self._start is None):
            return None
        if self._loaded or (start.mark.batches and not self._training):
            return start
        if self._training is None or self._training.is_over:
            return Place(start.epoch + self._has_ended(), self.passes.mark_between())
        return Place(start.epoch, self._training.mark(max(0, self._training.given - unapplied)))

    def looks(self) -> list[str]:
        """For a checkpoint: the lines that only looked at the data before this epoch's training."""
        if self._training is None or self._training not in self._readers:
            return [*self._saved_looks]
        return sorted({*self._readers.values()} - {self._readers[self._training]})

    def note_save(self, note: Path, token: str) -> None:
        """If the script goes on to the next epoch, that checkpoint is told that this one ended."""
        if self._training and self._has_ended() and not self._training.is_over:
            self._undecided += ((note.absolute(), token),)

    def note_step(self) -> None:
        """A pass in which no model steps is a look at the data, and moves no place."""
        if self._open and self._training not in self._open:
            if self._training and self._training.given == self._training.skipped:
                logger.warning(_TRAINED_AGAIN)
            self._training = self._open[-1]
        elif not self._training and self._latest and self._latest.given == self._latest.skipped:
            logger.warning(_TRAINED_AGAIN)  # It was taken for a look, and given the whole epoch.
        self._training = self._training or self._latest
        self._has_trained |= self._is_read
        self._trains_unfollowed |= self._unfollowed > 0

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
        begin, self._is_read = super().__iter__, True  # type: ignore[misc]
        is_score = self.is_resuming and self._reads_with_grad and not torch.is_grad_enabled()
        is_look = is_score or self._training in self._open
        if is_look or not (self.is_in_epochs or self._counts_itself):
            self._unfollowed += not is_look
            try:
                yield from begin()
            finally:
                self._unfollowed -= not is_look
            return
        if self._counts_itself and (self._loaded or not self._start or self._has_ended()):
            if not self._loaded:
                self._end_the_epoch()
            self._begin(self._known() or Place(self.epoch))
        self.set_epoch(self._start.epoch)
        reading = self.passes.open(begin, None if self._training else self._start.mark)
        self._open.append(record := reading.record)
        self._latest = record
        if not self._training:
            self._reads_with_grad = torch.is_grad_enabled()
            caller = traceback.extract_stack(limit=2)[0]
            self._readers[record] = f"{caller.name}: {caller.line}"  # An edit moves its number.
        try:
            for batch in reading:
                step = (record.given - 1) // GradientState().num_steps
                if self.flush_epochs and step == self.steps_per_epoch - 2:
                    for model in self.trained:
                        model.flush_at(model.step + 2)
                yield batch
        finally:
            self._open.remove(record)
        if record.given == record.skipped:  # The checkpoint was from the epoch's last step.
            if self._readers.get(record) in self._saved_looks:
                with keeping_globals({}):  # The checkpoint has this look's draws already.
                    head = [*islice(batches := begin(), 1)]
                yield from chain(head, batches)
            else:
                self._training = self._training or record

    def _is_finished_stage(self, saved: Sequence[int]) -> bool:
        """A script may also leave out such loops by itself, and go straight to the checkpoint's."""
        if len(self._loops) >= len(saved):
            return False
        total = self._loops[-1]
        if total != saved[-1] and self._loops == tuple(saved[: len(self._loops)]):
            logger.warning(_LEFT_OUT, total, saved[-1])
            return True
        if total == saved[len(self._loops) - 1]:
            logger.warning(_LIKE_LOOPS, len(saved), total)
        self._loops = *saved[:-1], total
        return False

    def _end_the_epoch(self) -> None:
        if self._start and not self._latest:  # As after a zip whose first loader had ended.
            self.passes.generators.restore(held_generators(self._start.mark.now))
        for note, token in self._undecided:
            with suppress(FileNotFoundError):  # That checkpoint has been removed.
                note.write_text(token)
                files.sync(note)

    def _begin(self, start: Place) -> None:
        self._undecided, self._readers = (), {}
        self._start, self._loaded, self._training, self._latest = start, None, None, None
        if getattr(self.passes.loader, "next_iter_state", None):
            self.passes.loader.next_iter_state = None  # A StatefulDataLoader has loaded rank 0's.
        if (generator := self._generator()) and start.order is not None:
            generator.set_state(start.order)
        if start.mark.between is not None or (start.order is not None and start.epoch):
            self.passes.resume_between(start.mark.between or {})

    def _has_ended(self) -> bool:
        return self._training is not None and self._training not in self._open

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


class _Shard(Epochs, DataLoaderShard):
    pass


class _Dispatcher(Epochs, DataLoaderDispatcher):
    pass


_UNKNOWN = Place()


@contextmanager
def noting_an_early_pass(before: State) -> Iterator[None]:
    """Accelerate asks a stateful loader for its state as it prepares it, which draws an order."""
    from torchdata.stateful_dataloader import StatefulDataLoader  # type: ignore[import-untyped]

    def state_dict(loader: Any, usual: Any = StatefulDataLoader.state_dict) -> Any:
        before.update(before or Generators(loader).everything())
        return usual(loader)

    with patch.object(StatefulDataLoader, "state_dict", state_dict):
        yield


def extended(prepared: Any, trained: Sequence[Any], early: State) -> Epochs:
    """It shares all its attributes with `prepared`, which Accelerate saves and loads."""
    loader = object.__new__(_Dispatcher if isinstance(prepared, DataLoaderDispatcher) else _Shard)
    loader.__dict__ = vars(prepared)
    loader.trained, loader.passes, loader._open = trained, passes_of(prepared), []
    loader.passes.early = early
    return loader


def passes_of(loader: Any) -> Passes:
    """A dispatcher reads a batch for each worker at a time."""
    is_joined = isinstance(loader, DataLoaderDispatcher) and not loader.split_batches
    is_prepared = isinstance(loader, DataLoaderDispatcher | DataLoaderShard)
    return Passes(loader.base_dataloader if is_prepared else loader, _workers() if is_joined else 1)


def _batch_size(loader: Epochs) -> int | None:
    sizes = (getattr(each, "batch_size", None) for each in parts_of(loader.passes.loader))
    return next((each for each in sizes if type(each) is int), None)


def _for_size(mark: Mark, old: int | None, new: int | None) -> Mark:
    """A launch may have another batch size, as after running out of memory."""
    if not (old and new and mark.batches) or old == new:
        return mark
    batches, repeats = divmod(mark.batches * old, new)
    if repeats:
        logger.warning("with its new batch size, this worker repeats %d samples", repeats)
    return mark.moved_to(batches)


def state_dict(loaders: Sequence[Epochs], unapplied: int) -> dict[str, Any]:
    """All call it."""
    places = [loader.place(unapplied) for loader in loaders]
    return {
        "places": [
            x and {"epoch": x.epoch, "batches": x.mark.batches * _workers(), "order": x.order}
            for x in places
        ],
        "token": secrets.token_hex(8),
        "batch_sizes": [*map(_batch_size, loaders)],
        "reads_with_grad": [each._reads_with_grad for each in loaders],
        "looks": [each.looks() for each in loaders],
        "loops": [[*(x._loaded.loops if x._loaded else x._loops)] for x in loaders],
        "unfollowed": [
            index for index, x in enumerate(loaders) if x._trains_unfollowed and x._unfollowed
        ],
        "marks": marks.gathered([each.mark if each else Mark() for each in places]),
    }


def note_save(loaders: Sequence[Epochs], saved: Mapping[str, Any], folder: Path) -> None:
    """On the worker that has written it."""
    for index, loader in enumerate(loaders):
        loader.note_save(_end_note(folder, index), saved["token"])


def _end_note(folder: Path, loader: int) -> Path:
    """It holds its checkpoint's token, since a later save into that folder leaves it there."""
    return folder / f"ringsum.ended-{loader}"


def load(loaders: Sequence[Epochs], saved: Mapping[str, Any], folder: Path) -> bool:
    """Gives each loader its place in a checkpoint. Returns whether that has any."""
    places: list[Place | None] = []
    for index, each in enumerate(saved.get("places", [])):
        if each and "marks" in saved:
            mark = marks.own(saved["marks"][index])
            if (note := _end_note(folder, index)).exists() and note.read_text() == saved["token"]:
                places.append(Place(each["epoch"] + 1, Mark(between=mark.now)))
                continue
            if index < len(loaders):
                mark = _for_size(mark, saved["batch_sizes"][index], _batch_size(loaders[index]))
        else:
            mark = Mark(each["batches"] // _workers() if each else 0)
        places.append(each and Place(each["epoch"], mark, each["order"]))
    if old := old_place(saved, GradientState().num_steps):
        places = [_upgraded(saved["loader"], old)] * len(loaders)
    for place, loops in zip(places, saved.get("loops", ()), strict=False):
        if place:
            place.loops = loops
    for index in saved.get("unfollowed", ()) if any(places) else ():
        logger.warning(_NO_PLACE, index)
    # A loader of a script that keeps places, or has made no step, has none until its loop begins.
    unbegun = Place() if any(places) or {*saved.get("steps", ())} == {0} else _UNKNOWN
    for index, loader in enumerate(loaders):
        loader.load_place(places[index] or unbegun if index < len(places) else _UNKNOWN)
    for loader, is_so in zip(loaders, saved.get("reads_with_grad", ()), strict=False):
        loader._reads_with_grad = is_so
    for loader, looks in zip(loaders, saved.get("looks", ()), strict=False):
        loader._saved_looks = looks
    return any(places)


def _upgraded(state: Mapping[str, Any], old: OldPlace) -> Place:
    """Before lockstep, a state was in the next epoch as soon as one had had its last step."""
    if state.get("is_ending") and old.epoch and not old.batches:
        return Place(old.epoch - 1, Mark(2**40))
    return Place(old.epoch, Mark(old.batches, seed=old.seed), is_unclear=is_unclear(state))


def _workers() -> int:
    return torch.distributed.get_world_size()
