"""Gives Accelerate's loaders `epochs(n)`, since Accelerate keeps no place in the data.

An epoch's first pass over the loader is the one that trains. A checkpoint has the batches that this
pass had given at its last step. A script that does not fit that rule is refused in its first run.
"""

import math
from collections.abc import Iterator, Mapping, Sequence, Sized
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import torch
from accelerate.data_loader import DataLoaderDispatcher, DataLoaderShard
from accelerate.state import GradientState
from torch.utils.data import RandomSampler

from ringsum.integrations import marks
from ringsum.integrations.batches import OldPlace, old_place
from ringsum.integrations.generators import held_generators
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass, Passes
from ringsum.integrations.unclaimed import COLUMNS, Unclaimed
from ringsum.torch.data.old_states import is_unclear
from ringsum.torch.data.other_orders import OtherOrders
from ringsum.torch.errors import Unsupported

_SECOND_PASS = (
    "the script trains on a second pass over its loader in one epoch, and a checkpoint keeps the "
    "place of the first. To look at the data before an epoch's training, use another loader"
)
_SAME_STAGE = (
    "this is a second loop over loader.epochs(), and a resume could not tell it from the first. "
    'Give this one a name of its own, as in loader.epochs(n, stage="fine-tuning"), and '
    "leave the first as it is. Nothing is lost: the checkpoints so far resume after that edit"
)
_OTHER_STAGE = (
    "the checkpoint is from inside the stage {!r} of loader.epochs(), and the script has come to "
    "the stage {!r}. Keep the stages' names, or call loader.resume_at(0) to begin this one afresh"
)
_BROKEN_OFF = (
    "the script has left its loop over batches early, has saved, and now goes on to the next "
    "epoch. A resume from that checkpoint would go back into the loop. Call loader.end_epoch() "
    "before such a save"
)
_READS_AHEAD = (
    "the script takes batches before it trains on them, so a resume would leave those out. Inside "
    "the loop over batches, give save_state() held=, the number that it has taken and not yet "
    "used. After that loop, call loader.end_epoch() before the save"
)


@dataclass
class Place:
    epoch: int = 0
    mark: Mark = field(default_factory=Mark)
    order: torch.Tensor | None = None
    """The generator that shuffles, as the epoch began, in a checkpoint that has no marks."""
    is_unclear: bool = False
    """An old checkpoint does not say whether the last epoch's end had been run."""
    stages: Sequence[str] = ()
    total: int = 0
    """The name of each loop over `epochs()` until the checkpoint, and the last one's epochs."""
    loops: Sequence[int] = ()
    """The epochs of each such loop, in a checkpoint from before stages had names."""


@dataclass
class _Training:
    """An epoch's first pass."""

    record: Pass
    counted: int
    counted_before: int
    """The batches that it had given at its last step, and at the step before."""
    backwards: int = 0
    is_open: bool = True
    has_stepped: bool = False
    was_read_whole: bool = False
    """Before its first step."""
    is_saved_broken: bool = False
    """The script has saved after a `break`, and has not said that this ended the epoch."""


class Epochs:
    """It is Accelerate's own loader, unless the script loops over `epochs()` or reads `epoch`.

    Attributes:
        flush_epochs: Flushes after each epoch's last step, for a script that saves `ringsum_state`
            by itself. It is off since `save_state` flushes anyway. See journal/the-owed-sum.md.
    """

    flush_epochs = is_in_epochs = False
    trained: Sequence[Any]
    passes: Passes
    unclaimed: Unclaimed | None = None
    """If it was prepared after the last load, until it has looked for its place there."""
    _loaded: Place | None = None
    _start: Place | None = None
    """Where the epoch under way began, in this launch."""
    _training: _Training | None = None
    _stages: Sequence[str] = ()
    _total = _sums = 0
    _unfollowed: tuple[int, ...] = ()
    """For each open pass outside `epochs()`, the sums that had been made as it began."""
    _counts_itself = _is_read = _has_trained = _is_ended = False
    _reads_ahead: bool | None = None
    """In every epoch, the script had taken more batches at its first step than it had used."""

    def epochs(self, total: int, stage: str = "") -> Iterator[int]:
        """`range(total)`, except that it goes on from a state that was loaded before it.

        Each further loop over one loader needs its own `stage`. A resume leaves out finished ones.
        """
        self._claim(stage)
        if not self._enter(stage, int(total)):
            return
        self._begin(start := self._known() or Place())
        self.is_in_epochs, self._counts_itself, self._total = True, False, int(total)
        try:
            for epoch in range(start.epoch, total):
                yield epoch
                self._end_the_epoch(is_last=epoch + 1 == total)
                self._begin(Place(epoch + 1))
        finally:
            self.is_in_epochs = False

    def end_epoch(self) -> None:
        """Says that a `break` has ended this epoch. Otherwise a save keeps its batch."""
        self._is_ended = True

    @property
    def epoch(self: Any) -> int:
        """A script that reads it before training, as in `range(loader.epoch, n)`, goes on there."""
        self._claim(None)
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
        if self.unclaimed and not self._loaded:
            self.unclaimed.give_up(self.dataset_size)
        old = self._loaded if self._loaded and self._loaded.epoch == epoch else Place()
        mark = old.mark.moved_to(position * GradientState().num_steps)
        self._loaded = Place(epoch, mark, old.order)

    def place(self, unapplied: int | None, is_mid_step: bool) -> Place | None:
        """For a checkpoint, which lacks the last `unapplied` batches if the script has said so."""
        start, training = self._loaded or self._start, self._training
        if start is None or start is _UNKNOWN or (self._has_trained and self._start is None):
            return None
        if self._loaded:
            return start
        if self._is_ended or (training and training.record.is_over and unapplied is None):
            epoch, mark = start.epoch + 1, self.passes.mark_between()
        elif training is None:
            epoch, mark = (
                start.epoch,
                start.mark if start.mark.batches else self.passes.mark_between(),
            )
        else:
            counted = training.counted_before if is_mid_step else training.counted
            if unapplied is not None:
                counted = max(0, training.record.given - unapplied)
            epoch, mark = start.epoch, training.record.mark(counted)
            training.is_saved_broken = not (training.is_open or training.record.is_over)
        return Place(epoch, mark, stages=self._stages, total=self._total)

    def note_backward(self) -> None:
        if self._training:
            self._training.backwards += 1

    def note_sum(self, unapplied: int) -> None:
        """With `sync_each_batch`, the last `unapplied` batches are summed and in no step yet."""
        self._sums, self._has_trained = self._sums + 1, self._has_trained or self._is_read
        if (training := self._training) is None:
            return
        record = training.record
        if not training.has_stepped and (taken := record.given - record.skipped):
            is_ahead = taken > max(training.backwards, GradientState().num_steps)
            self._reads_ahead = is_ahead and self._reads_ahead is not False
            training.was_read_whole = is_ahead and record.is_over
        if (counted := record.given - unapplied) > training.counted:
            training.counted_before, training.counted = training.counted, counted
        training.has_stepped = True

    def load_place(self, place: Place) -> None:
        """As under DDP, going back to an earlier state does not send a running loop back."""
        if not self.is_in_epochs:
            self._loaded, self.unclaimed = place, None

    @property
    def dataset_size(self) -> int | None:
        dataset = self.passes.loader.dataset
        return len(dataset) if self.passes.is_indexed and isinstance(dataset, Sized) else None

    def _claim(self, stage: str | None) -> None:
        unclaimed, self.unclaimed = self.unclaimed, None
        if unclaimed and not self._loaded and (saved := unclaimed.claim(self.dataset_size, stage)):
            self.load_place(_place(self, 0, saved, None))
            self._reads_ahead = saved.get("reads_ahead", [None])[0]

    def __iter__(self: Any) -> Iterator[Any]:
        begin, sums, self._is_read = super().__iter__, self._sums, True  # type: ignore[misc]
        if not (self.is_in_epochs or self._counts_itself):
            self._unfollowed += (sums,)
            try:
                yield from begin()
            finally:
                index = self._unfollowed.index(sums)
                self._unfollowed = self._unfollowed[:index] + self._unfollowed[index + 1 :]
            return
        if self._counts_itself and (self._loaded or not self._start or self._has_ended()):
            if not self._loaded:
                self._end_the_epoch(is_last=False)
            self._begin(self._known() or Place(self.epoch))
        if not (self._training and self._training.is_open):
            self.set_epoch(self._start.epoch)
        if self._training is None:
            yield from self._train(begin)
            return
        for batch in begin():
            yield batch
            if self._sums != sums:
                raise Unsupported(_SECOND_PASS)

    def _train(self, begin: Any) -> Iterator[Any]:
        assert self._start is not None
        loader = self.passes.loader
        if getattr(loader, "_initial_iter_for_state_dict", False):
            loader.load_state_dict({})  # Preparing it began a pass, whose generators are unknown.
        record = (reading := self.passes.open(begin, self._start.mark)).record
        self._training = training = _Training(record, record.skipped, record.skipped)
        try:
            for batch in reading:
                step = (record.given - 1) // GradientState().num_steps
                if self.flush_epochs and step == self.steps_per_epoch - 1:
                    for model in self.trained:
                        model.flush_at(model.step + 1)
                yield batch
        finally:
            training.is_open = False

    def _enter(self, stage: str, total: int) -> bool:
        """Returns False for a stage that the loaded checkpoint has finished."""
        loaded, before = self._loaded or Place(), self._stages
        if stage in before and not self._loaded:
            raise Unsupported(_SAME_STAGE)
        self._stages = (*(x for x in dict.fromkeys((*loaded.stages, *before)) if x != stage), stage)
        if len(before) + 1 < len(loaded.loops):
            return not total == loaded.loops[len(before)] != loaded.loops[-1]
        if stage in loaded.stages[:-1]:
            return False
        if stage in loaded.stages:
            self._stages = loaded.stages
        elif loaded.stages:
            if loaded.stages[-1] not in before and loaded.epoch < loaded.total:
                raise Unsupported(_OTHER_STAGE.format(loaded.stages[-1], stage))
            self._loaded = None
        return True

    def _end_the_epoch(self, *, is_last: bool) -> None:
        if self._training and self._training.is_saved_broken and not is_last:
            raise Unsupported(_BROKEN_OFF)
        if self._start and not self._training:  # As after a zip whose first loader had ended.
            self.passes.generators.restore(held_generators(self._start.mark.now))

    def _begin(self, start: Place) -> None:
        self._start, self._loaded, self._training, self._is_ended = start, None, None, False
        if getattr(self.passes.loader, "next_iter_state", None):
            self.passes.loader.next_iter_state = None  # A StatefulDataLoader has loaded rank 0's.
        if (generator := self._generator()) and start.order is not None:
            generator.set_state(start.order)
        if start.mark.between is not None or (start.order is not None and start.epoch):
            self.passes.resume_between(start.mark.between or {})

    def _has_ended(self) -> bool:
        """For a script that counts epochs itself. A resume from an epoch's last step makes none."""
        if (training := self._training) is None or training.is_open:
            return False
        return training.has_stepped or training.record.skipped > 0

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


def extended(
    prepared: Any, trained: Sequence[Any], others: OtherOrders, unclaimed: Unclaimed
) -> Epochs:
    """It shares all its attributes with `prepared`, which Accelerate saves and loads."""
    loader = object.__new__(_Dispatcher if isinstance(prepared, DataLoaderDispatcher) else _Shard)
    loader.__dict__ = vars(prepared)
    loader.trained, loader.passes = trained, passes_of(prepared, others)
    loader.unclaimed = unclaimed
    return loader


def passes_of(loader: Any, others: OtherOrders) -> Passes:
    """A dispatcher reads a batch for each worker at a time."""
    is_joined = isinstance(loader, DataLoaderDispatcher) and not loader.split_batches
    is_prepared = isinstance(loader, DataLoaderDispatcher | DataLoaderShard)
    plain = loader.base_dataloader if is_prepared else loader
    return Passes(plain, others, _workers() if is_joined else 1)


def check_save(loaders: Sequence[Epochs], held: int | None) -> list[Passes]:
    """Refuses a save whose place would be wrong. Returns the passes that the save falls inside."""
    if held is not None and held < 0:
        raise ValueError(f"held is {held}, and must not be negative")
    begun = [(each, each._training) for each in loaders if each._training and not each._loaded]
    inside = []
    has_run_out = any(training.record.is_over and each.is_in_epochs for each, training in begun)
    for loader, training in begun:
        is_over = training.record.is_over
        if has_run_out and not (training.is_open or is_over or held is not None):
            loader.end_epoch()  # A zip leaves its other loaders when one has run out.
        if loader._is_ended or (is_over and held is None and not training.was_read_whole):
            continue
        if held is None and loader._reads_ahead:
            raise Unsupported(_READS_AHEAD)
        inside.append(loader.passes)
    for index, loader in enumerate(loaders if begun else ()):
        if any(sums < loader._sums for sums in loader._unfollowed):
            loader.passes.others.meet(
                f"prepared loader {index} is read in training outside its epochs()",
                "Write: for epoch, _ in zip(first.epochs(n), second.epochs(n))",
            )
    return inside


def state_dict(
    loaders: Sequence[Epochs], unclaimed: Unclaimed, unapplied: int | None, is_mid_step: bool
) -> dict[str, Any]:
    """All call it. A place that no loader has claimed yet is saved again."""
    places = [loader.place(unapplied, is_mid_step) for loader in loaders]
    columns: dict[str, list[Any]] = {
        "dataset_sizes": [each.dataset_size for each in loaders],
        "places": [
            x
            and {"epoch": x.epoch, "batches": x.mark.batches * _workers(), "order": x.order}
            | {"stages": [*x.stages], "total": x.total}
            for x in places
        ],
        "batch_sizes": [each.passes.batch_size for each in loaders],
        "reads_ahead": [each._reads_ahead for each in loaders],
        "loops": [[*x.loops] if x else [] for x in places],
        "marks": marks.gathered([each.mark if each else Mark() for each in places]),
    }
    return {key: columns[key] + [row.get(key) for row in unclaimed.rows] for key in COLUMNS}


def load(
    loaders: Sequence[Epochs], saved: Mapping[str, Any], folder: Path, others: OtherOrders
) -> bool:
    """Gives each loader its place in a checkpoint. Returns whether that has any."""
    places = [
        each and _place(loader, index, saved, folder)
        for index, (loader, each) in enumerate(zip(loaders, saved.get("places", []), strict=False))
    ]
    if old := old_place(saved, others, GradientState().num_steps):
        places = [_upgraded(saved["loader"], old)] * len(loaders)
    # A loader of a script that keeps places, or has made no step, has none until its loop begins.
    unbegun = Place() if any(places) or {*saved.get("steps", ())} == {0} else _UNKNOWN
    for index, loader in enumerate(loaders):
        loader.load_place(places[index] or unbegun if index < len(places) else _UNKNOWN)
    # A resume's first batch may be one that the script leaves out, which looks like reading ahead.
    for loader, is_so in zip(loaders, saved.get("reads_ahead", ()), strict=False):
        loader._reads_ahead = is_so
    return any(places)


def _place(loader: Epochs, index: int, saved: Mapping[str, Any], folder: Path | None) -> Place:
    kept = saved["places"][index]
    place = Place(kept["epoch"], Mark(kept["batches"] // _workers()), kept["order"])
    place.stages, place.total = kept.get("stages", ()), kept.get("total", 0)
    place.loops = saved["loops"][index] if "loops" in saved else ()
    # An earlier release wrote such a note once a `break` had proved to end the checkpoint's epoch.
    note = folder and folder / f"ringsum.ended-{index}"
    if note and note.exists() and note.read_text() == saved.get("token"):
        place.epoch, place.mark = (
            place.epoch + 1,
            Mark(between=marks.own(saved["marks"][index]).now),
        )
    elif "marks" in saved:
        size = saved["batch_sizes"][index]
        place.mark = loader.passes.take_up(saved["marks"][index], size, GradientState().num_steps)
    return place


def _upgraded(state: Mapping[str, Any], old: OldPlace) -> Place:
    """Before lockstep, a state was in the next epoch as soon as one had had its last step."""
    if state.get("is_ending") and old.epoch and not old.batches:
        return Place(old.epoch - 1, Mark(2**40))
    return Place(old.epoch, Mark(old.batches, seed=old.seed), is_unclear=is_unclear(state))


def _workers() -> int:
    return torch.distributed.get_world_size()
