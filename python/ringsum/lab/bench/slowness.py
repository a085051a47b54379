"""How slow this machine's cores are at a sum, for `ringsum plan --measure`."""

import math
import os

from ringsum.lab import StoreKind
from ringsum.lab.bench.job import BenchJob
from ringsum.lab.bench.local import run_locally
from ringsum.lab.bench.result import summarize
from ringsum.tools.forecast import FleetSpec, forecast

# Far more than a core's share of the caches. A worker then needs 0.6 GB.
_VALUES = 32_000_000


def measure_slowness() -> float:
    """Runs a worker on every core: they share caches, memory and often a core's other thread."""
    workers = max(2, len(os.sched_getaffinity(0)))
    job = BenchJob(workers, _VALUES, threads=1, warmup=2, steps=5)
    record = run_locally(job, topology=None, store=StoreKind.COORDINATOR, slow_link=None)
    expected = forecast(FleetSpec(workers, _VALUES, rate=math.inf, rack_size=workers))
    return summarize(job, record, link_rate=None).cpu_seconds / expected.core_seconds
