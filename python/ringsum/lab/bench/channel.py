"""JSON messages, which may hold arrays, between the processes of a benchmark."""

import base64
import json
import os
import socket
from multiprocessing.connection import Connection, answer_challenge, deliver_challenge
from typing import Any

import numpy as np

Message = dict[str, Any]


class Channel:
    def __init__(self, stream: socket.socket) -> None:
        if stream.family != socket.AF_UNIX:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.setblocking(True)
        self._connection: Connection[Any, Any] = Connection(stream.detach())

    @classmethod
    def call(cls, address: str, secret: str, name: str) -> "Channel":
        """`address` is HOST:PORT, or the path of a Unix socket, which reaches across namespaces."""
        if os.path.isabs(address):
            stream = socket.socket(socket.AF_UNIX)
            stream.connect(address)
        else:
            host, _, port = address.rpartition(":")
            stream = socket.create_connection((host, int(port)))
        channel = cls(stream)
        answer_challenge(channel._connection, secret.encode())
        channel.send(name=name)
        return channel

    def admit(self, secret: str) -> str:
        """The other end of `call`. Returns the caller's name."""
        deliver_challenge(self._connection, secret.encode())
        return str(self.receive()["name"])

    def send(self, **message: object) -> None:
        self._connection.send_bytes(json.dumps(message, default=_pack).encode())

    def receive(self) -> Message:
        return dict(json.loads(self._connection.recv_bytes(), object_hook=_unpack))

    def fileno(self) -> int:
        return self._connection.fileno()

    def close(self) -> None:
        self._connection.close()


def _pack(array: Any) -> Message:
    doubles = base64.b64encode(array.astype("<f8").tobytes()).decode()
    return {"doubles": doubles, "shape": array.shape}


def _unpack(fields: Message) -> object:
    if "doubles" not in fields:
        return fields
    return np.frombuffer(base64.b64decode(fields["doubles"]), "<f8").reshape(fields["shape"])
