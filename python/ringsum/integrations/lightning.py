"""Lightning: `Trainer(strategy=RingsumStrategy())`."""

import math
import signal
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice
from typing import Any

from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

from ringsum.integrations import lightning_signals, signals
from ringsum.integrations.batches import BalancedBatches, check_is_plain, old_place, rebatched
from ringsum.integrations.hooks import KEY
from ringsum.integrations.strategy import Strategy, fabric, pl


class RingsumStrategy(Strategy, pl.strategies.DDPStrategy):
    """Takes the place of `strategy="ddp"`. Workers are started from outside, as by `ringsum run`.

    Args:
        lengths: The training samples' frames, to give every worker about as many in a step.
        resume_in_epoch: A resume from inside an epoch leaves out the batches that it has had. It is
            off since DDP reads them again, and lacks the epoch's last ones. Turn it on if you save
            by steps or by the clock. See journal/integrations-in-lockstep.md.
        settings: Keywords for DistributedDataParallel, or for `ringsum.torch.HookState`.
    """

    def __init__(
        self,
        *,
        lengths: Sequence[float] | None = None,
        resume_in_epoch: bool = False,
        **settings: Any,
    ) -> None:
        super().__init__(**settings)
        self._lengths, self._resumes_in_epoch = lengths, resume_in_epoch
        self._place: tuple[int, int] | None = None
        """The epoch that is resumed, and how many of its batches to leave out."""

    def setup(self, trainer: pl.Trainer) -> None:
        super().setup(trainer)
        lightning_signals.answer_between_steps(trainer)
        if trainer.state.fn == "fit":
            self.ringsum.close()  # Each fit has a new DDP.
            found = {"scaler": getattr(self.precision_plugin, "scaler", None)}
            self.ringsum.attach(
                self.model,
                self._saves_after_next,
                lambda: trainer.global_step,
                optimizer=self.optimizers,
                **found,
            )

    def process_dataloader(self, dataloader: Any) -> Any:
        if isinstance(dataloader, DataLoader):
            # Lightning adds its own only to a loader that has none.
            fabric.utilities.data._auto_add_worker_init_fn(dataloader, self.global_rank)
            signals.outlasting_sigterm(dataloader)
        if not self.lightning_module.trainer.training:
            return dataloader
        if self._lengths is not None:
            check_is_plain(sampler := dataloader.sampler, DistributedSampler)
            order = {"shuffle": sampler.shuffle, "seed": sampler.seed}
            batches = BalancedBatches(dataloader, self._lengths, dataloader.batch_size, **order)
            dataloader = rebatched(dataloader, batches)
        return dataloader if self._place is None else _Resumed(dataloader, *self._place)

    def on_train_start(self) -> None:
        lightning_signals.catch_slurms_warning()
        self._place = None  # A loader that is made from now on is of a later epoch.
        loop = self.lightning_module.trainer.fit_loop
        epochs, is_mid_epoch = loop.epoch_progress, getattr(loop, "restarted_mid_epoch", False)
        # After a resume from a last batch, Lightning does not count the next epoch's start.
        # Each later checkpoint would then seem to be from between two epochs.
        is_uncounted = is_mid_epoch and epochs.current.started == epochs.current.processed
        if self._resumes_in_epoch and is_uncounted:
            epochs.increment_ready()
            epochs.increment_started()

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        def write(path: Any) -> None:
            if self.is_global_zero:
                plugin.save_checkpoint(checkpoint, path, storage_options=storage_options)

        if isinstance(plugin := self.checkpoint_io, pl.plugins.AsyncCheckpointIO):
            plugin = plugin.checkpoint_io  # The old checkpoint is deleted as soon as we return.
        if "optimizer_states" in checkpoint:
            checkpoint[KEY] = self.ringsum.state_dict()
        self.save_whole(write, filepath)

    def load_model_state_dict(self, checkpoint: Mapping[str, Any], strict: bool = True) -> None:
        super().load_model_state_dict(checkpoint, strict)
        trainer = self.lightning_module.trainer
        if trainer.state.fn != "fit" or "loops" not in checkpoint:
            return
        loop = checkpoint["loops"]["fit_loop"]
        if is_old := old_place(checkpoint.get(KEY, {})):
            loop["state_dict"].pop("combined_loader", None)  # That loader was ringsum's.
        if (is_old or self._resumes_in_epoch) and "combined_loader" not in loop["state_dict"]:
            self._place = _rewind_to_a_step(loop, trainer.accumulate_grad_batches)

    def load_optimizer_state_dict(self, checkpoint: Mapping[str, Any]) -> None:
        super().load_optimizer_state_dict(checkpoint)
        self.ringsum.load_state_dict(checkpoint.get(KEY, {}))

    def on_exception(self, exception: BaseException) -> None:
        """Lightning answers a SIGTERM with exit code 0, which would pass for a finished job."""
        super().on_exception(exception)
        if isinstance(exception, pl.utilities.exceptions.SIGTERMException):
            exception.code = 128 + signal.SIGTERM

    def _saves_after_next(self) -> bool:
        """Or may, if a metric has improved."""
        trainer = self.lightning_module.trainer
        loop, length = trainer.fit_loop.epoch_loop, trainer.num_training_batches
        is_last = loop.batch_idx + 1 >= length
        epoch, before = trainer.current_epoch + is_last, 0 if is_last else loop.batch_idx + 1
        in_step = min(trainer.accumulate_grad_batches, length - before)
        counted = loop.total_batch_idx + 1 if trainer.check_val_every_n_epoch is None else before
        validates = (counted + in_step) % (trainer.val_check_batch or math.inf) < in_step
        is_occasion = (trainer.enable_validation and validates) or before + in_step == length
        return any(
            (trainer.global_step + 2) % (each._every_n_train_steps or math.inf) == 0
            or (is_occasion and (epoch + 1) % (each.every_n_epochs or math.inf) == 0)
            for each in trainer.checkpoint_callbacks
            if isinstance(each, pl.callbacks.ModelCheckpoint) and not each.save_weights_only
        )


def _rewind_to_a_step(loop: Mapping[str, Any], accumulation: int) -> tuple[int, int] | None:
    """A checkpoint lacks the gradients of a step that is under way, so that begins again."""
    epochs, batches = loop["epoch_progress"]["current"], loop["epoch_loop.batch_progress"]
    if epochs["started"] == epochs["processed"]:
        return None
    unapplied = 0 if batches["is_last_batch"] else batches["current"]["processed"] % accumulation
    if unapplied or pl.__version__.startswith("2.4."):  # That would repeat the batch that saved.
        for counts in batches["current"], batches["total"]:
            counts.update(dict.fromkeys(counts, counts["processed"] - unapplied))
    if batches["is_last_batch"]:
        return None
    return epochs["processed"], batches["current"]["processed"]


class _Resumed:
    """A loader whose first pass is the rest of that epoch."""

    def __init__(self, loader: Any, epoch: int, batches: int) -> None:
        self._loader, self._epoch, self._batches = loader, epoch, batches

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def __len__(self) -> int:
        return len(self._loader)

    def __iter__(self) -> Iterator[Any]:
        loader, skipped, self._batches = self._loader, self._batches, 0
        return iter(self._rest(loader, skipped) if skipped else loader)

    def _rest(self, loader: Any, skipped: int) -> Iterable[Any]:
        # Lightning begins the first pass before it tells the epoch.
        for owner in (loader, getattr(loader, "batch_sampler", None)):
            if hasattr(sampler := getattr(owner, "sampler", ()), "set_epoch"):
                sampler.set_epoch(self._epoch)
        is_indexed = type(loader) is DataLoader and not isinstance(loader.dataset, IterableDataset)
        if is_indexed and loader.batch_sampler is not None:
            return rebatched(loader, [*islice(loader.batch_sampler, skipped, None)])
        return islice(loader, skipped, None)
