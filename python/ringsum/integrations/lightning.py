"""Lightning: `Trainer(strategy=RingsumStrategy())`."""

import signal
from collections.abc import Mapping, Sequence
from typing import Any

from torch.utils.data import DistributedSampler

from ringsum.integrations import lightning_signals
from ringsum.integrations.batches import BalancedBatches, check_is_plain, rebatched
from ringsum.integrations.hooks import KEY
from ringsum.integrations.lightning_place import Place
from ringsum.integrations.strategy import Strategy, pl
from ringsum.torch.data.other_orders import OnOtherOrder, OtherOrders
from ringsum.torch.data.proxy import Proxy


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
            # Weight averaging ends with an epoch that only clips and applies the last gradient.
            self.ringsum.updates.has_backward = lambda: not trainer.fit_loop._skip_backward
            found = {"scaler": getattr(self.precision_plugin, "scaler", None)}
            self.ringsum.attach(
                self.model,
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
        self._place.note_batch()

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        def write(path: Any) -> None:
            if self.is_global_zero:
                plugin.save_checkpoint(checkpoint, path, storage_options=storage_options)

        if isinstance(plugin := self.checkpoint_io, pl.plugins.AsyncCheckpointIO):
            plugin = plugin.checkpoint_io  # The old checkpoint is deleted as soon as we return.
        if "optimizer_states" in checkpoint:
            self.ringsum.flush()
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
