"""A stranger at a worker's port, who sends garbage and holds connections open."""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from ringsum.launch.process import Process

_CONNECTIONS = 300
_TLS_HANDSHAKE = b"\x16\x03\x01"


@contextmanager
def pester(worker: Process, address: str, chance: random.Random) -> Iterator[None]:
    host, _, port = address.rpartition(":")
    with ExitStack() as held:
        for _ in range(_CONNECTIONS):
            with worker.on_its_host():
                line = held.enter_context(socket.socket())
            line.settimeout(1.0)
            opening = chance.choice([b"", b"", b"\xff" * 8, _TLS_HANDSHAKE + b"\x3f\xff"])
            with suppress(OSError):
                line.connect((host, int(port)))
                line.sendall(opening + chance.randbytes(chance.choice([0, 0, 100, 100_000])))
        yield
