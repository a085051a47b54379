"""Accelerate: import `Accelerator` from here, and loop over `train_loader.epochs(n)`."""

import copy
import logging
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from ringsum.integrations.job import check_version

check_version("accelerate")

# ruff: noqa: E402
import accelerate
import torch
from accelerate.data_loader import (
    BatchSamplerShard,
    DataLoaderDispatcher,
    DataLoaderShard,
    IterableDatasetShard,
)
from accelerate.logging import MultiProcessAdapter
from accelerate.state import GradientState, PartialState
from accelerate.utils import DistributedType, concatenate, recursively_apply, send_to_device
from torch.optim import Optimizer
from torch.utils.data import BatchSampler, DataLoader, RandomSampler, SequentialSampler

from ringsum.integrations import folders
from ringsum.integrations.job import Job, Registered, overriding, portable
from ringsum.integrations.keyed import by_key
from ringsum.integrations.left_to_rank_0 import watch, watched
from ringsum.integrations.lone_saves import LoneSaves, save_file
from ringsum.integrations.mending import Mending
from ringsum.integrations.shares import recut_in_each_pass, rows_of
from ringsum.torch import DataParallel, Loader, Unsupported
from ringsum.torch.loader import is_plain
from ringsum.torch.prefetch import loading_settings
from ringsum.torch.reading import is_stream
from ringsum.torch.tables import kept_apart

logger = logging.getLogger("ringsum")

_PLAIN = (DistributedType.NO, DistributedType.MULTI_CPU, DistributedType.MULTI_GPU)
_SHARDS = (BatchSamplerShard, IterableDatasetShard)

recut_in_each_pass(DataLoaderShard)
MultiProcessAdapter._should_log = staticmethod(watch.excusing()(MultiProcessAdapter._should_log))


class Gathering(accelerate.Accelerator):
    """Gathers that hold the parts of the workers that are there, and nothing in others' places."""

    _job: Job

    def unwrap_model(self, model: torch.nn.Module, *args: Any, **kwargs: Any) -> Any:
        bare = model.module if isinstance(model, DataParallel) else model
        return super().unwrap_model(bare, *args, **kwargs)

    def no_sync(self, model: torch.nn.Module) -> Any:
        """Accelerate's own does nothing when there is one worker, and a step is still a step."""
        return model.no_sync() if isinstance(model, DataParallel) else super().no_sync(model)

    def gather(self, tensor: Any) -> Any:
        return self._joined([*self._gather(tensor).values()])

    def gather_for_metrics(self, input_data: Any, use_gather_object: bool = False) -> Any:
        """Without the repeats that fill up a loader's last batches."""
        leaves: list[Any] = []
        recursively_apply(leaves.append, input_data, test_type=_is_leaf)
        are_objects = use_gather_object or not all(map(torch.is_tensor, leaves))
        parts = self._parts(input_data, "samples") if are_objects else self._gather(input_data)
        state = self.gradient_state
        if state.end_of_dataloader and (left := state.remainder) > 0:
            if (recut := vars(state.active_dataloader).get("_recut")) and recut.ranks:
                parts = {at: parts[rank] for at, rank in enumerate(recut.ranks) if rank in parts}

            def real(values: Any, place: int) -> Any:
                return values[: max(0, left - place * len(values))]

            parts = {
                place: real(part, place) if are_objects else recursively_apply(real, part, place)
                for place, part in parts.items()
            }
        if are_objects:
            return [each for part in parts.values() for each in part]
        return self._joined([*parts.values()])

    def pad_across_processes(
        self, tensor: Any, dim: int = 0, pad_index: int = 0, pad_first: bool = False
    ) -> Any:
        def pad(values: torch.Tensor) -> torch.Tensor:
            if not -values.ndim <= dim < values.ndim:
                return values
            # A worker that was gone at the time is not in the answer, and may have the longest.
            shape = list(values.shape)
            shape[dim] = max(shape[dim], *self._parts(shape[dim], "lengths").values()) - shape[dim]
            parts = [values, values.new_full(shape, pad_index)]
            return torch.cat(parts[::-1] if pad_first else parts, dim) if shape[dim] else values

        return recursively_apply(pad, tensor, error_on_other_type=True)

    def _parts(self, own: Any, what: str) -> dict[int, Any]:
        """By each worker's place in the sharding of the data."""
        return self._job.gather(own, what)

    def _gather(self, tensors: Any) -> dict[int, Any]:
        def prepared(tensor: torch.Tensor) -> torch.Tensor:
            return portable(torch.atleast_1d(tensor))

        own = recursively_apply(prepared, tensors, error_on_other_type=True)
        return self._parts(own, "tensors")

    def _joined(self, parts: list[Any]) -> Any:
        return send_to_device(concatenate(parts), self.device)


class _Loader(Loader):
    """It is `gradient_state`'s loader while it runs, as Accelerate's own are."""

    _sharding, remainder, _is_last_step = "batches", -1, False
    _tells_its_sampler = True
    usual: Any
    """The loader that Accelerate would have made. It reads nothing."""

    @property
    def end_of_dataloader(self) -> bool:
        """Until a step is made this is a forecast: if it loses a batch, another step follows."""
        if not self._has_dealt_this_step:
            return self._epoch_has_ended
        return self._is_last_step and not self._batches_left

    def __getattr__(self, name: str) -> Any:
        if name in ("set_epoch", "total_batch_size", "total_dataset_length"):
            return getattr(self.usual, name)
        raise AttributeError(f"ringsum's training loader has no {name}")

    def __iter__(self) -> Iterator[Any]:
        self.usual.set_epoch(self._dealer.epoch)  # It may tell the dataset.
        (state := GradientState())._add_dataloader(self)
        try:
            yield from super().__iter__()
        finally:
            state._remove_dataloader(self)

    def _next_step(self) -> Iterator[Any]:
        for index, batch in enumerate(super()._next_step()):
            if not index:
                self._is_last_step = self._dealer.has_steps_left(1)
                # Only an undisturbed epoch ends with the repeats that gather_for_metrics drops.
                dealer: Any = self._dealer
                is_padded = (
                    not self._reader and dealer.plan._is_usual and not dealer.rules.drop_last
                )
                self.remainder = len(self.dataset) % self.total_batch_size if is_padded else -1
            yield batch


class _UnpaddedLoader(_Loader):
    _sharding = ""


class Accelerator(Gathering):
    """`prepare` takes the model, its optimizers and the training loader in one call.

    The first DataLoader in that call is the training loader, and becomes a `ringsum.torch.Loader`.

    Args:
        ringsum: Keywords for `ringsum.torch.DataParallel`, such as `bits`.
        lengths: The training samples' frames, to give every worker about as many in a step.
    """

    def __init__(
        self,
        *args: Any,
        ringsum: Mapping[str, Any] | None = None,
        lengths: Sequence[float] | None = None,
        **kwargs: Any,
    ) -> None:
        self._job = Job(ringsum)
        self._lone_saves = LoneSaves(self._job)
        super().__init__(*args, **kwargs)
        check_accelerator(self)
        self._lengths = lengths
        super().register_load_state_pre_hook(self._load)

    print = watch.excusing()(accelerate.Accelerator.print)
    log = watch.excusing()(accelerate.Accelerator.log)
    end_training = watch.excusing()(accelerate.Accelerator.end_training)

    def prepare(self, *args: Any, device_placement: Any = None) -> Any:
        optimizers = [each for each in args if isinstance(each, Optimizer)]
        trained = [each for each in args if _is_trained(each)]
        if not optimizers and not trained:
            return super().prepare(*args, device_placement=device_placement)
        loader = next((each for each in args if isinstance(each, DataLoader)), None)
        if len(trained) != 1 or not optimizers or loader is None:
            raise Unsupported(
                "give prepare() one trained model, its optimizers and the training DataLoader in a "
                "single call. Put several models in an nn.ModuleDict, and freeze any that is not "
                "trained, or give it to prepare_model(evaluation_mode=True)"
            )

        check_buffers(trained[0], getattr(self.ddp_handler, "broadcast_buffers", None))
        placements = device_placement or [None] * len(args)
        placement = {id(each): place for each, place in zip(args, placements, strict=True)}
        module = self.prepare_model(trained[0], placement[id(trained[0])], evaluation_mode=True)
        rest = [each for each in args if each is not trained[0] and each is not loader]
        results = super().prepare(*rest, device_placement=[placement[id(each)] for each in rest])
        prepared = dict(zip(map(id, rest), results if len(rest) > 1 else [results], strict=True))

        self._lone_saves.begin(optimizers)
        for each in optimizers:
            each.register_step_pre_hook(lambda *_, job=self._job: job.note_update())
        model = self._job.wrap(module, optimizers, scaler=self.scaler)
        let_save_pretrained(module, lambda: bool(model.collectives._place.is_leader))
        moves = self.device_placement if placement[id(loader)] is None else placement[id(loader)]
        model.track(Registered(partial(self._registered, module)))
        self._job.loader = ours = self._following(model, loader, moves)
        prepared |= {id(trained[0]): model, id(loader): ours}
        return tuple(prepared[id(each)] for each in args)

    def prepare_model(
        self, model: torch.nn.Module, device_placement: Any = None, evaluation_mode: bool = False
    ) -> Any:
        if not evaluation_mode and _is_trained(model):
            raise Unsupported("give prepare() the model, its optimizer and its loader in one call")
        return super().prepare_model(model, device_placement, evaluation_mode=True)

    def prepare_data_loader(self, *args: Any, **kwargs: Any) -> Any:
        prepared = super().prepare_data_loader(*args, **kwargs)
        if isinstance(prepared, DataLoaderDispatcher) or getattr(prepared, "rng_types", None):
            raise Unsupported(
                "this loader would need rank 0 alive, for its order or its batches. For evaluation "
                "leave out shuffle=, and give a stream DataLoaderConfiguration(dispatch_batches="
                "False). Prepare the training loader in one call with the model"
            )
        for name in "batch_sampler", "sampler", "dataset":
            shard = getattr(prepared, name, None)
            if isinstance(shard, _SHARDS) and shard.num_processes == self.num_processes:
                shard.process_index = int(shard.process_index)  # Its tests are not the script's.
                prepared._recut = Mending(self._job, shard, prepared.base_dataloader)
        return prepared

    def register_load_state_pre_hook(self, hook: Any) -> Any:
        logger.warning(
            "a restarted worker reads no checkpoint, so it lacks whatever a load_state hook would "
            "load besides the prepared models. Give that to register_for_checkpointing() too"
        )
        return super().register_load_state_pre_hook(hook)

    def reduce(self, tensor: Any, reduction: str = "sum", scale: float = 1.0) -> Any:
        """A mean is over the workers that are there, and not over `num_processes`."""
        combine = partial(self._reduce, reduction=reduction, scale=scale)
        return by_key(self._job.collectives, combine, tensor)

    def _reduce(self, tensor: Any, reduction: str, scale: float) -> Any:
        if reduction != "mean":
            return super().reduce(tensor, reduction, scale)

        is_training = self._job.is_training()
        return recursively_apply(
            self._job.reduce, tensor, "mean", is_training, error_on_other_type=True
        )

    def check_trigger(self) -> Any:
        with torch.enable_grad():  # Or it might be taken for a validation's sum.
            return super().check_trigger()

    def wait_for_everyone(self) -> None:
        if not self._job.ends_an_old_epoch:
            super().wait_for_everyone()

    def skip_first_batches(self, dataloader: Any, num_batches: int = 0) -> Any:
        """`load_state` has already put the training loader where it was."""
        if dataloader is self._job.loader:
            return dataloader
        return super().skip_first_batches(dataloader, num_batches)

    @watch.excusing()
    def save_state(self, output_dir: Any = None, *args: Any, **kwargs: Any) -> Any:
        """Every worker calls it, and one writes. When it returns, the checkpoint is whole."""
        usual, config = super().save_state, self.project_configuration
        if (path := self._job.agree_on_path(os.fspath(output_dir))) is None:
            return Path(output_dir)

        def write(folder: str, plan: folders.Plan | None = None) -> None:
            """Without a plan it writes only this worker's random state, and runs the hooks."""
            with (
                overriding(PartialState, is_main_process=plan is not None),
                overriding(config, iteration=config.iteration),
            ):
                usual(folder, *args, **kwargs)

        plan = folders.Plan(path, merges=folders.cannot_be_replaced(path))
        folders.save(self._job, plan, write, write, is_doubtful=path != os.fspath(output_dir))
        config.iteration += 1
        return Path(path)

    def save_model(self, model: Any, save_directory: Any, *args: Any, **kwargs: Any) -> None:
        """On every worker, or on rank 0 alone."""
        usual = super().save_model

        def write(draft: str) -> None:
            with overriding(PartialState, is_main_process=True):
                usual(model, draft, *args, **kwargs)

        self._lone_saves.save(write, save_directory)
        watch.begin()
        watch_ranks(self)

    def save(self, obj: Any, f: Any, *args: Any, **kwargs: Any) -> None:
        """Rank 0 writes it, whole or not at all, and the job then needs that rank to finish."""
        write = partial(super().save, obj)
        is_main = self.is_main_process
        self._job.can_vouch &= is_main or watch.is_excused  # As in a hook of save_state().
        is_path = isinstance(f, str | os.PathLike) and (os.path.isfile(f) or not os.path.exists(f))
        if is_path and not (is_main or watch.is_excused):
            self._job.leave_to_rank_0(os.path.abspath(f))
        if not (is_main and is_path):
            write(f, *args, **kwargs)
        elif not self._job.skips_an_old_save(f):
            save_file(self._job, lambda draft: write(draft, *args, **kwargs), os.fspath(f))

    @watch.excusing()
    def load_state(self, *args: Any, **kwargs: Any) -> None:
        if self._job.awaits_copy:
            return
        super().load_state(*args, **kwargs)
        self.step = 0  # The loader resumes at the first batch of a step.
        # As under DDP, going back to an earlier state does not send the loop back.
        loader = self._job.loader
        moves = loader is not None and not loader._has_dealt
        if not self._job.load(self._loaded_from, with_loader=moves) and moves:
            logger.warning(
                "%s does not say where in the data it was saved, so the loader starts at epoch 0; "
                "to go on from a later step, call its resume_at(steps)",
                self._loaded_from,
            )

    def _parts(self, own: Any, what: str) -> dict[int, Any]:
        if what == "lengths":
            return super()._parts(own, what)
        recut = getattr(self.gradient_state.active_dataloader, "__dict__", {}).get("_recut")
        said = super()._parts((own, bool(recut and recut.can_mend)), what)
        parts = {rank: part for rank, (part, _) in said.items()}
        return recut.whole(parts, all(can for _, can in said.values())) if recut else parts

    def _following(self, model: DataParallel, loader: Any, moves: bool) -> _Loader:
        """A loader that batches nothing, such as lhotse's, is one that Accelerate cannot shard."""
        is_batched = loader.batch_sampler is not None or isinstance(loader.sampler, BatchSampler)
        stand_in = loader if is_batched else DataLoader(loader.dataset)
        with overriding(self.dataloader_config, dispatch_batches=False):  # It needs rank 0 alive.
            usual = super().prepare_data_loader(stand_in)
        kind, settings = _Loader, dict[str, Any]()
        if is_plain(loader):
            is_even = loader.drop_last or not usual.total_dataset_length % usual.total_batch_size
            kind = _Loader if is_even or self.even_batches else _UnpaddedLoader
            seed = self._job.collectives.broadcast_object(_seed_of(usual), what="the loader's seed")
            settings = {"seed": seed, "is_whole": True}
            loader = copy.copy(loader)  # Accelerate's does not see a later collate_fn either.
        elif is_batched:
            loader = unprepared(usual, self._job)
        elif is_stream(loader):
            loader = DataLoader(
                unprepared(usual, self._job).dataset, None, **loading_settings(loader)
            )
        elif self.num_processes > 1 and type(loader.sampler) in (SequentialSampler, RandomSampler):
            rows = self._job.collectives.gather_objects(rows_of(loader), what="the loader's rows")
            if len(rows) > 1 and len({*rows.values()}) == 1:
                raise Unsupported(
                    "Accelerate cannot shard a loader with batch_size=None, so every worker would "
                    "train on every batch. Give it sampler=DistributedSampler(dataset)"
                )
        ours = kind(
            model,
            loader,
            accumulation=self.gradient_accumulation_steps,
            lengths=self._lengths,
            transform=self._to_device if moves else None,
            **settings,
        )
        ours.usual, state = usual, self.gradient_state
        if not state.sync_with_dataloader and (not ours.has_length or len(ours) % state.num_steps):
            raise Unsupported("a step cannot span two epochs, so leave sync_with_dataloader on")
        return ours

    def _registered(self, trained: torch.nn.Module) -> dict[str, Any]:
        given = (Optimizer, DataParallel, Loader, DataLoader)
        return {
            f"{kind} {index}": each
            for kind, parts in (("object", self._custom_objects), ("model", self._models))
            for index, each in enumerate(parts)
            if each is not trained and not isinstance(each, given)
        }

    def _to_device(self, batch: Any) -> Any:
        return send_to_device(batch, self.device, non_blocking=self.non_blocking)

    def _load(self, _models: object, folder: str) -> None:
        self._loaded_from = folder


def check_accelerator(accelerator: accelerate.Accelerator) -> None:
    config = accelerator.dataloader_config
    is_sharded = getattr(accelerator, "parallelism_config", None) is not None
    if is_sharded or accelerator.distributed_type not in _PLAIN:
        raise Unsupported(
            "ringsum needs the whole model in every worker, so use plain data parallelism, and "
            f"not {accelerator.distributed_type.value} or a parallelism_config"
        )
    if config.split_batches or config.dispatch_batches:
        raise Unsupported(
            "split_batches and dispatch_batches need every rank alive; leave them off, and give "
            "the DataLoader one worker's batch_size"
        )
    if accelerator.gradient_state.plugin_kwargs.get("sync_each_batch"):
        raise Unsupported("sync_each_batch saves memory only with sharding; leave it off")
    if accelerator.project_configuration.save_on_each_node:
        raise Unsupported("any worker may be the one that writes, so save to a shared folder")
    if accelerator.project_configuration.automatic_checkpoint_naming:
        raise Unsupported(
            "automatic_checkpoint_naming counts checkpoints in each process, so a restarted worker "
            "would count from 0 again; name them by model.step, in the call of save_state()"
        )


def watch_ranks(accelerator: accelerate.Accelerator) -> None:
    for state in PartialState._shared_state, vars(accelerator.state):
        for name in {"process_index", "local_process_index"} & {*state}:
            state[name] = watched(state[name])


def let_save_pretrained(module: torch.nn.Module, was_told_to: Callable[[], bool]) -> None:
    """It writes nothing on any rank but 0, even for a script that calls it on the leader."""
    name = "should_save_on_this_rank"
    for kind in {kind for each in module.modules() for kind in type(each).__mro__}:
        if usual := vars(kind).get(name):

            def should_save(self: Any, is_main_process: bool, usual: Any = usual) -> bool:
                with watch.excusing():
                    writes = usual(self, is_main_process) or (is_main_process and was_told_to())
                if not writes:
                    watch.note()
                return writes

            setattr(kind, name, should_save)


def check_buffers(module: torch.nn.Module, broadcasts: bool | None) -> None:
    """Those that a `state_dict` leaves out are constants, or if large, each rank's own."""
    if broadcasts is False and module.state_dict().keys() & dict(module.named_buffers()).keys():
        raise Unsupported(
            "a model's buffers are the same on every worker; leave broadcast_buffers on"
        )
    if broadcasts is False:
        kept_apart.update(module.modules())


def unprepared(prepared: Any, job: Job) -> "DataLoader[Any]":
    """This worker's shard, as a plain loader. A newcomer beyond the first workers has another's.

    Accelerate would send rank 0's generators before each pass. Here they are sent once.
    """
    generators = {"generator": prepared.synchronized_generator, "torch": torch.default_generator}
    for kind, generator in generators.items():
        if kind in (prepared.rng_types or ()) and generator is not None:
            own = generator.get_state().tolist()
            state = job.collectives.broadcast_object(own, what="the loader's generator")
            generator.set_state(torch.tensor(state, dtype=torch.uint8))
    loader: DataLoader[Any] = prepared.base_dataloader
    for shard in (loader.dataset, loader.sampler, loader.batch_sampler):
        if isinstance(shard, _SHARDS):
            shard.process_index %= shard.num_processes
    return loader


def _seed_of(loader: Any) -> int:
    """That by which Accelerate would have shuffled."""
    sampler = getattr(loader.batch_sampler, "batch_sampler", loader.batch_sampler)
    sampler = getattr(sampler, "sampler", None)
    usual = (getattr(sampler, "generator", None) or torch.default_generator).initial_seed()
    return getattr(sampler, "initial_seed", usual)


def _is_leaf(thing: object) -> bool:
    return not isinstance(thing, tuple | list | Mapping)


def _is_trained(thing: object) -> bool:
    return isinstance(thing, torch.nn.Module) and any(p.requires_grad for p in thing.parameters())
