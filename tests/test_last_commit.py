"""All who know that the last step has committed may close before the rest have heard."""

import select
import socket
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress

import numpy as np
import ringsum
from threaded_job import Job

SHAPES = {"w": (8,)}


class Relay(ExitStack):
    """Stands in front of a worker, and passes on only what `lets_through` says."""

    def __init__(self, lets_through: Callable[[], bool]) -> None:
        super().__init__()
        self._lets_through = lets_through
        self._listener = self.enter_context(socket.create_server(("127.0.0.2", 0)))
        self._port = port = self._listener.getsockname()[1]
        self.settings = {"listen": f"127.0.0.3:{port}", "advertise": f"127.0.0.2:{port}"}
        self.callback(self._listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, daemon=True).start()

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


def test_a_worker_learns_the_last_commit_from_those_that_have_closed(job: Job) -> None:
    """The network is slow, and fails for good once rank 0 has the last step."""
    root_has_it, delay = threading.Event(), 0.0

    def join(name: str, relay: Relay) -> ringsum.Ring:
        timing = {"heartbeat_timeout": 5, "step_timeout": 30}
        return job.join(name, SHAPES, workers=2, min_workers=2, **timing, **relay.settings)

    def lets_through() -> bool:
        return not root_has_it.wait(delay)

    with Relay(lets_through) as first, Relay(lets_through) as second:
        root, other = rings = job.each([("w0", first), ("w1", second)], lambda it: join(*it))
        job.step(rings)
        delay, ones = 0.2, {"w": np.ones(8, np.float32)}
        missed = job.start(other.allreduce, ones)
        sums = root.allreduce(ones).sums["w"].copy()
        root_has_it.set()
        root.close()
        assert np.array_equal(missed.result().sums["w"], sums)
