"""Keeps Lightning's place in its training data, of which Lightning alone keeps only a count."""

import math
from collections import deque
from collections.abc import Mapping
from typing import Any

from ringsum.integrations import marks
from ringsum.integrations.batches import old_place
from ringsum.integrations.generators import only_globals
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass, Passes, Reading
from ringsum.integrations.proxy import Proxy
from ringsum.integrations.strategy import fabric, pl
from ringsum.torch.data.samplers import is_stream, seeded_part


class _Followed:
    """One of the training loaders. Lightning goes through a shorter one many times in an epoch."""

    def __init__(self, loader: Any, mark: Mark, is_optional: bool) -> None:
        self.loader, self.passes, self.between = loader, Passes(loader), mark.between
        self._mark, self._is_optional = mark, is_optional
        self.trained: deque[tuple[int, Pass]] = deque()
        """This epoch's latest passes, each after the index of its first batch."""

    def read(self) -> Reading:
        mark, self._mark = self._mark, Mark()
        return self.passes.open(lambda: iter(self.loader), mark, is_optional=self._is_optional)

    def tell_epoch(self, epoch: int) -> None:
        """Lightning tells samplers alone."""
        batches = getattr(self.loader, "batch_sampler", None)
        part = seeded_part(self.loader)
        if all(part is not getattr(each, "sampler", None) for each in (self.loader, batches)):
            self.passes.tell_epoch(epoch)

    def mark(self, batches: int) -> Mark:
        for first, record in reversed(self.trained):
            if first <= batches:
                return record.mark(min(batches - first, record.given))
        return Mark(batches)


class Place:
    """For one fit.

    Args:
        resumes_in_epoch: As `RingsumStrategy`'s.
    """

    def __init__(self, trainer: pl.Trainer, resumes_in_epoch: bool | None) -> None:
        self._trainer, self._loop, self._is_wanted = trainer, trainer.fit_loop, resumes_in_epoch
        self._is_resuming = self._is_optional = False
        self._loaded: list[Mark] = []
        """For the loaders that are yet to be made."""
        self._unchecked = Mark()
        """For all of them, if the checkpoint has no marks."""
        self._batches = self._next_epoch = 0
        """Those that the checkpoint's epoch has had, and the first epoch that it has not begun."""
        self._metrics: dict[str, Any] | None = None
        self.stream_length: float = math.inf
        """Of this epoch, once its end is in sight."""

    def follow(self, loader: Any) -> Any:
        if isinstance(loader, fabric.utilities.types._Stateful):
            return loader
        mark = self._loaded.pop(0) if self._loaded else self._unchecked
        length = fabric.utilities.data.sized_len(loader) if mark.batches else None
        if length and mark.batches > length and self._cycles():
            mark = mark.moved_to(mark.batches % length)
        is_endless = getattr(getattr(loader, "dataset", loader), "may_begin_again", False)
        if self._is_optional and is_stream(loader) and is_endless:
            mark = Mark()
        data = _Followed(loader, mark, self._is_optional)
        data.tell_epoch(epoch := self._loop.epoch_progress.current.processed)
        if self._is_resuming:  # Lightning begins the first pass before it tells the epoch.
            fabric.utilities.data._set_sampler_epoch(loader, epoch)
        return Proxy(loader, data.read, _followed=data)

    def load(self, loop: Mapping[str, Any], saved: Mapping[str, Any]) -> None:
        """Before Lightning loads the state of its `loop`."""
        if old := old_place(saved):
            loop["state_dict"].pop("combined_loader", None)  # That loader was ringsum's.
        if (self._is_wanted is False and not old) or "combined_loader" in loop["state_dict"]:
            return
        self._is_resuming, self._is_optional = True, not (old or self._is_wanted)
        self._loaded, self._metrics = (
            [*map(marks.own, saved.get("marks", ()))],
            saved.get("metrics"),
        )
        self._next_epoch = loop["epoch_progress"]["current"]["started"]
        batches = _counted(loop, self._trainer.accumulate_grad_batches)
        if batches is not None and (self._loaded or not self._is_optional):
            self._batches, self._unchecked = batches, Mark(batches, seed=old.seed if old else None)
            if self._loaded and len(saved["marks"][0]) != self._trainer.world_size:
                self._loaded = [each.moved_to(batches) for each in self._loaded]
            _rewind(loop, batches)
        elif batches is None:
            _rewind(loop, loop["epoch_loop.batch_progress"]["current"]["processed"])

    def state_dict(self, loop: Mapping[str, Any]) -> dict[str, Any]:
        """All call it."""
        followed = self._followed()
        if (batches := _counted(loop, self._trainer.accumulate_grad_batches)) is None:
            own = [each.passes.mark_between() for each in followed]
        else:
            own = [each.mark(batches) for each in followed if not self._takes_an_iterator()]
        return {"marks": marks.gathered(own), "metrics": {**self._trainer.callback_metrics}}

    def start(self) -> None:
        """After Lightning has made the loaders, and has worked out where it resumes."""
        is_resuming, self._is_resuming = self._is_resuming, False
        self._loaded, self._unchecked = [], Mark()  # A later loader is of a later epoch.
        vars(self._loop)["on_advance_start"] = self._begin_epoch
        if not is_resuming:
            return
        if self._loop.epoch_progress.current.processed < self._next_epoch:
            self._validate_if_due()
        elif self._loop.epoch_loop.batch_progress.is_last_batch:
            self._forget_the_restart()

    def note_batch(self, needs_the_end: bool) -> None:
        """As a batch begins. Only the passes that Lightning itself reads are followed."""
        fetcher, combined = self._loop._data_fetcher, self._loop._combined_loader._iterator
        step = self._trainer.accumulate_grad_batches
        readings = [each for each in combined.iterators if isinstance(each, Reading)]
        for data, record in zip(self._followed(), (each.record for each in readings), strict=True):
            if not data.trained or data.trained[-1][1] is not record:
                at = self._batches - record.skipped
                data.trained.append(
                    (at if record.skipped else fetcher.fetched - record.given, record)
                )
            while len(data.trained) > step + 2:
                data.trained.popleft()
        is_followed = len(readings) == len(combined.iterators) and not self._takes_an_iterator()
        if needs_the_end and is_followed and fetcher.length is None:
            ended = getattr(combined, "_consumed", [False] * len(readings))
            left = [
                0 if x else each.look_ahead(step) for each, x in zip(readings, ended, strict=True)
            ]
            rest = (min if self._loop._combined_loader._mode == "min_size" else max)(left)
            self.stream_length = fetcher.fetched + rest if rest < step else math.inf

    def _begin_epoch(self) -> None:
        epoch, self.stream_length = self._loop.epoch_progress.current.processed, math.inf
        for data in self._followed():
            if data.between is not None and epoch >= self._next_epoch:
                is_new = self._trainer.reload_dataloaders_every_n_epochs
                data.passes.resume_between(only_globals(data.between) if is_new else data.between)
                data.between = None
            data.trained.clear()
            data.tell_epoch(epoch)
        combined = self._loop._combined_loader._iterator
        if epoch < self._next_epoch and hasattr(combined, "_consumed"):
            for index, each in enumerate(combined.iterators):  # The epoch ends once all have.
                if isinstance(each, Reading):
                    combined._consumed[index] |= each.record.start.batches < self._batches
        type(self._loop).on_advance_start(self._loop)

    def _forget_the_restart(self) -> None:
        """The next epoch begins as any other. Lightning would skip its hooks, or end it at once."""
        loop, epochs = self._loop, self._loop.epoch_progress
        loop.epoch_loop.reset()
        for counts in epochs.current, epochs.total:
            counts.ready = counts.started = counts.completed = counts.processed
        for each in loop, loop.epoch_loop, loop.epoch_loop.val_loop:
            each._restarting = False
            getattr(each, "on_iteration_done", lambda: None)()

    def _validate_if_due(self) -> None:
        """A checkpoint by steps comes before that step's validation, which Lightning would skip."""
        loop = self._loop.epoch_loop
        is_before = getattr(loop, "restarted_on_train_batch_end", False)
        if is_before and self._metrics is not None and loop._should_check_val_fx(None):
            self._trainer.callback_metrics.update(self._metrics)
            stage = pl.loops.evaluation_loop.RestartStage.RESTARTED_MID_EVALUATION
            loop.val_loop.restarting, loop.val_loop._restart_stage = False, stage
            loop._batches_that_stepped -= not loop._should_accumulate()  # It is counted twice.

    def _followed(self) -> list[_Followed]:
        loaders = getattr(self._loop._combined_loader, "flattened", ())
        return [each._followed for each in loaders if type(each) is Proxy]

    def _cycles(self) -> bool:
        return getattr(self._loop._data_source.instance, "_mode", None) != "max_size"

    def _takes_an_iterator(self) -> bool:
        """Such a `training_step` reads as many batches as it likes."""
        return isinstance(self._loop._data_fetcher, pl.loops.fetchers._DataLoaderIterDataFetcher)


def _counted(loop: Mapping[str, Any], accumulation: int) -> int | None:
    """The batches whose gradients a checkpoint has, or None if that is all of its epoch's."""
    epochs, batches = loop["epoch_progress"]["current"], loop["epoch_loop.batch_progress"]
    processed: int = batches["current"]["processed"]
    is_last = batches["is_last_batch"] and processed == batches["current"]["ready"]
    if is_last or epochs["started"] == epochs["processed"]:
        return None
    return processed - processed % accumulation


def _rewind(loop: Mapping[str, Any], counted: int) -> None:
    """A step that was under way begins again. Release 2.4 would repeat the batch that saved."""
    batches = loop["epoch_loop.batch_progress"]
    unapplied = batches["current"]["ready"] - counted
    if unapplied or pl.__version__.startswith("2.4."):
        batches["is_last_batch"] &= not unapplied
        for counts in batches["current"], batches["total"]:
            counts.update(dict.fromkeys(counts, counts["ready"] - unapplied))
