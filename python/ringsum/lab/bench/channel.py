"""JSON messages between the conductor and the workers, apart from the traffic that is measured."""

import base64
import json
import os
import selectors
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from multiprocessing import AuthenticationError
from multiprocessing.connection import Connection, answer_challenge, deliver_challenge, wait
from typing import Any

import numpy as np

from ringsum.lab.bench.gradients import RUN_VALUES, Floats
from ringsum.lab.errors import LabError

Message = dict[str, Any]

_ARRIVAL_SECONDS = 600.0


class Channel:
    def __init__(self, stream: socket.socket) -> None:
        if stream.family != socket.AF_UNIX:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.setblocking(True)
        self.connection: Connection[Any, Any] = Connection(stream.detach())

    def send(self, **message: object) -> None:
        self.connection.send_bytes(json.dumps(message).encode())

    def receive(self) -> Message:
        return dict(json.loads(self.connection.recv_bytes()))


def call_conductor(address: str, secret: str, rank: int) -> Channel:
    """`address` is HOST:PORT, or the path of a Unix socket, which reaches across namespaces."""
    if os.path.isabs(address):
        stream = socket.socket(socket.AF_UNIX)
        stream.connect(address)
    else:
        host, _, port = address.rpartition(":")
        stream = socket.create_connection((host, int(port)))
    channel = Channel(stream)
    answer_challenge(channel.connection, secret.encode())
    channel.send(rank=rank)
    return channel


class Workers:
    """The conductor's ends of the channels."""

    def __init__(self) -> None:
        self._channels: dict[int, Channel] = {}

    def accept(
        self, listener: socket.socket, secret: str, count: int, all_alive: Callable[[], bool]
    ) -> None:
        deadline = time.monotonic() + _ARRIVAL_SECONDS
        while len(self._channels) < count:
            if wait([listener], timeout=0.5):
                channel = Channel(listener.accept()[0])
                with suppress(AuthenticationError, EOFError, OSError):
                    deliver_challenge(channel.connection, secret.encode())
                    self._channels[channel.receive()["rank"]] = channel
            elif not all_alive() or time.monotonic() > deadline:
                raise LabError(f"only {len(self._channels)} of {count} workers started")

    def tell(self, message_for: Callable[[int], Message]) -> None:
        for rank, channel in self._channels.items():
            # A worker that has died is reported by the next `gather`.
            with suppress(ConnectionError):
                channel.send(**message_for(rank))

    def gather(self) -> Iterator[tuple[int, Message]]:
        """One message from each, with its rank, as they come: so a death is seen at once."""
        with selectors.DefaultSelector() as selector:
            for rank, channel in self._channels.items():
                selector.register(channel.connection, selectors.EVENT_READ, rank)
            while selector.get_map():
                for key, _ in selector.select():
                    selector.unregister(key.fileobj)
                    yield key.data, self._receive(key.data)

    def gather_in_order(self) -> list[Message]:
        messages = dict(self.gather())
        return [messages[rank] for rank in sorted(messages)]

    def close(self) -> None:
        for channel in self._channels.values():
            channel.connection.close()

    def _receive(self, rank: int) -> Message:
        try:
            return self._channels[rank].receive()
        except (EOFError, OSError):
            raise LabError(f"worker {rank} of the benchmark failed; see its output") from None


def pack(sample: Floats) -> str:
    return base64.b64encode(sample.tobytes()).decode()


def unpack(text: str) -> Floats:
    return np.frombuffer(base64.b64decode(text), np.float32).reshape(-1, RUN_VALUES)
