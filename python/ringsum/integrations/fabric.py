"""Lightning Fabric: `Fabric(strategy=RingsumStrategy())`, and a `ringsum.torch.Loader`."""

import os
import secrets
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import cached_property, partial, wraps
from itertools import islice
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch import nn
from torch.optim import Optimizer
from torch.utils.data import BatchSampler, DistributedSampler

from ringsum.core.collectives import Collectives
from ringsum.core.saving import Saved
from ringsum.integrations.job import OPERATIONS, Job, overriding
from ringsum.integrations.keyed import by_key
from ringsum.integrations.lightning_names import fabric
from ringsum.integrations.shares import Recut, recut_in_each_pass
from ringsum.torch import DataParallel, Unsupported, backend
from ringsum.torch.private import rank_and_size

STATE_KEY = "ringsum"
KNOWN_ORDERS = (
    DistributedSampler.__iter__,
    fabric.utilities.distributed.DistributedSamplerWrapper.__iter__,
)
"""These look at the sampler's rank and size in each pass."""
_PREPARATION_SECONDS = 7 * 24 * 3600.0


class Environment(fabric.plugins.environments.TorchElasticEnvironment):
    """Workers are started from outside, and need not be `devices` times `num_nodes`."""

    def global_rank(self) -> int:
        return rank_and_size()[0]

    def world_size(self) -> int:
        return rank_and_size()[1]

    def local_rank(self) -> int:
        return int(os.environ.get("LOCAL_RANK") or os.environ.get("SLURM_LOCALID") or 0)

    def validate_settings(self, num_devices: int, num_nodes: int) -> None:
        pass


class Following:
    """What the strategies for Fabric and for the Trainer both change in their DDPStrategy."""

    parallel_devices: Any
    local_rank: Any
    global_rank: Any
    world_size: Any
    checkpoint_io: Any

    def __init__(self, **settings: Any) -> None:
        usual = {"cluster_environment": Environment(), "process_group_backend": backend.NAME}
        super().__init__(**usual)
        self._settings = settings

    @property
    def root_device(self) -> torch.device:
        return self.parallel_devices[self.local_rank % len(self.parallel_devices)]  # type: ignore[no-any-return]

    @property
    def distributed_sampler_kwargs(self) -> dict[str, Any]:
        """For evaluation. A newcomer beyond the first workers repeats another's part."""
        return {"num_replicas": self.world_size, "rank": self.global_rank % self.world_size}

    def setup_environment(self) -> None:
        wait = partial(self._job.collectives.barrier, _PREPARATION_SECONDS)

        def enter(barrier: Any) -> Any:
            """Lightning's own makes a Gloo group, for `prepare_data` and `rank_zero_first`."""
            barrier.barrier = wait
            return barrier

        fabric.utilities.distributed._InfiniteBarrier.__enter__ = enter
        super().setup_environment()  # type: ignore[misc]

    def barrier(self, *args: Any, **kwargs: Any) -> None:
        if not (dist.is_initialized() and self._job.ends_an_old_epoch):
            super().barrier(*args, **kwargs)  # type: ignore[misc]

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        """Lightning's own compares a sum with `world_size`, so says no while a worker is away."""
        vote = torch.tensor(int(decision))
        dist.all_reduce(vote, dist.ReduceOp.MIN if all else dist.ReduceOp.MAX)
        return bool(vote)

    def all_gather(self, tensor: torch.Tensor, group: Any = None, sync_grads: bool = False) -> Any:
        """It has a row for each worker that is there."""
        if sync_grads:
            raise Unsupported("gradients through all_gather need every rank alive; gather without")
        return torch.stack(self._job.gather_tensors(tensor, "all_gather's tensors"))

    def remove_checkpoint(self, filepath: Any) -> None:
        if (path := _local(filepath)) is not None:
            self._job.collectives.remove([path])
        elif self._job.writes():
            self.checkpoint_io.remove_checkpoint(filepath)

    def _save(
        self, write: Callable[[str], None], filepath: Any, is_stale: Callable[[], bool]
    ) -> bool:
        """One worker calls `write`. Unless this returns False, all have confirmed its file."""
        if (target := self._job.agree_on_path(filepath)) is None:
            return False

        def fill(draft: str) -> None:
            with overriding(type(self), is_global_zero=True):
                write(draft)
            _wait_until_written(self.checkpoint_io)

        def fill_alone(draft: str) -> None:
            fill(draft)
            if others := sorted({*os.listdir(Path(draft).parent)} - {Path(draft).name}):
                raise Unsupported(
                    f"{type(self.checkpoint_io).__name__} writes {others[0]} beside the path that "
                    "it is given, where that would be lost. Have it write one file or one folder"
                )

        is_doubtful = is_stale() or target != str(filepath)
        if (path := _local(target)) is None:
            saved = _upload(self._job.collectives, fill, target, is_doubtful)
        else:
            saved = self._job.collectives.save(fill_alone, path, is_doubtful=is_doubtful)
        self._job.note_writer(saved.writer)
        return bool(saved.writer)

    @cached_property
    def _job(self) -> Job:
        return Job(self._settings)

    def _reduce(self, tensor: Any, operation: Any, is_training: bool) -> Any:
        """Lightning's own has a barrier before it, and works in place."""
        if not isinstance(tensor, torch.Tensor):
            return tensor
        name = str(getattr(operation, "name", operation or "sum")).lower().replace("avg", "mean")
        if name not in OPERATIONS:
            raise Unsupported(f"ringsum's strategies reduce by mean, sum, min or max, not {name}")
        tensor.detach().copy_(self._job.reduce(tensor, name, is_training))
        return tensor


class RingsumStrategy(Following, fabric.strategies.DDPStrategy):
    """Takes the place of `strategy="ddp"`. Keywords go to `ringsum.torch.DataParallel`."""

    def __init__(self, **settings: Any) -> None:
        super().__init__(**settings)
        self._backward_sync_control = _NoSync()

    def setup_module_and_optimizers(
        self, module: nn.Module, optimizers: list[Optimizer], *scheduler: Any
    ) -> Any:
        scaler = getattr(self.precision, "scaler", None)
        return self._job.wrap(module, optimizers, scaler=scaler), optimizers, *scheduler

    def setup_module(self, module: nn.Module) -> Any:
        if any(parameter.requires_grad for parameter in module.parameters()):
            raise Unsupported("set up a model that is trained with fabric.setup(model, optimizer)")
        return module

    def process_dataloader(self, dataloader: Any) -> Any:
        batches = dataloader.batch_sampler
        sampler: Any = dataloader.sampler if batches is None else None
        sampler = batches.sampler if type(batches) is BatchSampler else sampler
        is_known = getattr(type(sampler), "__iter__", None) in KNOWN_ORDERS
        if is_known and sampler.num_replicas == self.world_size:
            dataloader._recut = _InOneOrder(self._job, sampler)  # Fabric's wrapper copies it.
        return dataloader

    def get_module_state_dict(self, module: nn.Module) -> Any:
        return super().get_module_state_dict(_bare(module))

    def load_module_state_dict(self, module: nn.Module, *args: Any, **kwargs: Any) -> None:
        super().load_module_state_dict(_bare(module), *args, **kwargs)

    def all_reduce(self, tensor: Any, group: Any = None, reduce_op: Any = "mean") -> Any:
        return self._reduce(tensor, reduce_op, self._job.is_training())

    def save_checkpoint(self, path: Any, state: dict[str, Any], *args: Any, **kwargs: Any) -> None:
        def write(draft: str) -> None:
            ours = {STATE_KEY: self._job.state_dict()} if _is_resumable(state) else {}
            usual(draft, state | ours, *args, **kwargs)

        usual = super().save_checkpoint
        # The script's own counters are in `state`, and no copy of the model brings those.
        ring = self._job.collectives._set_up.ring
        self._save(write, path, lambda: bool(ring and ring._core.collective_place()[1]))

    def load_checkpoint(self, path: Any, state: Any = None, *args: Any, **kwargs: Any) -> Any:
        remainder = super().load_checkpoint(path, state, *args, **kwargs)
        ours = remainder.pop(STATE_KEY, {})
        if _is_resumable(state):
            self._job.load_state_dict(ours)
        return remainder


class _InOneOrder(Recut):
    """Each worker cuts its part from an order that it draws itself. A restart sets back Fabric's
    count of passes and PyTorch's generator, so an evaluation's order goes by the job's step.

    No call can agree on it, since a script may read the loader on one worker alone.
    """

    _ordered_at = 0

    def read(self, usual: Callable[[Any], Any], loader: Any) -> Iterator[Any]:
        if not (self._was_evaluation and self._read_at):
            yield from usual(loader)
            return
        if self._ordered_at != self._read_at:
            self._ordered_at = loader._num_iter_calls = self._read_at
        batches, order = usual(loader), wrapped_order(self._sampler)
        with overriding(order, reset=partial(self._draw, order.reset)) if order else nullcontext():
            first = [*islice(batches, 1)]
        yield from first
        yield from batches

    def _draw(self, usual: Callable[[], None]) -> None:
        """The first draw leaves the generator where DDP would."""
        before = torch.get_rng_state()
        usual()
        if not before.equal(torch.get_rng_state()):
            with torch.random.fork_rng(devices=[]):
                torch.default_generator.manual_seed(self._sampler.seed + self._sampler.epoch)
                usual()


def wrapped_order(sampler: Any) -> Any:
    """What lists a sampler of the script's own at each `reset()`, for Lightning to cut. Or None."""
    is_wrapped = isinstance(sampler.dataset, fabric.utilities.distributed._DatasetSamplerWrapper)
    return sampler.dataset if is_wrapped else None


class _NoSync(fabric.strategies.strategy._BackwardSyncControl):
    def no_backward_sync(self, module: nn.Module, enabled: bool) -> AbstractContextManager[Any]:
        return module.no_sync() if enabled and isinstance(module, DataParallel) else nullcontext()


def _reach_our_wrapper(usual: Callable[[Any, str], Any]) -> Callable[[Any, str], Any]:
    """Fabric's wrapper looks past ours, and so would have no `step`, `save` or `is_leader`."""

    def attribute(module: Any, name: str) -> Any:
        try:
            return usual(module, name)
        except AttributeError:
            ours = vars(module).get("_modules", {}).get("_forward_module")
            if name.startswith("_") or not isinstance(ours, DataParallel):
                raise
            return getattr(ours, name)

    return attribute


def _set_on_our_wrapper(usual: Callable[[Any, str, Any], None]) -> Callable[[Any, str, Any], None]:
    """Fabric's would put `step` on the bare module, and read that one ever after."""

    def assign(module: Any, name: str, value: Any) -> None:
        ours = vars(module).get("_modules", {}).get("_forward_module")
        is_ours = isinstance(ours, DataParallel) and not name.startswith("_") and name in dir(ours)
        if is_ours and name not in dir(module) and not hasattr(module._original_module, name):
            return setattr(ours, name, value)
        usual(module, name, value)

    return assign


def _pair_by_key(usual: Callable[..., Any]) -> Callable[..., Any]:
    """A strategy is given one tensor at a time."""

    @wraps(usual)
    def reduce_by_key(launcher: Any, data: Any, *args: Any, **kwargs: Any) -> Any:
        if not isinstance(launcher.strategy, RingsumStrategy):
            return usual(launcher, data, *args, **kwargs)
        launcher._validate_launched()
        calls = launcher.strategy._job.collectives
        return by_key(calls, lambda values: usual(launcher, values, *args, **kwargs), data)

    return reduce_by_key  # By its name, `sites` knows it for a collective of the script's.


_Fabric: Any = fabric.Fabric
_Fabric.all_reduce, _Fabric.all_gather = map(_pair_by_key, (_Fabric.all_reduce, _Fabric.all_gather))
_Wrapper: Any = fabric.wrappers._FabricModule
_Wrapper.__getattr__ = _reach_our_wrapper(_Wrapper.__getattr__)
_Wrapper.__setattr__ = _set_on_our_wrapper(_Wrapper.__setattr__)
recut_in_each_pass(fabric.wrappers._FabricDataLoader)


def _local(path: Any) -> str | None:
    """None for an address such as s3://bucket/last.ckpt."""
    name = os.fspath(path).removeprefix("file://")
    return None if "://" in name else os.path.expanduser(name)


def _upload(calls: Collectives, write: Callable[[str], None], url: str, is_doubtful: bool) -> Saved:
    """To a store of fsspec's. One agreed step makes a draft there, and another moves it, so a
    stale writer finds nothing to move. Each step is the save of an empty receipt."""
    store = fabric.utilities.cloud_io.get_filesystem(url)
    receipt = os.path.join(tempfile.gettempdir(), f"ringsum-upload-{secrets.token_hex(8)}")
    receipt = calls.broadcast_object(receipt, what="an upload's receipt")
    own = f"{url.rpartition('/')[0]}/.ringsum-{secrets.token_hex(8)}.draft"
    has_begun = False

    def upload(proof: str) -> dict[str, str]:
        nonlocal has_begun
        has_begun = True
        write(own)
        if not store.isfile(own):
            raise FileNotFoundError(f"no file was written at {own}")
        Path(proof).touch()
        return {"draft": own}

    def move(proof: str) -> None:
        store.invalidate_cache()
        if store.exists(draft := saved.value["draft"]):  # Or a writer that was lost has moved it.
            store.mv(draft, url)
        store.info(url)  # It raises if there is none.
        Path(proof).touch()

    saved = calls.save(upload, receipt, is_doubtful=is_doubtful)
    if has_begun and not saved.is_writer:
        with suppress(OSError):
            store.rm(own)
    if saved.writer:
        saved = calls.save(move, receipt)
        calls.remove([receipt])
    return saved


def _wait_until_written(plugin: Any) -> None:
    """`AsyncCheckpointIO` has one thread, and keeps its error for a later call."""
    while plugin is not None:
        if isinstance(executor := vars(plugin).get("_executor"), Executor):
            executor.submit(int).result()
            if (error := vars(plugin).get("_error")) is not None:
                plugin._error = None
                raise error
        plugin = vars(plugin).get("checkpoint_io")


def _is_resumable(state: Any) -> bool:
    """Weights alone, such as the best ones for a test, are no place to go on from."""
    return isinstance(state, dict) and any(isinstance(each, Optimizer) for each in state.values())


def _bare(module: nn.Module) -> nn.Module:
    return module.module if isinstance(module, DataParallel) else module
