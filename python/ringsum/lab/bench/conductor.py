"""Keeps a benchmark's workers in time. Each question here meets a `send` in worker.py."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from ringsum.lab.bench.audit import Books, disagreements
from ringsum.lab.bench.job import BenchJob
from ringsum.lab.bench.section import Message

# Long enough for everyone to be told of the start, and to be asleep again, before it comes.
_NOTICE_SECONDS = 0.005
_NOTICE_SECONDS_A_WORKER = 0.0002


@dataclass(frozen=True)
class StepRecord:
    seconds: float
    """Of the slowest worker. The rest are totals over all workers."""
    cpu_seconds: float
    bytes_sent: int
    """Since joining, so that heartbeats between steps count too."""
    disagreements: int
    began: float = 0.0
    """By the conductor's monotonic clock."""


@dataclass(frozen=True)
class Record:
    schedule: str | None
    join_seconds: float
    steps: list[StepRecord]
    """The warm-up's too."""
    memory_bytes: int
    sockets: int
    books: Books
    timelines: dict[int, list[tuple[float, float, list[list[Any]]]]]
    """If the job is traced: for each rank and step, its seconds, its CPU's, and its `Event`s."""


def conduct(job: BenchJob, ask: Callable[..., Message]) -> Record:
    """`ask` tells all workers its keywords, and returns their reports merged."""
    joined = ask(**ask(job=job))
    steps = [_step(job, ask) for _ in range(job.warmup + job.steps)]
    used, closed = ask(), ask()
    return Record(
        schedule=joined["schedule"],
        join_seconds=joined["seconds"],
        steps=steps,
        memory_bytes=used["memory_bytes"],
        sockets=used["sockets"],
        books=Books(**closed["books"]),
        timelines=closed["timelines"],
    )


def _step(job: BenchJob, ask: Callable[..., Message]) -> StepRecord:
    # A worker that hears late starts late, which can only lengthen the others' time.
    notice = _NOTICE_SECONDS + _NOTICE_SECONDS_A_WORKER * job.workers
    timed = ask(start=(began := time.monotonic() + notice))
    checked = ask()
    return StepRecord(
        seconds=timed["seconds"],
        cpu_seconds=checked["cpu_seconds"],
        bytes_sent=checked["bytes_sent"],
        disagreements=disagreements(checked["digests"]),
        began=began,
    )
