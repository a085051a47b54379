"""Keeps Lightning's place in its training data, of which Lightning alone keeps only a count."""

import math
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any

from torch import Tensor

from ringsum.integrations import marks
from ringsum.integrations.batches import old_place
from ringsum.integrations.generators import only_globals
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass, Passes, Reading
from ringsum.integrations.proxy import Proxy
from ringsum.integrations.strategy import fabric, pl
from ringsum.torch.data.samplers import seeded_part


class _Followed:
    """One of the training loaders. Lightning goes through a shorter one many times in an epoch."""

    def __init__(self, loader: Any, is_put_off: bool) -> None:
        self.loader, self.passes = loader, Passes(loader)
        self.next_mark, self.is_optional = Mark(), False
        self._is_put_off = is_put_off
        """Lightning begins a pass before anyone tells the epoch. A resume begins another later."""
        self.trained: deque[tuple[int, Pass]] = deque()
        """This epoch's latest passes, each after the index of its first batch."""
        self.resumed: dict[int, Mark] = {}
        """The mark from which this epoch was resumed, by the epoch's batches until then."""

    def read(self) -> Iterator[Any]:
        if self._is_put_off:
            self._is_put_off = False
            return iter(())
        mark, self.next_mark = self.next_mark, Mark()
        is_optional, self.is_optional = self.is_optional, False
        return self.passes.open(lambda: iter(self.loader), mark, is_optional=is_optional)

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
        return self.resumed.get(batches, Mark(batches))


class Place:
    """For one fit.

    Args:
        resumes_in_epoch: As `RingsumStrategy`'s.
    """

    def __init__(self, trainer: pl.Trainer, resumes_in_epoch: bool | None) -> None:
        self._trainer, self._loop, self._is_wanted = trainer, trainer.fit_loop, resumes_in_epoch
        self._is_resuming = self._is_optional = False
        """Lightning has yet to begin the pass with which the checkpoint goes on."""
        self._loaded: list[Mark] = []
        self._unchecked = Mark()
        """For all loaders, if the checkpoint has no marks."""
        self._batches = self._next_epoch = 0
        """Those that the checkpoint's epoch has had, and the first epoch that it has not begun."""
        self._metrics: dict[str, Any] | None = None
        self._ended: list[_Followed] = []
        """For a save after the fit."""
        self.stream_length: float = math.inf
        """Of this epoch, once its end is in sight."""

    def follow(self, loader: Any) -> Any:
        if isinstance(loader, fabric.utilities.types._Stateful):
            return loader
        data = _Followed(loader, self._is_resuming)
        self._tell_epoch(data)
        return Proxy(loader, data.read, _followed=data)

    def end(self) -> None:
        """The script gets its own loaders back, since Lightning cannot rebuild a proxy."""
        if not self._ended and (followed := self._followed()):
            self._ended, combined = followed, self._loop._combined_loader
            loaders = combined.flattened
            combined.flattened = [x.__wrapped__ if type(x) is Proxy else x for x in loaders]

    def load(self, loop: Mapping[str, Any], saved: Mapping[str, Any]) -> None:
        """Before Lightning loads the state of its `loop`."""
        if old := old_place(saved):
            loop["state_dict"].pop("combined_loader", None)  # That loader was ringsum's.
        if (self._is_wanted is False and not old) or "combined_loader" in loop["state_dict"]:
            return
        self._is_optional, self._metrics = not (old or self._is_wanted), saved.get("metrics")
        self._loaded = [*map(marks.own, saved.get("marks", ()))]
        epochs, progress = loop["epoch_progress"]["current"], loop["epoch_loop.batch_progress"]
        self._next_epoch = max(epochs["started"], epochs["processed"])
        batches = _counted(loop, self._trainer.accumulate_grad_batches)
        if batches is None:
            self._is_resuming = progress["is_last_batch"]
            _rewind(loop, progress["current"]["processed"])
        elif self._loaded or not self._is_optional:
            self._is_resuming, self._batches = True, batches
            self._unchecked = Mark(batches, seed=old.seed if old else None)
            if self._loaded and len(saved["marks"][0]) != self._trainer.world_size:
                self._loaded = [each.moved_to(batches) for each in self._loaded]
            _rewind(loop, batches)

    def state_dict(self, loop: Mapping[str, Any]) -> dict[str, Any]:
        """All call it."""
        followed = self._followed()
        if self._is_resuming and self._loaded:
            own = self._loaded
        elif (batches := _counted(loop, self._trainer.accumulate_grad_batches)) is None:
            own = [each.passes.mark_between() for each in followed]
        else:
            own = [each.mark(batches) for each in followed if not self._takes_an_iterator()]
        logged = self._trainer._logger_connector._callback_metrics
        metrics = {name: each for name, each in logged.items() if isinstance(each, Tensor)}
        return {"marks": marks.gathered(own), "metrics": metrics}

    def start(self) -> None:
        """After Lightning has made the loaders, and has worked out where it resumes."""
        vars(self._loop)["on_advance_start"] = self._begin_epoch
        if self._is_resuming and self._loop.epoch_progress.current.processed < self._next_epoch:
            self._validate_if_due()
        elif self._is_resuming:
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
        if self._is_resuming and epoch >= self._next_epoch:
            self._resume_between_epochs()
        for data in self._followed():
            data.trained.clear()
            data.resumed.clear()
            self._tell_epoch(data)
        type(self._loop).on_advance_start(self._loop)
        if self._is_resuming and not self._loop.epoch_loop.batch_progress.is_last_batch:
            self._resume_inside_the_epoch()

    def _tell_epoch(self, data: _Followed) -> None:
        """A script that makes its loaders anew has made them for this epoch."""
        if not self._trainer.reload_dataloaders_every_n_epochs:
            data.tell_epoch(self._loop.epoch_progress.current.processed)

    def _resume_between_epochs(self) -> None:
        self._is_resuming, is_new = False, self._trainer.reload_dataloaders_every_n_epochs
        for data, mark in zip(self._followed(), self._loaded, strict=False):
            state = mark.between or {}
            data.passes.resume_between(only_globals(state) if is_new else state)

    def _resume_inside_the_epoch(self) -> None:
        self._is_resuming, combined = False, self._loop._combined_loader
        for index, data in enumerate(self._followed()):
            mark = self._loaded[index] if index < len(self._loaded) else self._unchecked
            length = fabric.utilities.data.sized_len(data.loader)
            if length and mark.batches > length and combined._mode == "max_size_cycle":
                mark = mark.moved_to(mark.batches % length)
            data.resumed = {self._batches: mark}
            stream = getattr(data.loader, "dataset", data.loader)
            if not (self._is_optional and getattr(stream, "may_begin_again", False)):
                data.next_mark, data.is_optional = mark, self._is_optional
        iter(self._loop._data_fetcher)
        for index, each in enumerate(combined._iterator.iterators):
            # The epoch ends once every loader has come to its end.
            if isinstance(each, Reading) and combined._mode == "max_size_cycle":
                combined._iterator._consumed[index] |= each.record.start.batches < self._batches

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
        return [each._followed for each in loaders if type(each) is Proxy] or self._ended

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
