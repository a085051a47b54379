"""Keeps Trainer's place in its data, which Trainer alone works out from its count of steps."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import torch.distributed as dist
import transformers
from transformers.trainer_utils import has_length

from ringsum.integrations import marks
from ringsum.integrations.batches import old_place
from ringsum.integrations.epochs import passes_of
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass
from ringsum.integrations.telling import Teller
from ringsum.torch.data.other_orders import OtherOrders
from ringsum.torch.data.proxy import Proxy


class _Followed:
    """A loader that `get_train_dataloader` has made."""

    def __init__(self, loader: Any, others: OtherOrders, tell_epoch: bool | None) -> None:
        self.loader, self.passes = loader, passes_of(loader, others)
        is_told = hasattr(loader, "set_epoch")
        self._teller = None if is_told else Teller(loader, tell_epoch, "the Trainer", ())
        self.epoch = self.epochs_before = 0
        """Trainer counts a stream's passes from 0 again when it resumes."""
        self.untold: int | None = None
        """An epoch that began under a Trainer which told no sampler."""
        self.mark: Mark | None = None
        self.latest: Pass | None = None

    def set_epoch(self, epoch: int) -> None:
        self.epoch = self.epochs_before + epoch
        if self._teller is None:
            self.loader.set_epoch(self.epoch)
        elif self.epoch != self.untold:
            self._teller.tell(self.epoch)

    def begin(self) -> Any:
        return iter(self.loader)

    def read(self) -> Iterator[Any]:
        reading = self.passes.open(self.begin, self.mark)
        self.mark, self.latest = None, reading.record
        return reading


class Place(transformers.TrainerCallback):
    """For one call of `train()`. It comes before the script's callbacks."""

    def __init__(
        self,
        trainer: transformers.Trainer,
        saved: Mapping[str, Any],
        others: OtherOrders,
        tell_epoch: bool | None,
    ) -> None:
        self._trainer, self.saved = trainer, saved
        self._others, self._tell_epoch = others, tell_epoch
        self._data, self._epoch_steps = _Followed([], others, tell_epoch), 0
        self._training: Pass | None = None
        self._loaded: tuple[int, Mark] | None = None
        self._shift = 0
        """How many more steps the job would have made by now, had it always had this size."""

    @contextmanager
    def following(self) -> Iterator[None]:
        """A script's subclass may have its own `get_train_dataloader`, so the object gets ours."""
        trainer, make = self._trainer, self._trainer.get_train_dataloader
        own = vars(trainer).get("get_train_dataloader")

        def followed() -> Proxy:
            data = _Followed(make(), self._others, self._tell_epoch)
            return Proxy(data.loader, data.read, set_epoch=data.set_epoch, _followed=data)

        vars(trainer)["get_train_dataloader"] = followed
        try:
            yield
        finally:
            del vars(trainer)["get_train_dataloader"]
            vars(trainer).update({"get_train_dataloader": own} if own else {})

    def begin(self, loader: Any, epoch_steps: int) -> None:
        """Trainer has made its loader, and takes every epoch to have so many steps."""
        args = self._trainer.args
        self._data, self._training, self._epoch_steps = loader._followed, None, epoch_steps
        self._loaded = None
        by_evaluations = args.save_strategy == "best" and args.eval_strategy == "steps"
        if (args.save_strategy == "steps" or by_evaluations) and not args.ignore_data_skip:
            self._data.passes.check_order()

    def limits(self, epochs: int, steps: int, state: Mapping[str, Any]) -> tuple[int, int]:
        """Trainer's, for a resume from that state. The one that the script has given holds.

        Trainer works out the other as if the job had always had its present size.
        """
        args, saved = self._trainer.args, self.saved
        if "marks" not in saved or args.ignore_data_skip or not has_length(self._data.loader):
            return epochs, steps
        size = dist.get_world_size(), self._data.passes.batch_size
        self._shift = saved.get("shift", 0)
        is_resized = (len(saved["marks"][0]), saved.get("batch_size") or size[1]) != size
        if is_resized or saved.get("epoch_steps", self._epoch_steps) != self._epoch_steps:
            self._shift = self._step_of(*self._marked(state["epoch"] or 0)) - state["global_step"]
        if args.max_steps > 0:
            return math.ceil((steps + self._shift) / self._epoch_steps), steps
        return epochs, steps - self._shift

    def load(self) -> None:
        """Trainer has loaded its state, and next works out its epoch and batch from its step."""
        args, state, saved = self._trainer.args, self._trainer.state, self.saved
        accumulation, epochs = args.gradient_accumulation_steps, state.epoch or 0
        epoch = max(0, math.ceil(epochs) - 1)
        if old := old_place(saved, self._others, accumulation):
            self._loaded = old.epoch, Mark(old.batches, seed=old.seed)
        elif "marks" not in saved:
            self._loaded = epoch, Mark(round((epochs - epoch) * self._nominal_batches(state)))
            self._data.untold = epoch
        elif not args.ignore_data_skip:
            place = self._marked(epochs)
            if has_length(self._data.loader):
                self._lead_to(self._step_of(*place))

    def resume(self, loader: Any, batches: int) -> bool:
        """Trainer would leave out so many. Returns False if that is not its training loader."""
        if getattr(loader, "_followed", None) is not (data := self._data):
            return False
        epoch, mark = self._loaded or (0, Mark(batches))
        if not has_length(data.loader):  # Trainer's count holds only in a stream's first pass.
            data.mark, data.epochs_before = mark, epoch
            data.set_epoch(0)
        else:
            data.mark = mark if mark.batches == batches else mark.moved_to(batches)
        return True

    def state_dict(self) -> dict[str, Any]:
        """All call it."""
        training, passes = self._training, self._data.passes
        if training is None or self._is_last():
            mark = passes.mark_between()
        else:
            mark = training.mark(training.given)
        sizes = {"batch_size": passes.batch_size, "epoch_steps": self._epoch_steps}
        return {"marks": marks.gathered([mark]), "shift": self._shift, **sizes}

    def can_resume(self) -> bool:
        """Whether a resume from here would get the batches that are due. It ends the pass."""
        if self._training is None:
            return True
        is_checkable = self._others.is_chosen or self._data.passes.is_indexed
        skips = is_checkable and not self._trainer.args.ignore_data_skip
        return skips and self._data.passes.can_repeat(self._data.begin, self._training)

    def on_train_begin(self, *_: Any, **__: Any) -> None:
        if self._loaded and (between := self._loaded[1].between) is not None:
            self._data.passes.resume_between(between)

    def on_step_begin(self, *_: Any, **__: Any) -> None:
        self._training = self._training or self._data.latest

    def on_step_end(self, args: Any, state: Any, *_: Any, **__: Any) -> None:
        if self._training and not has_length(self._data.loader):
            state.epoch = self._data.epoch + self._training.given / self._nominal_batches(state)

    def on_epoch_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        if not (control.should_training_stop and has_length(self._data.loader)):
            self._training = self._data.latest = None

    def _marked(self, epochs: float) -> tuple[int, Mark]:
        """The checkpoint's epoch, and this worker's place in it."""
        if self._loaded is None:
            size, args = self.saved.get("batch_size"), self._trainer.args
            accumulation = args.gradient_accumulation_steps
            mark = self._data.passes.take_up(self.saved["marks"][0], size, accumulation)
            self._loaded = max(0, math.ceil(epochs) - (mark.between is None)), mark
        return self._loaded

    def _step_of(self, epoch: int, mark: Mark) -> int:
        """In a job that had always had this size."""
        accumulation = int(self._trainer.args.gradient_accumulation_steps)
        return epoch * self._epoch_steps + mark.batches // accumulation

    def _is_last(self) -> bool:
        return bool(has_length(self._data.loader) and (self._trainer.state.epoch or 0) % 1 == 0)

    def _lead_to(self, step: int) -> None:
        """Shows Trainer that step for the few lines in which it works out its epoch and batch.

        It differs from the true one if epochs have differed in length, or the workers in number.
        """
        state = self._trainer.state
        # An earlier release kept the difference, since its marks do not always give it.
        shift = self.saved.get("shortfall", {}).get(self._epoch_steps, step - state.global_step)

        def end(*arguments: Any) -> None:
            del state.init_training_references
            state.global_step -= shift
            state.init_training_references(*arguments)

        state.global_step += shift
        state.init_training_references = end

    def _nominal_batches(self, state: Any) -> int:
        """Trainer takes that for the length of a stream."""
        return int(state.max_steps * self._trainer.args.gradient_accumulation_steps)
