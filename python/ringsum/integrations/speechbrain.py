"""SpeechBrain: derive the recipe's class from this `Brain`, and drop its `ddp_init_group`."""

import base64
import copy
import functools
import inspect
import logging
import os
import pickle
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any, TypeVar

from ringsum.integrations.job import check_version

check_version("speechbrain")

# ruff: noqa: E402
import speechbrain as sb
import torch
from speechbrain.dataio.dataloader import LoopedLoader, SaveableDataLoader
from speechbrain.nnet.schedulers import NoamScheduler, ScheduledLoss
from speechbrain.processing import features
from speechbrain.processing.features import InputNormalization
from speechbrain.utils import checkpoints, distributed
from speechbrain.utils.epoch_loop import EpochCounter
from speechbrain.utils.logger import MultiProcessLoggerAdapter
from speechbrain.utils.train_logger import TrainLogger
from torch.nn.modules.batchnorm import _BatchNorm
from torch.utils.data import DataLoader

from ringsum.core import drafts
from ringsum.core.errors import BadInput
from ringsum.integrations.job import Job, Registered, overriding, start_backend_early
from ringsum.integrations.left_to_rank_0 import watch, watching
from ringsum.torch import Loader, Unsupported

start_backend_early()  # Recipes prepare their data with run_on_main, before they make a Brain.

logger = logging.getLogger("ringsum")

T = TypeVar("T")


class Brain(sb.Brain):
    """As SpeechBrain's, with two more keywords. All the modules are one model, and one worker.

    Args:
        ringsum: Keywords for `ringsum.torch.DataParallel`, such as `bits`.
        lengths: The training samples' durations, to give every worker about as much in a step.
    """

    def __init__(
        self,
        *args: Any,
        ringsum: Mapping[str, Any] | None = None,
        lengths: Sequence[float] | None = None,
        **kwargs: Any,
    ) -> None:
        self._job = Job(ringsum)
        super().__init__(*args, **kwargs)
        self._lengths = lengths
        features.combine_gaussian_statistics_distributed = _combine_statistics
        hparams = vars(self.hparams).values() if getattr(self, "hparams", None) else ()
        methods = [
            (each, "log_stats", self._log) for each in hparams if isinstance(each, TrainLogger)
        ]
        if self.checkpointer is not None:
            usual = self.checkpointer.save_checkpoint
            self.checkpointer.save_checkpoint = functools.partial(self._save, usual)
            methods.append((self.checkpointer, "delete_checkpoints", self._delete))
        for owner, name, ours in methods:
            setattr(owner, name, functools.partial(_unless_chosen, ours, getattr(owner, name)))

    def fit(self, epoch_counter: Any, train_set: Any, *args: Any, **kwargs: Any) -> None:
        if type(epoch_counter) is not EpochCounter:
            raise Unsupported(
                "give fit() a plain EpochCounter, which ringsum can move to the job's epoch. To "
                "stop early, lower its limit in on_stage_end, by a metric summed over workers"
            )
        self._epochs, self._plain_loader = epoch_counter, train_set
        super().fit(self._following(epoch_counter), train_set, *args, **kwargs)
        watch.begin()
        distributed.get_rank = watching(distributed.get_rank)
        MultiProcessLoggerAdapter.log = watch.excusing()(MultiProcessLoggerAdapter.log)

    @watch.excusing()
    def evaluate(self, *args: Any, **kwargs: Any) -> Any:
        """A recipe writes its test's results in `on_stage_end`, and often on rank 0 alone."""
        with overriding(self, on_stage_end=watch.excusing(False)(self.on_stage_end)):
            return super().evaluate(*args, **kwargs)

    def make_dataloader(
        self, dataset: Any, stage: Any, ckpt_prefix: Any = "dataloader-", **settings: Any
    ) -> Any:
        if stage != sb.Stage.TRAIN:
            return super().make_dataloader(dataset, stage, ckpt_prefix, **settings)
        # The job's place in the data is saved, and not this loader's.
        rank = torch.distributed.get_rank() % torch.distributed.get_world_size()
        with overriding(self, distributed_launch=True, rank=rank):
            self._plain_loader = super().make_dataloader(dataset, stage, None, **settings)
        return self._plain_loader

    def on_fit_start(self) -> None:
        """SpeechBrain's wraps each module apart, and before there are optimizers."""
        self._compile()
        self.init_optimizers()
        optimizers = [*(self.optimizers_dict or {}).values()] or [self.optimizer]
        model = self._job.wrap(self.modules, optimizers, scaler=self.scaler)
        forward = self.compute_forward

        def compute_forward(batch: Any, stage: Any) -> Any:
            """A worker that replays leaves out the backward pass, and the statistics of features,
            which are summed for every batch, do not wait for it."""
            with self._job.over_present(stage == sb.Stage.TRAIN):
                return model.call(forward, batch, stage)

        self.compute_forward: Any = compute_forward
        if self.skip_nonfinite_grads:
            self.fit_batch: Any = functools.partial(self._skipping_nonfinite, self.fit_batch)
        self._job.loader = self._loader = _Loader(
            model,
            _plain(self._plain_loader),
            accumulation=self.grad_accumulation_factor,
            lengths=self._lengths,
        )
        self._loader._distributed = self._loader.sampler  # SpeechBrain tells it the epoch.
        self._resumed_batches = 0
        self._saved = Registered(self._recoverables if self.checkpointer else dict)
        if self.checkpointer is not None:
            self._loader.flush_epochs = self._loader.has_length
            model.flush_every(self._checkpoint_period())
            saved = _SavedJob(self._job)
            self.checkpointer.add_recoverable("ringsum", saved, optional_load=True)
            is_resumed = not self._job.joined_late and self.checkpointer.recover_if_possible()
            if is_resumed and not saved.was_loaded:
                # A checkpoint of DDP's tells only the epoch.
                model.step = self.optimizer_step
                self._loader._resume_in(self._epochs.current)
            elif is_resumed and (self._loader._dealer.position or self._loader._owes_an_end):
                self._resumed_batches = self.step - self.step % self.grad_accumulation_factor
        model.track(self._saved)
        model.track(_Recipe(self))
        if any(isinstance(each, _BatchNorm) for each in self.modules.modules()):
            logger.warning(
                "on DDP SpeechBrain would turn BatchNorm into SyncBatchNorm, which needs every "
                "rank alive. Here each worker normalizes by its own batch"
            )

    @contextmanager
    def no_sync(self, use: bool = True) -> Iterator[None]:
        with self._job.model.no_sync() if use and self._job.model is not None else nullcontext():
            yield

    def _recoverables(self) -> dict[str, Any]:
        """Those that a joiner is not given anyway."""
        model = self._job.model
        assert model is not None
        given = [self, self._epochs, self.scaler, *model._replica.optimizers, *model.modules()]
        given += self.modules.state_dict(keep_vars=True).values()
        known, parts = set(map(id, given)), dict[str, Any]()
        for name, each in sorted(self.checkpointer.recoverables.items()):
            if each is self._epochs or isinstance(each, _SavedJob | DataLoader | LoopedLoader):
                continue
            hooked = _ByItsHooks(self.checkpointer, name)
            if not hooked.is_usual:
                parts[name] = hooked
                continue
            if id(each) in known or _is_scheduler(each):
                continue
            is_module = isinstance(each, torch.nn.Module)
            state = each.state_dict(keep_vars=True).values() if is_module else [None]
            if not state or not known.issuperset(map(id, state)):
                parts[name] = each if hooked.save is checkpoints.torch_save else hooked
        return parts

    def _skipping_nonfinite(self, fit_batch: Callable[[Any], Any], batch: Any) -> Any:
        try:
            return fit_batch(batch)
        except BadInput as error:
            logger.warning("a step is skipped: %s", error)
            return torch.tensor(torch.nan)

    def _following(self, counter: EpochCounter) -> Iterator[int]:
        for epoch in self._loader.epochs(sys.maxsize):
            if epoch >= counter.limit:
                return
            # The recipe may change its limit. The last epoch can postpone no sample to the next.
            self._loader._dealer.last_epoch = counter.limit - 1
            counter.current = epoch
            yield next(counter)

    def _fit_train(self, train_set: Any, epoch: int, enable: bool) -> None:
        batches: Iterable[Any] = self._loader
        while True:
            # The loader goes on from a step's first batch, and not a checkpoint's.
            self.step, self._resumed_batches = self._resumed_batches, 0
            try:
                mean = functools.partial(self._mean_of_real_batches, self.update_average, set())
                with overriding(self, update_average=mean):
                    return super()._fit_train(batches, self._epochs.current, enable)  # type: ignore[no-any-return]
            except _InLaterEpoch:
                self._epochs.current = self._loader._epoch_of_step + 1
                batches = self._rest_of_epoch(copy.deepcopy(self._saved.state_dict()))

    def _mean_of_real_batches(self, usual: Any, spares: set[int], loss: Any, avg_loss: Any) -> Any:
        """`spares` are the spare batches' numbers. Their mean stands in until a real one comes."""
        if not torch.is_grad_enabled():  # A recipe may evaluate inside an epoch.
            return usual(loss, avg_loss)
        if not self._loader.samples:
            spares.add(self.step)
            return avg_loss if len(spares) < self.step else usual(loss, avg_loss)
        with overriding(self, step=max(1, self.step - len(spares))):
            return usual(loss, avg_loss)

    def _rest_of_epoch(self, saved: Mapping[str, Any]) -> Iterator[Any]:
        """As after a restart, `on_stage_start` has run, and recoverables are the job's again."""
        self._saved.load_state_dict(saved)
        yield from () if self._loader._epoch_has_ended else self._loader

    def _fit_valid(self, valid_set: Any, epoch: int, enable: bool) -> None:
        super()._fit_valid(valid_set, self._epochs.current, enable)

    def _checkpoint_period(self) -> int:
        """In steps, where SpeechBrain's is in batches."""
        return int(-(-max(0, self.ckpt_interval_steps) // self.grad_accumulation_factor))

    def _should_save_intra_epoch_ckpt(self, last_ckpt_time: float, steps_since_ckpt: int) -> bool:
        """SpeechBrain's has rank 0 decide after every batch. This decides between steps."""
        model, period = self._job.model, self._checkpoint_period()
        if self.checkpointer is None or model is None or self.step % self.grad_accumulation_factor:
            return False
        if period and model.step % period == 0:
            return True
        if self.ckpt_interval_minutes <= 0:
            return False
        is_time = time.time() - last_ckpt_time > 60 * self.ckpt_interval_minutes
        with self._job.over_present():
            return bool(self._job.collectives.broadcast_object(is_time, what="whether to save"))

    @watch.excusing()
    def _log(self, usual: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        result = None
        if self._job.writes():
            with _alone():
                result = usual(*args, **kwargs)
        with self._job.over_present():
            self._job.collectives.barrier()  # The recipe may go on to read the log.
        return result

    @watch.excusing()
    def _save(
        self,
        usual: Callable[..., Any],
        /,
        meta: Mapping[str, Any] | None = None,
        end_of_epoch: bool = True,
        name: str | None = None,
        verbosity: int = logging.INFO,
        **kwargs: Any,
    ) -> Any:
        """A folder gets a name that SpeechBrain lists only once it is whole, and confirmed."""
        checkpointer, is_chosen = self.checkpointer, _is_chosen()
        if is_chosen and not distributed.if_main_process():
            return usual(meta or {}, end_of_epoch, name, verbosity, **kwargs)
        find = checkpointer._new_checkpoint_dirpath
        if name is not None:
            find = functools.partial(checkpointer._custom_checkpoint_dirpath, name)
        path = find() if is_chosen else self._on_any("a checkpoint's name", find)

        def write(draft: str) -> dict[str, Any]:
            names = ("_new_checkpoint_dirpath", "_custom_checkpoint_dirpath")
            with _alone(), overriding(checkpointer, **dict.fromkeys(names, lambda *_: Path(draft))):
                written = usual(meta or {}, end_of_epoch, name, logging.NOTSET, **kwargs)
            # Under a name that is used again, SpeechBrain leaves the folder's other files.
            for old in path.iterdir() if path.is_dir() else ():
                if not os.path.lexists(new := Path(draft, old.name)):
                    shutil.copytree(old, new) if old.is_dir() else shutil.copy2(old, new)
            return {
                "meta": written.meta,
                "files": {k: v.name for k, v in written.paramfiles.items()},
            }

        if is_chosen:
            value = drafts.save_alone(write, str(path))
        else:
            saved = self._job.collectives.save(write, path)
            if not saved.writer:  # It has restarted, and the job is long past this save.
                return None
            self._job.declare_at_end()
            if not (saved.is_writer or distributed.if_main_process()):
                return None
            value = saved.value
        checkpoints.logger.log(verbosity, f"Saved a checkpoint in {path}")
        files = {key: path / file for key, file in value["files"].items()}
        return checkpoints.Checkpoint(path, value["meta"], files)

    @watch.excusing()
    def _delete(self, usual: Callable[..., Any], /, **choice: Any) -> None:
        """One worker lists what is to go, and nothing goes until all have agreed on those names."""

        def choose() -> list[str]:
            chosen: list[str] = []
            note = staticmethod(lambda each, **_: chosen.append(str(each.path)))
            with _alone(), overriding(checkpoints.Checkpointer, _delete_checkpoint=note):
                usual(**choice)
            return chosen

        if paths := self._on_any("checkpoints to delete", choose):
            for path in self._job.collectives.remove(paths):
                if distributed.if_main_process():
                    level = choice.get("verbosity", logging.INFO)
                    checkpoints.logger.log(level, f"Deleted checkpoint in {path}")

    def _on_any(self, what: str, work: Callable[..., T], *args: Any) -> T:
        """The first worker that is there does it, and all get its result or its error."""

        def outcome() -> bytes:
            try:
                return pickle.dumps((work(*args), None))
            except Exception as error:  # If this worker has been evicted, nobody hears of it.
                return pickle.dumps((None, error))

        with self._job.over_present():
            sent = self._job.collectives.broadcast_bytes(outcome, False, None, what)
        result, error = pickle.loads(sent)
        if error is not None:
            raise error
        return result  # type: ignore[no-any-return]


def _unless_chosen(ours: Any, usual: Any, /, *args: Any, **kwargs: Any) -> Any:
    """SpeechBrain has rank 0 write, and sends the others what it did, so needs it alive."""
    return usual(*args, **kwargs) if _is_chosen() else ours(usual, *args, **kwargs)


def _is_chosen() -> bool:
    """Whether the script has chosen the worker, as by `run_on_main`."""
    is_chosen = distributed.MAIN_PROC_ONLY or getattr(distributed, "NODE_ONCE_ONLY", 0)
    return bool(is_chosen or not distributed.is_distributed_initialized())


class _Loader(Loader):
    """SpeechBrain never applies an epoch's last batches if they are too few for a step."""

    _sharding, _tail = "padded", "dropped"

    def _leave_old_epoch(self, epoch: int) -> None:
        raise _InLaterEpoch


class _InLaterEpoch(Exception):
    """A copy of the model has taken this worker there, so it must not end the one it was in."""


class _Looped:
    """A `LoopedLoader` is its own iterator, and would end an epoch by its own count."""

    def __init__(self, looped: LoopedLoader) -> None:
        self._looped, self.dataset = looped, getattr(looped.loader, "dataset", None)

    def __len__(self) -> int:
        return len(self._looped)

    def __iter__(self) -> Iterator[Any]:
        self._looped.step = 0
        yield from self._looped


class _ByItsHooks:
    """A recoverable's state is the file that a checkpoint would have of it.

    It goes as text, so that a joiner never takes a part each of files that differ.
    """

    def __init__(self, checkpointer: Any, name: str) -> None:
        self._part = part = checkpointer.recoverables[name]
        usual = functools.partial(checkpoints.get_default_hook, part)
        self.save = checkpointer.custom_save_hooks.get(name) or usual(
            checkpoints.DEFAULT_SAVE_HOOKS
        )
        self._load = checkpointer.custom_load_hooks.get(name) or usual(
            checkpoints.DEFAULT_LOAD_HOOKS
        )

    @property
    def is_usual(self) -> bool:
        """Its class saves only a `state_dict()`, or what `_Recipe` carries."""
        save = checkpoints.get_default_hook(self._part, checkpoints.DEFAULT_SAVE_HOOKS)
        if save is None or save.__module__ in (checkpoints.__name__, NoamScheduler.__module__):
            return True
        return inspect.unwrap(save) in (sb.Brain._save, InputNormalization._save)

    def state_dict(self) -> str:
        with tempfile.TemporaryDirectory() as folder, _alone():
            self.save(self._part, path := Path(folder, "part.ckpt"))
            return base64.b64encode(path.read_bytes()).decode()

    def load_state_dict(self, state: str) -> None:
        # A Brain tells by its own count of batches which one ends a step.
        own = {"step": self._part.step} if isinstance(self._part, sb.Brain) else {}
        with tempfile.TemporaryDirectory() as folder, overriding(self._part, **own):
            (path := Path(folder, "part.ckpt")).write_bytes(base64.b64decode(state))
            self._load(self._part, path, False)


@checkpoints.register_checkpoint_hooks
class _SavedJob:
    def __init__(self, job: Job) -> None:
        self._job, self.was_loaded = job, False

    @checkpoints.mark_as_saver
    def save(self, path: Path) -> None:
        torch.save(self._job.state_dict(), path)

    @checkpoints.mark_as_loader
    def load(self, path: Path, end_of_epoch: bool) -> None:
        self._job.load_state_dict(torch.load(path, weights_only=True))
        self.was_loaded = True


class _Recipe:
    """Gives a joiner what SpeechBrain keeps outside any `state_dict`: counters, its own kinds of
    scheduler, and the statistics by which features are normalized."""

    def __init__(self, brain: Brain) -> None:
        self._brain = brain
        hparams = vars(brain.hparams) if getattr(brain, "hparams", None) else {}
        parts = [*brain.modules.modules(), *(hparams[name] for name in sorted(hparams))]
        self._normalizers = [each for each in parts if isinstance(each, InputNormalization)]
        self._hparams = hparams

    @property
    def _schedulers(self) -> dict[str, Any]:
        saved = getattr(self._brain.checkpointer, "recoverables", {})
        parts = {**self._hparams} | {f"recoverable {name}": each for name, each in saved.items()}
        return {name: each for name, each in parts.items() if _is_scheduler(each)}

    def fingerprint(self) -> bytes:
        """Workers' statistics may differ a little, and schedulers show in the rates."""
        return repr((self._brain.optimizer_step, self._brain._epochs.limit)).encode()

    def state_dict(self) -> dict[str, Any]:
        def plain(each: object) -> dict[str, Any]:
            kinds = (int, float, list, torch.Tensor, type(None))
            held = {key: value for key, value in vars(each).items() if isinstance(value, kinds)}
            if isinstance(each, ScheduledLoss):
                held.pop("schedule", None)  # It has the losses themselves.
            return held

        scheduled = {name: plain(each) for name, each in self._schedulers.items()}
        counters = [
            self._brain.optimizer_step,
            self._brain._epochs.current,
            self._brain._epochs.limit,
        ]
        # As copies, since a joiner's tensors are written in place. The counts may differ a little.
        statistics = [
            [torch.as_tensor(each.count).clone(), each.glob_mean.clone(), each.glob_std.clone()]
            for each in self._normalizers
        ]
        return {"counters": counters, "schedulers": scheduled, "statistics": statistics}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        brain = self._brain
        brain.optimizer_step, brain._epochs.current, brain._epochs.limit = state["counters"]
        for name, each in self._schedulers.items():
            vars(each).update(state["schedulers"].get(name, {}))
            if isinstance(each, ScheduledLoss):
                # Once its last stage has run out, it stays in that one and would find none.
                with overriding(each, n_steps=min(each.n_steps, each.next_switch - 1)):
                    each.find_next_switch()
        for each, (count, *moments) in zip(self._normalizers, state["statistics"], strict=True):
            each.count = count.item()
            each.glob_mean, each.glob_std = (moment.to(brain.device) for moment in moments)


def _combine_statistics(own: tuple[int, torch.Tensor, torch.Tensor]) -> tuple[Any, ...]:
    """In one sum. SpeechBrain's three need not be over the same workers."""
    count, (mean, variance) = own[0], (each.detach().cpu().double() for each in own[1:])
    sums = count * torch.stack([torch.ones_like(mean), mean, variance + mean.square()])
    counts, first, second = features.ddp_all_reduce(sums, torch.distributed.ReduceOp.SUM)
    mean = first / counts
    variance = (second / counts - mean.square()).clamp(min=0)
    return int(counts.max()), mean.to(own[1]), variance.to(own[2])


def _plain(loader: Any) -> Any:
    if type(loader) is SaveableDataLoader:
        attributes, loader = vars(loader), DataLoader.__new__(DataLoader)
        loader.__dict__ = attributes  # So what the script changes later is seen.
    return _Looped(loader) if isinstance(loader, LoopedLoader) else loader


def _is_scheduler(thing: object) -> bool:
    return any(kind.__module__ == NoamScheduler.__module__ for kind in type(thing).__mro__)


@contextmanager
def _alone() -> Iterator[None]:
    """SpeechBrain then takes this worker for the main one, and makes no call to the others."""
    with overriding(distributed, is_distributed_initialized=lambda: False):
        yield
