"""A proxy on loopback, through which a test delays or cuts a worker's connections."""

import select
import socket
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress


class Relay(ExitStack):
    """Stands in front of a worker, and passes on only what `lets_through` says."""

    def __init__(self, lets_through: Callable[[], bool]) -> None:
        super().__init__()
        self._lets_through = lets_through
        self._listener = self.enter_context(socket.create_server(("127.0.0.2", 0)))
        self._port = port = self._listener.getsockname()[1]
        self.settings = {"listen": f"127.0.0.3:{port}", "advertise": f"127.0.0.2:{port}"}
        self.callback(self.refuse_new_connections)
        threading.Thread(target=self._accept, daemon=True).start()

    def refuse_new_connections(self) -> None:
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                near, _ = self._listener.accept()
                threading.Thread(target=self._carry, args=(near,), daemon=True).start()

    def _carry(self, near: socket.socket) -> None:
        with suppress(OSError), near, socket.create_connection(("127.0.0.3", self._port)) as far:
            ends, poll = {near.fileno(): (near, far), far.fileno(): (far, near)}, select.poll()
            for end in ends:
                poll.register(end, select.POLLIN)
            while True:
                for end, _ in poll.poll():
                    source, sink = ends[end]
                    if not (data := source.recv(1 << 16)) or not self._lets_through():
                        return
                    sink.sendall(data)
