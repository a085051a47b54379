"""Lightning: `Trainer(strategy=RingsumStrategy())`."""

import copy
import csv
import inspect
import math
import re
import signal
import sys
import time
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import fields
from functools import cache, partial
from pathlib import Path
from typing import Any

import torch
from torch.optim import Optimizer
from torchmetrics import Metric

from ringsum.core import ending
from ringsum.integrations.fabric import STATE_KEY, Following
from ringsum.integrations.job import Job, logger, overriding, received, sendable
from ringsum.integrations.left_to_rank_0 import watch, watched
from ringsum.integrations.lightning_checkpoints import Keeper, Requeuing
from ringsum.integrations.lightning_evaluation import (
    BESTS,
    SHARE,
    ignore_partial_scores,
    share_among_the_living,
)
from ringsum.integrations.lightning_logs import is_reduced, reduce_by_name
from ringsum.integrations.lightning_names import fabric, pl
from ringsum.integrations.lightning_undoing import callbacks_metrics
from ringsum.integrations.shares import whole_ones
from ringsum.torch import DataParallel, Unsupported, private
from ringsum.torch.loader import EndlessLoader
from ringsum.torch.packing import checksum

ModelCheckpoint, Timer = pl.callbacks.ModelCheckpoint, pl.callbacks.Timer
TrainerFn = pl.trainer.states.TrainerFn
WeightAveraging: Any = getattr(pl.callbacks, "WeightAveraging", ())  # It is new in 2.6.

_UNSAVED = ("_last_global_step_saved", "_last_checkpoint_saved", "_defer_save_until_validation")
"""They decide when a `ModelCheckpoint` saves, and are not in its `state_dict`."""
_KNOWN_CALLBACKS = re.compile(
    r"""(Lambda)?Callback|(Model)?Checkpoint|EarlyStopping|Timer|(EMA)?WeightAveraging
    |(DeviceStats|LearningRate|Throughput)Monitor|.*ModelSummary|.*ProgressBar|BasePredictionWriter""",
    re.VERBOSE,
)
"""Any other of Lightning's own is refused, and so is what derives from it."""
_WAYS_ROUND = {
    "BaseFinetuning": "what is frozen at the start is never summed, as under DDP; give the "
    "optimizer every parameter, and freeze by current_epoch in on_train_epoch_start",
    "GradientAccumulationScheduler": "steps are of one size; give accumulate_grad_batches",
    "OnExceptionCheckpoint": "one worker's exception is not the job's; use ModelCheckpoint",
    "StochasticWeightAveraging": "a restarted worker could not follow it; use WeightAveraging",
}

_jobs: list[Job] = []
"""That of the strategy that was set up last. It knows which workers share an evaluation."""


class RingsumStrategy(Following, pl.strategies.DDPStrategy):
    """Takes the place of `strategy="ddp"`. Workers are started from outside, as by `ringsum run`.

    Args:
        lengths: The training samples' frames, to give every worker about as many in a step.
        settings: Keywords for `ringsum.torch.DataParallel`, such as `bits`.
    """

    _has_trained = False

    def __init__(self, *, lengths: Sequence[float] | None = None, **settings: Any) -> None:
        super().__init__(**settings)
        self._lengths = lengths
        self._loader: EndlessLoader | None = None
        self._log_dir = cache(self._of_any)
        """Scripts take it for a constant, and read it where a joiner can make no collective."""
        self._owes_epoch_start = False
        self._before_idling: Any = None
        """If this batch does not count, each metric's number of updates and its state."""

    @property
    def is_global_zero(self) -> bool:
        """Once training has ended, a script's last save under it does not need rank 0 alive."""
        if not self._has_trained:
            return bool(self.global_rank == 0)
        if not (is_zero := self._job.writes_unasked()) and not _is_lightning_asking():
            # The job then succeeds only if the worker that was told otherwise finishes.
            self._job.can_vouch = False
        return is_zero

    @property
    def global_rank(self) -> int:
        """A script that asks once training has ended may leave its own result to rank 0.

        An evaluation's hooks ask for other reasons, such as to name each rank's predictions.
        """
        if self._has_trained and not _is_lightning_asking():
            state = self._trainer().state
            if state.stopped or state.fn == TrainerFn.FITTING:
                self._job.can_vouch = False
        return super().global_rank  # type: ignore[no-any-return]

    @property
    def local_rank(self) -> int:
        return watched(super().local_rank) if self._has_trained else super().local_rank  # type: ignore[no-any-return]

    def setup_environment(self) -> None:
        super().setup_environment()
        connector = vars(self._trainer()._checkpoint_connector)
        connector.pop("resume_start", None)
        if self._trainer().state.fn == TrainerFn.FITTING:
            _keep_log_folders(self._trainer(), self._job)
            _ = self._trainer().log_dir
            usual = self._trainer()._checkpoint_connector.resume_start
            connector["resume_start"] = partial(self._resume, usual)

    def setup(self, trainer: pl.Trainer) -> None:
        """DDP's wraps the model before there are optimizers, and for testing sends the weights."""
        module = self.lightning_module
        assert self.accelerator is not None and module is not None
        self.accelerator.setup(trainer)
        self.precision_plugin.convert_module(module)
        self.model_to_device()
        _jobs[:] = [self._job]
        for metric in module.modules():
            if isinstance(metric, Metric) and metric.dist_sync_fn is None:
                metric.dist_sync_fn = _gather_metric
        share_among_the_living(trainer, self._job)
        reduce_by_name(trainer, self._job)
        if trainer.state.fn == TrainerFn.FITTING:
            try:
                _check(trainer, module)
            except Unsupported:
                trainer.callbacks.clear()  # Or one might save the untrained model as it fails.
                raise
            self.setup_optimizers(trainer)
        elif self._job.model is None:
            _check_same_weights(module, self._job)
        self.setup_precision_plugin()
        if trainer.state.fn == TrainerFn.FITTING:
            fabric.utilities.optimizer._optimizers_to_device(self.optimizers, self.root_device)
            self.model = self._job.wrap(
                module,
                self.optimizers,
                scheduler=[config.scheduler for config in self.lr_scheduler_configs],
                scaler=getattr(self.precision_plugin, "scaler", None),
            )
            self._callbacks = _Callbacks(trainer)
            self.model.track(self._callbacks)
            for each in trainer.checkpoint_callbacks:
                if isinstance(each, ModelCheckpoint):
                    Keeper(each, self._job)
            Requeuing(trainer, self._job)
            ignore_partial_scores(trainer, self._job)
            # Lightning would take a batch ahead from a loader that has no length.
            fetcher = pl.loops.fetchers._PrefetchDataFetcher(prefetch_batches=0)
            with overriding(pl.loops.fit_loop, _select_data_fetcher=lambda *_: fetcher):
                trainer.fit_loop.setup_data()  # Or the sanity check would run first.
            if self._loader is not None:
                self._limit(self._loader, trainer.num_training_batches)
                self._loader.follow(self.model)
            # Lightning broadcasts before every batch whether rank 0 was told to stop. All would
            # wait for the latest worker there, and end when that rank is restarted.
            loop: Any = trainer.fit_loop.epoch_loop
            loop._broadcast_sigterm_tensor = lambda: None
            signals: Any = trainer._signal_connector
            signals._sigterm_notifier_fn = lambda *_: setattr(signals, "received_sigterm", True)
            trainer.fit_loop.on_run_end = partial(self._end, trainer.fit_loop.on_run_end)
            vars(trainer)["_run_sanity_check"] = self._check_sanity
            loop.advance = partial(self._advance, loop.advance)
            loop._should_check_val_fx = partial(self._should_validate, loop._should_check_val_fx)

    def process_dataloader(self, dataloader: Any) -> Any:
        trainer = self._trainer()
        if not trainer.training:
            return dataloader
        if self._loader is not None:
            raise Unsupported(
                "ringsum deals out one training dataset; join them in a ConcatDataset"
            )
        self._job.loader = self._loader = EndlessLoader(
            self._job.collectives,
            dataloader,
            accumulation=trainer.accumulate_grad_batches,
            lengths=self._lengths,
            sharding="padded",
        )
        return self._loader

    def on_train_start(self) -> None:
        trainer = self._trainer()
        # While all are there, since a worker that is left alone has none to compare with.
        validations = trainer.fit_loop.epoch_loop.val_loop._combined_loader
        whole_ones(self._job, [] if validations is None else validations.flattened)
        for timer in (each for each in trainer.callbacks if isinstance(each, Timer)):
            # A restarted worker is told when the first workers began.
            began = time.time() - timer.time_elapsed()
            began = self._job.collectives.broadcast_object(began, what="the timer's start")
            if self._job.joined_late:
                timer._offset += time.time() - began - timer.time_elapsed()
        if trainer.enable_validation:
            # It makes collectives, which a restarted worker would otherwise make alone, and later.
            trainer.validating = True
            trainer.fit_loop.epoch_loop.val_loop.setup_data()
            trainer.training = True
        if self._job.joined_late:
            self._follow()
        self._callbacks.have_started = True
        self._job.collectives._set_up.epoch = trainer.current_epoch  # For its first hooks' calls.

    def on_train_batch_start(self, batch: Any, batch_idx: int) -> None:
        assert self._loader is not None
        if self._callbacks.extra_batches is None:
            trainer, loader = self._trainer(), self._loader
            made = self._earlier_batches(trainer.global_step, 0)
            made += loader.place()[1] * loader.accumulation
            self._callbacks.extra_batches = trainer.fit_loop.epoch_loop.total_batch_idx - made
        if batch_idx == 0:
            self._follow()  # Lightning has just begun to count an epoch from 0.
        if not self._loader.samples:
            # What a callback loads is the job's, and may come in this very batch.
            loads = pl.utilities.model_helpers.is_overridden
            callbacks = [
                each
                for each in self._trainer().callbacks
                if not (loads("load_state_dict", each) or loads("on_load_checkpoint", each))
            ]
            self._before_idling = {
                id(each): (each.update_count, _copied(each.metric_state))
                for each in [*self._metrics(), *callbacks_metrics(callbacks)]
            }
        if isinstance(self.model, DataParallel) and self._saves_after(2):
            self.model.flush_at(self.model.step + 2)

    def reduce(self, tensor: Any, group: Any = None, reduce_op: Any = "mean") -> Any:
        """An epoch's mean is two reductions, which must be over the same workers. So they wait."""
        trainer = self._trainer()
        is_training = trainer.training and trainer._logger_connector._first_loop_iter is not None
        may_differ = trainer.training or (trainer.evaluating and self._job.lacks_a_rank)
        if may_differ and torch.is_tensor(tensor) and not is_training:
            # After a fault the workers' counts of samples differ, and their mean is no integer.
            tensor = (
                tensor.float() if reduce_op == "mean" and not tensor.is_floating_point() else tensor
            )
        with self._job.over_present(is_training):
            return self._reduce(tensor, reduce_op, is_training)

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        """Lightning's own, as of whether time is up, may be any worker's, unlike a script's."""
        caller = sys._getframe(1)
        if not caller.f_globals["__name__"].startswith((pl.__name__, fabric.__name__)):
            return super().broadcast(obj, src)
        return (self._log_dir if caller.f_code.co_name == "log_dir" else self._of_any)(obj)

    def optimizer_step(
        self, optimizer: Optimizer, closure: Callable[[], Any], *args: Any, **kwargs: Any
    ) -> Any:
        result = super().optimizer_step(optimizer, closure, *args, **kwargs)
        self._follow(has_stepped=True)
        return result

    @contextmanager
    def block_backward_sync(self) -> Iterator[None]:
        with self.model.no_sync() if isinstance(self.model, DataParallel) else nullcontext():
            yield

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        def write(path: str) -> None:
            if "optimizer_states" in checkpoint:
                checkpoint[STATE_KEY] = self._job.state_dict()
            usual(checkpoint, path, storage_options)

        usual = super().save_checkpoint
        if self._save(write, filepath, self._has_a_stale_callback):
            self._job.declare_at_end()

    def _has_a_stale_callback(self) -> bool:
        """All call it. One that did not show a copy's state may have applied it since. It has, if
        its state is now the same as on a worker with no copy. A copy may be of the stale state."""
        job = self._job
        own = set() if job.model is None else self._callbacks.stale
        with job.over_present():
            doubts = job.collectives.gather_objects(sorted(own), what="callbacks in doubt")
            if not (keys := {key for each in doubts.values() for key in each}):
                return bool(own)
            digests = {} if job.model is None else self._callbacks.digests(keys)
            has_copy = job.model is not None and job.model.ring._core.collective_place()[1]
            sure = {} if has_copy else {key: it for key, it in digests.items() if key not in own}
            parts = job.collectives.gather_objects(sure, what="checksums of callbacks").values()
        return not all(
            any(key in it and it[key] == digests.get(key) for it in parts) for key in own
        )

    def load_optimizer_state_dict(self, checkpoint: Mapping[str, Any]) -> None:
        super().load_optimizer_state_dict(checkpoint)
        self._rewind_to_step()
        self._job.load_state_dict(checkpoint.get(STATE_KEY, {}))
        if self._job.model is not None:
            self._job.model.step = checkpoint["global_step"]

    def on_exception(self, exception: BaseException) -> None:
        """Lightning answers a SIGTERM with exit code 0, which would pass for a finished job."""
        if isinstance(exception, pl.utilities.exceptions.SIGTERMException):
            exception.code = 128 + signal.SIGTERM
            if self._job.model is not None:
                ending.forget(self._job.model.ring)

    def teardown(self) -> None:
        self.model = self.lightning_module
        super().teardown()
        self._watch_rank_zero_only()  # An evaluation has set it afresh.

    def _trainer(self) -> pl.Trainer:
        assert self.lightning_module is not None
        return self.lightning_module.trainer

    def _of_any(self, own: Any) -> Any:
        with self._job.over_present():
            return self._job.collectives.broadcast_object(own, what="Lightning's objects")

    def _resume(self, usual: Callable[..., None], path: Any = None, **options: Any) -> None:
        """A restarted worker reads no checkpoint. But it must know which one the job resumed
        from, since Lightning never deletes that."""
        jobs = self._job.collectives.broadcast_object(path, what="the path to resume from")
        if self._job.joined_late:
            self._trainer()._checkpoint_connector._ckpt_path = jobs
        else:
            usual(path, **options)

    def _check_sanity(self) -> None:
        """Most resumes skip it. A restarted worker, which has resumed nothing, does as they did."""
        trainer = self._trainer()
        steps = (
            0 if trainer.fit_loop.epoch_loop.val_loop.restarting else trainer.num_sanity_val_steps
        )
        jobs = self._job.collectives.broadcast_object(steps, what="the sanity check's length")
        with overriding(trainer, num_sanity_val_steps=jobs if self._job.joined_late else steps):
            type(trainer)._run_sanity_check(trainer)

    def _rewind_to_step(self) -> None:
        """A checkpoint from inside a step has none of its gradients, so the step begins again."""
        trainer = self._trainer()
        loop = trainer.fit_loop.epoch_loop
        batches = loop.batch_progress
        inside = batches.current.ready % trainer.accumulate_grad_batches
        if inside and not batches.is_last_batch:
            _shift(batches.current, -inside)
            _shift(batches.total, -inside)
            # Lightning would take the step before for one that it has yet to count.
            loop._batches_that_stepped -= batches.current.completed < batches.current.ready
        is_uncounted = batches.current.completed < batches.current.processed
        if is_uncounted and not hasattr(loop, "restarted_on_train_batch_end"):
            # Before 2.5, Lightning would make the checkpoint's last batch again.
            batches.increment_completed()
            loop._batches_that_stepped += 1

    def _limit(self, loader: EndlessLoader, batches: float) -> None:
        if batches < (len(loader) if loader.has_length else math.inf):
            if batches % loader.accumulation:
                raise Unsupported("make limit_train_batches a multiple of accumulate_grad_batches")
            loader.limit(max(1, int(batches) // loader.accumulation))

    def _end(self, usual: Callable[[], None]) -> None:
        assert self._loader is not None
        self._loader.warn_of_samples_left()
        self._has_trained = True
        trainer = self._trainer()
        watch.begin()
        watch.is_in_framework = partial(_is_in_lightning, trainer.lightning_module)
        for name in "save_checkpoint", "print":
            vars(trainer)[name] = watch.excusing()(getattr(trainer, name))
        self._watch_rank_zero_only()
        usual()

    def _watch_rank_zero_only(self) -> None:
        if self._has_trained:
            decorator = pl.utilities.rank_zero_only
            decorator.rank = watched(decorator.rank)

    def _advance(self, usual: Callable[[Any], None], fetcher: Any) -> None:
        """Makes one batch."""
        trainer, self._before_idling = self._trainer(), None
        batches = trainer.fit_loop.epoch_loop.batch_progress.current
        assert self._loader is not None
        if trainer.ckpt_path is not None and not self._loader._has_dealt:
            position = -(-batches.ready // trainer.accumulate_grad_batches)
            self._loader._resume_in(trainer.current_epoch, position)
        try:
            usual(fetcher)
        except StopIteration:
            if batches.ready > batches.completed:
                raise Unsupported(
                    "on_train_batch_start ended an epoch early, and ringsum tells the epoch from "
                    "the step; use limit_train_batches, or set trainer.should_stop"
                ) from None
            raise
        if self._owes_epoch_start:
            # A copy has taken it into a later epoch. As after a restart, the hooks for its start
            # run, and then what they keep for checkpoints is the job's again.
            self._owes_epoch_start, saved = False, copy.deepcopy(self._callbacks.state_dict())
            pl.trainer.call._call_callback_hooks(trainer, "on_train_epoch_start")
            pl.trainer.call._call_lightning_module_hook(trainer, "on_train_epoch_start")
            self._callbacks.load_state_dict(saved)
            self._forget_old_epoch()
        # A worker that replays, or has nothing to do, is given an old batch. No metric counts it.
        if self._before_idling is None:
            return
        noted = [x for x in callbacks_metrics(trainer.callbacks) if id(x) in self._before_idling]
        for metric in [*self._metrics(), *noted]:
            count, state = self._before_idling.get(id(metric)) or (0, _copied(metric._defaults))
            for name, value in state.items() if metric.update_count > count else ():
                setattr(metric, name, value)

    def _forget_old_epoch(self) -> None:
        """Its end never came here. Those that are summed are emptied as after an idle batch, since
        Lightning would leave one that was reset out of the epoch's collectives."""
        self._before_idling = {}
        for each in self._trainer().fit_loop.epoch_loop._results.values():
            if each.is_tensor and not is_reduced(each):
                each.reset()

    def _metrics(self) -> list[Metric]:
        """Those that are summed over the workers."""
        trainer = self._trainer()
        logged = trainer.fit_loop.epoch_loop._results.values()
        own = [each for each in trainer.lightning_module.modules() if isinstance(each, Metric)]
        return [*own, *(each for each in logged if each.meta.on_epoch and is_reduced(each))]

    def _should_validate(self, usual: Callable[[Any], bool], fetcher: Any) -> bool:
        """A validation waits for its step's end, since nothing can resume from inside a step."""
        trainer = self._trainer()
        loop = trainer.fit_loop.epoch_loop
        is_due = self._validates_after(loop.batch_idx + 1, loop.total_batch_idx + 1)
        is_due |= trainer.val_check_batch == math.inf and loop.batch_progress.is_last_batch
        with overriding(trainer, val_check_batch=1 if is_due else sys.maxsize):
            return not loop._should_accumulate() and usual(fetcher)

    def _validates_after(self, batches: int, total: int) -> bool:
        """Whether one falls in the step that ends with so many of the epoch's and of all."""
        trainer = self._trainer()
        counted = total if trainer.check_val_every_n_epoch is None else batches
        in_step = (batches - 1) % trainer.accumulate_grad_batches + 1
        return bool(counted % (trainer.val_check_batch or 1) < in_step)

    def _saves_after(self, ahead: int) -> bool:
        """Whether a checkpoint is due so many steps on, or may be if a metric has improved."""
        trainer = self._trainer()
        assert self._loader is not None
        length, step = trainer.num_training_batches, trainer.global_step + ahead
        epoch, position = self._loader.place(ahead - 1)
        batches = min((position + 1) * trainer.accumulate_grad_batches, length)
        validates = self._validates_after(
            batches, self._earlier_batches(step - 1, ahead - 1) + batches
        )
        is_occasion = (trainer.enable_validation and validates) or batches == length
        return any(
            (each._every_n_train_steps and step % each._every_n_train_steps == 0)
            or (each.every_n_epochs and (epoch + 1) % each.every_n_epochs == 0 and is_occasion)
            for each in trainer.checkpoint_callbacks
            if isinstance(each, ModelCheckpoint) and not each.save_weights_only
        )

    def _earlier_batches(self, step: int, ahead: int) -> int:
        """Of the epochs before that step's. Without a length, every step has as many."""
        trainer = self._trainer()
        assert self._loader is not None
        epoch, position = self._loader.place(ahead)
        extra = self._callbacks.extra_batches or 0
        if self._loader.has_length:
            return extra + epoch * int(trainer.num_training_batches)
        return extra + (step - position) * self._loader.accumulation

    def _follow(self, *, has_stepped: bool = False) -> None:
        """Moves Lightning's counters on to the job's, once this worker has taken a copy."""
        trainer, model = self._trainer(), self._job.model
        assert self._loader is not None and model is not None
        loop, accumulation = trainer.fit_loop.epoch_loop, trainer.accumulate_grad_batches
        batches, updates = loop.batch_progress, loop.automatic_optimization.optim_progress.optimizer
        length, fetcher = trainer.num_training_batches, trainer.fit_loop._data_fetcher
        under_way, step = (
            batches.current.ready > batches.current.completed,
            model.step - has_stepped,
        )
        epoch, position = self._loader.place(-has_stepped)
        ready = min(length, position * accumulation + (accumulation if has_stepped else under_way))
        if under_way:
            is_last = ready == length or (has_stepped and not self._loader.place()[1])
            fetcher.fetched, fetcher.done, batches.is_last_batch = ready, is_last, is_last
        missed, shift = step - trainer.global_step, ready - batches.current.ready
        in_all = self._earlier_batches(step, -has_stepped) + ready - batches.total.ready
        if not missed and not ((shift or in_all) and under_way):
            return
        is_in_later_epoch = under_way and epoch != trainer.current_epoch
        epochs = trainer.fit_loop.epoch_progress
        for tracker, amount in [
            (epochs.total, epoch - trainer.current_epoch),
            (epochs.current, epoch - trainer.current_epoch),
            (batches.total, in_all),
            (batches.current, shift),
            (updates.step.total, missed),
            (updates.step.current, position - updates.step.current.completed),
        ]:
            _shift(tracker, amount)
        loop._batches_that_stepped += missed
        self._owes_epoch_start |= is_in_later_epoch


class _Callbacks:
    """Gives a joiner what the callbacks, the module and the data module put in a checkpoint."""

    def __init__(self, trainer: pl.Trainer) -> None:
        # A timer's state differs between workers, and a joiner takes a part from each.
        self._callbacks = [each for each in trainer.callbacks if not isinstance(each, Timer)]
        self._trainer: Any = trainer
        self.extra_batches: int | None = None
        """How many more Lightning has counted than epochs of today's length would have had, as
        after a resume on another number of workers. It is known from the job's first batch."""
        self.have_started = False
        self.stale: set[str] = set()
        """Those that did not show a state that they were given after their `on_train_start`."""
        module = trainer.lightning_module
        self._hooks: list[tuple[Any, tuple[Any, ...]]] = [
            (each, (trainer, module) if each is not module else ())
            for each in (*self._callbacks, module)
            if pl.utilities.model_helpers.is_overridden("on_load_checkpoint", each)
            and not isinstance(each, WeightAveraging)
        ]

    @property
    def skips_trial(self) -> bool:
        """A save hook may also write a file, and a job that resumes has one that would be lost."""
        return bool(self._hooks) and self._trainer.ckpt_path is not None

    def fingerprint(self) -> bytes:
        """Scores that are logged without `sync_dist` differ between workers, as under DDP."""
        return b""

    def state_dict(self) -> Any:
        states = {each.state_key: each.state_dict() for each in self._callbacks}
        if (data := self._trainer.datamodule) is not None:
            states["data"] = data.state_dict()
        checkpoint = dict(usual := self._checkpoint())
        places = {key: _place(value) for key, value in usual.get("state_dict", {}).items()}
        for owner, arguments in self._hooks:
            owner.on_save_checkpoint(*arguments, checkpoint)
        weights = checkpoint.get("state_dict", {}).items()
        scores = self._trainer._logger_connector._callback_metrics
        return {
            "extra batches": self.extra_batches,
            "should stop": bool(self._trainer.should_stop),
            "scores": sendable({key: scores[key] for key in self._monitored() if key in scores}),
            "partial scores": sorted(self._trainer.strategy._job.partial_scores),
            "states": sendable(states),
            "added": sendable({key: each for key, each in checkpoint.items() if key not in usual}),
            "weights": sendable(
                {key: each for key, each in weights if _place(each) != places.get(key)}
            ),
            "unsaved": {
                each.state_key: {key: getattr(each, key, None) for key in _UNSAVED}
                for each in self._callbacks
                if isinstance(each, ModelCheckpoint)
            },
            "shares' bests": [
                vars(x).get(BESTS, {}) for x in self._trainer.early_stopping_callbacks
            ],
            "averages": [
                [each._average_model.state_dict(), each._latest_update_epoch]
                for each in self._averaging()
            ],
        }

    def load_state_dict(self, saved: Mapping[str, Any]) -> None:
        self.extra_batches = saved["extra batches"]
        # `min_epochs` may have put a stop off. It must not end the loop before the copy's step.
        loop = self._trainer.fit_loop.epoch_loop
        batches = loop.batch_progress.current
        is_stepping = batches.ready > batches.completed and not loop._should_accumulate()
        if saved["should stop"] and is_stepping:
            self._trainer.should_stop = True
        self._trainer.strategy._job.partial_scores = {*saved["partial scores"]}
        # Its own are of validations that the job has since repeated.
        device = self._trainer.strategy.root_device
        self._trainer._logger_connector._callback_metrics = {
            key: score.to(device) for key, score in received(saved["scores"]).items()
        }
        for each in self._callbacks:
            vars(each).update(saved["unsaved"].get(each.state_key, {}))
            if state := saved["states"].get(each.state_key):
                each.load_state_dict(received(state))
        stoppers = self._trainer.early_stopping_callbacks
        for each, bests in zip(stoppers, saved["shares' bests"], strict=True):
            vars(each).update({BESTS: dict(bests), SHARE: None})
        if state := saved["states"].get("data"):
            self._trainer.datamodule.load_state_dict(received(state))
        checkpoint = self._checkpoint() | received(saved["added"])
        checkpoint.get("state_dict", {}).update(received(saved["weights"]))
        for owner, arguments in self._hooks:
            owner.on_load_checkpoint(*arguments, checkpoint)
        if self.have_started:
            self._note_stale(saved["states"])
        for each, (average, epoch) in zip(self._averaging(), saved["averages"], strict=True):
            each._average_model.load_state_dict(average)
            each._latest_update_epoch = epoch

    def digests(self, keys: set[str]) -> dict[str, tuple[list[int], int]]:
        """Of those callbacks' tensors, and of the rest of their states."""
        found = {}
        for each in self._callbacks:
            if each.state_key in keys:
                state = sendable(each.state_dict())
                rest = [x for x in private.leaves(state) if not torch.is_tensor(x)]
                found[each.state_key] = _checksums(state), zlib.crc32(repr(rest).encode())
        return found

    def _note_stale(self, states: Mapping[str, Any]) -> None:
        """No error, since a callback may rightly apply its state when it next needs it."""
        for each in self._callbacks:
            given = _checksums(states.get(key := each.state_key))
            if not given or key in self.stale:
                continue
            if given != _checksums(sendable(each.state_dict())):  # Both lack what is pickled.
                self.stale.add(key)
                logger.warning(
                    "%s: %s was given the job's state, and its state_dict() has another, so this "
                    "worker leaves checkpoints to the others while it differs from theirs. Have "
                    "load_state_dict() apply it at once: on_train_start does not run again",
                    *(self._trainer.strategy._job.collectives.name, key),
                )

    def _checkpoint(self) -> dict[str, Any]:
        """The usual parts that a hook may look at. They are copied anyway."""
        trainer = self._trainer
        if not self._hooks:
            return {}
        return {
            "pytorch-lightning_version": pl.__version__,
            "loops": trainer._checkpoint_connector._get_loops_state_dict(),
            "callbacks": {each.state_key: each.state_dict() for each in self._callbacks},
            "epoch": trainer.current_epoch,
            "global_step": trainer.global_step,
            "state_dict": trainer.lightning_module.state_dict(),
            "optimizer_states": [each.state_dict() for each in trainer.optimizers],
            "lr_schedulers": [each.scheduler.state_dict() for each in trainer.lr_scheduler_configs],
            "hyper_parameters": dict(trainer.lightning_module.hparams),
        }

    def _monitored(self) -> list[str]:
        """The scores by which checkpoints are kept, training is stopped or a rate is lowered."""
        watchers = [*self._callbacks, *self._trainer.lr_scheduler_configs]
        names = (getattr(each, "monitor", None) for each in watchers)
        return sorted({name for name in names if isinstance(name, str)})

    def _averaging(self) -> list[Any]:
        """Their `state_dict` leaves the average out."""
        return [each for each in self._callbacks if isinstance(each, WeightAveraging)]


def _keep_log_folders(trainer: pl.Trainer, job: Job) -> None:
    """A restarted rank 0 would begin the next version. It is told the first workers' answer."""
    kinds = (pl.loggers.CSVLogger, pl.loggers.TensorBoardLogger)
    loggers = [each for each in trainer.loggers if isinstance(each, kinds)]
    versions = job.collectives.broadcast_object([x.version for x in loggers], what="log folders")
    for each, version in zip(loggers, versions, strict=False):  # Some give only rank 0 a logger.
        if each._experiment is not None:
            continue  # The script has begun to write.
        each._version = version
        table = Path(each.log_dir, "metrics.csv")
        is_writer = (
            trainer.is_global_zero and job.joined_late and isinstance(each, pl.loggers.CSVLogger)
        )
        if is_writer and table.exists():
            rows = [*csv.DictReader(table.read_text().splitlines())]
            each.experiment.metrics[:0] = rows  # Making the experiment deletes the file.
            each.experiment.save()


def _gather_metric(state: torch.Tensor, group: Any = None) -> list[torch.Tensor]:
    """For TorchMetrics, whose own needs every rank. A plain function, since metrics are pickled."""
    return (_jobs[0] if _jobs else Job(None)).gather_tensors(state, "a metric's states")


def _is_in_lightning(module: pl.LightningModule) -> bool:
    """The hooks at the end of training are the script's."""
    is_running = module.trainer.state.status == pl.trainer.states.TrainerStatus.RUNNING
    return is_running and module._current_fx_name not in ("on_train_end", "on_fit_end")


def _is_lightning_asking() -> bool:
    """From inside a property of the strategy's, to which the trainer's own passes the call."""
    caller = sys._getframe(2)
    while caller.f_code.co_name in ("is_global_zero", "global_rank") and caller.f_back is not None:
        caller = caller.f_back
    ours = pl.__name__, fabric.__name__, "ringsum."
    return bool(caller.f_globals.get("__name__", "").startswith(ours))


def _shift(tracker: Any, amount: int) -> None:
    for field in fields(tracker):
        setattr(tracker, field.name, getattr(tracker, field.name) + amount)


def _place(value: object) -> object:
    """Tells an entry that a hook has put in a `state_dict` from the module's own."""
    return value.data_ptr() if isinstance(value, torch.Tensor) else id(value)


def _checksums(state: Any) -> list[int]:
    """Of its tensors, but for single values, which are sent as numbers."""
    tensors = (x for x in private.leaves(state) if torch.is_tensor(x) and private.is_plain(x))
    return sorted(int(checksum(each)) for each in tensors if each.ndim and each.numel())


def _copied(state: Mapping[str, Any]) -> dict[str, Any]:
    return {key: each.clone() if torch.is_tensor(each) else [*each] for key, each in state.items()}


def _check_same_weights(module: pl.LightningModule, job: Job) -> None:
    """DDP sends rank 0's before an evaluation, and there is no ring yet to carry them."""
    sums = [int(checksum(each)) for each in module.parameters() if each.numel()]
    if len({*job.collectives.gather_objects(hash(tuple(sums)), what="checksums").values()}) > 1:
        raise Unsupported(
            "the workers would evaluate different weights; call seed_everything() before the "
            "model is made, or load them on every worker"
        )


def _check(trainer: pl.Trainer, module: pl.LightningModule) -> None:
    for callback in trainer.callbacks:
        for kind in reversed(type(callback).__mro__):
            is_lightnings = kind.__module__.startswith(pl.callbacks.__name__)
            if is_lightnings and not _KNOWN_CALLBACKS.fullmatch(kind.__name__):
                why = _WAYS_ROUND.get(kind.__name__, "ringsum does not know that it is safe")
                raise Unsupported(f"leave out {type(callback).__name__}: {why}")
    refusals = {
        "one worker's exception is not the job's, so leave save_on_exception off": any(
            getattr(each, "save_on_exception", False) for each in trainer.callbacks
        ),
        "training_step must take a batch, and not dataloader_iter, which hides where a step ends": (
            "dataloader_iter" in inspect.signature(module.training_step).parameters
        ),
        "manual optimization hides where a step ends; use Fabric or a plain loop": (
            not module.automatic_optimization
        ),
        "sync_batchnorm needs every rank in every forward pass; leave it off": (
            trainer.strategy._layer_sync is not None
        ),
        "the loader keeps the job's place, so set reload_dataloaders_every_n_epochs=0": (
            trainer.reload_dataloaders_every_n_epochs
        ),
        "each worker has its own clock, so give val_check_interval in batches and not as a time": (
            getattr(trainer, "_val_check_time_interval", None) is not None
        ),
    }
    for reason, applies in refusals.items():
        if applies:
            raise Unsupported(reason)
