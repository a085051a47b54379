"""A stranger at a worker's port, who sends garbage and holds connections open."""

import os
import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from ringsum.launch.process import Process

_CONNECTIONS = 300
_TLS_HANDSHAKE = b"\x16\x03\x01"
_LISTENING = "0A"


@contextmanager
def pester(worker: Process, chance: random.Random) -> Iterator[None]:
    address = _listening_address(worker)
    with ExitStack() as held:
        for _ in range(_CONNECTIONS):
            with worker.on_its_host():
                line = held.enter_context(socket.socket())
            line.settimeout(1.0)
            opening = chance.choice([b"", b"", b"\xff" * 8, _TLS_HANDSHAKE + b"\x3f\xff"])
            with suppress(OSError):
                line.connect(address)
                line.sendall(opening + chance.randbytes(chance.choice([0, 0, 100, 100_000])))
        yield


def _listening_address(worker: Process) -> tuple[str, int]:
    process = Path(f"/proc/{worker.pid}")
    files = set()
    for descriptor in (process / "fd").iterdir():
        with suppress(FileNotFoundError):
            files.add(os.readlink(descriptor))
    for fields in map(str.split, (process / "net/tcp").read_text().splitlines()):
        if fields[3] == _LISTENING and f"socket:[{fields[9]}]" in files:
            host, port = fields[1].split(":")
            return socket.inet_ntoa(bytes.fromhex(host)[::-1]), int(port, 16)
    raise LookupError(f"{worker.name} listens on no port")
