"""The check of `Job` where disks fill: those of checkpoints or S3, residuals, logs and store."""

import random

import job
from job import run  # noqa: F401
from job.site_faults import OF_DISKS


def draw(seed):
    case, pick = job.draw(seed), random.Random(f"full {seed}").choice
    job.compress_more_often(case, pick)
    faults = [each for each in case["faults"] if each != "unmount"]
    return case | dict(
        small_disks=True,
        storage=pick(["disk", "disk", "s3"]),
        width=pick([8, 200]),
        faults=[*faults, *OF_DISKS],
        forks=True,
    )
