"""The check of `Job` where machines stay sick, with many micro-batches, spikes and some devices."""

import random

import job
import job_replicas
from job import run  # noqa: F401
from job.faults import LASTING


def draw(seed):
    """Each life of a worker picks anew from `on_device` whether it has a simulated device."""
    pick = random.Random(f"sick {seed}").choice
    case = pick([job, job, job, job_replicas]).draw(seed)
    case["settings"]["straggler_wait"] = pick(["auto"] * 4 + [0.2, "inf"])
    if pick([True, False]) and case["settings"].pop("bits", None):
        case["settings"]["compression"] = 16
    return case | dict(
        sizes=case["sizes"] if case["processes"] else pick([[3, 4], [4, 5, 6], [6, 8]]),
        micro_batches=pick([[4], [3, 6], [1, 2, 4]]),
        two_rounds=pick([True, True, False]),
        gan=pick([True] + [False] * 5),
        width=pick([8, 200, 200]),
        spikes=pick([0, 1e5]),
        on_device=pick([[False], [False, True, True, True]]),
        faults=[*case["faults"], *LASTING],
    )
