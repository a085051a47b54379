"""One worker of a benchmark. Each `send` here meets a `gather` in conductor.py."""

import os
import re
import socket
import sys
import time
import zlib
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from ringsum.lab.bench.backends import SUMMERS, Meeting, Summer, sleep_until
from ringsum.lab.bench.channel import Channel, call_conductor, pack
from ringsum.lab.bench.gradients import Gradients, Sampler, Tensors
from ringsum.lab.bench.job import Backend, Job, Mix
from ringsum.lab.bench.mixes import shapes_of


def command(conductor: str) -> list[str]:
    """A rank may follow. Otherwise it comes from the launcher's variables."""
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
    job = Job(**fields)
    shapes = shapes_of(job.mix, job.values)
    gradients, sampler = Gradients(shapes, rank), Sampler(shapes)
    gradients.refresh()

    port = socket.socket()
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port.bind((own_address(), 0))
    summer = SUMMERS[job.backend](job, rank, gradients, port)
    memory_before, sockets_before = _memory_bytes("VmRSS"), _count_sockets()
    conductor.send(address="{}:{}".format(*port.getsockname()))

    meeting = Meeting(**conductor.receive())
    started = time.monotonic()
    summer.join(meeting)
    conductor.send(seconds=time.monotonic() - started, schedule=summer.schedule)

    for _ in range(job.warmup + job.steps):
        conductor.receive()
        _step(conductor, summer, sampler)

    conductor.receive()
    memory_bytes = _memory_bytes("VmHWM") - memory_before
    residuals = summer.residuals()
    conductor.send(
        memory_bytes=memory_bytes,
        sockets=_count_sockets() - sockets_before,
        residual=pack(sampler.take(residuals)) if residuals else None,
    )
    conductor.receive()
    summer.close()


def _step(conductor: Channel, summer: Summer, sampler: Sampler) -> None:
    summer.gradients.refresh()
    conductor.send(gradient=pack(sampler.take(summer.gradients.tensors)))

    start = conductor.receive()["start_in"] + time.monotonic()
    sleep_until(start)
    cpu_before = time.process_time()
    sums = summer.step()
    conductor.send(seconds=time.monotonic() - start)

    # Checking waits for the slowest worker, or it would take the cores that that one needs.
    conductor.receive()
    conductor.send(
        cpu_seconds=time.process_time() - cpu_before,
        bytes_sent=summer.bytes_sent(),
        digest=_digest(sums),
        sums=pack(sampler.take(sums)) if summer.rank == 0 else None,
    )


def _digest(tensors: Tensors) -> int:
    digest = 0
    for tensor in tensors.values():
        digest = zlib.crc32(tensor.reshape(-1).data, digest)
    return digest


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


def main(conductor: str, rank: str | None = None) -> None:
    number = int(rank or os.environ.get("OMPI_COMM_WORLD_RANK") or os.environ["RINGSUM_RANK"])
    try:
        serve(call_conductor(conductor, os.environ.get("RINGSUM_SECRET", ""), number), number)
    except EOFError:
        # The conductor has given up, and says why itself.
        sys.exit(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
