"""Hugging Face's Trainer: import `Trainer` or `Seq2SeqTrainer` from here."""

import copy
import inspect
import json
import logging
import os
import re
import shutil
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack
from dataclasses import fields
from functools import cached_property, partial
from typing import Any

from ringsum.integrations.job import check_version

check_version("transformers")

# ruff: noqa: E402
import torch
import torch.distributed as dist
import transformers
import transformers.trainer as hugging_face
from accelerate.data_loader import (
    BatchSamplerShard,
    DataLoaderShard,
    IterableDatasetShard,
    SeedableRandomSampler,
    prepare_data_loader,
)
from accelerate.state import PartialState
from torch.utils.data import BatchSampler, DataLoader, RandomSampler, SequentialSampler
from transformers import TrainerControl, TrainerState
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES
from transformers.trainer_callback import ExportableState
from transformers.trainer_pt_utils import LabelSmoother, LengthGroupedSampler

from ringsum.core.collectives import Collectives
from ringsum.core.errors import WorkerMissing
from ringsum.core.exchanges import TooLarge
from ringsum.integrations import folders, on_save, shares
from ringsum.integrations.accelerate import (
    Gathering,
    check_accelerator,
    check_buffers,
    let_save_pretrained,
    unprepared,
    watch_ranks,
)
from ringsum.integrations.job import (
    Job,
    overriding,
    received,
    release,
    sendable,
    start_backend_early,
)
from ringsum.integrations.left_to_rank_0 import watch, watched
from ringsum.integrations.lone_saves import LoneSaves, replace_files
from ringsum.integrations.tokens import CountingExchange
from ringsum.torch import DataParallel, Unsupported
from ringsum.torch.loader import EndlessLoader
from ringsum.torch.prefetch import loading_settings
from ringsum.torch.reading import is_stream

start_backend_early()  # Scripts make their TrainingArguments first.

logger = logging.getLogger("ringsum")

_COUNTS_BATCHES = release(transformers.__version__) < [5, 27]
"""It makes an epoch's last, shorter step by its own count of batches. See `_Measured`."""
_COPIED = (
    *("best_metric", "best_global_step", "total_flos", "num_input_tokens_seen"),
    *("logging_steps", "eval_steps", "save_steps"),  # A resumed job keeps its checkpoint's.
)
_SKIPPED = "eval_skipped"
_LOSSES = ("_total_loss_scalar", "_globalstep_last_logged", "_initial_global_step")
_KNOWN_OPTIONS = re.compile(
    r"""(adam|ddp|dataloader|do|eval|hub|include|log|logging|lr|per_device|trackio)_.*
    |(bf16|fp16|fsdp|gradient_checkpointing|optim|torch_compile).*|accelerator_config|output_dir|project
    |average_tokens_across_devices|batch_eval_metrics|data_seed|debug|disable_tqdm|full_determinism
    |gradient_accumulation_steps|greater_is_better|label_names|label_smoothing_factor|learning_rate
    |length_column_name|liger_kernel_config|load_best_model_at_end|local_rank|max_grad_norm|seed
    |max_steps|metric_for_best_model|neftune_noise_alpha|num_train_epochs|prediction_loss_only|tf32
    |push_to_hub|remove_unused_columns|report_to|restore_callback_states_from_checkpoint|run_name
    |resume_from_checkpoint|save_(only_model|steps|strategy|total_limit)|skip_memory_metrics
    |torch_empty_cache_steps|train_sampling_strategy|use_(cache|cpu|liger_kernel)|warmup_steps
    |weight_decay|ignore_data_skip|activation_checkpointing.*
    |adafactor|group_by_length|no_cuda|overwrite_output_dir|save_safetensors|warmup_ratio""",
    re.VERBOSE,
)
"""Any other of `TrainingArguments` is refused if it is turned on."""
_PASSES_THE_COUNT = re.compile(r"self\.loss_function\([^)]*\*\*\w*kwargs")
"""Some models, such as BART's, take the count of tokens and then ignore it."""
_WAYS_ROUND = {
    "auto_find_batch_size": "workers would deal out the data differently; find a size first",
    "enable_jit_checkpoint": "workers get their signals at different steps; use save_steps",
    "save_on_each_node": "any worker may be the one that writes, so save to a shared folder",
}


class Trainer(transformers.Trainer):
    """As Hugging Face's, with two more keywords.

    Args:
        ringsum: Keywords for `ringsum.torch.DataParallel`, such as `bits`.
        lengths: The training samples' frames, to give every worker about as many in a step. With
            `train_sampling_strategy="group_by_length"` they are found as usual.
    """

    current_flos: float
    _train_batch_size: int
    _tr_loss: torch.Tensor
    _has_trained = _is_in_draft = _is_predicting = False
    _saved_step: int | None = None
    _loss_before: Any = 0.0
    """The loss since the last log, as it was before this step."""

    @watch.excusing()
    def __init__(
        self,
        *args: Any,
        ringsum: Mapping[str, Any] | None = None,
        lengths: Sequence[float] | None = None,
        **kwargs: Any,
    ) -> None:
        self._job = Job(ringsum)
        self._lone_saves = LoneSaves(self._job)
        with overriding(hugging_face, Accelerator=_Accelerator):
            super().__init__(*args, **kwargs)
        self.accelerator._job = self._job
        check_accelerator(self.accelerator)
        _check_arguments(self.args)
        self.accelerator.dataloader_config.dispatch_batches = False  # It would need rank 0 alive.
        self._lengths = lengths
        self._loader: EndlessLoader | None = None
        self._unlogged_steps = self._batches_in_epoch = 0
        self._has_resumed, self._loss_scale = False, 1.0
        self._weight: float | None = None
        """This worker's tokens in the step, if its gradient is weighed by them."""
        handler, self._has_written = self.callback_handler, False
        handler.on_save = partial(self._on_save, handler.on_save)
        self._plan = folders.Plan("")
        self._incomplete: list[str] = []
        """The checkpoints whose `on_save` no writer has come through."""

    def train(self, resume_from_checkpoint: Any = None, *args: Any, **kwargs: Any) -> Any:
        if self._job.joined_late:
            resume_from_checkpoint, self.args.eval_on_start = None, False
        following = partial(self._following, self.get_train_dataloader)
        with (
            overriding(hugging_face, skip_first_batches=self.get_resumed_dataloader),
            overriding(self, get_train_dataloader=following),
            # See `_keep_only_the_best`. The second is release 4's.
            overriding(hugging_face, sort_checkpoints=lambda *_, **__: []),
            overriding(self, _sorted_checkpoints=lambda *_, **__: []),
        ):
            return super().train(resume_from_checkpoint, *args, **kwargs)

    def is_world_process_zero(self) -> bool:
        """Once training has ended, a script's last save under it does not need rank 0 alive."""
        if not self._has_trained:
            return bool(super().is_world_process_zero())
        is_zero = self._job.writes_unasked()
        self._job.can_vouch &= is_zero or watch.is_excused
        return is_zero

    @watch.excusing()
    def evaluate(self, *args: Any, **kwargs: Any) -> Any:
        return super().evaluate(*args, **kwargs)

    @watch.excusing()
    def predict(self, *args: Any, **kwargs: Any) -> Any:
        with overriding(self, _is_predicting=True):
            return super().predict(*args, **kwargs)

    log_metrics = watch.excusing()(transformers.Trainer.log_metrics)

    def _following(self, usual: Callable[[], Any]) -> Any:
        if self._loader is not None:
            return usual()
        # Release 4 resumes with the checkpoint's size, which a restarted worker does not read.
        is_changed = self._train_batch_size != self.args.train_batch_size
        restored = self._train_batch_size if is_changed else None
        size = self._job.collectives.broadcast_object(restored, what="the batch size")
        self._train_batch_size = size or self._train_batch_size
        loader, args, lengths = usual(), self.args, self._lengths
        self._set_epoch = getattr(loader, "set_epoch", lambda _: None)  # It may tell the dataset.
        settings: dict[str, Any] = {"sharding": "padded"}
        if isinstance(loader, DataLoaderShard):
            loader, settings = unprepared(loader, self._job), {"sharding": "batches"}
            batches: Any = getattr(loader.batch_sampler, "batch_sampler", loader.batch_sampler)
            sampler = batches.sampler if type(batches) is BatchSampler else None
            if lengths is None and isinstance(sampler, LengthGroupedSampler):
                lengths = sampler.lengths
            if isinstance(sampler, LengthGroupedSampler) or _only_orders(sampler, loader.dataset):
                order: dict[str, Any] = {"shuffle": type(sampler) is not SequentialSampler}
                order |= {"batch_size": batches.batch_size, "drop_last": batches.drop_last}
                loader = DataLoader(loader.dataset, **order, **loading_settings(loader))
                seed = args.seed if args.data_seed is None else args.data_seed
                settings |= {"seed": seed, "is_whole": True}
        self._job.loader = self._loader = ours = EndlessLoader(
            self._job.collectives,
            loader,
            accumulation=args.gradient_accumulation_steps,
            lengths=lengths,
            **settings,
        )
        ours._keeps_repeats = True
        if args.ignore_data_skip and not is_stream(loader):
            raise Unsupported(
                "leave ignore_data_skip off: ringsum's loader resumes at its place, and reads "
                "nothing to get there"
            )
        self._measured = _Measured(ours, self._job)
        return ours if hasattr(transformers.Trainer, "_run_epoch") else self._measured

    def _run_epoch(self, *args: Any, **kwargs: Any) -> None:
        """It ends when the job's does, and not after a set number of this worker's steps."""
        batches = (
            len(self._measured)
            if self._loader is not None and self._loader.has_length
            else sys.maxsize
        )
        kwargs |= {"steps_in_epoch": batches, "num_update_steps_per_epoch": sys.maxsize}
        super()._run_epoch(*args, **kwargs)

    def get_resumed_dataloader(self, dataloader: Any, *args: Any, **kwargs: Any) -> Any:
        return dataloader

    def get_batch_samples(self, epoch_iterator: Iterator[Any], _: int, device: Any) -> Any:
        """The loader says how many batches a step has."""
        loader, model, batches = self._loader, self._job.model, [next(epoch_iterator)]
        assert loader is not None and model is not None
        while loader._batches_left:
            batches.append(next(epoch_iterator))
        if not (_COUNTS_BATCHES or loader.has_length):
            # The end of a stream is filled up with repeats, and has that much less weight.
            del batches[round(model._weight * len(batches)) or len(batches) :]
        # Trainer steps by its own count too. Where a fault has put that out, no gradient is given.
        accumulation = self.args.gradient_accumulation_steps
        room = accumulation - self._batches_in_epoch % accumulation
        if len(batches) > room or (len(batches) < room and self._measured.misses_short_steps):
            batches = [copy.copy(batches[0]) for _ in range(room)]
            loader.samples, model._is_idle = [], True
        self._batches_in_epoch += len(batches)
        (exchange := self.accelerator.exchange).note_count(0.0, 0.0, 0.0)
        with overriding(self.args, average_tokens_across_devices=False):
            batches, tokens = super().get_batch_samples(iter(batches), len(batches), device)
        if tokens is None or not self.args.average_tokens_across_devices:
            return batches, tokens
        if self._divides_by_tokens:
            # The same gradient as by the tokens of all, with no wait for the latest worker's.
            model.weigh(weight := float(tokens))
            self._weight = weight
            return batches, tokens * self.accelerator.num_processes
        # Gradients are weighed by their samples, so with all there, and even, this is their total.
        own = model._weight
        total, samples = self._job.sum_of_the_punctual(self._if_real(float(tokens), own))
        share = total * own / samples if loader.samples and total else float(tokens)
        count = torch.full_like(tokens, round(share * self.accelerator.num_processes))
        exchange.note_count(*self._if_real(float(tokens), share, float(count)))
        return batches, count

    def evaluation_loop(self, dataloader: Any, *args: Any, **kwargs: Any) -> Any:
        """The workers that are there share all the samples. If one goes, they start again."""
        stream = getattr(dataloader, "_whole_stream", dataloader.dataset)
        if is_unsharded := isinstance(stream, IterableDatasetShard | DataLoader):
            # Its shards differ in length, or are filled up with repeats that nothing marks.
            whole = DataLoader(stream.dataset, stream.batch_size, **loading_settings(dataloader))
            dataloader = prepare_data_loader(whole, num_processes=1, process_index=0)
        samplers = (dataloader.batch_sampler, getattr(dataloader, "sampler", None))
        shard = next((each for each in samplers if isinstance(each, BatchSamplerShard)), None)
        dataloader.rng_types = None  # It would need rank 0 alive.
        collectives, compute = self._job.collectives, self.compute_metrics
        if shard is not None and not _is_in_one_order(shard.batch_sampler):
            shard.batch_sampler = _AgreedOrder(shard.batch_sampler, collectives)
        unfinished: list[Any] = []

        def by_batch(batch: Any, compute_result: bool) -> Any:
            unfinished[:] = [] if compute_result else [batch]
            return compute(batch, compute_result=compute_result)

        noting = {"compute_metrics": by_batch} if compute and self.args.batch_eval_metrics else {}
        while True:
            ranks = collectives.gather_objects(int(dist.get_rank()), what="evaluators")
            self.accelerator.sharers = names = [*ranks][: 1 if is_unsharded else None]
            if shard is not None:
                shard.num_processes = len(names)
                shard.process_index = names.index(n) if (n := collectives.name) in names else 0
            try:
                is_cut = shard is not None or is_unsharded
                batches = dataloader if is_cut else self._of_all_ranks(dataloader, ranks)
                with overriding(self, **noting):
                    return super().evaluation_loop(batches, *args, **kwargs)
            except _SharerGone as gone:
                logger.warning("%s went during an evaluation, so it starts again", gone)
                if unfinished:
                    by_batch(unfinished[0], compute_result=True)  # Only so that it starts afresh.
                getattr(dataloader, "end", lambda: None)()
            finally:
                self.accelerator.sharers = None

    def _of_all_ranks(self, loader: Any, ranks: Mapping[str, int]) -> Any:
        """For a loader that Accelerate has not cut, and that may be any rank's part."""
        size, there = dist.get_world_size(), {rank: name for name, rank in ranks.items()}
        there = {rank: there[rank] for rank in range(size) if rank in there}
        self.accelerator.sharers = [*there.values()]
        is_whole = shares.whole_ones(self._job, [loader])
        if len(there) == size or (there and is_whole):
            return loader
        if there and not self._is_predicting:
            covered, readable = shares.stand_ins(self.accelerator._parts, {0: loader}, [*there])
            if covered or readable:
                return loader if covered else _InTurns(loader, self.accelerator, self._job)
        gone = sorted({*range(size)} - {*there})
        raise _ShardMissing(
            f"ranks {gone} are gone, and the others cannot read their part of a loader that the "
            "script has split. Give Trainer the whole dataset, and let it make the loader",
            tuple(f"w{rank}" for rank in gone),
        )

    def _evaluate(self, *args: Any, **kwargs: Any) -> Any:
        """Training goes on without a score that would lack a rank's samples."""
        try:
            return super()._evaluate(*args, **kwargs)
        except _ShardMissing as missing:
            logger.warning("step %d is not evaluated: %s", self.state.global_step, missing)
            self.state.log_history.append({_SKIPPED: 1, "step": self.state.global_step})
            self.control.should_evaluate = False
            return None

    def _determine_best_metric(self, metrics: Any, trial: Any) -> bool:
        """With no score it may be the best, so `save_strategy="best"` saves it, unranked."""
        return metrics is None or bool(super()._determine_best_metric(metrics, trial))

    def _knows_the_best(self) -> bool:
        """Not if the last evaluation was skipped. A restart has that from the job's history."""
        keys = (key for entry in reversed(self.state.log_history) for key in entry)
        last = next((key for key in keys if key.startswith("eval_")), None)
        return last != _SKIPPED or self.args.metric_for_best_model is None

    def store_flos(self) -> None:
        with self._job.over_present():
            self.state.total_flos += float(self._job.collectives.sum(float(self.current_flos)))
        self._job.note_writer(self._job.collectives.members[0])
        self.current_flos = 0

    @watch.excusing()
    def save_model(self, output_dir: str | None = None, _internal_call: bool = False) -> None:
        """On every worker, or on rank 0 alone."""
        usual = super().save_model

        def write(draft: str) -> None:
            self._as_writer(lambda: True, usual, draft, True)

        if self._is_in_draft:
            return write(output_dir or self.args.output_dir)
        writes = self._lone_saves.save(write, output_dir or self.args.output_dir)
        if self._has_trained:
            watch.begin()  # The script has named its result, so only what follows is in doubt.
        if self.args.push_to_hub and not _internal_call:
            options = {"commit_message": "Model save", "revision": self.args.hub_revision}
            self._as_writer(lambda: writes, self.push_to_hub, **options)

    def save_state(self) -> None:
        self._save_small_files(super().save_state)

    def save_metrics(self, *args: Any, **kwargs: Any) -> None:
        self._save_small_files(partial(super().save_metrics, *args, **kwargs), "all_results.json")

    def _save_small_files(self, usual: Callable[[], None], *updated: str) -> None:
        """Each is whole or untouched. After training, the job needs their writer to finish."""
        folder = self.args.output_dir

        def write(scratch: str) -> None:
            for name in updated:
                if os.path.exists(old := os.path.join(folder, name)):
                    shutil.copy(old, scratch)
            with overriding(self.args, output_dir=scratch):
                self._as_writer(lambda: True, usual)

        if self._job.writes_unasked():
            with watch.excusing():
                replace_files(folder, write)
        elif self._has_trained:
            self._job.can_vouch = False

    def _on_save(self, usual: Any, args: Any, state: Any, control: Any, **more: Any) -> Any:
        handler, plan, self._plan = self.callback_handler, self._plan, folders.Plan("")
        repeat = on_save.Repeat(self._job, handler.callbacks)
        control = self._as_writer(lambda: self._has_written, usual, args, state, control, **more)

        def again() -> None:
            with overriding(handler, callbacks=repeat.callbacks):
                self._as_writer(lambda: True, usual, args, state, copy.copy(control), **more)

        if plan.has_callbacks and not repeat.confirm(self._has_written, again):
            self._incomplete.append(plan.path)
        return control

    def _as_writer(self, writes: Callable[[], bool], method: Any, *args: Any, **kwargs: Any) -> Any:
        """What is written under `is_world_process_zero` does not need rank 0 alive."""
        is_zero = writes()
        with (
            self._writing(is_zero),
            overriding(self, is_world_process_zero=lambda: is_zero),
            overriding(self.state, is_world_process_zero=is_zero),
        ):
            return method(*args, **kwargs)

    @cached_property
    def _divides_by_tokens(self) -> bool:
        """Whether the loss is known to be a sum over the count that it is given, and no more."""
        usual, model = transformers.Trainer, self.accelerator.unwrap_model(self.model)
        methods = (self.compute_loss, self.training_step)
        return (
            all(getattr(each, "__func__", None) in vars(usual).values() for each in methods)
            and self.compute_loss_func is None
            and type(model).__module__.startswith("transformers.")
            and type(model).__name__ in MODEL_FOR_CAUSAL_LM_MAPPING_NAMES.values()
            and bool(_PASSES_THE_COUNT.search(inspect.getsource(type(model).forward)))
            and not self.label_smoother
            and not getattr(model.config, "output_router_logits", False)
        )

    def _if_real(self, *values: float) -> list[float]:
        """A worker that replays, or has nothing to do, is given an old batch."""
        return [
            each if self._loader is not None and self._loader.samples else 0.0 for each in values
        ]

    def _wrap_model(self, model: Any, training: bool = True, *args: Any, **kwargs: Any) -> Any:
        if not training:
            return super()._wrap_model(model, training, *args, **kwargs)
        assert self._loader is not None
        check_buffers(model, self.args.ddp_broadcast_buffers)
        module = self.accelerator.prepare_model(model, evaluation_mode=True)
        self._lone_saves.begin([self.optimizer])
        with overriding(DataParallel, _Exchange=CountingExchange):
            wrapper = self._job.wrap(module, [self.optimizer], scaler=self.accelerator.scaler)
        self.accelerator.exchange = wrapper._exchange
        self.accelerator.exchange.smooths_labels = type(self.label_smoother) is LabelSmoother
        let_save_pretrained(module, lambda: self._has_trained and self._job.writes_unasked())
        self._loader.follow(wrapper)
        wrapper.track(follower := _Follower(self, self._loader))
        self.callback_handler.callbacks.insert(0, follower)
        return wrapper

    def _count_step(self) -> None:
        """Straight after a step, a sum waits for no worker that was late for it."""
        weight, self._weight = self._weight, None
        is_real, tokens, seen = own = self._if_real(1.0, weight or 0.0, self.accelerator.tokens)
        self._unlogged_steps += int(is_real)
        self._loss_scale, self.accelerator.tokens = is_real, 0.0
        if weight is not None or self.args.include_num_input_tokens_seen != "no":
            with self._job.over_present():
                workers, total, seen = self._job.collectives.sum(own)
            self.state.num_input_tokens_seen += int(seen)
            self._loss_scale = tokens * workers / total if total else is_real
        self._loss_scale *= self.accelerator.exchange.correction

    def _maybe_log_save_evaluate(self, loss: torch.Tensor, *args: Any, **kwargs: Any) -> None:
        if self._loss_scale != 1:
            step = (loss - self._loss_before) * self._loss_scale if self._loss_scale else 0
            loss.zero_().add_(self._loss_before + step)
        history, collectives = self.state.log_history, self._job.collectives
        before, logs = len(history), self.control.should_log or self.control.should_evaluate
        with (
            overriding(self, _nested_gather=self._loss_since_logging),  # Until release 5.2.
            overriding(hugging_face, nested_gather=self._loss_since_logging),
        ):
            super()._maybe_log_save_evaluate(loss, *args, **kwargs)
        self._loss_before, self._loss_scale = loss.clone(), 1.0
        if logs:
            # Timings differ, and a joiner takes a part of the job's state from every worker.
            with collectives.over_present():
                history[before:] = collectives.broadcast_object(history[before:], what="logs")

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
        """The best checkpoint changes, and old ones go, only once this one is confirmed."""
        state, usual, self._has_written = self.state, super()._save_checkpoint, False
        if self.hp_search_backend is None and trial is None:
            self.store_flos()

        def write_own(folder: str) -> None:
            if not self.args.save_only_model:
                self._save_rng_state(folder)

        def write(draft: str, plan: folders.Plan) -> None:
            def save_to_json(path: str) -> None:
                with overriding(state, best_model_checkpoint=plan.best):  # And not its draft.
                    type(state).save_to_json(state, path)

            skipped = dict.fromkeys(("store_flos", "_push_from_checkpoint"), lambda *_: None)
            best = state.best_model_checkpoint
            with (
                overriding(self, _get_output_dir=lambda trial: os.path.dirname(draft), **skipped),
                overriding(self, _is_in_draft=True),
                overriding(state, save_to_json=save_to_json, best_model_checkpoint=best),
            ):
                self._as_writer(lambda: True, usual, model, trial)

        saved, plan = folders.save(self._job, self._plan_checkpoint(trial), write_own, write)
        state.best_model_checkpoint, self._has_written = plan.best, saved.is_writer
        self._saved_step, self._plan = state.global_step, plan
        self._job.note_writer(saved.writer if saved.is_writer else None)
        if self.args.push_to_hub:
            self._as_writer(lambda: saved.is_writer, self._push_from_checkpoint, plan.path)

    def _plan_checkpoint(self, trial: Any) -> folders.Plan:
        run, state = self._get_output_dir(trial), self.state
        path, best = (
            os.path.join(run, f"checkpoint-{step}")
            for step in (state.global_step, state.best_global_step)
        )
        if best != path and not os.path.exists(best):
            best = state.best_model_checkpoint
        surplus = folders.surplus(
            folders.checkpoints_in(run), path, best, self.args.save_total_limit
        )
        has_callbacks = bool(on_save.of_the_script(self.callback_handler.callbacks))
        return folders.Plan(path, surplus, best=best, has_callbacks=has_callbacks)

    def _keep_only_the_best(self) -> None:
        """As Trainer does at the end, where rank 0 would delete whatever it found."""
        if self.args.save_total_limit != 1:
            return
        best, others = self.state.best_model_checkpoint, []
        if best is not None and os.path.isdir(best):
            found = folders.checkpoints_in(self._get_output_dir(getattr(self, "_trial", None)))
            others = [each for each in found if os.path.realpath(each) != os.path.realpath(best)]
        self._job.collectives.remove(others)

    def _load_optimizer_and_scheduler(self, checkpoint: str | None) -> None:
        device = self.args.device  # Version 4 loads to it, and PyTorch cannot load to "cpu:0".
        with overriding(
            type(self.args), device=torch.device("cpu") if device.type == "cpu" else device
        ):
            super()._load_optimizer_and_scheduler(checkpoint)
        if checkpoint is not None:
            self._job.load(checkpoint)
            self._has_resumed = True

    def _writing(self, writes: bool) -> AbstractContextManager[Any]:
        stack = ExitStack()
        stack.enter_context(overriding(type(self.args), should_save=writes))
        stack.enter_context(overriding(PartialState, is_main_process=writes))
        anywhere = {"should_save_on_this_rank": lambda _, is_main_process: is_main_process}
        stack.enter_context(overriding(transformers.PreTrainedModel, **anywhere if writes else {}))
        return stack


class Seq2SeqTrainer(Trainer, transformers.Seq2SeqTrainer):
    pass


class _Measured:
    """Trainer measures its loader as each epoch begins, and makes a step at that many batches."""

    def __init__(self, loader: EndlessLoader, job: Job) -> None:
        self._loader, self._job, self.dataset = loader, job, loader.dataset
        self.is_counted = self.misses_short_steps = False

    def __iter__(self) -> Iterator[Any]:
        return iter(self._loader)

    def __len__(self) -> int:
        """A worker that has restarted begins in the middle of an epoch, so its count is no use."""
        model, length = self._job.model, len(self._loader)
        if model is None:
            return length
        needs_count = _COUNTS_BATCHES and bool(length % self._loader.accumulation)
        self.misses_short_steps = needs_count and model._replica.joined_late
        self.is_counted = needs_count and not self.misses_short_steps
        return length if self.is_counted else sys.maxsize


class _AgreedOrder:
    """Workers share an evaluation by taking batches in turn, so all must have the same batches.

    A restarted worker's generators are not where the others' are. Each still draws its own order,
    to leave them where DDP would.
    """

    def __init__(self, batches: Any, collectives: Collectives) -> None:
        self._batches, self._collectives = batches, collectives

    def __iter__(self) -> Iterator[Any]:
        yield from self._collectives.broadcast_object([*self._batches], what="batches")

    def __len__(self) -> int:
        return len(self._batches)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._batches, name)


class _InTurns:
    """Every rank's batches, read by the workers that are there. Any that are left over listen."""

    def __init__(self, loader: Any, accelerator: "_Accelerator", job: Job) -> None:
        self._loader, self._accelerator, self.dataset = loader, accelerator, loader.dataset
        self._names, self._name = accelerator.sharers or [], job.collectives.name

    def __iter__(self) -> Iterator[Any]:
        size = dist.get_world_size()
        for first in range(0, size, len(self._names)):
            self._accelerator.sharers = names = self._names[: size - first]
            place = names.index(self._name) if self._name in names else 0
            yield from shares.read_as(first + place, self._loader)


class _SharerGone(Exception):
    pass


class _ShardMissing(WorkerMissing):
    pass


class _Accelerator(Gathering):
    sharers: list[str] | None = None
    """The workers among which the data of the evaluation under way is sharded."""
    tokens = 0.0
    """That this worker has seen in the step."""
    exchange: CountingExchange | None = None

    def backward(self, loss: torch.Tensor, **kwargs: Any) -> Any:
        if self.exchange is not None:
            self.exchange.note_loss(loss)
        return super().backward(loss, **kwargs)

    def prepare_data_loader(self, data_loader: Any, *args: Any, **kwargs: Any) -> Any:
        """A stream of `datasets` shards itself, and its shard does not lead back to it."""
        prepared = super().prepare_data_loader(data_loader, *args, **kwargs)
        if prepared.dataset is not data_loader.dataset:
            prepared._whole_stream = data_loader
        return prepared

    def gather(self, tensor: Any) -> Any:
        """Trainer sums the tokens of each batch, where all would wait for the latest worker."""
        if sys._getframe(1).f_code.co_name in ("_track_num_input_tokens", "_inner_training_loop"):
            self.tokens += float(tensor)
            return torch.zeros_like(tensor)
        return super().gather(tensor)

    @property
    def num_processes(self) -> int:
        """A loss that is divided by the tokens of all is multiplied by this, and then averaged."""
        return super().num_processes if self.sharers is None else len(self.sharers)

    def _parts(self, own: Any, what: str) -> dict[int, Any]:
        if self.sharers is None:
            return super()._parts(own, what)
        try:
            parts = self._job.collectives.gather_objects(own, what=f"an evaluation's {what}")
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
        if self._trainer._has_resumed:
            self._trainer._job.resume_at(state.global_step)
            if self._loader._reader is not None:
                self._loader._reader.reads_through = not args.ignore_data_skip
        self._follow(state, has_stepped=False)
        model = self._trainer._job.model
        assert model is not None
        epoch = self._loader.steps_per_epoch if self._loader.has_length else 0
        evaluations = {"steps": state.eval_steps, "epoch": epoch}.get(args.eval_strategy.value, 0)
        periods = {"steps": state.save_steps, "epoch": epoch, "best": evaluations}
        if period := periods.get(args.save_strategy.value):
            model.flush_every(period)
            model.flush_at(state.max_steps)

    def on_epoch_begin(self, *_: Any, **__: Any) -> None:
        self._trainer._batches_in_epoch = 0
        self._begin(self._loader.place()[0])

    def on_step_end(
        self, args: Any, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        if state.global_step != self._loader.steps and self._trainer._measured.is_counted:
            raise Unsupported(
                "this worker has been given the model of a later step, and transformers before "
                "5.27 would miss the epoch's last, shorter one. Restart it"
            )
        self._follow(state)
        if (epoch := self._loader.place(-1)[0]) != self._epoch:
            self._begin_late(epoch, args, state, control)
        control.should_epoch_stop |= not self._loader.place()[1]
        self._trainer._count_step()

    def on_epoch_end(
        self, args: Any, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        if self._loader.place()[1] and not control.should_training_stop:
            raise Unsupported(
                "a callback ended an epoch early, and ringsum tells the epoch from the step; set "
                "should_evaluate or should_save in place of should_epoch_stop"
            )

    def on_train_end(self, args: Any, state: TrainerState, *_: Any, **__: Any) -> None:
        self._loader.warn_of_samples_left()
        if self._trainer._knows_the_best():
            self._trainer._keep_only_the_best()
        else:
            self._trainer._job.collectives.doubt(
                "the last evaluation was skipped, so the newest checkpoint may be better than the "
                "best one. Evaluate both"
            )
        for path in filter(os.path.isdir, self._trainer._incomplete):
            why = f"has found that {path} may lack what on_save adds, whose writer was lost"
            self._trainer._job.collectives._damage = why
        self._trainer._has_trained = True
        with watch.excusing():
            state.is_world_process_zero = self._trainer.is_world_process_zero()
        watch.begin()
        watch_ranks(self._trainer.accelerator)
        args.local_rank = watched(args.local_rank)
        # Only the worker that the script's own last files are left to can vouch for the job.
        if state.is_world_process_zero and self._trainer._saved_step == state.global_step:
            self._trainer._job.declare_at_end()

    def fingerprint(self) -> dict[str, Any]:
        """What decides when training stops. A script may log on one worker alone."""
        return self._steering()

    def state_dict(self) -> dict[str, Any]:
        history = json.dumps(self._trainer.state.log_history, default=str)
        losses = {key: getattr(self._trainer, key, 0) for key in _LOSSES}
        best = self._trainer.state.best_model_checkpoint
        arguments = [each.state().get("args", {}) for each in self._stateful_callbacks()]
        rest = {"history": history, "losses": losses, "best": best, "args": sendable(arguments)}
        return self._steering() | rest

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
        state.best_model_checkpoint = saved["best"]
        for callback, arguments, attributes in zip(
            self._stateful_callbacks(), received(saved["args"]), saved["callbacks"], strict=True
        ):
            is_restored = self._trainer.args.restore_callback_states_from_checkpoint
            if is_restored and arguments != callback.state().get("args", {}):
                vars(callback).update(vars(type(callback)(**arguments)))  # As the resume made it.
            for name, value in attributes.items():
                setattr(callback, name, value)

    def _begin(self, epoch: int) -> None:
        self._epoch = self._trainer._job.collectives._set_up.epoch = epoch
        self._trainer._set_epoch(epoch)

    def _begin_late(self, epoch: int, args: Any, state: TrainerState, control: Any) -> None:
        """A copy has taken this worker into a later epoch. As after a restart, the hooks for its
        beginning run, and then what they keep for checkpoints is the job's again."""
        trainer, saved = self._trainer, copy.deepcopy(self.state_dict())
        batches, state.epoch = trainer._batches_in_epoch, epoch
        trainer.callback_handler.call_event("on_epoch_begin", args, state, copy.copy(control))
        trainer._batches_in_epoch = batches
        self._begin(epoch)
        self.load_state_dict(saved)
        self._follow(state)

    def _follow(self, state: TrainerState, *, has_stepped: bool = True) -> None:
        loader = self._loader
        state.global_step, (epoch, position) = loader.steps, loader.place(-has_stepped)
        length = len(loader) / loader.accumulation if loader.has_length else state.max_steps
        state.epoch = epoch + min(1.0, (position + has_stepped) / length)

    def _stateful_callbacks(self) -> list[Any]:
        """By name, since a resume that restores them also changes their order."""
        callbacks = self._trainer.callback_handler.callbacks
        stateful = (each for each in callbacks if isinstance(each, ExportableState))
        return sorted(stateful, key=lambda each: type(each).__name__)


def _is_in_one_order(batches: Any) -> bool:
    is_plain = type(batches) is BatchSampler and type(batches.sampler) is SequentialSampler
    return is_plain or isinstance(batches, _AgreedOrder)


def _only_orders(sampler: Any, dataset: Any) -> bool:
    is_usual = type(sampler) in (RandomSampler, SeedableRandomSampler, SequentialSampler)
    return is_usual and len(sampler) == len(dataset) and not getattr(sampler, "replacement", False)


def _check_arguments(args: transformers.TrainingArguments) -> None:
    for option in fields(transformers.TrainingArguments):
        name, value = option.name, getattr(args, option.name, None)
        if option.init and value and value != option.default and not _KNOWN_OPTIONS.fullmatch(name):
            why = _WAYS_ROUND.get(name, "ringsum does not know that it is safe")
            raise Unsupported(f"leave {name} off: {why}")
    if getattr(args, "fsdp", None):  # On a CPU, Accelerate shows no sign of it.
        raise Unsupported("leave fsdp off: ringsum needs the whole model in every worker")
    if "lomo" in args.optim or "layerwise" in args.optim:
        raise Unsupported("this optim steps inside the backward pass, before the sum; take another")
    if args.n_gpu > 1:
        raise Unsupported("ringsum takes one process for each GPU; set LOCAL_RANK for each")
