"""The members of the last step are lost, and workers that have come back since have its model."""

import contextlib
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
import ringsum
from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.status import State
from support import until
from threaded_job import SHAPES, crash, gradient

PATIENCE = 120

SLEEPS_THROUGH_A_SUM = """
import sys, ringsum, numpy as np
url, state_dir = sys.argv[1:]
ring = ringsum.join({"w": (8,)}, name="w1", coordinator=url, state_dir=state_dir, workers=2,
                    min_workers=2, heartbeat_timeout=1)
ring.allreduce({"w": np.ones(8, np.float32)})
calls = ringsum.Collectives(ring)
print(flush=True)
for line in sys.stdin:
    calls.quorum_timeout = float(line)
    print(calls.sum(100), flush=True)
"""

WAITS_TO_STEP = """
import sys, ringsum, numpy as np
url, state_dir = sys.argv[1:]
ring = ringsum.join({"w": (8,)}, name="w1", coordinator=url, state_dir=state_dir, workers=2,
                    min_workers=2)
ring.allreduce({"w": np.ones(8, np.float32)})
print(flush=True)
input()
try:
    ring.allreduce({"w": np.ones(8, np.float32)})
except (ringsum.StepAborted, ringsum.OutcomeUnknown):
    print(*ring.members, flush=True)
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


@pytest.fixture
def short_view(job):
    """A member that has made a sum alone, and the frozen process of the worker that it left out."""
    command = [sys.executable, "-c", SLEEPS_THROUGH_A_SUM, job.coordinator.url, str(job.state_dir)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, **pipes) as sleeper:
        try:
            ring = job.join("w0", {"w": (8,)}, workers=2, min_workers=2, heartbeat_timeout=1)
            ring.allreduce({"w": np.ones(8, np.float32)})
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            calls = ringsum.Collectives(ring)
            assert calls.sum(1) == 1
            yield ring, sleeper, calls
        finally:
            sleeper.kill()


def test_a_worker_that_wakes_between_steps_returns_to_a_short_view_and_outlives_it(short_view):
    ring, sleeper, calls = short_view
    sleeper.send_signal(signal.SIGCONT)
    until(lambda: "w1" in ring.members)
    sleeper.stdin.write(b"%d\n%d\n" % (PATIENCE, PATIENCE))
    assert calls.sum(1) == 101
    assert [sleeper.stdout.readline(), sleeper.stdout.readline()] == [b"1\n", b"101\n"]
    crash(ring)
    sleeper.stdin.write(b"%d\n" % PATIENCE)
    assert sleeper.stdout.readline() == b"100\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the answer has died with the member")
def test_a_worker_that_wakes_after_a_short_views_death_is_given_its_answers(short_view):
    ring, sleeper, _ = short_view
    crash(ring)
    sleeper.send_signal(signal.SIGCONT)
    sleeper.stdin.write(b"0\n")
    assert sleeper.stdout.readline() == b"1\n"


def test_a_restart_that_finds_only_an_evicted_worker_does_not_blame_the_store(job):
    """That worker hosted the rendezvous, and so shows each newcomer a view of the dead."""
    command = [sys.executable, "-c", SLEEPS_THROUGH_A_SUM, job.coordinator.url, str(job.state_dir)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    settings = {"shapes": {"w": (8,)}, "workers": 2, "min_workers": 2, "heartbeat_timeout": 1}
    observer = Observer(job.coordinator.url, "default")
    with subprocess.Popen(command, **pipes) as sleeper:
        try:
            until(lambda: observer.look().state == State.FORMING)
            ring = job.join("w0", **settings)
            ring.allreduce({"w": np.ones(8, np.float32)})
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            assert ringsum.Collectives(ring).sum(1) == 1
            crash(ring)
            sleeper.send_signal(signal.SIGCONT)
            with pytest.raises(ringsum.JoinError) as refusal:
                job.join("w0", join_timeout=4, **settings)
            assert "the store does not answer" not in str(refusal.value)
        finally:
            sleeper.kill()


def test_a_restart_hears_what_the_lost_members_were_told_and_then_sums_and_saves(job, tmp_path):
    settings = {"workers": 3, "min_workers": 1}
    *others, lost = rings = job.found(**settings)
    job.step(rings)
    crash(lost)
    job.step(others)
    back = job.join(lost.name, **settings)

    def sum_at_top(ring):
        calls = ringsum.Collectives(ring)
        calls.begin_step()
        return calls, calls.sum(1)

    theirs = job.each(others, sum_at_top)
    assert [total for _, total in theirs] == [2, 2]
    assert not list(back.catch_up())
    calls, total = sum_at_top(back)
    assert total == 2
    job.each(others, crash)
    assert calls.sum(100) == 100
    saved = calls.save(lambda to: Path(to).write_text("whole"), tmp_path / "file")
    assert (saved.writer, (tmp_path / "file").read_text()) == (back.name, "whole")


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


def test_a_short_view_is_not_taken_from_a_member_that_lives_behind_a_firewall(job, firewall):
    command = [sys.executable, "-c", WAITS_TO_STEP, job.coordinator.url, str(job.state_dir)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, **pipes) as sleeper:
        try:
            ring = job.join("w0", {"w": (8,)}, workers=2, min_workers=2, **firewall.settings)
            ring.allreduce({"w": np.ones(8, np.float32)})
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            calls = ringsum.Collectives(ring)
            assert calls.sum(1) == 1
            firewall.refuse()
            sleeper.send_signal(signal.SIGCONT)
            sleeper.stdin.write(b"\n")
            assert sleeper.stdout.readline() == b"w0\n"
            assert calls.mean(2) == 2
        finally:
            sleeper.kill()


def test_a_restart_finds_the_top_of_the_loop_past_calls_that_nobody_had_come_to(job):
    """Only skipped members are left, and the one that asks first adds nothing."""
    settings = {"workers": 3, "min_workers": 1, "straggler_wait": 0.2}
    lost, *skipped = rings = job.found(**settings)
    _, member, listener = map(ringsum.Collectives, rings)
    job.step(rings)
    lost.allreduce(gradient(SHAPES, 0))
    job.each(skipped, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    crash(lost)
    listener.only_listen()

    def mean_after_the_listener(value):
        index, first = listener._place.index, job.start(listener.mean, 0.0)
        until(lambda: listener._place.index > index)
        assert member.mean(value) == first.result() == value

    mean_after_the_listener(1.0)
    member.begin_step()
    mean_after_the_listener(1000.0)
    joining = job.start(job.join, lost.name, **settings)
    while not joining.done():
        job.each(skipped, lambda ring: list(ring.catch_up()))
    restart = ringsum.Collectives(joining.result(), timeout=PATIENCE)
    restart.begin_step()
    assert restart.mean(0.0) == 1000.0
