"""Hugging Face's Trainer: import `Trainer` or `Seq2SeqTrainer` from here."""

import json
import logging
import os
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path
from typing import Any

from ringsum.integrations.job import check_version

check_version("transformers")

# ruff: noqa: E402
import torch
import transformers
import transformers.trainer as hugging_face
from accelerate.data_loader import BatchSamplerShard, IterableDatasetShard, prepare_data_loader
from accelerate.state import PartialState
from torch.utils.data import DataLoader, RandomSampler, SequentialSampler
from transformers import TrainerControl, TrainerState
from transformers.trainer_callback import ExportableState

from ringsum.exchanges import TooLarge
from ringsum.integrations.accelerate import Gathering, check_accelerator
from ringsum.integrations.job import Job, overriding, start_backend_early
from ringsum.torch import Unsupported
from ringsum.torch.loader import EndlessLoader
from ringsum.torch.prefetch import loading_settings

start_backend_early()  # Scripts make their TrainingArguments first.

logger = logging.getLogger("ringsum")

_COPIED = ("best_metric", "best_global_step", "total_flos", "num_input_tokens_seen")
_LOSSES = ("_total_loss_scalar", "_globalstep_last_logged", "_initial_global_step")


class Trainer(transformers.Trainer):
    """As Hugging Face's, with two more keywords.

    Args:
        ringsum: Keywords for `ringsum.torch.DataParallel`, such as `bits`.
        lengths: The training samples' frames, to give every worker about as many in a step. With
            `train_sampling_strategy="group_by_length"` they are found as usual.
    """

    current_flos: float
    _tr_loss: torch.Tensor

    def __init__(
        self,
        *args: Any,
        ringsum: Mapping[str, Any] | None = None,
        lengths: Sequence[float] | None = None,
        **kwargs: Any,
    ) -> None:
        self._job = Job(ringsum)
        with overriding(hugging_face, Accelerator=_Accelerator):
            super().__init__(*args, **kwargs)
        self.accelerator._job = self._job
        check_accelerator(self.accelerator)
        _check_arguments(self.args)
        self.accelerator.dataloader_config.dispatch_batches = False  # It would need rank 0 alive.
        self._lengths = lengths
        self._loader: EndlessLoader | None = None
        self._unsummed_tokens = self._unlogged_steps = 0

    def train(self, resume_from_checkpoint: Any = None, *args: Any, **kwargs: Any) -> Any:
        if self._job.joined_late:
            resume_from_checkpoint, self.args.eval_on_start = None, False
        return super().train(resume_from_checkpoint, *args, **kwargs)

    def get_train_dataloader(self) -> Any:
        prepared = super().get_train_dataloader()
        if not self.is_in_train:
            return prepared
        args, lengths = self.args, self._lengths
        sampler = self._get_train_sampler(prepared.dataset)
        if lengths is None and args.train_sampling_strategy == "group_by_length":
            lengths = getattr(sampler, "lengths", None)
        order: dict[str, Any]
        if lengths is not None or type(sampler) in (RandomSampler, SequentialSampler):
            order = {"shuffle": not isinstance(sampler, SequentialSampler)}
        else:
            order = {"sampler": sampler}  # The loader says why it cannot be used.
        plain = DataLoader(
            prepared.dataset,
            args.train_batch_size,
            drop_last=args.dataloader_drop_last,
            **order,
            **loading_settings(prepared),
        )
        self._job.loader = self._loader = EndlessLoader(
            self._job.collectives,
            plain,
            accumulation=args.gradient_accumulation_steps,
            lengths=lengths,
            seed=args.seed if args.data_seed is None else args.data_seed,
            is_whole=True,  # Trainer's own would shard whatever it was given.
        )
        return self._loader

    def set_initial_training_values(self, args: Any, dataloader: Any) -> Any:
        """An epoch ends when the job's does, and not after a set number of this worker's steps."""
        epochs, _, *rest = super().set_initial_training_values(args, dataloader)
        return epochs, sys.maxsize, *rest

    def get_resumed_dataloader(self, dataloader: Any, *args: Any, **kwargs: Any) -> Any:
        return dataloader

    def get_batch_samples(self, epoch_iterator: Iterator[Any], *args: Any, **kwargs: Any) -> Any:
        """Each worker's mean is weighed by its tokens. A sum of those beforehand would make all
        wait for the latest worker, and would count the tokens of one that then died."""
        averages = self.args.average_tokens_across_devices
        try:
            self.args.average_tokens_across_devices = False
            batches, tokens = super().get_batch_samples(epoch_iterator, *args, **kwargs)
        finally:
            self.args.average_tokens_across_devices = averages
        if not averages or tokens is None or self._job.model is None:
            return batches, tokens
        self._job.model.weigh(float(tokens))
        return batches, tokens * self.accelerator.num_processes  # The loss is multiplied by it.

    def evaluation_loop(self, dataloader: Any, *args: Any, **kwargs: Any) -> Any:
        """The workers that are there share all the samples. If one goes, they start again."""
        if isinstance(stream := dataloader.dataset, IterableDatasetShard):
            # Its shards are filled up with repeats, and nothing says which those are.
            whole = DataLoader(stream.dataset, stream.batch_size, **loading_settings(dataloader))
            dataloader = prepare_data_loader(whole, num_processes=1, process_index=0)
        sampler = dataloader.batch_sampler
        shard = sampler if isinstance(sampler, BatchSamplerShard) else None
        dataloader.rng_types = None  # Its sampler has a seed, and needs none from rank 0.
        collectives = self._job.collectives
        while True:
            names = [*collectives.gather_objects("evaluation")]
            self.accelerator.sharers = names = names if shard is not None else names[:1]
            if shard is not None:
                shard.num_processes = len(names)
                shard.process_index = names.index(n) if (n := collectives.name) in names else 0
            try:
                return super().evaluation_loop(dataloader, *args, **kwargs)
            except _SharerGone as gone:
                logger.warning("%s went during an evaluation, so it starts again", gone)
                if self.args.batch_eval_metrics:
                    logger.warning("compute_metrics is given some of its batches twice")
                dataloader.end()
            finally:
                self.accelerator.sharers = None

    def store_flos(self) -> None:
        with self._job.over_present():
            self.state.total_flos += float(self._job.collectives.sum(float(self.current_flos)))
        self.current_flos = 0

    def save_model(self, output_dir: str | None = None, _internal_call: bool = False) -> None:
        with ExitStack() if _internal_call else self._writing(self._job.writes_unasked()):
            super().save_model(output_dir, _internal_call)

    def _wrap_model(self, model: Any, training: bool = True, *args: Any, **kwargs: Any) -> Any:
        if not training or self._loader is None:
            return super()._wrap_model(model, training, *args, **kwargs)
        module = self.accelerator.prepare_model(model, evaluation_mode=True)
        wrapper = self._job.wrap(module, [self.optimizer], scaler=self.accelerator.scaler)
        self._loader.follow(wrapper)
        wrapper.track(follower := _Follower(self, self._loader))
        self.callback_handler.callbacks.insert(0, follower)
        return wrapper

    def _track_num_input_tokens(self, inputs: Any) -> None:
        """Hugging Face's gathers after each batch, where all would wait for the latest worker."""
        seen = self.state.num_input_tokens_seen
        self.accelerator.is_alone = True
        try:
            super()._track_num_input_tokens(inputs)
        finally:
            self.accelerator.is_alone = False
        self._unsummed_tokens += self.state.num_input_tokens_seen - seen
        self.state.num_input_tokens_seen = seen

    def _sum_tokens(self) -> None:
        if self.args.include_num_input_tokens_seen != "no":
            with self._job.over_present():
                tokens = self._job.collectives.sum(self._unsummed_tokens)
            self.state.num_input_tokens_seen += int(tokens)
            self._unsummed_tokens = 0

    def _maybe_log_save_evaluate(self, *args: Any, **kwargs: Any) -> None:
        history, collectives = self.state.log_history, self._job.collectives
        before, logs = len(history), self.control.should_log or self.control.should_evaluate
        with overriding(hugging_face, nested_gather=self._loss_since_logging):
            super()._maybe_log_save_evaluate(*args, **kwargs)
        if logs:
            # Timings differ, and a joiner takes a part of the job's state from every worker.
            with collectives.over_present():
                history[before:] = collectives.broadcast_object(history[before:])

    def _loss_since_logging(self, own: torch.Tensor, _mode: object = None) -> torch.Tensor:
        """Summed over the job's steps, of which a worker that has restarted has made fewer."""
        with self._job.over_present():
            total, made = self._job.collectives.sum([own.item(), self._unlogged_steps])
        steps, self._unlogged_steps = self.state.global_step - self._globalstep_last_logged, 0
        return torch.tensor(total / max(made, 1) * steps)

    def _finalize_training(self, *args: Any, **kwargs: Any) -> Any:
        """As under DDP, the steps since the last log count with this worker's own loss."""
        has_all = self._unlogged_steps == self.state.global_step - self._globalstep_last_logged
        total = self._loss_since_logging(self._tr_loss)
        self._tr_loss = self._tr_loss if has_all else total
        return super()._finalize_training(*args, **kwargs)

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        with self._writing(writes := self._job.writes()), self._job.over_present():
            if writes:
                run = self._get_output_dir(trial)
                self._job.save(Path(run, f"checkpoint-{self.state.global_step}"))
            super()._save_checkpoint(model, trial)

    def _save_rng_state(self, output_dir: str) -> None:
        if self._job.is_saving:
            super()._save_rng_state(output_dir)

    def _load_optimizer_and_scheduler(self, checkpoint: str | None) -> None:
        super()._load_optimizer_and_scheduler(checkpoint)
        if checkpoint is not None:
            self._job.load(checkpoint)
            self._job.resume_at(self.state.global_step)

    def _writing(self, writes: bool) -> AbstractContextManager[Any]:
        stack = ExitStack()
        stack.enter_context(overriding(type(self.args), should_save=writes))
        stack.enter_context(overriding(PartialState, is_main_process=writes))
        anywhere = {"should_save_on_this_rank": lambda _, is_main_process: is_main_process}
        stack.enter_context(overriding(transformers.PreTrainedModel, **anywhere))
        return stack


class Seq2SeqTrainer(Trainer, transformers.Seq2SeqTrainer):
    pass


class _SharerGone(Exception):
    pass


class _Accelerator(Gathering):
    sharers: list[str] | None = None
    """The workers among which the data of the evaluation under way is sharded."""
    is_alone = False

    @property
    def num_processes(self) -> int:
        """A loss that is divided by the tokens of all is multiplied by this, and then averaged."""
        return super().num_processes if self.sharers is None else len(self.sharers)

    def _parts(self, own: Any) -> dict[int, Any]:
        if self.is_alone:
            return {0: own}
        if self.sharers is None:
            return super()._parts(own)
        try:
            parts = self._job.collectives.gather_objects(own)
        except TooLarge as error:
            raise TooLarge(
                f"{error}. Give Trainer preprocess_logits_for_metrics, to keep only what the "
                "metrics need, such as the argmax, or a smaller per_device_eval_batch_size"
            ) from None
        if gone := [name for name in self.sharers if name not in parts]:
            raise _SharerGone(", ".join(gone))
        return {place: parts[name] for place, name in enumerate(self.sharers)}


class _Follower(transformers.TrainerCallback):
    """Keeps the Trainer's counters at the job's, and gives a joiner its history and callbacks."""

    def __init__(self, trainer: Trainer, loader: EndlessLoader) -> None:
        self._trainer, self._loader = trainer, loader

    def on_train_begin(self, args: Any, state: TrainerState, control: Any, **_: Any) -> None:
        self._follow(state)
        model = self._trainer._job.model
        assert model is not None
        epoch = self._loader.steps_per_epoch
        evaluations = {"steps": state.eval_steps, "epoch": epoch}.get(args.eval_strategy.value, 0)
        periods = {"steps": state.save_steps, "epoch": epoch, "best": evaluations}
        if period := periods.get(args.save_strategy.value):
            model.flush_every(period)
            model.flush_at(state.max_steps)

    def on_step_end(
        self, args: Any, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        self._follow(state)
        self._trainer._unlogged_steps += 1
        control.should_epoch_stop |= state.global_step % self._loader.steps_per_epoch == 0
        self._trainer._sum_tokens()

    def on_epoch_end(
        self, args: Any, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        if state.global_step % self._loader.steps_per_epoch and not control.should_training_stop:
            raise Unsupported(
                "a callback ended an epoch early, and ringsum tells the epoch from the step; set "
                "should_evaluate or should_save in place of should_epoch_stop"
            )

    def on_train_end(self, *_: Any, **__: Any) -> None:
        self._loader.warn_of_samples_left()

    def fingerprint(self) -> bytes:
        """Of what decides when training stops. A script may log on one worker alone."""
        return repr(self._steering()).encode()

    def state_dict(self) -> dict[str, Any]:
        history = json.dumps(self._trainer.state.log_history, default=str)
        losses = {key: getattr(self._trainer, key, 0) for key in _LOSSES}
        return self._steering() | {"history": history, "losses": losses}

    def _steering(self) -> dict[str, Any]:
        state = {key: getattr(self._trainer.state, key) for key in _COPIED}
        callbacks = [each.state().get("attributes", {}) for each in self._stateful_callbacks()]
        return {"state": state, "callbacks": callbacks}

    def load_state_dict(self, saved: Mapping[str, Any]) -> None:
        state = self._trainer.state
        state.log_history[:] = json.loads(saved["history"])
        for name, value in saved["losses"].items():
            setattr(self._trainer, name, value)
        for name, value in saved["state"].items():
            setattr(state, name, value)
        if state.best_global_step:
            folder = f"checkpoint-{state.best_global_step}"
            state.best_model_checkpoint = os.path.join(self._trainer.args.output_dir, folder)
        for callback, attributes in zip(
            self._stateful_callbacks(), saved["callbacks"], strict=True
        ):
            for name, value in attributes.items():
                setattr(callback, name, value)

    def _follow(self, state: TrainerState) -> None:
        state.global_step = self._loader.steps
        state.epoch = state.global_step / self._loader.steps_per_epoch

    def _stateful_callbacks(self) -> list[Any]:
        return [
            c for c in self._trainer.callback_handler.callbacks if isinstance(c, ExportableState)
        ]


def _check_arguments(args: transformers.TrainingArguments) -> None:
    if args.auto_find_batch_size:
        raise Unsupported(
            "auto_find_batch_size would let workers deal out the data differently; find a size "
            "first, and give it as per_device_train_batch_size"
        )
    if args.save_on_each_node:
        raise Unsupported("any worker may be the one that writes, so save to a shared folder")
    if args.n_gpu > 1:
        raise Unsupported("ringsum takes one process for each GPU; set LOCAL_RANK for each")
