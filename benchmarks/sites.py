"""Times a sum over two halls that share one thin, long line, and counts the bytes that cross it.

    python -m benchmarks.sites [NAMING...] [--workers 256] [--values 12e6] [--rate 100mbit]

It needs root. The line's floor is one result each way.
"""

import argparse
import fcntl
import os
import select
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass

from ringsum.lab import StoreKind, Topology, parse_rate
from ringsum.lab.bench.job import BenchJob
from ringsum.lab.bench.local import run_locally
from ringsum.lab.bench.result import summarize
from ringsum.lab.errors import find_program
from ringsum.lab.network import Network

# What RINGSUM_RACK is, for a hall and a rack in it.
NAMINGS: dict[str, Callable[[int, int], str]] = {
    "paths": lambda hall, rack: f"{'ab'[hall]}/r{rack}",
    "odd-paths": lambda hall, rack: f"eu/{('x', 'x-2')[hall]}/row{rack % 2}/{rack * 7 % 100}",
    "racks": lambda hall, rack: f"r{rack:02}-{'ab'[hall]}",
}
RESULT_BYTES_PER_VALUE = (1024 + 52) / 4096
_TUNSETIFF, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


@dataclass(frozen=True)
class Halls(Topology):
    """The first half of the racks is one hall."""

    naming: str = "paths"

    def racks(self, workers: Sequence[str]) -> dict[str, list[str]]:
        racks = list(super().racks(workers).values())
        name, half = NAMINGS[self.naming], -(-len(racks) // 2)
        return {name(*divmod(index, half)): names for index, names in enumerate(racks)}


class Line:
    """One direction. Some kernels lack netem, so packets wait in a thread behind a TUN device."""

    def __init__(self, network: Network, hall: int, rate: float, delay: float) -> None:
        self.packets: list[tuple[float, int]] = []
        """When each entered, and its bytes."""
        device, racks = f"from{hall}", list(network.racks.values())
        with network.spine.entered():
            self._tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            request = struct.pack("16sH", device.encode(), _TUN_WITHOUT_HEADER)
            fcntl.ioctl(self._tun, _TUNSETIFF, request)
        table, routes = f"table {100 + hall}", [f"link set {device} up txqueuelen 10000"]
        for port, names in enumerate(racks):
            if port // -(-len(racks) // 2) == hall:
                routes.append(f"rule add iif p{port} {table}")
            else:
                addresses = (network.hosts[name].address for name in names)
                routes += [f"route add {address} dev {device} {table}" for address in addresses]
        shaper = f"qdisc add dev {device} root tbf rate {rate:.0f}bit burst 72k latency 100ms"
        for program, script in {"ip": routes, "tc": [shaper]}.items():
            network.spine.run([find_program(program, "iproute2"), "-batch", "-"], script)
        self._is_open, self._thread = True, threading.Thread(target=self._carry, args=[delay])
        self._thread.start()

    def close(self) -> None:
        self._is_open = False
        self._thread.join()
        os.close(self._tun)

    def _carry(self, delay: float) -> None:
        queue: deque[tuple[float, bytes]] = deque()
        while self._is_open:
            while queue and queue[0][0] <= time.monotonic():
                os.write(self._tun, queue.popleft()[1])
            wait = queue[0][0] - time.monotonic() if queue else 0.1
            select.select([self._tun], [], [], max(wait, 0))
            with suppress(BlockingIOError):
                for _ in range(64):
                    packet, now = os.read(self._tun, 1 << 16), time.monotonic()
                    queue.append((now + delay, packet))
                    self.packets.append((now, len(packet)))


def row(naming: str, options: argparse.Namespace) -> str:
    job = BenchJob(options.workers, int(options.values), warmup=2, steps=options.steps + 1)
    line_rate, lines = options.rate * job.workers / 2 / options.thinner, []
    with ExitStack() as stack:

        def join_halls(network: Network) -> None:
            for hall in 0, 1:
                line = Line(network, hall, line_rate, options.round_trip_ms / 2e3)
                lines.append(stack.enter_context(closing(line)))

        halls = Halls(options.rate, naming=naming)
        record = run_locally(job, halls, StoreKind.COORDINATOR, None, join_halls)
    result = summarize(job, record, options.rate)
    assert not result.wrong, result
    start, end = record.steps[job.warmup].began, record.steps[-1].began
    crossed = max(sum(size for at, size in it.packets if start <= at < end) for it in lines)
    floor = job.values * RESULT_BYTES_PER_VALUE
    return (
        f"| {naming} | {crossed / options.steps / floor:.2f} | {result.median_seconds:.2f} "
        f"| {8 * floor / line_rate:.2f} | {job.floor_seconds(options.rate):.2f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.sites", description=__doc__)
    parser.add_argument("namings", nargs="*", default=[*NAMINGS], help=", ".join(NAMINGS))
    parser.add_argument("--workers", type=int, default=256, help="in racks of 16")
    parser.add_argument("--values", type=float, default=12e6)
    parser.add_argument("--rate", type=parse_rate, default="100mbit", help="of a worker's link")
    parser.add_argument("--thinner", type=float, default=64, help="a hall's links over the line")
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--steps", type=int, default=5)
    options = parser.parse_args()
    print("| naming | bytes over the floor's | a blocking sum, s | the line's floor | the links' |")
    print("|---|--:|--:|--:|--:|")
    for naming in options.namings:
        print(row(naming, options), flush=True)


if __name__ == "__main__":
    main()
