"""The check of `Job`, where each worker is a replica, whole or under `fully_shard`."""

import random

import job
import torch.distributed.fsdp  # noqa: F401  Imported once, so that forked workers start at once.
from job import run  # noqa: F401
from job.faults import OF_A_PROCESS


def draw(seed):
    """Each launch picks anew from `processes` and `sharded`."""
    pick, case = random.Random(f"replicas {seed}").choice, job.draw(seed)
    sharded = pick([[False], [True], [True, False]])
    if True in sharded:
        case["settings"].pop("loss_scale", None)
    return case | dict(
        sizes=pick([[2, 3], [3], [3, 4]]),
        processes=pick([[2], [2], [1, 2, 3]]),
        sharded=sharded,
        faults=[*case["faults"], *OF_A_PROCESS],
    )
