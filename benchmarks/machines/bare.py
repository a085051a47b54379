"""The network's own limit: all hosts move a step's bytes at once, over bare TCP.

    ringsum run --hosts 256 -- python -m benchmarks.machines.bare RECORDS

Each host sends to the next one in a ring, and then to several at once, as a sum in stars does.
"""

import argparse
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np
import psutil
import ringsum
from ringsum.core.settings import resolve

from benchmarks.machines.probe import Probe, counters

BUFFER_BYTES = 1 << 20


def send(link: socket.socket, size: int) -> None:
    data = memoryview(bytes(BUFFER_BYTES))
    for start in range(0, size, BUFFER_BYTES):
        link.sendall(data[: size - start])


def receive(link: socket.socket, size: int) -> None:
    room = bytearray(BUFFER_BYTES)
    while size:
        if not (count := link.recv_into(room, min(size, BUFFER_BYTES))):
            raise ConnectionError("a peer has gone")
        size -= count


def dial(address: list[int]) -> socket.socket:
    link = socket.create_connection(("{}.{}.{}.{}".format(*address), address[4]))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")  # As ringsum's links.
    return link


def main(records: Path, size: int, fans: list[int], rounds: int, card: str) -> None:
    probe, workers = Probe(records / f"{os.uname().nodename}-bare.jsonl", card), resolve().workers
    host = next(it.address for it in psutil.net_if_addrs()[card] if it.family == socket.AF_INET)
    listener = socket.create_server((host, 0), backlog=max(fans))
    port = listener.getsockname()[1]
    table = np.zeros((workers, 5), np.float32)
    with ringsum.join({"table": table.shape}, bits=32, min_workers=workers) as ring:
        rank = ring.members.index(ring.name)
        table[rank] = [*IPv4Address(host).packed, port]

        def meet() -> list[list[int]]:
            return ring.allreduce({"table": table}).sums["table"].astype(int).tolist()

        for fan in fans:
            addresses = meet()
            outgoing = [dial(addresses[(rank + 1 + hop) % workers]) for hop in range(fan)]
            incoming = [listener.accept()[0] for _ in range(fan)]
            with ThreadPoolExecutor(2 * fan) as threads:
                for number in range(rounds):
                    meet()
                    began, before = time.monotonic(), counters(card)
                    moves = [threads.submit(send, link, size // fan) for link in outgoing]
                    moves += [threads.submit(receive, link, size // fan) for link in incoming]
                    for move in moves:
                        move.result()
                    used = {key: value - before[key] for key, value in counters(card).items()}
                    probe.say(bare=number, fan=fan, seconds=time.monotonic() - began, **used)
        meet()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="a folder on this host")
    parser.add_argument("--bytes", type=float, default=586e6, help="each way, for each host")
    parser.add_argument("--fans", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--card", default="eth0", help="the network's interface")
    given = parser.parse_args()
    main(given.records, int(given.bytes), given.fans, given.rounds, given.card)
