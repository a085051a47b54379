"""SpeechBrain: derive the recipe's class from this `Brain`, and drop its `ddp_init_group`."""

import itertools
import logging
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import speechbrain as sb
import torch
from speechbrain.dataio.dataloader import LoopedLoader, SaveableDataLoader
from speechbrain.utils import checkpoints, distributed
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer
from torch.utils.data import DataLoader, DistributedSampler

from ringsum.integrations import group, saves
from ringsum.integrations.batches import BalancedBatches, check_is_plain, old_place, rebatched
from ringsum.integrations.hooks import KEY, Hooks
from ringsum.torch.data.other_orders import OtherOrders

logger = logging.getLogger("ringsum")

if group.is_due_at_import():
    group.start()  # Recipes prepare their data with run_on_main, before they make a Brain.


class Brain(sb.Brain):
    """As SpeechBrain's, with two more keywords. Each trained module has a DDP, and so a ring.

    Args:
        ringsum: Keywords for `ringsum.torch.HookState`, such as `bits`.
        lengths: The training samples' durations, to give every worker about as much in a step.
    """

    step: int

    def __init__(
        self,
        *args: Any,
        ringsum: Mapping[str, Any] | None = None,
        lengths: Sequence[float] | None = None,
        **kwargs: Any,
    ) -> None:
        self.ringsum, self._lengths = Hooks(ringsum), lengths
        self._recovered: dict[str, Any] = {}
        group.start()
        super().__init__(*args, **kwargs)
        self.ringsum.skips_nans = self.skip_nonfinite_grads
        if self.checkpointer is not None:
            _WholeCheckpoints(self.checkpointer, self.ringsum)
            self.checkpointer.add_recoverable(
                KEY, self, Brain._load_ours, Brain._save_ours, optional_load=True
            )

    def fit(
        self,
        epoch_counter: Iterable[int],
        train_set: Any,
        valid_set: Any = None,
        progressbar: bool | None = None,
        train_loader_kwargs: Mapping[str, Any] = {},
        valid_loader_kwargs: Mapping[str, Any] = {},
    ) -> None:
        if not self.test_only:
            train_set = self._training_loader(train_set, train_loader_kwargs)
        epochs = self._hooked(epoch_counter, train_set)
        super().fit(epochs, train_set, valid_set, progressbar, {}, valid_loader_kwargs)

    def _wrap_distributed(self) -> None:
        """SpeechBrain turns each BatchNorm into a SyncBatchNorm, which only a GPU can run."""
        if self.device != "cpu":
            super()._wrap_distributed()
            return
        for name, module in self.modules.items():
            is_trained = any(each.requires_grad for each in module.parameters())
            if is_trained and not isinstance(module, DistributedDataParallel):
                self.modules[name] = DistributedDataParallel(
                    module, find_unused_parameters=self.find_unused_parameters
                )

    def _training_loader(self, loader: Any, settings: Mapping[str, Any]) -> Any:
        if not isinstance(loader, DataLoader | LoopedLoader):
            loader = self.make_dataloader(loader, stage=sb.Stage.TRAIN, **settings)
        if self._lengths is not None:
            check_is_plain(sampler := getattr(loader, "sampler", loader), DistributedSampler)
            order = {"shuffle": sampler.shuffle, "seed": sampler.seed}
            self.train_sampler = BalancedBatches(loader, self._lengths, loader.batch_size, **order)
            loader = rebatched(loader, self.train_sampler, SaveableDataLoader)
            if self.checkpointer is not None:
                self.checkpointer.add_recoverable("dataloader-TRAIN", loader)
        return loader

    def _hooked(self, epochs: Iterable[int], loader: Any) -> Iterator[int]:
        """It begins after `on_fit_start`, which a recipe may have replaced."""
        held = [*vars(self).values(), *(self.optimizers_dict or {}).values()]
        optimizers = [*{each: None for each in held if isinstance(each, Optimizer)}]
        found = {"optimizer": optimizers, "scaler": self.scaler}
        self.ringsum.attach(self.modules, lambda: self.optimizer_step, **found)
        saved, self._recovered = self._recovered, {}
        self.ringsum.load_state_dict(saved)
        # SpeechBrain's own resume goes by a count of batches too, whatever their order.
        if old_place(saved, OtherOrders("go on", "the Brain")) and not saved["end_of_epoch"]:
            self._resume_old(loader)
        yield from epochs

    def _resume_old(self, loader: Any) -> None:
        """Before lockstep, a checkpoint had ringsum's place in the data, and not the loader's."""
        self.step -= self.step % self.grad_accumulation_factor
        if isinstance(loader, LoopedLoader):
            loader.step = self.step
        elif load := checkpoints.get_default_hook(loader, checkpoints.DEFAULT_LOAD_HOOKS):
            with tempfile.TemporaryDirectory() as folder:
                (path := Path(folder, "loader.ckpt")).write_text(str(self.step))
                load(loader, path, False)
        else:
            logger.warning("this is no SaveableDataLoader, so it reads its epoch from the start")

    def _save_ours(self, path: Path) -> None:
        if distributed.if_main_process():
            torch.save(self.ringsum.state_dict() or self._recovered, path)

    def _load_ours(self, path: Path, end_of_epoch: bool) -> None:
        """It takes effect in `fit()`. Weights that are loaded later write the residuals off."""
        self._recovered = torch.load(path, weights_only=True) | {"end_of_epoch": end_of_epoch}


class _WholeCheckpoints:
    """Makes the saves and deletions of one checkpointer atomic.

    SpeechBrain first writes the file that makes a folder a checkpoint, so a kill leaves one that is
    chosen and cannot be loaded. Recipes reach their checkpointer by many names, so it cannot be
    exchanged for a subclass. This one object gets two methods of its own.
    """

    def __init__(self, checkpointer: Any, hooks: Hooks) -> None:
        self._checkpointer, self._hooks = checkpointer, hooks
        checkpointer.save_checkpoint, checkpointer.delete_checkpoints = self.save, self.delete

    def save(
        self,
        meta: Mapping[str, Any] = {},
        end_of_epoch: bool = True,
        name: str | None = None,
        verbosity: int = logging.INFO,
    ) -> Any:
        checkpointer, folder = self._checkpointer, self._checkpointer.checkpoints_dir
        if name is None:
            names = (f"{time.strftime('%Y-%m-%d+%H-%M-%S')}+{n:02}" for n in itertools.count())
            name = next(each for each in names if not (folder / f"CKPT+{each}").exists())
        path, writer = folder / f"CKPT+{name}", saves.writer(self._hooks)
        is_alone = distributed.MAIN_PROC_ONLY or not distributed.is_distributed_initialized()
        if not is_alone:
            self._hooks.flush()
        filling = (
            writer.drafting(path, merge=True) if is_alone else saves.filling(self._hooks, path)
        )
        with filling as draft:
            try:
                checkpointer.checkpoints_dir = Path(draft).parent
                usual = type(checkpointer).save_checkpoint
                saved = usual(checkpointer, meta, end_of_epoch, name, logging.NOTSET)
            finally:
                checkpointer.checkpoints_dir = folder
        if saved is None:
            return None
        checkpoints.logger.log(verbosity, f"Saved a checkpoint in {path}")
        files = {key: path / file.name for key, file in saved.paramfiles.items()}
        return checkpoints.Checkpoint(path, saved.meta, files)

    def delete(
        self,
        *,
        num_to_keep: int = 1,
        min_keys: Iterable[str] | None = None,
        max_keys: Iterable[str] | None = None,
        importance_keys: Iterable[Any] = (checkpoints.ckpt_recency,),
        ckpt_predicate: Any = None,
        verbosity: int = logging.INFO,
    ) -> None:
        if num_to_keep < 0:
            raise ValueError(f"num_to_keep is {num_to_keep}, and must not be negative")
        keys = {"min_key": min_keys, "max_key": max_keys, "importance_key": importance_keys}
        distributed.ddp_barrier()  # Others may be reading the folder.
        if distributed.if_main_process():
            rankings = [
                self._checkpointer.find_checkpoints(**{kind: key}, ckpt_predicate=ckpt_predicate)
                for kind, given in keys.items()
                for key in given or ()
            ]
            kept = {each.path for ranking in rankings for each in ranking[:num_to_keep]}
            surplus = {each.path for ranking in rankings for each in ranking} - kept
            for path in saves.writer(self._hooks).remove(surplus):
                checkpoints.logger.log(verbosity, f"Deleted checkpoint in {path}")
        distributed.ddp_barrier()
