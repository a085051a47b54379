"""Keeps Lightning's place in its training data, of which Lightning alone keeps only a count.

A resume sets Lightning's counts of epochs and batches to that place. Hooks, validations and
schedulers' steps are left to Lightning.
"""

from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any

from ringsum.integrations import marks
from ringsum.integrations.batches import old_place
from ringsum.integrations.generators import only_globals
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass, Passes, Reading, refuse_another_size
from ringsum.integrations.strategy import fabric, pl
from ringsum.integrations.telling import Teller
from ringsum.torch.data.other_orders import OtherOrders
from ringsum.torch.data.proxy import Proxy
from ringsum.torch.data.samplers import is_stream, seeded_part
from ringsum.torch.errors import Unsupported

_IS_2_4 = pl.__version__.startswith("2.4.")
_NOT_ON_2_4 = (
    "Lightning 2.4 repeats a batch when it resumes inside an epoch, so ringsum keeps no place "
    "there. Install a later Lightning, or give RingsumStrategy resume_in_epoch=False"
)
_SAY_WHO_RESUMES = (
    "this fit has checkpoints from inside an epoch, and a sampler or stream of the script's own. "
    "Give RingsumStrategy resume_in_epoch=True to have ringsum leave out the batches that such a "
    "checkpoint has had, or resume_in_epoch=False if the script saves and loads that place itself. "
    "For a stream, give on_other_order= in place of True"
)


class Followed:
    """One of the training loaders. Lightning goes through a shorter one many times in an epoch."""

    def __init__(self, passes: Passes, teller: Teller, is_put_off: bool) -> None:
        self.loader, self.passes, self.teller = passes.loader, passes, teller
        self.next_mark = Mark()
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
        return self.passes.open(lambda: iter(self.loader), mark)

    def mark(self, batches: int) -> Mark:
        for first, record in reversed(self.trained):
            if first <= batches:
                return record.mark(min(batches - first, record.given))
        return self.resumed.get(batches, Mark(batches))


class Place:
    """For one fit. The arguments are `RingsumStrategy`'s."""

    def __init__(
        self,
        trainer: pl.Trainer,
        resumes_in_epoch: bool | None,
        tell_epoch: bool | None,
        others: OtherOrders,
    ) -> None:
        if resumes_in_epoch and _IS_2_4:
            raise Unsupported(_NOT_ON_2_4)
        self._trainer, self._loop, self._is_wanted = trainer, trainer.fit_loop, resumes_in_epoch
        self._tell_epoch, self._others = tell_epoch, others
        self._is_resuming = self._ends_an_epoch = self.is_making_loaders = False
        """Lightning has yet to begin the pass with which the checkpoint goes on. It may first have
        to run the end of the checkpoint's epoch."""
        self._saved: Mapping[str, Any] = {}
        self._loaded: list[Mark] = []
        self._unchecked = Mark()
        """For all loaders, if the checkpoint has no marks."""
        self._batches = self._next_epoch = 0
        """Those that the checkpoint's epoch has had, and the first epoch that it has not begun."""
        self._first_told = 0
        """An epoch that began under DDP, or under 0.2.0, ends untold."""
        self._ended: list[Followed] = []
        """For a save after the fit."""
        vars(self._loop)["setup_data"] = self._make_loaders

    def follow(self, loader: Any) -> Any:
        if isinstance(loader, fabric.utilities.types._Stateful):
            return loader
        # A script that makes its loaders anew has made them for their epoch.
        is_fresh = self._tell_epoch is None and self._trainer.reload_dataloaders_every_n_epochs
        told = (getattr(x, "sampler", None) for x in (loader, getattr(loader, "batch_sampler", 0)))
        teller = Teller(loader, False if is_fresh else self._tell_epoch, "RingsumStrategy", told)
        # Lightning keeps the loader's present length for all epochs, as it did the first one's.
        is_read_now = is_stream(loader) and not self._is_resuming
        self._tell(teller, self._loop.epoch_progress.current.processed if is_read_now else 0)
        passes = Passes(loader, self._others)
        if self._saves_inside_epochs():
            self._check_is_exact(passes)
        data = Followed(passes, teller, self._is_resuming and not self._ends_an_epoch)
        return Proxy(loader, data.read, _followed=data)

    def end(self) -> None:
        """The script gets its own loaders back, since Lightning cannot rebuild a proxy."""
        if not self._ended and (followed := self._followed()):
            self._ended, combined = followed, self._loop._combined_loader
            loaders = combined.flattened
            combined.flattened = [x.__wrapped__ if type(x) is Proxy else x for x in loaders]

    def load(self, loop: Mapping[str, Any], saved: Mapping[str, Any]) -> None:
        """Before Lightning loads the state of its `loop`."""
        epochs, progress = loop["epoch_progress"]["current"], loop["epoch_loop.batch_progress"]
        if old := old_place(saved, self._others):
            loop["state_dict"].pop("combined_loader", None)  # That loader was ringsum's.
        elif "marks" not in saved:
            self._first_told = epochs["started"]
        if (self._is_wanted is False and not old) or "combined_loader" in loop["state_dict"]:
            return
        self._saved, self._loaded = saved, [*map(marks.own, saved.get("marks", ()))]
        if saved.get("is_cut_short") and self._loaded and self._loaded[0].between is None:
            # An earlier release kept the batch at which a fit had stopped, as by `max_time`.
            for counts in loop["epoch_progress"].values():
                counts["completed"] = counts["processed"] = counts["processed"] - 1
        self._next_epoch = max(epochs["started"], epochs["processed"])
        batches = _counted(loop, saved.get("accumulation", self._trainer.accumulate_grad_batches))
        if batches is None:
            # A fit that has stopped inside an epoch has ended it, as under DDP.
            self._is_resuming = not _IS_2_4 and (progress["is_last_batch"] or bool(self._loaded))
            _rewind(loop, progress["current"]["processed"])
            # Lightning then throws its first pass away, which uses up a sampler's loaded place.
            is_complete = progress["current"]["completed"] == progress["current"]["processed"]
            self._ends_an_epoch = is_complete and epochs["started"] > epochs["processed"]
        elif self._loaded or self._is_wanted or old:
            self._is_resuming, self._batches = True, batches
            self._unchecked = Mark(batches, seed=old.seed if old else None)
            _rewind(loop, batches)

    def state_dict(self, loop: Mapping[str, Any]) -> dict[str, Any]:
        """All call it."""
        accumulation, followed = self._trainer.accumulate_grad_batches, self._followed()
        if self._is_resuming and self._loaded:
            own = self._loaded
        elif (batches := _counted(loop, accumulation)) is None:
            own = [each.passes.mark_between() for each in followed]
        else:
            own = [each.mark(batches) for each in followed if not self._takes_an_iterator()]
        sizes = {"batch_sizes": [each.passes.batch_size for each in followed]}
        return {"marks": marks.gathered(own), "accumulation": accumulation} | sizes

    def check_save(self, loop: Mapping[str, Any]) -> None:
        """After a save, which the script itself may have asked for inside an epoch."""
        is_ending = self._trainer.interrupted or self._trainer.received_sigterm
        if not is_ending and _counted(loop, 1):
            for data in self._followed():
                self._check_is_exact(data.passes)

    def start(self) -> None:
        """After Lightning has made the loaders, and has worked out where it resumes."""
        vars(self._loop)["on_advance_start"] = self._begin_epoch
        if self._batches and self._loaded:
            self._take_up_the_batch()
        for data, mark in zip(self._followed(), self._loaded, strict=False):
            if self._is_resuming and mark.between is not None:  # Before any hook of an epoch.
                is_new = self._trainer.reload_dataloaders_every_n_epochs
                data.passes.resume_between(only_globals(mark.between) if is_new else mark.between)
        if self._ends_an_epoch:
            self._loaded = []  # A save at that end has what its hooks have changed.
        if self._is_resuming and self._loop.epoch_progress.current.processed >= self._next_epoch:
            self._begin_a_new_epoch()

    def note_batch(self) -> None:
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

    def _make_loaders(self) -> None:
        """A script may have them made at any time, by asking for the number of steps."""
        self.is_making_loaders = True
        try:
            type(self._loop).setup_data(self._loop)
        finally:
            self.is_making_loaders = False

    def _saves_inside_epochs(self) -> bool:
        trainer, interval = self._trainer, self._trainer.val_check_interval
        validates_inside = trainer.enable_validation and not (
            type(interval) is float and interval == 1
        )
        savers = [
            each
            for each in trainer.checkpoint_callbacks
            if isinstance(each, pl.callbacks.ModelCheckpoint) and not each.save_weights_only
        ]
        may_requeue = fabric.plugins.environments.SLURMEnvironment.detect()
        return (
            may_requeue
            or bool(self._batches and self._loaded)
            or any(
                each._every_n_train_steps
                or each._train_time_interval
                or getattr(each, "save_on_exception", False)
                or (validates_inside and each.every_n_epochs and not each._save_on_train_epoch_end)
                for each in savers
            )
        )

    def _check_is_exact(self, passes: Passes) -> None:
        """For a fit that has checkpoints from inside an epoch."""
        if self._is_wanted is False or self._may_begin_again(passes.loader):
            return
        if _IS_2_4:
            raise Unsupported(_NOT_ON_2_4)
        is_asked_for = self._is_wanted or self._tell_epoch or self._others.is_chosen
        if not (is_asked_for or passes.has_stock_order):
            raise Unsupported(_SAY_WHO_RESUMES)
        passes.check_order()

    def _may_begin_again(self, loader: Any) -> bool:
        stream = getattr(loader, "dataset", loader)
        return self._is_wanted is None and getattr(stream, "may_begin_again", False)

    def _take_up_the_batch(self) -> None:
        """With other workers or another batch size, the checkpoint's sample is in another batch."""
        trainer, saved, followed = self._trainer, self._saved, self._followed()
        for each in trainer.callbacks:  # It sets that as an epoch starts, and this one has started.
            if isinstance(each, pl.callbacks.GradientAccumulationScheduler):
                trainer.accumulate_grad_batches = each.get_accumulate_grad_batches(
                    trainer.current_epoch
                )
        workers, sizes = len(saved["marks"][0]), [each.passes.batch_size for each in followed]
        # An earlier release kept the samples in a batch of all workers, for a plain loader.
        old_sizes = saved.get("batch_sizes") or (
            [turn // workers] if (turn := saved.get("turn")) else sizes
        )
        if (workers, old_sizes) == (trainer.world_size, sizes):
            return
        if len(followed) == 1 and self._is_shared_out(followed[0]):
            accumulation = trainer.accumulate_grad_batches
            mark = followed[0].passes.take_up(saved["marks"][0], old_sizes[0], accumulation)
            self._loaded[0], batches = replace(self._loaded[0], deals=mark.deals), mark.batches
            progress = vars(self._loop.epoch_loop.batch_progress.current)
            progress.update({name: x + batches - self._batches for name, x in progress.items()})
            self._batches = batches
        elif not all(self._may_begin_again(each.loader) for each in followed):
            refuse_another_size(self._others, workers)
        self._loaded = [each.moved_to(self._batches) for each in self._loaded]

    def _is_shared_out(self, data: Followed) -> bool:
        """Whether the workers divide one order, and an epoch is no fixed count of batches."""
        is_limited = isinstance(self._trainer.limit_train_batches, int)
        is_plain = data.passes.is_plain and hasattr(data.loader.sampler, "num_replicas")
        return (is_plain or data.passes.balanced is not None) and not is_limited

    def _begin_epoch(self) -> None:
        epoch = self._loop.epoch_progress.current.processed
        self._is_resuming &= epoch < self._next_epoch
        for data in self._followed():
            data.trained.clear()
            data.resumed.clear()
        type(self._loop).on_advance_start(self._loop)
        for data in self._followed() if epoch else ():  # The first pass has begun already.
            self._tell(data.teller, epoch)
        if self._is_resuming and not self._loop.epoch_loop.batch_progress.is_last_batch:
            self._resume_inside_the_epoch()

    def _tell(self, teller: Teller, epoch: int) -> None:
        if epoch >= self._first_told:
            teller.tell(epoch)

    def _resume_inside_the_epoch(self) -> None:
        self._is_resuming, combined = False, self._loop._combined_loader
        for index, data in enumerate(self._followed()):
            mark = self._loaded[index] if index < len(self._loaded) else self._unchecked
            if mark.told is not None:
                seeded_part(data.loader).set_epoch(mark.told)
            length = fabric.utilities.data.sized_len(data.loader)
            if length and mark.batches > length and combined._mode == "max_size_cycle":
                mark = mark.moved_to(mark.batches % length)
            data.resumed = {self._batches: mark}
            if not self._may_begin_again(data.loader):
                data.next_mark = mark
        iter(self._loop._data_fetcher)
        for index, each in enumerate(combined._iterator.iterators):
            # The epoch ends once every loader has come to its end.
            if isinstance(each, Reading) and combined._mode == "max_size_cycle":
                combined._iterator._consumed[index] |= each.record.start.batches < self._batches

    def _begin_a_new_epoch(self) -> None:
        """Lightning would carry the last epoch's count of batches into it, or end it at once."""
        loop, epochs = self._loop, self._loop.epoch_progress
        loop.epoch_loop.reset()
        for each in epochs.current, epochs.total:
            each.ready = each.started = each.completed = each.processed
        for each in loop, loop.epoch_loop, loop.epoch_loop.val_loop:
            each._restarting = False
            each.on_iteration_done()

    def _followed(self) -> list[Followed]:
        loaders = getattr(self._loop._combined_loader, "flattened", ())
        return [each._followed for each in loaders if type(each) is Proxy] or self._ended

    def _takes_an_iterator(self) -> bool:
        """Such a `training_step` reads as many batches as it likes."""
        return isinstance(self._loop._data_fetcher, pl.loops.fetchers._DataLoaderIterDataFetcher)


def _counted(loop: Mapping[str, Any], accumulation: int) -> int | None:
    """The batches whose gradients a checkpoint has, or None if its epoch gets no more."""
    epochs, batches = loop["epoch_progress"]["current"], loop["epoch_loop.batch_progress"]
    processed: int = batches["current"]["processed"]
    is_last = batches["is_last_batch"] and processed == batches["current"]["ready"]
    if is_last or epochs["started"] == epochs["processed"]:
        return None
    return processed - processed % accumulation


def _rewind(loop: Mapping[str, Any], counted: int) -> None:
    """A step that was under way begins again."""
    batches = loop["epoch_loop.batch_progress"]
    if unapplied := batches["current"]["ready"] - counted:
        batches["is_last_batch"] = False
        for counts in batches["current"], batches["total"]:
            counts.update(dict.fromkeys(counts, counts["ready"] - unapplied))
