"""Lightning: `Trainer(strategy=RingsumStrategy())`."""

import math
import signal
from collections.abc import Mapping, Sequence
from typing import Any

from torch.utils.data import DistributedSampler

from ringsum.integrations import lightning_signals
from ringsum.integrations.batches import BalancedBatches, check_is_plain, rebatched
from ringsum.integrations.hooks import KEY
from ringsum.integrations.lightning_place import Place
from ringsum.integrations.proxy import Proxy
from ringsum.integrations.strategy import Strategy, pl
from ringsum.torch.data.other_orders import OnOtherOrder, OtherOrders


class RingsumStrategy(Strategy, pl.strategies.DDPStrategy):
    """Takes the place of `strategy="ddp"`. Workers are started from outside, as by `ringsum run`.

    Args:
        lengths: The training samples' frames, to give every worker about as many in a step.
        resume_in_epoch: With True, a resume from inside an epoch leaves out the batches that it has
            had. With False, the resume is Lightning's own, for a script that keeps its own place.
            A fit that saves inside epochs must give it if the sampler or stream is the script's.
        tell_epoch: Whether ringsum calls `set_epoch` on a stream or batch sampler, which Lightning
            does not. It must be given if that has such a method.
        on_other_order: With "go on", a place in the data that is not exact is only warned of.
        settings: Keywords for DistributedDataParallel, or for `ringsum.torch.HookState`.
    """

    def __init__(
        self,
        *,
        lengths: Sequence[float] | None = None,
        resume_in_epoch: bool | None = None,
        tell_epoch: bool | None = None,
        on_other_order: OnOtherOrder = None,
        **settings: Any,
    ) -> None:
        super().__init__(**settings)
        self._lengths = lengths
        self._choices = resume_in_epoch, tell_epoch, OtherOrders(on_other_order, "RingsumStrategy")
        self._place: Place | None = None
        self._sums = self._most_sums = 0
        """Of this batch so far, and of any batch. A GAN makes one for each optimizer."""

    def setup_environment(self) -> None:
        super().setup_environment()
        if (trainer := self.lightning_module.trainer).state.fn == "fit":
            self._place = Place(trainer, *self._choices)
            vars(trainer.fit_loop)["run"] = self._fit

    def setup(self, trainer: pl.Trainer) -> None:
        super().setup(trainer)
        lightning_signals.answer_between_steps(trainer)
        if trainer.state.fn == "fit":
            self.ringsum.close()  # Each fit has a new DDP.
            self._most_sums = 0
            # Weight averaging ends with an epoch that only clips and applies the last gradient.
            self.ringsum.updates.has_backward = lambda: not trainer.fit_loop._skip_backward
            found = {"scaler": getattr(self.precision_plugin, "scaler", None)}
            self.ringsum.attach(
                self.model,
                self._saves_after_next,
                lambda: trainer.global_step,
                optimizer=self.optimizers,
                **found,
            )

    def process_dataloader(self, dataloader: Any) -> Any:
        if type(dataloader) is Proxy:  # The script's CombinedLoader keeps what we have returned.
            dataloader = dataloader.__wrapped__
        if self._place is None or not self._place.is_making_loaders:
            return dataloader
        if self._lengths is not None:
            check_is_plain(sampler := dataloader.sampler, DistributedSampler)
            order = {"shuffle": sampler.shuffle, "seed": sampler.seed}
            batches = BalancedBatches(dataloader, self._lengths, dataloader.batch_size, **order)
            dataloader = rebatched(dataloader, batches)
        return self._place.follow(dataloader)

    def on_train_start(self) -> None:
        lightning_signals.catch_slurms_warning()
        assert self._place is not None
        self._place.start()

    def on_train_batch_start(self, *_: Any, **__: Any) -> None:
        assert self._place is not None
        self._sums = 0
        saves_epochs = any(each.every_n_epochs for each in self._savers())
        self._place.note_batch(needs_the_end=saves_epochs and self.ringsum.compresses)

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
            if self._place is not None and "loops" in checkpoint:
                checkpoint[KEY] |= self._place.state_dict(checkpoint["loops"]["fit_loop"])
        self.save_whole(write, filepath)
        if self._place is not None and KEY in checkpoint:
            self._place.check_save(checkpoint["loops"]["fit_loop"])

    def load_model_state_dict(self, checkpoint: Mapping[str, Any], strict: bool = True) -> None:
        super().load_model_state_dict(checkpoint, strict)
        trainer = self.lightning_module.trainer
        if self._place is not None and trainer.state.fn == "fit" and "loops" in checkpoint:
            self._place.load(checkpoint["loops"]["fit_loop"], checkpoint.get(KEY, {}))

    def load_optimizer_state_dict(self, checkpoint: Mapping[str, Any]) -> None:
        super().load_optimizer_state_dict(checkpoint)
        self.ringsum.load_state_dict(checkpoint.get(KEY, {}))

    def teardown(self) -> None:
        if self._place is not None:
            self._place.end()
        super().teardown()

    def on_exception(self, exception: BaseException) -> None:
        """Lightning answers a SIGTERM with exit code 0, which would pass for a finished job."""
        super().on_exception(exception)
        if isinstance(exception, pl.utilities.exceptions.SIGTERMException):
            exception.code = 128 + signal.SIGTERM

    def _fit(self) -> None:
        """A hook for exceptions may wait for all workers, as a save does."""
        loop = self.lightning_module.trainer.fit_loop
        try:
            type(loop).run(loop)
        except pl.utilities.exceptions.SIGTERMException:  # All have agreed to raise it.
            raise
        except BaseException:
            self.ringsum.give_up()
            raise

    def _saves_after_next(self) -> bool:
        """Or may, if a metric has improved. It is asked once in each sum."""
        self._sums += 1
        self._most_sums = max(self._most_sums, self._sums)
        is_manual = not self.lightning_module.automatic_optimization
        may_sum_again = is_manual and self._sums < self._most_sums
        return self._saves_after(1) or (may_sum_again and self._saves_after(0))

    def _saves_after(self, ahead: int) -> bool:
        """The next sum, if its step begins so many batches after this one."""
        trainer = self.lightning_module.trainer
        assert self._place is not None
        loop = trainer.fit_loop.epoch_loop
        length = min(trainer.num_training_batches, self._place.stream_length)
        is_last = loop.batch_idx + ahead >= length
        epoch, before = trainer.current_epoch + is_last, 0 if is_last else loop.batch_idx + ahead
        in_step = min(trainer.accumulate_grad_batches, length - before)
        is_by_batches = trainer.check_val_every_n_epoch is None
        counted = loop.total_batch_idx + ahead if is_by_batches else before
        validates = (counted + in_step) % (trainer.val_check_batch or math.inf) < in_step
        is_occasion = (trainer.enable_validation and validates) or before + in_step == length
        is_occasion |= trainer.global_step + 2 == trainer.max_steps
        return any(
            (trainer.global_step + 2) % (each._every_n_train_steps or math.inf) == 0
            or (is_occasion and (epoch + 1) % (each.every_n_epochs or math.inf) == 0)
            for each in self._savers()
        )

    def _savers(self) -> list[Any]:
        """Those from whose checkpoints a fit can resume."""
        return [
            each
            for each in self.lightning_module.trainer.checkpoint_callbacks
            if isinstance(each, pl.callbacks.ModelCheckpoint) and not each.save_weights_only
        ]
