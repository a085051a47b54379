"""The check of `Job` on replicas with tensor parallelism, resumed under other layouts."""

import random

import job
import job_replicas
import torch.distributed.tensor.parallel  # noqa: F401  Imported once, for all forked workers.
from job import run  # noqa: F401


def draw(seed):
    """Four processes are two teams, under `fully_shard` too."""
    case, pick = job_replicas.draw(seed), random.Random(f"meshes {seed}").choice
    case["settings"].pop("loss_scale", None)
    job.compress_more_often(case, pick)
    return case | dict(
        sizes=[2, 3],
        processes=pick([[2], [2], [2, 4]]),
        sharded=pick([["tp"], ["tp", "tp", True, False]]),
        forks=True,
    )
