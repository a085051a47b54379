"""Proxies on loopback, through which a test delays or cuts a worker's connections."""

import select
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from support import hold_a_port


class Relay(ExitStack):
    """Stands in front of a worker, and passes on only what `lets_through` says."""

    def __init__(self, lets_through: Callable[[], bool]) -> None:
        super().__init__()
        self._lets_through = lets_through
        self._listener = self.enter_context(socket.create_server(("127.0.0.2", 0)))
        self._port = port = self._listener.getsockname()[1]
        listen = hold_a_port(self.enter_context(socket.socket()), "127.0.0.3", port)
        self.settings = {"listen": listen, "advertise": f"127.0.0.2:{port}"}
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


@contextmanager
def relay(url: str) -> Iterator[str]:
    """Another way to the coordinator, which is cut when the block ends."""
    host, port = url.removeprefix("ringsum://").rsplit(":", 1)
    ends: dict[socket.socket, socket.socket] = {}
    is_cut = threading.Event()

    def carry() -> None:
        while not is_cut.is_set():
            for end in select.select([listener, *ends], [], [], 0.05)[0]:
                if end is listener:
                    near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                    ends.update({near: far, far: near})
                elif end in ends:
                    with suppress(OSError):
                        if data := end.recv(1 << 16):
                            ends[end].sendall(data)
                            continue
                    ends.pop(ends[end]).close()
                    ends.pop(end).close()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=carry)).start()
        try:
            yield f"ringsum://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            is_cut.set()
            thread.join()
            for end in ends:
                end.close()
