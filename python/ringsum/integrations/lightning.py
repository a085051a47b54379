"""Lightning: `Trainer(strategy=RingsumStrategy())`."""

import csv
import logging
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import fields
from pathlib import Path
from typing import Any

from ringsum.integrations.job import check_version

check_version("lightning")

# ruff: noqa: E402
import lightning.pytorch as pl
import torch
from lightning.fabric.utilities.optimizer import _optimizers_to_device
from lightning.pytorch.callbacks import (
    GradientAccumulationScheduler,
    ModelCheckpoint,
    StochasticWeightAveraging,
    Timer,
    WeightAveraging,
)
from lightning.pytorch.loggers import CSVLogger, TensorBoardLogger
from lightning.pytorch.strategies import DDPStrategy
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities.model_helpers import is_overridden
from lightning_utilities.core.apply_func import apply_to_collection
from torch.optim import Optimizer
from torchmetrics import Metric

from ringsum.integrations.fabric import STATE_KEY, Following
from ringsum.integrations.job import Job, overriding
from ringsum.torch import DataParallel, Unsupported
from ringsum.torch.loader import EndlessLoader

logger = logging.getLogger("ringsum")

_SCORE = "score"


class RingsumStrategy(Following, DDPStrategy):
    """Takes the place of `strategy="ddp"`. Workers are started from outside, as by `ringsum run`.

    Args:
        lengths: The training samples' frames, to give every worker about as many in a step.
        settings: Keywords for `ringsum.torch.DataParallel`, such as `bits`.
    """

    def __init__(self, *, lengths: Sequence[float] | None = None, **settings: Any) -> None:
        super().__init__(**settings)
        self._lengths = lengths
        self._loader: EndlessLoader | None = None

    def setup_environment(self) -> None:
        super().setup_environment()
        connector = vars(self._trainer()._checkpoint_connector)
        connector.pop("resume_start", None)
        if self._trainer().state.fn == TrainerFn.FITTING:
            _keep_log_folders(self._trainer(), self._job)
            if self._job.joined_late:
                connector["resume_start"] = lambda *_, **__: None

    def setup(self, trainer: pl.Trainer) -> None:
        """DDP's wraps the model before there are optimizers, and for testing sends the weights."""
        module = self.lightning_module
        assert self.accelerator is not None and module is not None
        self.accelerator.setup(trainer)
        self.precision_plugin.convert_module(module)
        self.model_to_device()
        for metric in module.modules():
            if isinstance(metric, Metric) and metric.dist_sync_fn is None:
                metric.dist_sync_fn = _gather_metric
        if trainer.state.fn == TrainerFn.FITTING:
            _check(trainer, module)
            self.setup_optimizers(trainer)
        self.setup_precision_plugin()
        if trainer.state.fn == TrainerFn.FITTING:
            _optimizers_to_device(self.optimizers, self.root_device)
            self.model = self._job.wrap(
                module,
                self.optimizers,
                scheduler=[config.scheduler for config in self.lr_scheduler_configs],
                scaler=getattr(self.precision_plugin, "scaler", None),
            )
            self.model.track(_Callbacks(trainer))
            trainer.fit_loop.setup_data()  # Or the sanity check would run first.
            if self._loader is not None:
                steps = int(trainer.num_training_batches) // trainer.accumulate_grad_batches
                self._loader.limit(max(1, steps))
                self._loader.follow(self.model)
            # Lightning broadcasts before every batch whether rank 0 was told to stop. All would
            # wait for the latest worker there, and end when that rank is restarted.
            vars(trainer.fit_loop.epoch_loop)["_broadcast_sigterm_tensor"] = lambda: None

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
        )
        return self._loader

    def on_train_start(self) -> None:
        trainer = self._trainer()
        if trainer.num_training_batches % trainer.accumulate_grad_batches:
            raise Unsupported("make limit_train_batches a multiple of accumulate_grad_batches")
        # A joiner starts at the first batch of a step, and would repeat a validation inside it.
        trainer.val_check_batch += -trainer.val_check_batch % trainer.accumulate_grad_batches
        for timer in (each for each in trainer.callbacks if isinstance(each, Timer)):
            # A restarted worker is told when the first workers began.
            began = self._job.collectives.broadcast_object(time.time() - timer.time_elapsed())
            if self._job.joined_late:
                timer._offset += time.time() - began - timer.time_elapsed()
        if trainer.enable_validation:
            # It makes collectives, which a restarted worker would otherwise make alone, and later.
            trainer.validating = True
            trainer.fit_loop.epoch_loop.val_loop.setup_data()
            trainer.training = True
        assert self._loader is not None
        self._follow(self._loader.steps)

    def on_train_batch_start(self, batch: Any, batch_idx: int) -> None:
        assert self._loader is not None
        if batch_idx == 0:
            self._follow(self._loader.steps)  # Lightning has just begun to count an epoch from 0.
        if isinstance(self.model, DataParallel) and self._saves_after(self._loader.steps + 2):
            self.model.flush_at(self.model.step + 2)

    def on_train_end(self) -> None:
        assert self._loader is not None
        self._loader.warn_of_samples_left()

    def reduce(self, tensor: Any, group: Any = None, reduce_op: Any = "mean") -> Any:
        with self._job.over_present(is_training := self._trainer().training):
            return self._reduce(tensor, reduce_op, is_training)

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        """Lightning's own, as of whether time is up, may be any worker's, unlike a script's."""
        if not sys._getframe(1).f_globals["__name__"].startswith("lightning."):
            return super().broadcast(obj, src)
        with self._job.over_present():
            return self._job.collectives.broadcast_object(obj)

    def optimizer_step(
        self, optimizer: Optimizer, closure: Callable[[], Any], *args: Any, **kwargs: Any
    ) -> Any:
        result = super().optimizer_step(optimizer, closure, *args, **kwargs)
        assert self._loader is not None
        self._follow(self._loader.steps - 1)
        return result

    @contextmanager
    def block_backward_sync(self) -> Iterator[None]:
        with self.model.no_sync() if isinstance(self.model, DataParallel) else nullcontext():
            yield

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        if self._job.writes():
            if "optimizer_states" in checkpoint:
                checkpoint[STATE_KEY] = self._job.state_dict()
            with overriding(type(self), is_global_zero=True):
                super().save_checkpoint(checkpoint, filepath, storage_options)

    def load_optimizer_state_dict(self, checkpoint: Mapping[str, Any]) -> None:
        super().load_optimizer_state_dict(checkpoint)
        self._job.load_state_dict(checkpoint.get(STATE_KEY, {}))
        self._job.resume_at(checkpoint["global_step"])

    def teardown(self) -> None:
        self.model = self.lightning_module
        super().teardown()

    def _trainer(self) -> pl.Trainer:
        assert self.lightning_module is not None
        return self.lightning_module.trainer

    def _saves_after(self, steps: int) -> bool:
        """Whether a checkpoint is due then, or may be if a metric has improved."""
        trainer = self._trainer()
        accumulation = trainer.accumulate_grad_batches
        epoch, position = divmod(steps - 1, int(trainer.num_training_batches) // accumulation)
        batches = (position + 1) * accumulation
        validates = trainer.enable_validation and batches % trainer.val_check_batch == 0
        is_occasion = validates or batches == trainer.num_training_batches
        return any(
            (each._every_n_train_steps and steps % each._every_n_train_steps == 0)
            or (each.every_n_epochs and (epoch + 1) % each.every_n_epochs == 0 and is_occasion)
            for each in trainer.checkpoint_callbacks
            if isinstance(each, ModelCheckpoint) and not each.save_weights_only
        )

    def _follow(self, steps: int) -> None:
        """Moves Lightning's counters on, to where the job has made that many steps."""
        trainer = self._trainer()
        loop, accumulation = trainer.fit_loop.epoch_loop, trainer.accumulate_grad_batches
        batches, updates = loop.batch_progress, loop.automatic_optimization.optim_progress.optimizer
        epoch, position = divmod(steps, int(trainer.num_training_batches) // accumulation)
        missed = steps - trainer.global_step
        # Those of this step's batches that it has taken, the one under way too.
        under_way = batches.current.ready > batches.current.completed
        taken = batches.current.completed % accumulation + under_way
        shift = position * accumulation + taken - batches.current.ready
        if not missed and not (shift and under_way):
            return
        epochs = trainer.fit_loop.epoch_progress
        for tracker, amount in [
            (epochs.total, epoch - trainer.current_epoch),
            (epochs.current, epoch - trainer.current_epoch),
            (batches.total, missed * accumulation),
            (batches.current, shift),
            (updates.step.total, missed),
            (updates.step.current, shift // accumulation),
        ]:
            for field in fields(tracker):
                setattr(tracker, field.name, getattr(tracker, field.name) + amount)
        loop._batches_that_stepped += missed
        if under_way and (fetcher := trainer.fit_loop._data_fetcher) is not None:
            fetcher.fetched = batches.current.ready
            fetcher.done = batches.is_last_batch = fetcher.fetched >= trainer.num_training_batches


class _Callbacks:
    """Gives a joiner the callbacks' state, as a checkpoint would."""

    def __init__(self, trainer: pl.Trainer) -> None:
        # A timer's state differs between workers, and a joiner takes a part from each.
        self._callbacks = [each for each in trainer.callbacks if not isinstance(each, Timer)]
        for each in self._callbacks:
            if is_overridden("on_load_checkpoint", each) and not isinstance(each, WeightAveraging):
                logger.warning(
                    "a restarted worker is given only the state_dict() of %s, and not what its "
                    "on_load_checkpoint reads",
                    type(each).__name__,
                )

    def fingerprint(self) -> bytes:
        """Scores that are logged without `sync_dist` differ between workers, as under DDP."""
        return b""

    def state_dict(self) -> Any:
        """Scores go as numbers. A joiner's tensors are written in place, and these share some."""

        def sendable(tensor: torch.Tensor) -> Any:
            return (_SCORE, tensor.item(), str(tensor.dtype)) if tensor.ndim == 0 else tensor

        states = {each.state_key: each.state_dict() for each in self._callbacks}
        return {
            "states": apply_to_collection(states, torch.Tensor, sendable),
            "averages": [
                [each._average_model.state_dict(), each._latest_update_epoch]
                for each in self._averaging()
            ],
        }

    def load_state_dict(self, saved: Mapping[str, Any]) -> None:
        def restored(value: Any) -> Any:
            if isinstance(value, tuple) and value[:1] == (_SCORE,):
                return torch.tensor(value[1], dtype=getattr(torch, value[2].removeprefix("torch.")))
            if type(value) is dict:
                return {key: restored(each) for key, each in value.items()}
            return type(value)(map(restored, value)) if type(value) in (list, tuple) else value

        for each in self._callbacks:
            if state := saved["states"].get(each.state_key):
                each.load_state_dict(restored(state))
        for each, (average, epoch) in zip(self._averaging(), saved["averages"], strict=True):
            each._average_model.load_state_dict(average)
            each._latest_update_epoch = epoch

    def _averaging(self) -> list[Any]:
        """Their `state_dict` leaves the average out."""
        return [each for each in self._callbacks if isinstance(each, WeightAveraging)]


def _keep_log_folders(trainer: pl.Trainer, job: Job) -> None:
    """A restarted rank 0 would begin the next version. It is told the first workers' answer."""
    loggers = [each for each in trainer.loggers if isinstance(each, CSVLogger | TensorBoardLogger)]
    versions = job.collectives.broadcast_object([each.version for each in loggers])
    for each, version in zip(loggers, versions, strict=False):  # Some give only rank 0 a logger.
        if each._experiment is not None:
            continue  # The script has begun to write.
        each._version = version
        table = Path(each.log_dir, "metrics.csv")
        is_writer = trainer.is_global_zero and job.joined_late and isinstance(each, CSVLogger)
        if is_writer and table.exists():
            rows = [*csv.DictReader(table.read_text().splitlines())]
            each.experiment.metrics[:0] = rows  # Making the experiment deletes the file.
            each.experiment.save()


def _gather_metric(state: torch.Tensor, group: Any = None) -> list[torch.Tensor]:
    """For TorchMetrics, whose own needs every rank. A plain function, since metrics are pickled."""
    return Job(None).gather_tensors(state)


def _check(trainer: pl.Trainer, module: pl.LightningModule) -> None:
    def has(kind: type) -> bool:
        return any(isinstance(each, kind) for each in trainer.callbacks)

    refusals = {
        "StochasticWeightAveraging swaps the scheduler on the way, which a restarted worker "
        "cannot follow; use WeightAveraging": has(StochasticWeightAveraging),
        "the loader's steps are of one size, so give accumulate_grad_batches in place of a "
        "GradientAccumulationScheduler": has(GradientAccumulationScheduler),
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
            trainer._val_check_time_interval is not None
        ),
    }
    for reason, applies in refusals.items():
        if applies:
            raise Unsupported(reason)
