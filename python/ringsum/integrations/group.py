"""Starts the process group that a framework finds, under any launcher that ringsum knows."""

import os
from collections.abc import Mapping
from typing import Any

import torch
import torch.distributed as dist

from ringsum.core import launchers
from ringsum.core.errors import SettingError
from ringsum.torch import backend
from ringsum.torch.errors import Unsupported
from ringsum.torch.group import Group

_HAS_GROUP = "_RINGSUM_HAS_GROUP"
"""A worker's children inherit it, such as loaders that are spawned and import the script again."""
_OF_THE_GROUP = ("coordinator", "job", "name", "rank", "workers", "secret", "patience")


def export_place() -> None:
    """Sets torchrun's variables, since frameworks read those and no others."""
    if os.environ.get("RINGSUM_REPLICA"):
        raise SettingError(
            "RINGSUM_REPLICA gives each replica ranks of its own, and a framework needs the whole "
            "job's. Give `ringsum run` --group job, or use torchrun across the machines, and give "
            "the integration replica=, the number of processes on each"
        )
    _, rank, workers = launchers.place()
    if dist.is_initialized():
        rank, workers = dist.get_rank(), dist.get_world_size()
    if rank is None or workers is None:
        raise SettingError(
            "this worker does not know its place in the job. Start it with `ringsum run` or "
            "torchrun, or set RINGSUM_RANK and RINGSUM_WORKERS"
        )
    env = os.environ
    env.update(RANK=str(rank), WORLD_SIZE=str(workers))
    local_rank = env.get("OMPI_COMM_WORLD_LOCAL_RANK") or env.get("SLURM_LOCALID") or "0"
    env.setdefault("LOCAL_RANK", local_rank)


def start() -> None:
    """Makes the default group on ringsum's backend. One that the script has made is kept."""
    export_place()
    # A new variable may move them all, under a ring's thread that is resolving a name.
    os.environ[_HAS_GROUP] = "1"
    backend.init()


def start_for_accelerate() -> None:
    """Accelerate asks for an address even if it has a group, and on CPUs would train alone."""
    export_place()
    os.environ.setdefault("MASTER_ADDR", backend.NO_ADDRESS)
    if not torch.cuda.is_available():
        os.environ.setdefault("ACCELERATE_USE_CPU", "true")
        # Older releases would say "cpu:0", to which Trainer cannot load a checkpoint.
        os.environ.setdefault("ACCELERATE_TORCH_DEVICE", "cpu")
    start()


def wait_at_least(seconds: float) -> None:
    """The framework would give the script's timeout to a group that it made itself."""
    if isinstance(world := dist.group.WORLD, Group):
        world.collectives.timeout = max(world.collectives.timeout, seconds)


def is_due_at_import() -> bool:
    """Trainer and SpeechBrain need the group before the script comes to any class of ours."""
    is_worker = "RINGSUM_COORDINATOR" in os.environ and launchers.place().rank is not None
    return is_worker and (dist.is_initialized() or _HAS_GROUP not in os.environ)


def check_settings(settings: Mapping[str, Any]) -> None:
    for name in _OF_THE_GROUP:
        if name in settings:
            raise Unsupported(
                f"the process group starts before the model, and needs {name} too. Give it in the "
                f"environment, as RINGSUM_{name.upper()}"
            )
