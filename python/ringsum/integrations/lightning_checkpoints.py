"""Every worker's `ModelCheckpoint` has the same record, which names only confirmed files."""

import math
import os
import shutil
import signal
from collections import ChainMap
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any

import torch

from ringsum.integrations.job import Job, overriding, portable
from ringsum.integrations.lightning_names import fabric, pl


class Keeper:
    """Takes over the parts of one `ModelCheckpoint` that need rank 0, or trust a single write."""

    def __init__(self, callback: Any, job: Job) -> None:
        self._callback, self._job = callback, job
        self._own: dict[str, Any] = {}
        """The scores as this worker logged them. Without `sync_dist` they differ by worker."""
        self._own_bests: dict[str, tuple[Any, Any]] = {}
        """By path, the record's score and this worker's own."""
        self._superseded: list[str] = []
        self._is_confirmed = False
        ours: dict[str, Callable[..., Any]] = {
            "on_train_batch_end": self._end_batch,
            "file_exists": self._exists,
            "check_monitor_top_k": self._is_better,
            "_monitor_candidates": self._scores,
            "_save_topk_checkpoint": self._save_best,
            "_save_last_checkpoint": self._save_last,
            "_link_checkpoint": self._link,
            "_remove_checkpoint": self._remove,
        }
        for name, method in ours.items():
            vars(callback).pop(name, None)  # An earlier trainer's.
            vars(callback)[name] = partial(method, getattr(callback, name))

    def _end_batch(self, usual: Callable[..., None], trainer: pl.Trainer, *args: Any) -> None:
        """Lightning looks at a step that is due again after each of the next one's batches, and
        that makes collectives. A worker that takes a copy there still has its old `global_step`."""
        callback, model = self._callback, self._job.model
        with ExitStack() as stack:
            if model is not None and model._replica.load_again is not None:
                stack.enter_context(overriding(type(trainer), global_step=model.step))
            if 0 < trainer.global_step == callback._last_global_step_saved:
                stack.enter_context(overriding(callback, _every_n_train_steps=0))
            usual(trainer, *args)

    def _exists(self, usual: Callable[..., bool], path: str, trainer: pl.Trainer) -> bool:
        """Every worker looks, since rank 0 may be gone."""
        with overriding(type(trainer.strategy), is_global_zero=True):
            return usual(path, trainer)

    def _scores(self, usual: Callable[[Any], Any], trainer: pl.Trainer) -> dict[str, Any]:
        """The first worker's, as rank 0's name the files under DDP. A restarted one lacks some."""
        self._own = usual(trainer)
        own = {key: portable(score) for key, score in self._own.items()}
        with self._job.over_present():
            parts = self._job.collectives.gather_objects(own, what="scores")
        return {**ChainMap(*parts.values())}

    def _is_better(
        self, usual: Callable[..., bool], trainer: pl.Trainer, score: Any = None
    ) -> bool:
        """As under DDP, each worker votes by its own scores, if it has both."""
        callback = self._callback
        worst, own = callback.kth_best_model_path, self._own.get(callback.monitor)
        recorded, own_worst = self._own_bests.get(worst, (None, None))
        if own is None or recorded is None or recorded is not callback.best_k_models.get(worst):
            return usual(trainer, score)
        with overriding(callback, best_k_models=callback.best_k_models | {worst: own_worst}):
            return usual(trainer, own)

    def _save_best(self, usual: Callable[..., None], trainer: pl.Trainer, *args: Any) -> None:
        """A partial score cannot be ranked. Its model is still saved, or a job that has lost a rank
        for good would never save again."""
        callback = self._callback
        if callback.monitor in self._job.partial_scores and callback.save_top_k not in (0, -1):
            return callback._save_checkpoint(trainer, self._unranked)  # type: ignore[no-any-return]
        before = dict(callback.best_k_models)
        if callback.monitor in self._job.partial_scores:  # All are kept, so it goes in last place.
            worst = torch.tensor(math.inf if callback.mode == "min" else -math.inf)
            name = partial(callback._get_metric_interpolated_filepath_name, args[0], trainer)
            args = (args[0] | {callback.monitor: worst},)
            with overriding(callback, _get_metric_interpolated_filepath_name=lambda *_: name()):
                return self._undoing_on_failure(usual, trainer, *args)
        self._undoing_on_failure(usual, trainer, *args)
        is_ranked = any(each is not before.get(at) for at, each in callback.best_k_models.items())
        if is_ranked and callback.file_exists(self._unranked, trainer):
            callback._remove_checkpoint(trainer, self._unranked)  # It is now the older one.
        own = self._own.get(callback.monitor)
        for path, score in callback.best_k_models.items():
            if score is not before.get(path) and own is not None and not own.isnan():
                self._own_bests[path] = score, own

    @property
    def _unranked(self) -> str:
        callback = self._callback
        name = "unranked-weights" if callback.save_weights_only else "unranked"
        return os.path.join(str(callback.dirpath), f"{name}{callback.FILE_EXTENSION}")

    def _save_last(self, usual: Callable[..., None], trainer: pl.Trainer, *args: Any) -> None:
        self._undoing_on_failure(usual, trainer, *args)
        while self._superseded:
            trainer.strategy.remove_checkpoint(self._superseded.pop())

    def _undoing_on_failure(self, save: Callable[..., None], *args: Any) -> None:
        """Lightning changes its record first, since the checkpoint holds it."""
        callback = self._callback
        keys = {*pl.callbacks.ModelCheckpoint.state_dict(callback)} & {*vars(callback)}
        record = {key: vars(callback)[key] for key in keys}
        record["best_k_models"], self._is_confirmed = dict(callback.best_k_models), False
        try:
            save(*args)
        except BaseException:
            vars(callback).update({} if self._is_confirmed else record)
            raise

    def _link(self, _: object, trainer: pl.Trainer, path: str, link: str) -> None:
        """Lightning's own deletes the old link first."""

        def write(draft: str) -> None:
            try:
                os.symlink(os.path.relpath(path, os.path.dirname(link)), draft)
            except OSError:  # This file system has no links.
                shutil.copy(path, draft)

        if os.path.abspath(path) != os.path.abspath(link):
            self._job.collectives.save(write, link)

    def _remove(self, usual: Callable[..., None], trainer: pl.Trainer, path: str) -> None:
        self._is_confirmed = True  # Lightning comes here only after a save.
        if self._callback.save_last == "link":
            self._superseded.append(path)  # Until the link has moved on.
        else:
            usual(trainer, path)


class Requeuing:
    """Slurm warns of its time limit by SIGUSR1. Lightning's handler would save wherever each worker
    happens to be, so the workers agree on the end of a step, and run it there."""

    def __init__(self, trainer: pl.Trainer, job: Job) -> None:
        self._trainer: Any = trainer
        self._job = job
        self._received = self._handled = 0
        is_slurm = fabric.plugins.environments.SLURMEnvironment.detect()
        if job.collectives.broadcast_object(is_slurm, what="whether Slurm runs the job"):
            signals, logs = self._trainer._signal_connector, self._trainer._logger_connector
            usual = signals.register_signal_handlers
            signals.register_signal_handlers = partial(self._listen, usual)
            logs.on_batch_end = partial(self._end_batch, logs.on_batch_end)

    def _end_batch(self, usual: Callable[[], None]) -> None:
        """It is where a `ModelCheckpoint` saves too."""
        usual()
        trainer, collectives = self._trainer, self._job.collectives
        if not trainer.training or trainer.fit_loop._should_accumulate():
            return
        with self._job.over_present():
            counts = collectives.gather_objects((self._received, self._handled), what="signals")
        received, handled = map(max, zip(*counts.values(), strict=True))
        self._handled = max(received, handled)
        if received <= handled:
            return
        trainer.save_checkpoint(
            trainer._checkpoint_connector.hpc_save_path(trainer.default_root_dir)
        )
        if self._job.writes():
            with (
                overriding(trainer, save_checkpoint=lambda *_: None),
                overriding(type(trainer.strategy), is_global_zero=True),
            ):
                trainer._signal_connector._slurm_sigusr_handler_fn(signal.SIGUSR1, None)

    def _listen(self, usual: Callable[[], None]) -> None:
        usual()
        signals = self._trainer._signal_connector
        is_fitting = self._trainer.state.fn == pl.trainer.states.TrainerFn.FITTING
        if is_fitting and not signals._has_already_handler(signal.SIGUSR1):
            signals._register_signal(signal.SIGUSR1, self._note)

    def _note(self, *_: object) -> None:
        self._received += 1
