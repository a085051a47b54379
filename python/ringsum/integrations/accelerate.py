"""Accelerate: import `Accelerator` from here."""

import logging
import os
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import accelerate
import torch
from accelerate.data_loader import DataLoaderShard, prepare_data_loader
from accelerate.utils import DistributedType, broadcast_object_list
from torch.optim import Optimizer
from torch.utils.data import BatchSampler, RandomSampler, SequentialSampler

from ringsum.integrations import epochs, group, saves
from ringsum.integrations.batches import BalancedBatches, check_is_plain, rebatched
from ringsum.integrations.hooks import FILE, Hooks
from ringsum.integrations.numbering import Numbering
from ringsum.integrations.unclaimed import Unclaimed
from ringsum.torch.data.other_orders import OnOtherOrder, OtherOrders
from ringsum.torch.data.prefetch import loading_settings
from ringsum.torch.data.samplers import is_stream
from ringsum.torch.errors import Unsupported
from ringsum.torch.flushes import Flushes
from ringsum.torch.hook import HookState
from ringsum.torch.optimizers import parameters_of

logger = logging.getLogger("ringsum")

_ALONE_SECONDS = 20.0
_ALONE = "w%d has waited for the others in save_state(). Every worker must call it, not only rank 0"


class Accelerator(accelerate.Accelerator):
    """As Accelerate's, with three more keywords.

    A prepared loader also has `epochs(n)`, which resumes at its place. A prepared model also has
    `step`, `last_step`, `flush` and its kin, `save`, `collectives`, `ring` and `is_leader`.

    Args:
        ringsum: Keywords for `ringsum.torch.HookState`, such as `bits`.
        lengths: The frames of the first prepared loader's samples, to share those out evenly.
        on_other_order: With "go on", a place in the data that is not exact is only warned of.
    """

    def __init__(
        self,
        *args: Any,
        ringsum: Mapping[str, Any] | None = None,
        lengths: Sequence[float] | None = None,
        on_other_order: OnOtherOrder = None,
        **kwargs: Any,
    ) -> None:
        self.ringsum, self._lengths = Hooks(ringsum), lengths
        self._others = OtherOrders(on_other_order, "the Accelerator")
        self._given_optimizers: list[Optimizer] = []
        self._loaders: list[epochs.Epochs] = []
        self._trained: list[Any] = []
        self._numbering, self._unclaimed = Numbering(), Unclaimed()
        group.start_for_accelerate()
        super().__init__(*args, **kwargs)
        check_accelerator(self)
        if self.init_handler is not None and self.init_handler.timeout:
            group.wait_at_least(self.init_handler.timeout.total_seconds())

    def prepare(self, *args: Any, **kwargs: Any) -> Any:
        self._given_optimizers = [each for each in args if isinstance(each, Optimizer)]
        try:
            return super().prepare(*args, **kwargs)
        finally:
            self._given_optimizers = []

    def prepare_model(self, model: torch.nn.Module, *args: Any, **kwargs: Any) -> Any:
        prepared, flushes = super().prepare_model(model, *args, **kwargs), Flushes()
        names, count, own = vars(prepared), len(self.ringsum.states), set(model.parameters())

        def count_step() -> int:
            names["step"] += 1
            for loader in self._loaders:
                loader.note_sum(self.step % self.gradient_accumulation_steps)
            flushes.before_pass(names["ring"], names["step"])
            return int(names["step"]) - 1

        def state_for_a_copy() -> dict[str, Any]:
            """A copy, as for an average of the weights, is a plain DDP with no ring."""
            kind: Any = type(prepared)
            state = kind.__getstate__(prepared) | {"_comm_hooks": []}
            return {name: each for name, each in state.items() if name not in ours}

        def is_its(optimizer: Optimizer) -> bool:
            return not own.isdisjoint(parameters_of(optimizer))

        # With no scaler of Accelerate's the hook is not told, and so refuses one of the script's.
        found = {} if self.scaler is None else {"scaler": self.scaler}
        found["optimizer"] = [*filter(is_its, self._given_optimizers)]
        self.ringsum.attach(prepared, count_step, **found)
        for state in self.ringsum.states[count:]:
            assert isinstance(state, HookState)
            usual = {*names}
            names.update(step=0, ring=state.ring, save=state.save, collectives=state.collectives)
            names.update(is_leader=self.is_main_process, ringsum_state=state.ringsum_state)
            names["last_step"] = None
            state.after_step = lambda step: names.update(last_step=step)
            names["flush"] = state.flush
            names["flush_every"] = lambda steps: setattr(flushes, "period", steps)
            names["flush_at"] = lambda step: flushes.add(step, names["step"])
            names["__getstate__"] = state_for_a_copy
            ours = names.keys() - usual
            self._trained.append(prepared)
        return prepared

    def prepare_data_loader(self, data_loader: Any, *args: Any, **kwargs: Any) -> Any:
        if isinstance(data_loader, epochs.Epochs):
            return data_loader
        is_balanced = self._lengths is not None and not self._loaders
        if _has_unbatched_sampler(data_loader) and not (self.dispatch_batches or is_balanced):
            prepared = _with_its_sampler(self, data_loader)
        elif self._lengths is None or self._loaders:
            prepared = super().prepare_data_loader(data_loader, *args, **kwargs)
        else:
            check_is_plain(data_loader.sampler, RandomSampler, SequentialSampler)
            order = {"seed": broadcast_object_list([torch.initial_seed() % 2**32])[0]}
            order["shuffle"] = isinstance(data_loader.sampler, RandomSampler)
            batches = BalancedBatches(data_loader, self._lengths, data_loader.batch_size, **order)
            prepared = on_device(self, rebatched(data_loader, batches))
        loader = epochs.extended(prepared, self._trained, self._others, self._unclaimed)
        self._loaders.append(loader)
        if is_balanced or (self.use_seedable_sampler and self.dataloader_config.data_seed is None):
            loader.passes.generators.keep_always("initial_seed")  # It is torch.initial_seed().
        return loader

    def backward(self, *args: Any, **kwargs: Any) -> None:
        for loader in self._loaders:
            loader.note_backward()
        super().backward(*args, **kwargs)

    def skip_first_batches(self, dataloader: Any, num_batches: int = 0) -> Any:
        """Inside `epochs()`, `load_state` has already put the loader where it was."""
        if isinstance(dataloader, epochs.Epochs) and dataloader.is_resuming:
            return dataloader
        return super().skip_first_batches(dataloader, num_batches)

    def free_memory(self, *objects: Any) -> Any:
        self.ringsum.close()
        self._trained, self._loaders, self._unclaimed = [], [], Unclaimed()
        return super().free_memory(*objects)

    def save_state(
        self, output_dir: Any = None, *args: Any, held: int | None = None, **kwargs: Any
    ) -> Path:
        """Every worker calls it. When it returns, the checkpoint is whole.

        Args:
            held: In a loop over batches that reads ahead, how many it has taken and not yet used.
        """
        inside = epochs.check_save(self._loaders, held)
        config = self.project_configuration
        is_automatic = config.automatic_checkpoint_naming
        alone = threading.Timer(_ALONE_SECONDS, logger.warning, (_ALONE, self.process_index))
        alone.start()
        try:
            if is_automatic:
                output_dir = self._numbering.next_folder(config)
            with saves.filling(self.ringsum, os.path.realpath(output_dir)) as draft:
                alone.cancel()
                self.ringsum.flush()
                ours = self._state_dict(held)
                config.automatic_checkpoint_naming = False  # It deletes before it has written.
                super().save_state(draft, *args, **kwargs)
                if self.is_main_process:
                    torch.save(ours, os.path.join(draft, FILE))
        finally:
            alone.cancel()
            config.automatic_checkpoint_naming = is_automatic
        if is_automatic and config.total_limit and self.is_main_process:
            saves.writer(self.ringsum).remove(self._numbering.surplus(config))
        for passes in inside:  # After the save, which the script may have made on a signal.
            passes.check_order()
        return Path(output_dir)

    def load_state(self, input_dir: Any = None, *args: Any, **kwargs: Any) -> None:
        if input_dir is None and self.project_configuration.automatic_checkpoint_naming:
            input_dir = self._numbering.newest(self.project_configuration)
        super().load_state(input_dir, *args, **kwargs)
        self._numbering.has_loaded = True
        path = Path(input_dir, FILE).expanduser()
        saved = torch.load(path, weights_only=True) if path.exists() else {}
        self.ringsum.load_state_dict(saved)
        steps = [saved["model"]["step"]] if "loader" in saved else saved.get("steps", [])
        if not any(loader.is_in_epochs for loader in self._loaders):
            for model, step in zip(self._trained, steps, strict=False):
                vars(model)["step"] = step
            self._unclaimed.keep(saved, len(self._loaders))
        if epochs.load(self._loaders, saved, path.parent, self._others):
            self.step = 0  # Those loaders resume at a step's first batch.

    def save_model(self, model: Any, save_directory: Any, *args: Any, **kwargs: Any) -> None:
        """The files are replaced together or not at all. Rank 0 may call it alone."""
        if self.is_main_process:
            folder = os.path.realpath(save_directory)
            with saves.writer(self.ringsum).drafting(folder, merge=True) as draft:
                super().save_model(model, draft, *args, **kwargs)

    def save(self, obj: Any, f: Any, *args: Any, **kwargs: Any) -> None:
        """A file is replaced whole or not at all."""
        is_path = isinstance(f, str | os.PathLike) and (os.path.isfile(f) or not os.path.exists(f))
        if is_path and self.is_main_process:
            with saves.writer(self.ringsum).drafting(os.path.realpath(f)) as draft:
                super().save(obj, draft, *args, **kwargs)
        else:
            super().save(obj, f, *args, **kwargs)

    def _state_dict(self, held: int | None) -> dict[str, Any]:
        states = self.ringsum.state_dict()
        counts = zip(self._trained, states.values(), strict=False)
        steps = [vars(model)["step"] - each.get("is_mid_step", 0) for model, each in counts]
        is_mid_step = any(each.get("is_mid_step") for each in states.values())
        unapplied = None if held is None else held + self.step % self.gradient_accumulation_steps
        places = epochs.state_dict(self._loaders, self._unclaimed, unapplied, is_mid_step)
        return states | {"steps": steps} | places


def check_accelerator(accelerator: accelerate.Accelerator) -> None:
    kind = accelerator.distributed_type
    plain = DistributedType.MULTI_CPU, DistributedType.MULTI_GPU
    if kind == DistributedType.NO:
        raise Unsupported(
            "Accelerate was set up for one process, so each worker would train alone. Import "
            "ringsum's Trainer before any TrainingArguments, or make its Accelerator first"
        )
    if kind not in plain or getattr(accelerator, "parallelism_config", None) is not None:
        raise Unsupported(
            "ringsum needs the whole model in every worker, so use plain data parallelism, and "
            f"not {kind.value} or a parallelism_config"
        )
    if accelerator.project_configuration.save_on_each_node:
        raise Unsupported("leave save_on_each_node off, and save to a folder that all share")


def _has_unbatched_sampler(loader: Any) -> bool:
    """As with lhotse's. Accelerate would drop that sampler, or fail at the first batch."""
    if is_stream(loader) or loader.batch_sampler is not None:
        return False
    return not isinstance(loader.sampler, BatchSampler)


def _with_its_sampler(accelerator: accelerate.Accelerator, loader: Any) -> Any:
    sampler, workers = loader.sampler, accelerator.num_processes
    if getattr(sampler, "world_size", getattr(sampler, "num_replicas", 1)) != workers:
        raise Unsupported(
            "Accelerate cannot share out a loader with batch_size=None. Give it a sampler that "
            f"takes this worker's part, and whose world_size or num_replicas is {workers}"
        )
    device = accelerator.device if accelerator.device_placement else None
    settings = {"sampler": sampler, "batch_size": None, **loading_settings(loader)}
    return DataLoaderShard(loader.dataset, device, **settings)


def on_device(accelerator: accelerate.Accelerator, loader: Any) -> Any:
    """Prepares a loader that has only this worker's batches already."""
    return prepare_data_loader(
        loader, accelerator.device, 1, 0, put_on_device=accelerator.device_placement
    )
