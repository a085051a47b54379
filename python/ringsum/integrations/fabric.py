"""Lightning Fabric: `Fabric(strategy=RingsumStrategy())`, and a `ringsum.torch.Loader`."""

import os
import shutil
from contextlib import AbstractContextManager, nullcontext
from functools import cached_property
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from lightning.fabric.plugins.environments import TorchElasticEnvironment
from lightning.fabric.strategies import DDPStrategy
from lightning.fabric.strategies.strategy import _BackwardSyncControl
from torch import nn
from torch.optim import Optimizer

from ringsum.integrations.job import Job, check_version, overriding
from ringsum.torch import DataParallel, Unsupported, backend
from ringsum.torch.private import rank_and_size

check_version("lightning")


class Environment(TorchElasticEnvironment):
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
        _ = self._job
        super().setup_environment()  # type: ignore[misc]

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        """Lightning's own compares a sum with `world_size`, so says no while a worker is away."""
        vote = torch.tensor(int(decision))
        dist.all_reduce(vote, dist.ReduceOp.MIN if all else dist.ReduceOp.MAX)
        return bool(vote)

    def remove_checkpoint(self, filepath: Any) -> None:
        if self._job.elect_writer():
            self.checkpoint_io.remove_checkpoint(filepath)  # type: ignore[attr-defined]
            shutil.rmtree(residual_folder(filepath), ignore_errors=True)

    @cached_property
    def _job(self) -> Job:
        return Job(self._settings)

    def _one_writes(self) -> AbstractContextManager[None]:
        return overriding(type(self), is_global_zero=self._job.elect_writer())


class RingsumStrategy(Following, DDPStrategy):
    """Takes the place of `strategy="ddp"`. Keywords go to `ringsum.torch.DataParallel`."""

    def __init__(self, **settings: Any) -> None:
        super().__init__(**settings)
        self._backward_sync_control = _NoSync()

    def setup_module_and_optimizers(
        self, module: nn.Module, optimizers: list[Optimizer], scheduler: Any = None
    ) -> Any:
        scaler = getattr(self.precision, "scaler", None)
        return self._job.wrap(module, optimizers, scaler=scaler), optimizers, scheduler

    def setup_module(self, module: nn.Module) -> Any:
        if any(parameter.requires_grad for parameter in module.parameters()):
            raise Unsupported("set up a model that is trained with fabric.setup(model, optimizer)")
        return module

    def get_module_state_dict(self, module: nn.Module) -> Any:
        return super().get_module_state_dict(_bare(module))

    def load_module_state_dict(self, module: nn.Module, *args: Any, **kwargs: Any) -> None:
        super().load_module_state_dict(_bare(module), *args, **kwargs)

    def save_checkpoint(self, path: Any, *args: Any, **kwargs: Any) -> None:
        self._job.save_residual(residual_folder(path))
        with self._one_writes():
            super().save_checkpoint(path, *args, **kwargs)

    def load_checkpoint(self, path: Any, state: Any = None, *args: Any, **kwargs: Any) -> Any:
        remainder = super().load_checkpoint(path, state, *args, **kwargs)
        if state and self._job.model is not None and self._job.model.last_step is None:
            self._job.load_residual(residual_folder(path))
        return remainder


class _NoSync(_BackwardSyncControl):
    def no_backward_sync(self, module: nn.Module, enabled: bool) -> AbstractContextManager[Any]:
        return module.no_sync() if enabled and isinstance(module, DataParallel) else nullcontext()


def residual_folder(checkpoint: Any) -> Path:
    """Beside the checkpoint, which stays an ordinary one. Its name must not look like another's."""
    if "://" in str(checkpoint):
        raise Unsupported(f"ringsum keeps residuals beside {checkpoint}, so give a mounted folder")
    path = Path(checkpoint)
    return path.parent / "ringsum" / path.stem


def _bare(module: nn.Module) -> nn.Module:
    return module.module if isinstance(module, DataParallel) else module
