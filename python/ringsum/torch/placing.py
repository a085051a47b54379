"""How the wrapper, the hook and `Job` join a job: at the place that a process group gives."""

import os
from collections.abc import Mapping
from typing import Any

import torch
import torch.distributed as dist

from ringsum.core import launchers
from ringsum.torch import backend


def placed(given: Mapping[str, Any], group: Any, device: torch.device) -> dict[str, Any]:
    """Adds the rank and size of a process group, which win over the environment's.

    Unless the job has been named, rank 0 names it, since launchers may give each worker another id.
    The group also says which job this is, since no lone restart gets into it.
    """
    if not dist.is_initialized():
        return dict(given)
    place = {"rank": dist.get_rank(group), "workers": dist.get_world_size(group)}
    if given.get("workers") in (None, place["workers"]):
        place["rejoin"] = True
    if given.get("job") or os.environ.get("RINGSUM_JOB"):
        return {**place, **given}
    if of_the_backend := backend.place():
        return {**of_the_backend, **place, **given}
    names = [launchers.name_for_a_group(place["workers"])]
    first = 0 if group is None else dist.get_global_rank(group, 0)
    on = device if dist.get_backend(group) == "nccl" else None
    dist.broadcast_object_list(names, first, group, on)
    return {**place, **given, "job": names[0]}
