"""Hugging Face's Trainer: import `Trainer` or `Seq2SeqTrainer` from here."""

import json
import logging
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn

import torch
import torch.distributed as dist
import transformers
from accelerate.data_loader import SeedableRandomSampler, skip_first_batches
from torch.utils.data import BatchSampler, RandomSampler, SequentialSampler
from transformers.trainer_pt_utils import LengthGroupedSampler
from transformers.trainer_utils import get_last_checkpoint

from ringsum.core.errors import LOST
from ringsum.integrations import group, saves
from ringsum.integrations.accelerate import check_accelerator, on_device
from ringsum.integrations.batches import BalancedBatches, check_is_plain, rebatched
from ringsum.integrations.hooks import FILE, Hooks
from ringsum.integrations.pausing import Pausing, pausing_on_sigterm
from ringsum.integrations.signals import outlasting_sigterm
from ringsum.integrations.trainer_place import Place
from ringsum.torch.data.other_orders import OnOtherOrder, OtherOrders
from ringsum.torch.data.samplers import is_stream
from ringsum.torch.errors import Unsupported

logger = logging.getLogger("ringsum")

_PLAIN = RandomSampler, SeedableRandomSampler, SequentialSampler, LengthGroupedSampler
_UNSAVED = (
    "paused after SIGTERM with no new checkpoint, since a resume could not find its batch in this "
    "epoch. Leave ignore_data_skip off, have the loader's order depend on set_epoch() alone, and "
    "give a stream on_other_order="
)
_PAUSED = "ringsum.paused"
"""An empty file in each checkpoint that only a pause has asked for."""

if group.is_due_at_import():
    group.start_for_accelerate()  # Or TrainingArguments would make a group of its own.


class Trainer(transformers.Trainer):
    """As Hugging Face's, with four more keywords.

    Trainer has no public way to write a checkpoint elsewhere first, so this overrides some private
    methods, and the package's extra has an upper bound.

    Args:
        ringsum: Keywords for `ringsum.torch.HookState`, such as `bits`.
        lengths: The training samples' frames, to give every worker about as many in a step.
        tell_epoch: Whether ringsum calls `set_epoch` on the sampler or stream of a training loader
            that Accelerate has not prepared. It must be given if that has such a method.
        on_other_order: With "go on", a place in the data that is not exact is only warned of.
    """

    _draft: str | None = None
    _pausing: Pausing | None = None
    _place: Place | None = None
    _saved_step: int | None = None
    """Of the last checkpoint that Trainer itself has asked for."""
    _generators_folder: Any = None
    """The checkpoint whose generators this call of `train()` has yet to load."""

    def __init__(
        self,
        *args: Any,
        ringsum: Mapping[str, Any] | None = None,
        lengths: Sequence[float] | None = None,
        tell_epoch: bool | None = None,
        on_other_order: OnOtherOrder = None,
        **kwargs: Any,
    ) -> None:
        self.ringsum, self._lengths = Hooks(ringsum), lengths
        self._ordering = OtherOrders(on_other_order, "the Trainer"), tell_epoch
        group.start_for_accelerate()
        super().__init__(*args, **kwargs)

    def create_accelerator_and_postprocess(self) -> None:
        if self.args.fsdp or self.args.save_on_each_node:
            raise Unsupported(
                "leave fsdp and save_on_each_node off: every worker has the whole model, and all "
                "save to one shared folder"
            )
        if getattr(self.args, "enable_jit_checkpoint", False):
            raise Unsupported("enable_jit_checkpoint has workers save apart, so use save_steps")
        if "lomo" in self.args.optim or "layerwise" in self.args.optim:
            raise Unsupported("this optim steps in the backward pass, before the sum; take another")
        super().create_accelerator_and_postprocess()
        check_accelerator(self.accelerator)
        if self.args.ddp_timeout != transformers.TrainingArguments.ddp_timeout:
            group.wait_at_least(self.args.ddp_timeout)

    def train(
        self,
        resume_from_checkpoint: Any = None,
        trial: Any = None,
        ignore_keys_for_eval: list[str] | None = None,
        **kwargs: Any,
    ) -> Any:
        args = trial, ignore_keys_for_eval
        folder = resume_from_checkpoint
        if folder is True:
            folder = get_last_checkpoint(self.args.output_dir)
        has_ours = folder and Path(folder, FILE).exists()
        saved = torch.load(Path(folder, FILE), weights_only=True) if has_ours else {}
        self._place = place = Place(self, saved, *self._ordering)
        self._generators_folder = folder
        self.callback_handler.callbacks[:0] = place, (events := _Events(self, folder, place))
        try:
            with (
                place.following(),
                self._skipping_by_a_method(),
                pausing_on_sigterm(self) as self._pausing,
            ):
                return super().train(resume_from_checkpoint, *args, **kwargs)
        finally:
            self.remove_callback(events)
            self.remove_callback(place)
            self._place = self._pausing = self._saved_step = None

    def set_initial_training_values(
        self, args: Any, dataloader: Any, *rest: Any, **more: Any
    ) -> Any:
        values = super().set_initial_training_values(args, dataloader, *rest, **more)
        if self._place:
            self._place.begin(dataloader, epoch_steps=values[1])
        if self._place and self._generators_folder and "marks" in self._place.saved:
            state = Path(self._generators_folder, "trainer_state.json")
            epochs, steps = self._place.limits(values[0], values[-1], json.loads(state.read_text()))
            return epochs, *values[1:-1], steps
        return values

    def get_resumed_dataloader(self, dataloader: Any, num_batches: int) -> Any:
        if not (self._place and self._place.resume(dataloader, num_batches)):
            return skip_first_batches(dataloader, num_batches)
        # Trainer loads them after it has read a step's batches, and so repeats those draws.
        self._load_rng_state(self._generators_folder)
        self._generators_folder = None
        return dataloader

    def get_train_dataloader(self) -> Any:
        loader, args = outlasting_sigterm(super().get_train_dataloader()), self.args
        if self._lengths is None:
            return loader
        seed = args.seed if args.data_seed is None else args.data_seed
        sharded: Any = getattr(loader.batch_sampler, "batch_sampler", loader.batch_sampler)
        sampler = sharded.sampler if type(sharded) is BatchSampler else sharded
        if not is_stream(loader):
            check_is_plain(sampler, *_PLAIN)
        order = {"shuffle": not isinstance(sampler, SequentialSampler), "seed": seed}
        batches = BalancedBatches(loader, self._lengths, args.train_batch_size, **order)
        return on_device(self.accelerator, rebatched(loader, batches))

    def get_eval_dataloader(self, *args: Any, **kwargs: Any) -> Any:
        return outlasting_sigterm(super().get_eval_dataloader(*args, **kwargs))

    def save_model(self, output_dir: str | None = None, _internal_call: bool = False) -> None:
        """The files are replaced together or not at all. Rank 0 may call it alone."""
        usual = super().save_model
        if self._draft or not self.args.should_save:
            usual(output_dir, _internal_call)
            return
        folder = os.path.realpath(output_dir or self.args.output_dir)
        saves.save_alone(self.ringsum, lambda draft: usual(draft, True), folder, merge=True)
        if self.args.push_to_hub and not _internal_call:
            self.push_to_hub(commit_message="Model save", revision=self.args.hub_revision)

    def remove_checkpoints(self, run: Path, keep: int, *spared: str | None) -> None:
        """The oldest first, as Trainer does, but each in one step, so that none is left torn.

        A pause's checkpoint does not count, or it would push out one that Trainer keeps.
        """
        found = [*filter(_is_checkpoint, run.glob("*"))]
        found.sort(key=lambda each: (each.stat().st_mtime, int(each.name.partition("-")[2])))
        kept = {Path(each).resolve() for each in spared if each}
        counted = [each for each in found if not (each / _PAUSED).exists()]
        others = [each for each in counted if each.resolve() not in kept]
        pauses = [each for each in found if each not in counted and each.resolve() not in kept]
        saves.writer(self.ringsum).remove(others[: max(0, len(counted) - keep)] + pauses)

    @contextmanager
    def _skipping_by_a_method(self) -> Iterator[None]:
        """Older releases of Trainer lack that method, and call a function of their module."""
        names = (
            {}
            if hasattr(transformers.Trainer, "get_resumed_dataloader")
            else vars(transformers.trainer)
        )
        names["skip_first_batches"] = self.get_resumed_dataloader
        try:
            yield
        finally:
            names["skip_first_batches"] = skip_first_batches

    def _load_callback_state(self) -> None:
        super()._load_callback_state()
        if self._place:
            self._place.load()

    def _load_rng_state(self, checkpoint: Any) -> None:
        if self._generators_folder or not self._place:
            super()._load_rng_state(checkpoint)

    def _maybe_log_save_evaluate(
        self, loss: Any, norm: Any, model: Any, trial: Any, *args: Any, **kwargs: Any
    ) -> None:
        self._has_just_saved = False
        super()._maybe_log_save_evaluate(loss, norm, model, trial, *args, **kwargs)
        if self._pausing and self._pausing.is_due(self):
            self._pause(model, trial)

    def _pause(self, model: Any, trial: Any) -> NoReturn:
        assert self._place is not None
        if not self._has_just_saved:
            # A checkpoint inside an epoch is no worse than those of a script that saves by steps.
            if self.args.save_strategy != "steps" and not self._place.can_resume():
                logger.warning(_UNSAVED)
                raise SystemExit(LOST)
            self._save_checkpoint(model, trial)
            self.callback_handler.on_save(self.args, self.state, self.control)
        dist.barrier()  # Rank 0's callbacks may still be at work on the checkpoint.
        logger.warning("saved step %d after SIGTERM, and paused", self.state.global_step)
        raise SystemExit(LOST)

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        run, state, args = self._get_output_dir(trial), self.state, self.args
        path = os.path.join(run, f"checkpoint-{state.global_step}")
        best = os.path.join(run, f"checkpoint-{state.best_global_step}")
        is_pausing = self._pausing is not None and self._pausing.is_agreed
        is_extra = is_pausing and self._saved_step != state.global_step
        place = self._place.state_dict() if self._place else {}
        self.ringsum.flush()
        with saves.filling(self.ringsum, path) as draft:
            try:
                self._draft, chosen = draft, state.best_model_checkpoint
                super()._save_checkpoint(model, trial)
            finally:
                self._draft, state.best_model_checkpoint = None, chosen
            has_best = os.path.exists(best) and not Path(best, _PAUSED).exists()
            if args.save_strategy != "no" and (not is_extra if best == path else has_best):
                state.best_model_checkpoint = best
            if args.should_save and is_extra:
                Path(draft, _PAUSED).touch()
            if args.should_save:
                state.save_to_json(os.path.join(draft, "trainer_state.json"))
                torch.save(self.ringsum.state_dict() | place, os.path.join(draft, FILE))
        self._saved_step, self._has_just_saved = state.global_step, True
        if args.should_save and not is_extra:
            Path(path, _PAUSED).unlink(missing_ok=True)
        if args.push_to_hub:
            self._push_from_checkpoint(path)
        if args.should_save and (args.save_total_limit or 0) > 0:
            spared = path, state.best_model_checkpoint
            self.remove_checkpoints(Path(run), args.save_total_limit, *spared)

    def _get_output_dir(self, trial: Any) -> Any:
        return os.path.dirname(self._draft) if self._draft else super()._get_output_dir(trial)

    def _push_from_checkpoint(self, checkpoint_folder: str) -> None:
        if not self._draft:  # The upload runs in the background, and would outlive the draft.
            super()._push_from_checkpoint(checkpoint_folder)


class Seq2SeqTrainer(Trainer, transformers.Seq2SeqTrainer):
    pass


def _is_checkpoint(path: Path) -> bool:
    return re.fullmatch(r"checkpoint-\d+", path.name) is not None


class _Events(transformers.TrainerCallback):
    """For one call of `train()`, which resumes from `folder` if that is given."""

    def __init__(self, trainer: Trainer, folder: Any, place: Place) -> None:
        self._trainer, self._folder, self._model = trainer, folder, trainer.model_wrapped
        self._place = place

    def on_train_begin(self, *_: Any, **__: Any) -> None:
        trainer, hooks = self._trainer, self._trainer.ringsum
        if trainer.model_wrapped is not self._model:
            hooks.close()
        found = {"optimizer": trainer.optimizer, "scaler": trainer.accelerator.scaler}
        hooks.attach(
            trainer.model_wrapped,
            lambda: trainer.state.global_step,
            **found,
        )
        if self._folder:
            hooks.load_state_dict(self._place.saved)

    def on_log(self, args: Any, state: Any, *_: Any, logs: Any, **__: Any) -> None:
        """After its last log, Trainer would delete the newest checkpoint file by file."""
        best = state.best_model_checkpoint
        if "train_runtime" in logs and args.should_save and args.save_total_limit == 1 and best:
            run = Path(args.output_dir)
            if os.path.isdir(best) and run.samefile(Path(best).parent):
                self._trainer.remove_checkpoints(run, 1, best)

    def on_train_end(self, args: Any, state: Any, *_: Any, **__: Any) -> None:
        """No later checkpoint may have followed a pause's, and removed it."""
        if args.should_save and (args.save_total_limit or 0) > 0:
            found = [*filter(_is_checkpoint, Path(args.output_dir).glob("*"))]
            pauses = [each for each in found if (each / _PAUSED).exists()]
            if pauses != found:
                saves.writer(self._trainer.ringsum).remove(pauses)
