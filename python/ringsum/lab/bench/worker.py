"""One worker of a benchmark. Each `send` here meets a question in conductor.py."""

import os
import re
import secrets
import sys
import time
from contextlib import suppress
from multiprocessing.connection import Client, Connection
from pathlib import Path
from typing import Any

import numpy as np

from ringsum import _core
from ringsum.lab.bench.audit import Books
from ringsum.lab.bench.backends import SUMMERS, Meeting, Summer, sleep_until
from ringsum.lab.bench.gradients import Gradients, Sampler
from ringsum.lab.bench.job import Backend, BenchJob
from ringsum.lab.bench.mixes import shapes_of
from ringsum.lab.bench.section import SOCKET
from ringsum.launch.replica import reserve_a_port


def command(folder: Path) -> list[str]:
    """Its rank comes from RINGSUM_RANK."""
    return [sys.executable, "-m", "ringsum.lab.bench.worker", str(folder / SOCKET)]


def serve(conductor: "Connection[Any, Any]", rank: int) -> None:
    job: BenchJob = conductor.recv()["job"]
    shapes = shapes_of(job.mix, job.values)
    gradients, sampler, books = Gradients(shapes, rank), Sampler(shapes), Books()
    port = reserve_a_port(_own_address())
    summer = _summer_class(job.backend)(job, rank, gradients, port)
    books.submitted(summer.refresh(sampler))
    memory_before, sockets_before = _memory_bytes("VmRSS"), _count_sockets()
    addresses = {rank: "{}:{}".format(*port.getsockname())}
    conductor.send({"name": f"bench-{secrets.token_hex(4)}", "addresses": addresses})

    message, began = conductor.recv(), time.monotonic()
    first, following = (message["addresses"][at % job.workers] for at in (0, rank + 1))
    summer.join(Meeting(message["name"], first, following))
    schedule = summer.ring and summer.ring.schedule
    conductor.send({"seconds": time.monotonic() - began, "schedule": schedule})

    timeline = []
    for steps_left in reversed(range(job.warmup + job.steps)):
        start = conductor.recv()["start"]
        with summer.timeline() as events:
            sleep_until(start)
            cpu_before = time.process_time()
            sums = summer.step()
            seconds = time.monotonic() - start
            conductor.send({"seconds": seconds})

            # Checking waits for the slowest worker, or it would take the cores that that one needs.
            conductor.recv()
            cpu_seconds, sent = time.process_time() - cpu_before, summer.bytes_sent()
        timeline.append((seconds, cpu_seconds, [e._replace(start=e.start - start) for e in events]))
        digest, sample = summer.audit(sums, sampler)
        books.delivered(sample if rank == 0 else np.zeros_like(sample))
        if steps_left:
            books.submitted(summer.refresh(sampler))
        conductor.send({"cpu_seconds": cpu_seconds, "bytes_sent": sent, "digests": {digest: 1}})

    conductor.recv()
    memory_bytes = _memory_bytes("VmHWM") - memory_before
    if residuals := summer.residuals():
        books.held_back(sampler.take(residuals))
    conductor.send({"memory_bytes": memory_bytes, "sockets": _count_sockets() - sockets_before})

    conductor.recv()
    summer.close()
    conductor.send({"books": vars(books), "timelines": {rank: timeline} if job.traced else {}})


def _summer_class(backend: Backend) -> type[Summer]:
    if not backend.is_torch:
        return SUMMERS[backend]
    from ringsum.lab.bench import through_job, trainer

    if backend is Backend.JOB:
        return through_job.ThroughJob
    return trainer.Torch if backend is Backend.TORCH else trainer.TorchAlone


def _own_address() -> str:
    """The one that ringsum would advertise."""
    if advertised := os.environ.get("RINGSUM_ADVERTISE"):
        return advertised.partition(":")[0]
    return _core.Observer(
        os.environ["RINGSUM_COORDINATOR"], "", os.getenv("RINGSUM_SECRET", "")
    ).local_ip()


def _memory_bytes(field: str) -> int:
    """These counts include the shared memory that the residual lives in."""
    (kibibytes,) = re.findall(rf"{field}:\s*(\d+)", Path("/proc/self/status").read_text())
    return int(kibibytes) * 1024


def _count_sockets() -> int:
    count = 0
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(FileNotFoundError):
            count += os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:")
    return count


def main(conductor: str) -> None:
    try:
        (line := Client(conductor)).send(os.environ["RINGSUM_NAME"])
        serve(line, int(os.environ["RINGSUM_RANK"]))
    except EOFError:
        # The conductor has given up, and says why itself.
        sys.exit(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
