"""Keeps a benchmark's workers in time. Each `gather` here meets a `send` in worker.py."""

import secrets
import time
from dataclasses import asdict, dataclass

from ringsum.lab.bench.audit import Audit
from ringsum.lab.bench.channel import Workers, unpack
from ringsum.lab.bench.job import Job

# Long enough for everyone to be told of the start, and to be asleep again, before it comes.
_NOTICE_SECONDS = 0.005
_NOTICE_SECONDS_A_WORKER = 0.0002


@dataclass(frozen=True)
class StepRecord:
    """Each list has an entry for each worker."""

    seconds: list[float]
    cpu_seconds: list[float]
    bytes_sent: list[int | None]
    """Since joining."""


@dataclass(frozen=True)
class Record:
    schedule: str | None
    join_seconds: float
    steps: list[StepRecord]
    """The warm-up's too."""
    memory_bytes: int
    sockets: int
    audit: Audit


def conduct(job: Job, workers: Workers) -> Record:
    workers.tell(lambda _: asdict(job))
    addresses = [message["address"] for message in workers.gather_in_order()]
    name = f"bench-{secrets.token_hex(4)}"
    workers.tell(
        lambda rank: {
            "name": name,
            "first_worker": addresses[0],
            "next_worker": addresses[(rank + 1) % job.workers],
        }
    )
    joins = workers.gather_in_order()

    audit = Audit()
    steps = [_step(job, workers, audit) for _ in range(job.warmup + job.steps)]

    _go_on(workers)
    memory_bytes = sockets = 0
    for _, message in workers.gather():
        memory_bytes = max(memory_bytes, message["memory_bytes"])
        sockets = max(sockets, message["sockets"])
        if message["residual"]:
            audit.held_back(unpack(message["residual"]))
    _go_on(workers)
    join_seconds = max(join["seconds"] for join in joins)
    return Record(joins[0]["schedule"], join_seconds, steps, memory_bytes, sockets, audit)


def _step(job: Job, workers: Workers, audit: Audit) -> StepRecord:
    _go_on(workers)
    for _, message in workers.gather():
        audit.submitted(unpack(message["gradient"]))

    # Machines share no clock, so each is told how long to wait. One that hears late starts late,
    # which can only lengthen the others' time.
    start = time.monotonic() + _NOTICE_SECONDS + _NOTICE_SECONDS_A_WORKER * job.workers
    workers.tell(lambda _: {"start_in": start - time.monotonic()})
    seconds = [message["seconds"] for message in workers.gather_in_order()]

    _go_on(workers)
    checks = workers.gather_in_order()
    audit.delivered(unpack(checks[0]["sums"]), [check["digest"] for check in checks])
    return StepRecord(
        seconds=seconds,
        cpu_seconds=[check["cpu_seconds"] for check in checks],
        bytes_sent=[check["bytes_sent"] for check in checks],
    )


def _go_on(workers: Workers) -> None:
    workers.tell(lambda _: {})
