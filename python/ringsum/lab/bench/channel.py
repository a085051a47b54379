"""JSON messages, which may hold arrays, between the processes of a benchmark."""

import base64
import hmac
import json
import os
import socket
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from typing import Any

import numpy as np

from ringsum import _core

Message = dict[str, Any]

_CHALLENGE_BYTES = 32
_MOST_CALLERS = 512
"""Who have yet to answer. Each holds a descriptor."""


class Channel:
    def __init__(self, stream: socket.socket) -> None:
        if stream.family != socket.AF_UNIX:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.setblocking(True)
        self._connection: Connection[Any, Any] = Connection(stream.detach())

    @classmethod
    def call(cls, address: str, secret: str | None, name: str) -> "Channel":
        """`address` is HOST:PORT, or the path of a Unix socket, which reaches across namespaces."""
        if os.path.isabs(address):
            stream = socket.socket(socket.AF_UNIX)
            stream.connect(address)
        else:
            host, _, port = address.rpartition(":")
            stream = socket.create_connection((host, int(port)))
        stream.sendall(_answer(secret, stream.recv(_CHALLENGE_BYTES, socket.MSG_WAITALL)))
        channel = cls(stream)
        channel.send(name=name)
        return channel

    def send(self, **message: object) -> None:
        self._connection.send_bytes(json.dumps(message, default=_pack).encode())

    def receive(self) -> Message:
        return dict(json.loads(self._connection.recv_bytes(), object_hook=_unpack))

    def fileno(self) -> int:
        return self._connection.fileno()

    def close(self) -> None:
        self._connection.close()


class Door:
    """The other end of `Channel.call`. It waits for no caller, so a stranger holds nobody up."""

    def __init__(self, listener: socket.socket, secret: str | None) -> None:
        self._listener, self._secret = listener, secret
        self._callers: dict[socket.socket, tuple[bytes, bytearray]] = {}
        """Oldest first: what each should answer, and what it has so far."""

    def admit(self, timeout: float) -> list[tuple[str, Channel]]:
        """Those who have now proved that they hold the secret, and their names."""
        admitted, ready = [], wait([self._listener, *self._callers], timeout)
        for stream in [each for each in self._callers if each in ready]:
            right, heard = self._callers[stream]
            part = b""
            with suppress(OSError):
                heard += (part := stream.recv(len(right) - len(heard)))
            if part and len(heard) < len(right):
                continue
            del self._callers[stream]
            if not hmac.compare_digest(heard, right):
                stream.close()
                continue
            channel = Channel(stream)
            with suppress(EOFError, OSError):
                admitted.append((str(channel.receive()["name"]), channel))
        if self._listener in ready:
            with suppress(OSError):
                self._challenge(self._listener.accept()[0])
        return admitted

    def close(self) -> None:
        for stream in self._callers:
            stream.close()

    def _challenge(self, stream: socket.socket) -> None:
        if len(self._callers) >= _MOST_CALLERS:
            del self._callers[oldest := next(iter(self._callers))]
            oldest.close()
        challenge = os.urandom(_CHALLENGE_BYTES)
        self._callers[stream] = _answer(self._secret, challenge), bytearray()
        stream.sendall(challenge)


def _answer(secret: str | None, challenge: bytes) -> bytes:
    key = secret or _core.own_secret()
    return hmac.digest(key.encode(), b"ringsum bench" + challenge, "sha256")


def _pack(array: Any) -> Message:
    doubles = base64.b64encode(array.astype("<f8").tobytes()).decode()
    return {"doubles": doubles, "shape": array.shape}


def _unpack(fields: Message) -> object:
    if "doubles" not in fields:
        return fields
    return np.frombuffer(base64.b64decode(fields["doubles"]), "<f8").reshape(fields["shape"])
