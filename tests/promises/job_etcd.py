"""The check of `Job` on three members of etcd, which are killed, replaced, emptied and cut off."""

import random

import job
from job import run  # noqa: F401
from job.site_faults import OF_ETCD


def draw(seed):
    case, pick = job.draw(seed), random.Random(f"etcd {seed}").choice
    job.compress_more_often(case, pick)
    faults = [each for each in case["faults"] if each != "restart_coordinator"]
    return case | dict(store="etcd", faults=[*faults, *OF_ETCD], forks=True)
