"""Workers that fork, as a data loader does. The children must hold nothing of the worker's."""

import contextlib
import fcntl
import os
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator

import psutil
import pytest
from threaded_job import Job, gradient

SHAPES = {"w": (5000,)}
# Silence never counts, so only a closed connection and a refused dial can tell of a death.
SETTINGS = {"workers": 3, "heartbeat_timeout": float("inf")}

WITH_A_LOADER = """
import os, sys
import numpy as np, ringsum

ring = ringsum.join({"w": (5000,)}, sys.argv[1], name="w2", state_dir=sys.argv[2], workers=3)
ring.allreduce({"w": np.ones(5000, np.float32)})
if not os.fork():
    try:
        ring.residuals()
    except ringsum.Error as error:
        print(os.getpid(), error, flush=True)
sys.stdin.read()
"""


class Forked:
    """A job of three after one step, whose last worker is a process that has forked since."""

    def __init__(self, job: Job, parent: "subprocess.Popen[str]") -> None:
        self.parent = parent
        self.rings = job.each(["w0", "w1"], lambda name: job.join(name, SHAPES, **SETTINGS))
        job.each(self.rings, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
        pid, _, self.complaint = parent.stdout.readline().partition(" ")
        self.child = psutil.Process(int(pid))


@pytest.fixture
def forked(job: Job) -> Iterator[Forked]:
    command = [sys.executable, "-c", WITH_A_LOADER, job.coordinator.url, job.state_dir]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as parent:
        yield Forked(job, parent)


def test_a_child_has_no_socket_and_is_refused_the_ring(forked: Forked) -> None:
    assert psutil.Process(forked.parent.pid).net_connections("tcp")
    assert forked.child.net_connections("tcp") == []
    assert "does not survive a fork" in forked.complaint


def test_a_death_is_noticed_and_frees_the_residual_though_a_child_lives(
    job: Job, forked: Forked
) -> None:
    forked.parent.kill()
    forked.parent.wait()
    files = list(job.state_dir.glob("*.w2.*"))
    assert files
    for path in files:
        with path.open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # Linux may free it some milliseconds after the wait.
    job.step(forked.rings)
    assert forked.child.is_running()


def test_a_child_keeps_the_descriptors_that_are_not_ours(job: Job) -> None:
    job.join("w0", SHAPES, workers=1)
    reader, writer = os.pipe()
    subprocess.run(["echo", "kept"], stdout=writer, preexec_fn=os.getpid, check=True)
    assert os.read(reader, 5) == b"kept\n"


FORKS_WHILE_IT_ACCEPTS = """
import os, stat, sys, ringsum

def is_socket(descriptor):
    try:
        return stat.S_ISSOCK(os.fstat(descriptor).st_mode) and descriptor not in before
    except OSError:
        return False

before = ()
coordinator = ringsum.Coordinator()
before = set(filter(is_socket, range(256)))
print(coordinator.url, flush=True)
for _ in range(1000):
    if not os.fork():
        os._exit(any(map(is_socket, range(256))))
    assert os.wait()[1] == 0, "a child holds a connection"
"""


def test_a_child_has_no_connection_that_was_being_accepted() -> None:
    command = [sys.executable, "-c", FORKS_WHILE_IT_ACCEPTS]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as parent:
        port = int(parent.stdout.readline().rpartition(":")[2])
        while parent.poll() is None:
            with (
                contextlib.suppress(OSError),
                socket.create_connection(("127.0.0.1", port)) as line,
            ):
                line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                time.sleep(0.0002)
    assert parent.returncode == 0
