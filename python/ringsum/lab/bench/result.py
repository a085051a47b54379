"""A benchmark's figures, worked out from its record."""

import math
import statistics
from dataclasses import dataclass

from ringsum.lab.bench.conductor import Record
from ringsum.lab.bench.job import Backend, BenchJob, Dtype

# See Books for what a leak is. The others sum nothing, so there is nothing to check.
_ALLOWED_LEAK = {
    Backend.RINGSUM: 1e-5,
    Backend.TORCH: 1e-5,
    Backend.JOB: 1e-5,
    Backend.GLOO: 1e-5,
    Backend.GLOO_FP16: 5e-2,
}
# Each average is rounded once, to as few as 8 bits.
_ALLOWED_LEAK_IN_16_BITS = 2**-8


@dataclass(frozen=True)
class Result:
    """Times are exposed times: from the common start to the last worker's end, less compute."""

    job: BenchJob
    link_rate: float | None
    schedule: str | None
    median_seconds: float
    slowest_percent_seconds: float
    """The fastest of the slowest 1% of the steps."""
    worst_seconds: float
    floor_multiple: float | None
    """The median over the wire floor at the job's width, whatever the backend."""
    algbw_gbytes: float
    busbw_gbytes: float
    compression: float | None
    error: float | None
    leak: float | None
    wrong: int | None
    cpu_seconds: float
    """For a worker and a step, on average."""
    memory_bytes: int
    """The largest of any worker's peak, beyond its interpreter, imports and gradient."""
    sockets: int
    join_seconds: float
    step_seconds: list[float]


def summarize(job: BenchJob, record: Record, link_rate: float | None) -> Result:
    timed = record.steps[job.warmup :]
    exposed = [step.seconds - job.forward - job.backward for step in timed]
    ranked = sorted(exposed)
    median = statistics.median(exposed)
    floor = job.floor_seconds(link_rate) if link_rate else None
    before = record.steps[job.warmup - 1].bytes_sent if job.warmup else 0
    sent_each = (timed[-1].bytes_sent - before) / job.steps / job.workers
    allowed_leak = _ALLOWED_LEAK.get(job.backend)
    if allowed_leak and job.dtype is not Dtype.FLOAT32:
        allowed_leak = _ALLOWED_LEAK_IN_16_BITS
    return Result(
        job=job,
        link_rate=link_rate,
        schedule=record.schedule,
        median_seconds=median,
        slowest_percent_seconds=ranked[-math.ceil(len(ranked) / 100)],
        worst_seconds=ranked[-1],
        floor_multiple=median / floor if floor else None,
        algbw_gbytes=4 * job.values / median / 1e9,
        busbw_gbytes=job.float32_ring_bytes / median / 1e9,
        compression=job.float32_ring_bytes / sent_each if sent_each and job.workers > 1 else None,
        error=record.books.error if allowed_leak else None,
        leak=float(record.books.leaks.max()) if allowed_leak else None,
        wrong=_wrong(record, allowed_leak) if allowed_leak else None,
        cpu_seconds=statistics.fmean(step.cpu_seconds for step in timed) / job.workers,
        memory_bytes=record.memory_bytes,
        sockets=record.sockets,
        join_seconds=record.join_seconds,
        step_seconds=exposed,
    )


def _wrong(record: Record, allowed_leak: float) -> int:
    disagreements = sum(step.disagreements for step in record.steps)
    return disagreements + record.books.leaking_runs(allowed_leak)
