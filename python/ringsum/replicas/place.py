"""Which processes make up this replica, and where that is in the job.

Usually the default group is the job, as under DDP, and the script names its replica's subgroup. In
a *separate* launch, which sets RINGSUM_REPLICA, each replica has a default group of its own.
"""

import os
from collections.abc import Mapping
from datetime import timedelta
from itertools import chain
from typing import Any

import torch
import torch.distributed as dist

from ringsum.core import launchers
from ringsum.core.errors import SettingError
from ringsum.torch import backend, private
from ringsum.torch.errors import Unsupported
from ringsum.torch.placing import placed

_NAME_THE_REPLICA = (
    "Launch all the processes as one group, as for DDP, and give DataParallel replica=, the "
    "number of this machine's"
)
_assumes_one_size = False
"""The script has called `rank` or `world_size` in a separate launch."""


class Place:
    """Every process of the default group makes one, at the same point."""

    def __init__(self, replica: Any, device: torch.device, own_ranks: bool) -> None:
        if not dist.is_initialized() or dist.get_backend(replica) == backend.NAME:
            raise Unsupported("a replica needs a process group on nccl or gloo, so make that first")
        self.group: Any = replica or dist.group.WORLD
        self.size, self.device = dist.get_world_size(replica), device
        self.is_separate = _is_separate()
        own = tuple(dist.get_process_group_ranks(self.group))
        if self.is_separate:
            replicas, (self.index, self.count) = [own], _separate_place()
            if self.count > 1 and not own_ranks:
                raise Unsupported(
                    "in this launch RANK and torch.distributed cover only one replica, so "
                    "samplers, sums and saves that rely on them would be wrong. "
                    f"{_NAME_THE_REPLICA}. If the script uses ringsum.replicas.rank(), "
                    "model.collectives and model.save for all that means the job, just give "
                    "DataParallel own_ranks=True"
                )
        elif replica is None:
            raise Unsupported(f"nothing says which processes are a replica. {_NAME_THE_REPLICA}")
        else:
            replicas = sorted({*self.gather(own, dist.group.WORLD)})
            self.index, self.count = replicas.index(own), len(replicas)
        if [*chain(*replicas)] != [*range(dist.get_world_size())]:
            raise Unsupported(
                "replicas must divide the default group into runs of consecutive ranks, and these "
                f"begin with {replicas[:4]}"
            )

    def gather(self, own: object, group: Any) -> list[Any]:
        """Through the model's device, which need not be the current one."""
        said: list[Any] = [None] * dist.get_world_size(group)
        with torch.cuda.device(self.device if self.device.type == "cuda" else -1):
            dist.all_gather_object(said, own, group)
        return said

    def settings(self, given: Mapping[str, Any]) -> dict[str, Any]:
        """For `join`."""
        settings = {"rank": self.index, "workers": self.count, **given}
        if self.is_separate:  # Any other way in is refused there, for want of a name.
            return {"name": launchers.place().name, **settings}
        return placed(settings, None, self.device)


def group_of(replica: Any, device: torch.device) -> Any:
    """A group as it is. For a number, every process makes the group of so many that it is in."""
    if replica is None or isinstance(replica, dist.ProcessGroup) or not dist.is_initialized():
        return replica
    if type(replica) is not int or replica < 1 or dist.get_world_size() % replica:
        raise Unsupported(
            f"replica= must be a process group, or a number that divides the job's "
            f"{dist.get_world_size()} processes, and is {replica!r}"
        )
    world: Any = dist.group.WORLD
    if dist.get_backend() == backend.NAME:
        kind = "nccl" if device.type == "cuda" else "gloo"
        timeout = timedelta(seconds=world.collectives.timeout)
    else:
        kind, timeout = dist.get_backend(), private.timeout_of(world)
    first = dist.get_rank() // replica * replica
    # While it has a device, NCCL would split the job's communicator, which takes all its processes.
    bound, world.bound_device_id = world.bound_device_id, None
    try:
        ranks = [*range(first, first + replica)]
        group: Any = dist.new_group(ranks, timeout, kind, use_local_synchronization=True)
    finally:
        world.bound_device_id = bound
    group.bound_device_id = bound
    return group


def rank() -> int:
    """This process's in the job. In a separate launch the replicas must be of one size."""
    return _groups()[0] * dist.get_world_size() + dist.get_rank()


def world_size() -> int:
    """The job's processes. In a separate launch the replicas must be of one size."""
    return _groups()[1] * dist.get_world_size()


def check_sizes(processes: float, members: int) -> None:
    if _assumes_one_size and processes != members * dist.get_world_size():
        raise Unsupported(
            "the replicas have different numbers of processes, so ringsum.replicas.rank() and "
            f"world_size() would give some the same data. {_NAME_THE_REPLICA}"
        )


def _groups() -> tuple[int, int]:
    """The number of this default group in the job, and how many there are."""
    global _assumes_one_size
    _assumes_one_size = _is_separate()
    return _separate_place() if _assumes_one_size else (0, 1)


def _is_separate() -> bool:
    return bool(os.environ.get("RINGSUM_REPLICA"))


def _separate_place() -> tuple[int, int]:
    _, index, count = launchers.place()
    if index is None or count is None:
        raise SettingError("set RINGSUM_WORKERS to the number of replicas")
    return index, count
