"""What the strategies for Lightning's Trainer and for Fabric both change in their DDPStrategy."""

import inspect
import os
import sys
from collections.abc import Callable
from importlib import util
from pathlib import Path
from typing import TYPE_CHECKING, Any

import torch
from torch.nn.parallel import DistributedDataParallel

from ringsum.core import files
from ringsum.integrations import group, saves
from ringsum.integrations.hooks import Hooks
from ringsum.torch import backend

# Lightning is published under two names, whose classes do not mix. We take the script's.
_IS_SPLIT = "lightning" not in sys.modules and (
    "lightning_fabric" in sys.modules or util.find_spec("lightning") is None
)
if TYPE_CHECKING or not _IS_SPLIT:
    import lightning.fabric as fabric
    import lightning.pytorch as pl
else:
    import lightning_fabric as fabric
    import pytorch_lightning as pl

__all__ = ["Strategy", "fabric", "pl"]

_OF_DDP = {*inspect.signature(DistributedDataParallel).parameters, "checkpoint_io"}


class Environment(fabric.plugins.environments.TorchElasticEnvironment):
    """Workers are started from outside, and need not be `devices` times `num_nodes`."""

    def node_rank(self) -> int:
        if told := os.environ.get("GROUP_RANK") or os.environ.get("SLURM_NODEID"):
            return int(told)
        first = int(self.global_rank() - self.local_rank())
        return first // int(os.environ.get("LOCAL_WORLD_SIZE", "1"))

    def validate_settings(self, num_devices: int, num_nodes: int) -> None:
        pass


class Strategy:
    """Keywords that DistributedDataParallel has go to that, and the rest to ringsum."""

    parallel_devices: list[torch.device]
    local_rank: int
    global_rank: int
    world_size: int

    def __init__(self, **settings: Any) -> None:
        # Speech models often drop layers, and `strategy="ddp"` has no place to say so.
        usual = {"find_unused_parameters": not settings.get("static_graph")}
        usual |= {name: settings.pop(name) for name in _OF_DDP & settings.keys()}
        self.ringsum = Hooks(settings)
        group.export_place()
        ours = {"cluster_environment": Environment(), "process_group_backend": backend.NAME}
        super().__init__(**usual, **ours)

    @property
    def root_device(self) -> torch.device:
        return self.parallel_devices[self.local_rank % len(self.parallel_devices)]

    @property
    def distributed_sampler_kwargs(self) -> dict[str, Any]:
        return {"num_replicas": self.world_size, "rank": self.global_rank}

    def setup_environment(self) -> None:
        group.start()
        super().setup_environment()  # type: ignore[misc]

    def save_whole(self, write: Callable[[Any], None], path: Any) -> None:
        """All call it. Lightning alone writes in /tmp, and may then copy over the old file."""
        name = os.fspath(path).removeprefix("file://")
        with saves.failing_together():
            if self.global_rank == 0 and "://" not in name:
                self._save_locally(write, name)
            else:
                write(path)  # An object store takes a file whole, and other ranks write nothing.

    def _save_locally(self, write: Callable[[Any], None], path: str) -> None:
        """As Lightning does, it replaces a link, such as its own `last.ckpt`."""
        if not os.path.islink(path):
            saves.save_alone(self.ringsum, write, path)
            return
        beside = os.path.join(os.path.dirname(path), ".ringsum-for-a-link")
        saves.writer(self.ringsum).remove([beside])
        saves.save_alone(self.ringsum, write, beside)
        if os.path.isdir(beside):  # No rename puts a folder in a link's place.
            os.unlink(path)
        files.put_in_place(Path(beside), Path(path))
