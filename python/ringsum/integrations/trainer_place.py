"""Keeps Trainer's place in its data, which Trainer alone works out from its count of steps."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

import transformers
from transformers.trainer_utils import has_length

from ringsum.integrations import marks
from ringsum.integrations.batches import old_place
from ringsum.integrations.epochs import passes_of
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass
from ringsum.integrations.proxy import Proxy


class _Followed:
    """A loader that `get_train_dataloader` has made."""

    def __init__(self, loader: Any) -> None:
        self.loader, self.passes = loader, passes_of(loader)
        self.epoch = self.epochs_before = 0
        """Trainer counts a stream's passes from 0 again when it resumes."""
        self.untold: int | None = None
        """An epoch that began under a Trainer which told no sampler."""
        self.mark: Mark | None = None
        self.latest: Pass | None = None
        self.is_empty = False

    def set_epoch(self, epoch: int) -> None:
        self.epoch = self.epochs_before + epoch
        if hasattr(self.loader, "set_epoch"):
            self.loader.set_epoch(self.epoch)
        elif self.epoch != self.untold:
            self.passes.tell_epoch(self.epoch)

    def begin(self) -> Any:
        return iter(self.loader)

    def read(self) -> Iterator[Any]:
        if self.is_empty:
            return iter(())
        reading = self.passes.open(self.begin, self.mark)
        self.mark, self.latest = None, reading.record
        return reading


class Place(transformers.TrainerCallback):
    """For one call of `train()`. It comes before the script's callbacks."""

    def __init__(self, trainer: transformers.Trainer, saved: Mapping[str, Any]) -> None:
        self._trainer, self.saved = trainer, saved
        self._epoch_steps = self._shortfall = 0
        """Trainer takes all epochs to be as long as the first. They have had so many steps less."""
        self._data = _Followed([])
        self._training: Pass | None = None
        self._loaded: tuple[int, Mark] | None = None
        self._folder = ""
        self._has_generators = False

    @contextmanager
    def following(self) -> Iterator[None]:
        """Release 4 of Trainer has no method for leaving batches out, but calls a function."""
        trainer, module = self._trainer, transformers.trainer
        make, skip = trainer.get_train_dataloader, module.skip_first_batches

        def load_generators(folder: str, usual: Any = trainer._load_rng_state) -> None:
            if not self._has_generators:
                usual(folder)

        def followed() -> Proxy:
            data = _Followed(make())
            if has_length(data.loader) and not self._epoch_steps:
                accumulation = trainer.args.gradient_accumulation_steps
                self._epoch_steps = math.ceil(len(data.loader) / accumulation)
            return Proxy(data.loader, data.read, set_epoch=data.set_epoch, _followed=data)

        def resumed(loader: Any, batches: int) -> Any:
            if getattr(loader, "_followed", None) is not self._data:
                return skip(loader, batches)
            # Trainer loads them after it has read a step's batches, and so repeats those draws.
            self.load_generators()
            self._resume(batches)
            return loader

        def load_state(usual: Any = trainer._load_callback_state) -> None:
            usual()
            self._count_whole_epochs()

        with (
            patch.object(trainer, "_load_callback_state", load_state),
            patch.object(trainer, "get_train_dataloader", followed),
            patch.object(trainer, "_load_rng_state", load_generators),
            patch.object(module, "skip_first_batches", resumed),
        ):
            yield

    def load(self, folder: str) -> None:
        self._folder, args, saved = folder, self._trainer.args, self.saved
        if old := old_place(saved, args.gradient_accumulation_steps):
            self._loaded = old.epoch, Mark(old.batches, seed=old.seed)
        elif (path := Path(folder, "trainer_state.json")).exists():
            state = transformers.TrainerState.load_from_json(str(path))
            epoch = max(0, math.ceil(state.epoch or 0) - 1)
            batches = ((state.epoch or 0) - epoch) * self._nominal_batches(state)
            mark = marks.own(saved["marks"][0]) if "marks" in saved else Mark(round(batches))
            self._data.untold = None if "marks" in saved else epoch
            if mark.between is not None:
                self._data.passes.resume_between(mark.between)
            self._loaded = epoch + (mark.between is not None), mark

    def load_generators(self) -> None:
        """Earlier than Trainer would, which then does not."""
        self._trainer._load_rng_state(self._folder)
        self._has_generators = True

    def precedes_the_epochs_end(self) -> bool:
        """An epoch has had its last step, so a resume from here begins the next."""
        return self._training is not None and self._is_last()

    def give_no_batches(self) -> None:
        self._data.is_empty = True

    def state_dict(self) -> dict[str, Any]:
        """All call it."""
        training = self._training
        if training is None or self._is_last():
            mark = self._data.passes.mark_between()
        else:
            mark = training.mark(training.given)
        return {"marks": marks.gathered([mark]), "shortfall": {self._epoch_steps: self._shortfall}}

    def can_resume(self) -> bool:
        """Whether a resume from here would get the batches that are due. It ends the pass."""
        if self._training is None:
            return True
        skips = not self._trainer.args.ignore_data_skip
        return skips and self._data.passes.can_repeat(self._data.begin, self._training)

    def on_train_begin(self, *_: Any, train_dataloader: Any, **__: Any) -> None:
        self._data, self._training = train_dataloader._followed, None

    def on_step_begin(self, *_: Any, **__: Any) -> None:
        self._training = self._training or self._data.latest

    def on_step_end(self, args: Any, state: Any, *_: Any, **__: Any) -> None:
        if self._training and not has_length(self._data.loader):
            state.epoch = self._data.epoch + self._training.given / self._nominal_batches(state)

    def on_epoch_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        self._training = self._data.latest = None
        if not control.should_training_stop:
            self._shortfall = max(0, (self._data.epoch + 1) * self._epoch_steps - state.global_step)

    def _is_last(self) -> bool:
        return bool(has_length(self._data.loader) and (self._trainer.state.epoch or 0) % 1 == 0)

    def _count_whole_epochs(self) -> None:
        """For those few lines in which Trainer works out its epoch and batch from its step."""
        state = self._trainer.state
        self._shortfall = self.saved.get("shortfall", {}).get(self._epoch_steps, 0)

        def end(*arguments: Any) -> None:
            del state.init_training_references
            state.global_step -= self._shortfall
            state.init_training_references(*arguments)

        state.global_step += self._shortfall
        state.init_training_references = end

    def _resume(self, batches: int) -> None:
        """Trainer would leave out so many. For a stream, that holds only in the first pass."""
        data, (epoch, mark) = self._data, self._loaded or (0, Mark(batches))
        if not has_length(data.loader):
            data.mark, data.epochs_before = mark, epoch
            data.set_epoch(0)
        else:
            data.mark = mark if mark.batches == batches else mark.moved_to(batches)

    def _nominal_batches(self, state: Any) -> int:
        """Trainer takes that for the length of a stream."""
        return int(state.max_steps * self._trainer.args.gradient_accumulation_steps)
