"""Keeps Lightning's place in its training data, of which Lightning alone keeps only a count."""

import logging
import math
from collections.abc import Mapping
from copy import deepcopy
from dataclasses import replace
from typing import Any

from torch import Tensor
from torch.utils.data import DistributedSampler

from ringsum.integrations import lightning_counts as counts
from ringsum.integrations import lightning_ends as ends
from ringsum.integrations import marks
from ringsum.integrations.batches import old_place
from ringsum.integrations.generators import State, only_globals
from ringsum.integrations.lightning_loaders import Followed
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Reading
from ringsum.integrations.proxy import Proxy
from ringsum.integrations.strategy import fabric, pl
from ringsum.integrations.telling import Teller
from ringsum.torch.data.samplers import is_stream

logger = logging.getLogger("ringsum")

_REST_IS_DROPPED = (
    "the checkpoint's fit stopped inside an epoch, and ran that epoch's end. As under DDP, the "
    "rest of it is left out. Give resume_in_epoch=True to have such a stop keep its batch"
)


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
        self._ended: list[Followed] = []
        """For a save after the fit."""
        self.stream_length: float = math.inf
        """Of this epoch, once its end is in sight. Where nothing is read ahead, the last one's."""
        self._last_length: float = math.inf
        self._script_saves = self._ends_an_epoch = self.is_making_loaders = False
        self._is_cut_short = self._has_trained = False
        """The fit has stopped inside this epoch, and this launch has begun a batch."""
        self._old_turn: int | None = None
        self._is_resized = self._has_epoch_hooks = self._has_own_end = False
        self._first_told = 0
        """An epoch that began under DDP, or under 0.2.0, ends untold."""
        self._fresh: list[State] = []
        self._made = 0
        """So many loaders of this epoch."""
        self._plateau_steps, self._owes_validation = ends.PlateauSteps(trainer), False
        vars(self._loop)["setup_data"] = self._make_loaders

    def follow(self, loader: Any) -> Any:
        if isinstance(loader, fabric.utilities.types._Stateful):
            return loader
        teller, is_put_off = Teller(loader), self._is_resuming and not self._ends_an_epoch
        teller.is_needless |= any(each.script_tells for each in self._loaded[self._made :][:1])
        self._made += 1
        # Lightning keeps the loader's present length for all epochs, as it did the first one's.
        is_read_now = is_stream(loader) and not self._is_resuming
        epoch = self._loop.epoch_progress.current.processed if is_read_now else 0
        if epoch or not _script_has(self._trainer, "on_train_epoch_start"):
            self._tell(teller, epoch)
        data = Followed(loader, teller, is_put_off)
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
        elif "marks" not in saved:
            self._first_told = loop["epoch_progress"]["current"]["started"]
        self._last_length = saved.get("length", math.inf)
        if self._is_wanted is not False:
            self._plateau_steps.load_state_dict(saved.get("plateau_steps", {}))
        if (self._is_wanted is False and not old) or "combined_loader" in loop["state_dict"]:
            return
        self._is_optional, self._metrics = not (old or self._is_wanted), saved.get("metrics")
        self._loaded = [*map(marks.own, saved.get("marks", ()))]
        self._fresh = [each.fresh for each in self._loaded] or self._fresh
        epochs, progress = loop["epoch_progress"]["current"], loop["epoch_loop.batch_progress"]
        if saved.get("is_cut_short") and self._loaded and self._loaded[0].between is None:
            counts.reopen_the_epoch(loop)
        elif saved.get("is_cut_short") and self._trainer.is_global_zero:
            logger.warning(_REST_IS_DROPPED)
        if counts.IS_2_4:
            counts.spare_repeats(loop, self._loop.epoch_loop)
        self._next_epoch = max(epochs["started"], epochs["processed"])
        accumulation = saved.get("accumulation", self._trainer.accumulate_grad_batches)
        batches = counts.counted(loop, accumulation)
        if batches is None:
            self._is_resuming = progress["is_last_batch"]
            counts.rewind(loop, progress["current"]["processed"])
            self._owes_validation = saved.get("owes_validation", False)
            for each in (progress["current"], progress["total"]) if self._owes_validation else ():
                each["completed"] = each["processed"]  # Or Lightning begins the next epoch.
            # Lightning then throws its first pass away, which uses up a sampler's loaded place.
            is_complete = progress["current"]["completed"] == progress["current"]["processed"]
            self._ends_an_epoch = is_complete and epochs["started"] > epochs["processed"]
            if self._ends_an_epoch and not saved.get("metrics_are_final"):
                self._metrics = None
        elif self._loaded or not self._is_optional:
            self._is_resuming, self._batches = True, batches
            self._unchecked = Mark(batches, seed=old.seed if old else None)
            self._old_turn = saved.get("turn")
            if self._loaded and len(saved["marks"][0]) != self._trainer.world_size:
                self._loaded = [each.moved_to(batches) for each in self._loaded]
                self._is_resized = True
            counts.rewind(loop, batches)

    def state_dict(self, loop: Mapping[str, Any]) -> dict[str, Any]:
        """All call it."""
        own = (self._is_resuming and self._loaded) or self._marks(loop)
        logged = self._trainer._logger_connector._callback_metrics
        metrics = {name: each for name, each in logged.items() if isinstance(each, Tensor)}
        epoch: dict[str, Any] = {"length": self._last_length, "is_cut_short": self._is_cut_short}
        epoch |= {"turn": self._turn(), "accumulation": self._trainer.accumulate_grad_batches}
        epoch["plateau_steps"] = self._plateau_steps.state_dict()
        epoch["metrics_are_final"] = not ends.watches_a_training_mean(self._trainer)
        epoch["owes_validation"] = self._can_end_after_a_resume()
        return {"marks": marks.gathered(own), "metrics": metrics} | epoch

    def start(self) -> None:
        """After Lightning has made the loaders, and has worked out where it resumes."""
        vars(self._loop).update(on_advance_start=self._begin_epoch, advance=self._run_epoch)
        saves = _script_has(self._trainer, "on_save_checkpoint", "state_dict")
        has_own_end = _script_has(self._trainer, "on_train_epoch_end")
        # A callback may be rank 0's alone.
        self._script_saves, self._has_epoch_hooks, self._has_own_end = (
            self._trainer.strategy.reduce_boolean_decision(each, all=False)
            for each in (saves, _acts_on_epochs(self._trainer), has_own_end)
        )
        for index, data in enumerate(self._followed()[: len(self._loaded)]):
            self._loaded[index] = self._take_up(data, self._loaded[index])
        if self._loop.restarting and self._is_wanted is not False:
            self._take_up_the_accumulation()
        self._keep_the_sample()
        self._plateau_steps.catch_up()
        if self._ends_an_epoch:
            self._loaded = []  # A save at that end has what its hooks have changed.
            self._trainer.callback_metrics.update(self._metrics or {})
        if self._is_resuming and self._loop.epoch_progress.current.processed < self._next_epoch:
            self._validate_if_due()
        elif self._is_resuming:
            self._forget_the_restart()

    def note_batch(self, needs_the_end: bool) -> None:
        """As a batch begins. Only the passes that Lightning itself reads are followed."""
        fetcher, combined = self._loop._data_fetcher, self._loop._combined_loader._iterator
        step, self._has_trained = self._trainer.accumulate_grad_batches, True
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
        if fetcher.done:
            self._last_length = self._loop.batch_idx + 1
        if fetcher.length is None and self._script_saves:
            # Reading ahead would move a place that it saves.
            is_longer = self._loop.batch_idx >= self._last_length
            self.stream_length = math.inf if is_longer else self._last_length
        elif needs_the_end and is_followed and fetcher.length is None:
            ended = getattr(combined, "_consumed", [False] * len(readings))
            left = [
                0 if x else each.look_ahead(step) for each, x in zip(readings, ended, strict=True)
            ]
            rest = (min if self._loop._combined_loader._mode == "min_size" else max)(left)
            self.stream_length = fetcher.fetched + rest if rest < step else math.inf

    def _make_loaders(self) -> None:
        """A script may have them made at any time, by asking for the number of steps."""
        self.is_making_loaders, self._made = True, 0
        try:
            type(self._loop).setup_data(self._loop)
        finally:
            self.is_making_loaders = False
        self._fresh += [data.made for data in self._followed()[len(self._fresh) :]]
        for data in self._followed():
            data.note_first_pass()

    def _marks(self, loop: Mapping[str, Any]) -> list[Mark]:
        followed = self._followed()
        if self._is_cut_short and self._may_reopen():
            counts.reopen_the_epoch(
                loop := {**loop, "epoch_progress": deepcopy(loop["epoch_progress"])}
            )
        if (batches := counts.counted(loop, self._trainer.accumulate_grad_batches)) is None:
            own = [each.passes.mark_between() for each in followed]
        else:
            own = [each.mark(batches) for each in followed if not self._takes_an_iterator()]
        return [
            replace(mark, fresh=fresh, told=x.teller.number, script_tells=x.teller.is_needless)
            for mark, fresh, x in zip(own, self._fresh, followed, strict=False)
        ]

    def _turn(self) -> int:
        """The samples in one batch of all workers, if the order does not depend on that. Else 0."""
        if isinstance(self._trainer.limit_train_batches, int):  # Its epochs go by batches.
            return 0
        loaders = [each.loader for each in self._followed() if each.passes.is_indexed]
        if (
            len(self._followed()) == len(loaders) == 1
            and type(loaders[0].sampler) is DistributedSampler
        ):
            return int(self._trainer.world_size * (loaders[0].batch_size or 0))
        return 0

    def _take_up_the_accumulation(self) -> None:
        """Its schedule sets it as an epoch starts, and a resumed epoch has started already."""
        for each in self._trainer.callbacks:
            if isinstance(each, pl.callbacks.GradientAccumulationScheduler):
                each.on_train_epoch_start(self._trainer, self._trainer.lightning_module)

    def _keep_the_sample(self) -> None:
        """With other workers or another batch size, it is in another batch of the epoch."""
        if not (self._old_turn and (turn := self._turn())) or turn == self._old_turn:
            return
        batches = self._batches * self._old_turn // turn
        batches -= batches % self._trainer.accumulate_grad_batches
        if repeats := self._batches * self._old_turn - batches * turn:
            logger.warning("with its new size of a step, this epoch repeats %d samples", repeats)
        progress = vars(self._loop.epoch_loop.batch_progress.current)
        progress.update({name: each + batches - self._batches for name, each in progress.items()})
        self._batches, self._loaded = batches, [each.moved_to(batches) for each in self._loaded]

    def _may_reopen(self) -> bool:
        """The epoch then ends twice, with no start between, and a stream is read to its place."""
        is_indexed = all(each.passes.is_indexed for each in self._followed())
        is_harmless = is_indexed and not self._has_epoch_hooks
        return is_harmless if self._is_wanted is None else self._is_wanted

    def _can_end_after_a_resume(self) -> bool:
        """The script's hook may need what the steps have gathered, which no checkpoint has."""
        trainer = self._trainer
        if counts.IS_2_4 or not ends.precedes_the_last_validation(trainer):
            return False
        return not (self._has_own_end or ends.watches_a_training_mean(trainer))

    def _take_up(self, data: Followed, mark: Mark) -> Mark:
        """Before any hook of an epoch, since those may change the loader."""
        data.teller.is_needless |= mark.script_tells
        if self._is_optional or mark.between is not None:
            mark = data.without_the_scripts(mark)
        if self._is_resuming and mark.between is not None:
            is_new = self._trainer.reload_dataloaders_every_n_epochs
            data.passes.resume_between(only_globals(mark.between) if is_new else mark.between)
        return mark

    def _begin_epoch(self) -> None:
        epoch, self.stream_length = self._loop.epoch_progress.current.processed, math.inf
        self._is_resuming &= epoch < self._next_epoch
        self._is_cut_short = False
        self._plateau_steps.forget()
        for data in self._followed():
            data.trained.clear()
            data.resumed.clear()
        type(self._loop).on_advance_start(self._loop)
        for data in self._followed() if epoch else ():  # The first pass has begun already.
            self._tell(data.teller, epoch)
        if self._is_resuming and not self._loop.epoch_loop.batch_progress.is_last_batch:
            self._resume_inside_the_epoch()

    def _run_epoch(self) -> None:
        trainer, steps = self._trainer, self._loop.epoch_loop
        type(self._loop).advance(self._loop)
        is_stopping = trainer.should_stop or 0 <= trainer.max_steps <= trainer.global_step
        self._is_cut_short = is_stopping and not steps._num_ready_batches_reached()
        watched = {each.monitor for each in trainer.lr_scheduler_configs if each.reduce_on_plateau}
        is_first_end = self._has_trained or self._ends_an_epoch
        if is_first_end and steps._num_ready_batches_reached():
            self._plateau_steps.expect()
        if is_first_end and watched <= trainer._logger_connector._callback_metrics.keys():
            # Lightning would not step those schedulers, and 2.4 would step the others twice.
            self._loop._restarting &= self._is_wanted is False

    def _tell(self, teller: Teller, epoch: int) -> None:
        """A script that makes its loaders anew has made them for this epoch."""
        if epoch >= self._first_told and not self._trainer.reload_dataloaders_every_n_epochs:
            teller.tell(epoch)

    def _resume_inside_the_epoch(self) -> None:
        self._is_resuming, combined = False, self._loop._combined_loader
        for index, data in enumerate(self._followed()):
            mark = self._loaded[index] if index < len(self._loaded) else self._unchecked
            if not (self._is_optional and self._script_saves):  # That might wipe a loaded place.
                data.teller.repeat(mark.told)
            length = fabric.utilities.data.sized_len(data.loader)
            if length and mark.batches > length and combined._mode == "max_size_cycle":
                mark = mark.moved_to(mark.batches % length)
            data.resumed = {self._batches: mark}
            stream = getattr(data.loader, "dataset", data.loader)
            # At another size, no digest would show that the script has loaded a place.
            is_unclear = self._is_resized and self._script_saves and not self._turn()
            if not (
                self._is_optional and (is_unclear or getattr(stream, "may_begin_again", False))
            ):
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
        for each in epochs.current, epochs.total:
            each.ready = each.started = each.completed = each.processed
        for each in loop, loop.epoch_loop, loop.epoch_loop.val_loop:
            each._restarting = False
            getattr(each, "on_iteration_done", lambda: None)()

    def _validate_if_due(self) -> None:
        """A checkpoint by steps comes before that step's validation, which Lightning would skip."""
        loop = self._loop.epoch_loop
        is_before = getattr(loop, "restarted_on_train_batch_end", False)
        is_due = is_before or self._owes_validation
        if is_due and self._metrics is not None and loop._should_check_val_fx(None):
            self._trainer.callback_metrics.update(self._metrics)
            stage = pl.loops.evaluation_loop.RestartStage.RESTARTED_MID_EVALUATION
            loop.val_loop.restarting, loop.val_loop._restart_stage = False, stage
            # Lightning counts that batch twice.
            loop._batches_that_stepped -= is_before and not loop._should_accumulate()

    def _followed(self) -> list[Followed]:
        loaders = getattr(self._loop._combined_loader, "flattened", ())
        return [each._followed for each in loaders if type(each) is Proxy] or self._ended

    def _takes_an_iterator(self) -> bool:
        """Such a `training_step` reads as many batches as it likes."""
        return isinstance(self._loop._data_fetcher, pl.loops.fetchers._DataLoaderIterDataFetcher)


def _acts_on_epochs(trainer: Any) -> bool:
    """Whether a hook may change the training as an epoch starts or ends."""
    kinds = pl.callbacks
    changing = (
        kinds.BaseFinetuning,
        kinds.GradientAccumulationScheduler,
        kinds.ModelPruning,
        kinds.StochasticWeightAveraging,
    )
    has_own = _script_has(trainer, "on_train_epoch_start", "on_train_epoch_end")
    return has_own or any(isinstance(each, changing) for each in trainer.callbacks)


def _script_has(trainer: Any, *hooks: str) -> bool:
    """Whether any of those hooks is defined outside Lightning and PyTorch."""
    owners = trainer.lightning_module, trainer.datamodule, *trainer.callbacks
    found = (getattr(owner, name) for owner in owners for name in hooks if hasattr(owner, name))
    packages = {str(getattr(each, "__module__", "")).partition(".")[0] for each in found}
    return not packages <= {"torch", "lightning", "pytorch_lightning"}
