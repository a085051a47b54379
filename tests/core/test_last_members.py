"""The members of the last step are lost, and workers that have come back since have its model."""

import contextlib
import signal
import socket
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
import ringsum
from open_bugs import is_open
from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.status import State
from support import until
from threaded_job import crash

SLEEPS_THROUGH_A_STEP = """
import sys, ringsum, numpy as np
url, state_dir = sys.argv[1:]
ring = ringsum.join({"w": (8,)}, name="w1", coordinator=url, state_dir=state_dir, workers=2,
                    min_workers=1, heartbeat_timeout=1)
ring.allreduce({"w": np.ones(8, np.float32)})
print(flush=True)
input()
"""


class Firewall:
    """Relays to the one worker that is given its `settings`, until it is told to refuse."""

    def __init__(self):
        self._door = socket.create_server(("127.0.0.1", 0))
        self._sockets, self._lock, port = (
            [self._door],
            threading.Lock(),
            self._door.getsockname()[1],
        )
        # While the door holds this port on one address, nobody is given it for all of them.
        self._inside = "127.77.0.1", port
        self.settings = {"listen": f"127.77.0.1:{port}", "advertise": f"127.0.0.1:{port}"}
        threading.Thread(target=self._accept, daemon=True).start()

    def refuse(self):
        with self._lock:
            while self._sockets:
                with contextlib.suppress(OSError):
                    self._sockets.pop().shutdown(socket.SHUT_RDWR)

    def close(self):
        self.refuse()
        self._door.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                ends = self._door.accept()[0], socket.create_connection(self._inside)
                with self._lock:
                    if not self._sockets:
                        return [end.close() for end in ends]
                    self._sockets += ends
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=self._relay, args=pair, daemon=True).start()

    def _relay(self, source, sink):
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def firewall():
    with contextlib.closing(Firewall()) as firewall:
        yield firewall


def test_a_restart_that_finds_only_an_evicted_worker_does_not_blame_the_store(job):
    """That worker hosted the rendezvous, and so shows each newcomer a view of the dead."""
    command = [sys.executable, "-c", SLEEPS_THROUGH_A_STEP, job.coordinator.url, str(job.state_dir)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    settings = {"shapes": {"w": (8,)}, "workers": 2, "min_workers": 1, "heartbeat_timeout": 1}
    observer = Observer(job.coordinator.url, "default")
    with subprocess.Popen(command, **pipes) as sleeper:
        try:
            until(lambda: observer.look().state == State.FORMING)
            ring = job.join("w0", **settings)
            ring.allreduce({"w": np.ones(8, np.float32)})
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            assert ring.allreduce({"w": np.ones(8, np.float32)}).members == ("w0",)
            crash(ring)
            sleeper.send_signal(signal.SIGCONT)
            with pytest.raises(ringsum.JoinError) as refusal:
                job.join("w0", join_timeout=4, **settings)
            assert "the store does not answer" not in str(refusal.value)
        finally:
            sleeper.kill()


def test_a_worker_that_has_yet_to_be_admitted_ends_soon_after_the_last_member(job):
    """Nobody can dial its address, which is all that keeps it out."""
    settings = {"workers": 1, "save_state": lambda: b"model", "load_state": lambda state: None}
    (member,) = job.found(**settings)
    job.step([member])
    joining = job.start(job.join, "w1", advertise="127.0.0.1:1", **settings)
    while not joining.done():
        assert not list(member.catch_up())  # After a step, the joiner might need a second copy.
    crash(member)

    def catch_up():
        for _ in range(3):
            with contextlib.suppress(ringsum.StepAborted):
                list(joining.result().catch_up())

    with pytest.raises(ringsum.Error, match="every member of the job has died"):
        catch_up()


def test_a_joiner_outlasts_a_firewall_that_refuses_it_while_the_members_live(job, firewall):
    settings = {"workers": 1, "save_state": lambda: b"model", "load_state": lambda state: None}
    member = job.join("w0", **settings, **firewall.settings)
    job.step([member])
    joining = job.start(job.join, "w1", advertise="127.0.0.1:1", **settings)
    while not joining.done():
        assert not list(member.catch_up())  # After a step, the joiner might need a second copy.
    firewall.refuse()
    for _ in range(2):  # Each waits for longer than refusals take to count.
        with pytest.raises(ringsum.StepAborted):
            list(joining.result().catch_up())


@is_open("a-leaver-waits-for-idle-members")
def test_a_leaver_with_no_residual_does_not_wait_for_an_idle_member(job):
    script = SLEEPS_THROUGH_A_STEP.replace("workers=2", "workers=3, bits=32")
    command = [sys.executable, "-c", script, job.coordinator.url, str(job.state_dir)]
    settings = dict(shapes={"w": (8,)}, workers=3, bits=32, min_workers=1, heartbeat_timeout=1)

    def step():
        for call in [job.start(ring.allreduce, {"w": np.ones(8, np.float32)}) for ring in rings]:
            call.result()

    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sleeper:
        try:
            joins = [job.start(job.join, name, **settings) for name in ("w0", "w2")]
            rings = [each.result() for each in joins]
            step()
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            step()
            began = time.monotonic()
            rings[1].leave(4)
            assert time.monotonic() - began < 1.5
        finally:
            sleeper.kill()
