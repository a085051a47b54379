"""Lightning saves before an epoch has quite ended, and its own resume leaves the rest out."""

from collections.abc import Mapping

import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau

from ringsum.integrations.strategy import pl


class PlateauSteps:
    """A plateau scheduler's step for an epoch follows the checkpoint of that epoch's end."""

    def __init__(self, trainer: pl.Trainer) -> None:
        self._trainer = trainer
        self._counts: dict[int, int] = {}
        """By its index, the steps that each scheduler had made as its next became due."""
        self._loaded: dict[int, float] = {}
        self._used: dict[str, torch.Tensor] = {}
        """The metrics as the last steps had them. A save may come before they are logged anew."""

    def expect(self) -> None:
        """After an epoch's last batch, and before its end."""
        trainer = self._trainer
        self._counts = {
            index: each.scheduler.last_epoch
            for index, each in enumerate(trainer.lr_scheduler_configs)
            if trainer.lightning_module.automatic_optimization
            and each.reduce_on_plateau
            and each.interval == "epoch"
            and (trainer.current_epoch + 1) % each.frequency == 0
            and type(each.scheduler) is ReduceLROnPlateau  # Another may not count its steps.
        }

    def forget(self) -> None:
        if self._counts:
            self._used = dict(self._trainer._logger_connector._callback_metrics)
        self._counts = {}

    def state_dict(self) -> dict[int, float]:
        """The metric of each step that is still to be made."""
        due, metrics = dict(self._loaded), self._trainer._logger_connector._callback_metrics
        for index, count in self._counts.items():
            config = self._trainer.lr_scheduler_configs[index]
            metric = metrics.get(config.monitor)
            is_new = metric is not None and metric is not self._used.get(config.monitor)
            if config.scheduler.last_epoch == count and is_new:
                due[index] = float(metric)
        return due

    def load_state_dict(self, due: Mapping[int, float]) -> None:
        self._loaded = dict(due)

    def catch_up(self) -> None:
        """Once Lightning has loaded the schedulers."""
        due, self._loaded = self._loaded, {}
        for index, config in enumerate(self._trainer.lr_scheduler_configs):
            if index in due and config.reduce_on_plateau:
                self._trainer.lightning_module.lr_scheduler_step(
                    config.scheduler, torch.tensor(due[index], dtype=torch.float64)
                )


def precedes_the_last_validation(trainer: pl.Trainer) -> bool:
    """Whether this is the end of an epoch's last batch, and a validation follows."""
    loop = trainer.fit_loop
    batches = loop.epoch_loop.batch_progress
    is_ending = batches.current.ready == batches.current.processed == batches.current.completed + 1
    return bool(
        batches.is_last_batch
        and is_ending
        and loop.epoch_progress.current.started > loop.epoch_progress.current.processed
        and loop.epoch_loop._should_check_val_fx(loop._data_fetcher)
    )


def watches_a_training_mean(trainer: pl.Trainer) -> bool:
    """No checkpoint has the sums from which Lightning works out such a mean at an epoch's end."""
    watchers = *trainer.callbacks, *trainer.lr_scheduler_configs
    watched = [getattr(each, "monitor", None) for each in watchers]
    logged = (each.meta for each in trainer.fit_loop.epoch_loop._results.values())
    return any(
        each.on_epoch and (each.name in watched or each.forked_name(False) in watched)
        for each in logged
    )
