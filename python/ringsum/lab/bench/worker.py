"""One worker of a benchmark. Each `send` here meets a question in conductor.py."""

import os
import re
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from ringsum.lab.bench.audit import Books
from ringsum.lab.bench.backends import SUMMERS, Meeting, Summer, sleep_until
from ringsum.lab.bench.channel import Channel
from ringsum.lab.bench.gradients import Gradients, Sampler
from ringsum.lab.bench.job import Backend, BenchJob, Device, Dtype, Mix
from ringsum.lab.bench.mixes import shapes_of


def command(conductor: str) -> list[str]:
    """Its rank comes from RINGSUM_RANK, or from mpirun."""
    return [sys.executable, "-m", "ringsum.lab.bench.worker", conductor]


def own_address() -> str:
    """The one that ringsum would advertise."""
    if advertised := os.environ.get("RINGSUM_ADVERTISE"):
        return advertised.partition(":")[0]
    store = urlsplit(os.environ["RINGSUM_COORDINATOR"].partition(",")[0])
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        # This sends nothing: it only looks up the route.
        probe.connect((store.hostname, store.port))
        return str(probe.getsockname()[0])


def serve(conductor: Channel, rank: int) -> None:
    fields = conductor.receive()
    fields.update(mix=Mix(fields["mix"]), backend=Backend(fields["backend"]))
    fields.update(dtype=Dtype(fields["dtype"]), device=Device(fields["device"]))
    job = BenchJob(**fields)
    shapes = shapes_of(job.mix, job.values)
    gradients, sampler, books = Gradients(shapes, rank), Sampler(shapes), Books()
    port = socket.socket()
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port.bind((own_address(), 0))
    summer = _summer_class(job.backend)(job, rank, gradients, port)
    books.submitted(summer.refresh(sampler))
    memory_before, sockets_before = _memory_bytes("VmRSS"), _count_sockets()
    conductor.send(addresses={rank: "{}:{}".format(*port.getsockname())})
    _join(conductor, summer)

    timeline = []
    for steps_left in reversed(range(job.warmup + job.steps)):
        start = conductor.receive()["start_in"] + time.monotonic()
        with summer.timeline() as events:
            sleep_until(start)
            cpu_before = time.process_time()
            sums = summer.step()
            seconds = time.monotonic() - start
            conductor.send(seconds=seconds)

            # Checking waits for the slowest worker, or it would take the cores that that one needs.
            conductor.receive()
            cpu_seconds, sent = time.process_time() - cpu_before, summer.bytes_sent()
        timeline.append((seconds, cpu_seconds, [e._replace(start=e.start - start) for e in events]))
        digest, sample = summer.audit(sums, sampler)
        if rank == 0:
            books.delivered(sample)
        if steps_left:
            books.submitted(summer.refresh(sampler))
        conductor.send(cpu_seconds=cpu_seconds, bytes_sent=sent, digests={digest: 1})

    conductor.receive()
    memory_bytes = _memory_bytes("VmHWM") - memory_before
    if residuals := summer.residuals():
        books.held_back(sampler.take(residuals))
    conductor.send(memory_bytes=memory_bytes, sockets=_count_sockets() - sockets_before)

    conductor.receive()
    summer.close()
    conductor.send(books=vars(books), timelines={rank: timeline} if job.traced else {})


def _summer_class(backend: Backend) -> type[Summer]:
    if not backend.is_torch:
        return SUMMERS[backend]
    from ringsum.lab.bench import through_job, trainer

    if backend is Backend.JOB:
        return through_job.ThroughJob
    return trainer.Torch if backend is Backend.TORCH else trainer.TorchAlone


def _join(conductor: Channel, summer: Summer) -> None:
    message = conductor.receive()
    addresses, next_rank = message["addresses"], (summer.rank + 1) % summer.job.workers
    started = time.monotonic()
    summer.join(Meeting(message["name"], addresses["0"], addresses[str(next_rank)]))
    conductor.send(seconds=time.monotonic() - started, schedule=summer.schedule)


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
    rank = int(os.environ.get("RINGSUM_RANK") or os.environ["OMPI_COMM_WORLD_RANK"])
    name = os.environ.get("RINGSUM_NAME", f"w{rank}")
    try:
        serve(Channel.call(conductor, os.environ.get("RINGSUM_SECRET"), name), rank)
    except EOFError:
        # The conductor has given up, and says why itself.
        sys.exit(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
