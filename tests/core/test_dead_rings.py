"""A worker learns that its ring is dead, can be called off a wait, and never outlives a panic."""

import os
import signal
import subprocess
import sys
import threading
from contextlib import suppress

import numpy as np
import pytest
import ringsum
from lockstep_crew import SECRET, Crew, answers, ask, end, tell
from relay import Relay
from ringsum.tools.watch import Observer
from support import needs_root, until
from threaded_job import crash

SHAPES = {"w": (8,)}
ONES = {"w": np.ones(8, np.float32)}
MODEL = {"save_state": lambda: b"model", "load_state": len}


def train(ring):
    while True:
        with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
            ring.allreduce(ONES)


def evict_the_last(job, **settings):
    *others, away = rings = job.found(3, SHAPES, step_timeout=2, **settings)
    job.step(rings)
    job.step(others)
    until(lambda: away.behind)
    return others, away


@pytest.mark.parametrize("end", [ringsum.Ring.close, crash], ids=["closed", "died"])
def test_an_evicted_worker_learns_that_all_the_members_have_gone(job, end):
    others, away = evict_the_last(job, history=0, **MODEL)
    job.each(others, end)
    with pytest.raises(ringsum.RingDead):
        train(away)
    with pytest.raises(ringsum.RingDead):
        away.begin()


def launch_hosted_by_the_first(crew, size, join):
    """The host of the rendezvous shows its ring to restarts that find no member."""
    workers = crew.start(range(size))
    workers[0].tell(join)
    with crew.on("store"):
        until(lambda: Observer(crew.coordinator.url, "default", SECRET).look().rendezvous)
    tell(workers[1:], join)
    answers(workers), ask(workers, "steps(1)")
    return workers


def errors_of_some_calls(worker):
    return (ask([worker], "swallow(lambda: steps(1))")[0]["error"] for _ in range(8))


def test_a_worker_that_slept_through_two_views_of_a_dead_run_makes_way_for_restarts(tmp_path):
    join = "join(workers=3, min_workers=1, lockstep=False, heartbeat_timeout=1)"
    with Crew(tmp_path) as crew:
        sleeper, *members = launch_hosted_by_the_first(crew, 3, join)
        sleeper.send_signal(signal.SIGSTOP)
        while members:
            ask(members, "steps(1)")
            members.pop().kill()
        sleeper.send_signal(signal.SIGCONT)
        restarts = crew.start(range(3))
        tell(restarts[1:], join)
        assert "RingDead" in errors_of_some_calls(sleeper)
        end([sleeper])
        restarts[0].tell(join)
        answers(restarts)
        assert [members for ((_, members),) in ask(restarts, "steps(1)")] == [3] * 3


@needs_root
def test_a_worker_that_was_cut_off_until_all_members_had_died_learns_so(tmp_path):
    join = "join(workers=3, lockstep=False, heartbeat_timeout=1)"
    with Crew(tmp_path, hosts=3) as crew:
        cut_off, *members = launch_hosted_by_the_first(crew, 3, join)
        crew.network.isolate(["w0"])
        ask(members, "steps(1)")
        for sign in (signal.SIGSTOP, signal.SIGKILL):
            for member in members:
                member.send_signal(sign)
        crew.network.heal()
        assert "RingDead" in errors_of_some_calls(cut_off)


def test_a_worker_of_a_run_that_has_been_replaced_learns_so(job):
    others, away = evict_the_last(job, **MODEL)
    job.each(others, crash)
    rings = job.each("abc", lambda name: job.join(name, SHAPES, workers=3))
    with pytest.raises(ringsum.RingDead):
        train(away)
    assert rings[0].is_founder and rings[0].run_id != away.run_id
    job.step(rings)


def test_an_evicted_host_of_a_dead_run_does_not_refuse_a_run_with_other_settings(job):
    def join(name):
        return job.join(name, SHAPES, workers=3, step_timeout=2, **MODEL)

    hosting = job.start(join, "w2")
    until(lambda: Observer(job.coordinator.url, "default").look().rendezvous)
    others, away = job.each(["w0", "w1"], join), hosting.result()
    job.step([*others, away])
    job.step(others)
    until(lambda: away.behind)
    job.each(others, crash)
    job.step(job.each("abc", lambda name: job.join(name, SHAPES, workers=3)))
    with pytest.raises(ringsum.RingDead):
        train(away)


@pytest.mark.parametrize("is_admitted", [False, True])
def test_a_join_never_founds_a_run_from_the_copy_of_one_that_has_since_died(
    job, tmp_path, caplog, is_admitted
):
    """The joiner cannot reach its earlier life, whose last step makes the copy too old to use."""
    loaded = threading.Event()

    def save_until_loaded():
        if loaded.is_set():
            raise MemoryError
        return b"model"

    donor = job.join("w0", SHAPES, workers=1, save_state=save_until_loaded, load_state=len)
    with Relay(lambda: True) as relay, Relay(lambda: is_admitted) as joiners:
        first = job.start(job.join, "w1", SHAPES, workers=1, **MODEL, **relay.settings)
        until(lambda: list(donor.catch_up()) or first.done())
        list((earlier := first.result()).catch_up())
        job.step([donor, earlier])
        relay.refuse_new_connections()
        model = MODEL | {"load_state": lambda _: loaded.set(), "state_dir": tmp_path / "other"}
        joining = job.start(job.join, "w1", SHAPES, workers=1, **model, **joiners.settings)
        until(lambda: list(donor.catch_up()) or loaded.is_set())
        job.step([donor, earlier])
        caplog.clear()
        crash(earlier)
        job.start(train, donor)
        until(lambda: "cannot copy its state" in caplog.text)
    crash(donor)
    with pytest.raises(ringsum.Error, match=r"a dead one's copy|every member that had step"):
        joining.result()
    with pytest.raises(ringsum.JoinError, match="a dead run's copy"):
        job.join("w1", SHAPES, workers=1, **model)


def test_another_thread_cancels_a_call_and_its_gradient_then_counts_once(job):
    ring, other = job.found(2, SHAPES, bits=32)
    call = job.start(ring.allreduce, ONES)
    until(lambda: ring._is_in_call)
    ring.cancel()
    assert isinstance(call.exception(), ringsum.Cancelled)
    for step in job.each([ring, other], lambda each: each.allreduce(ONES)):
        assert (step.number, step.sums["w"][0]) == (0, 2)


def test_a_cancel_between_calls_ends_the_next_call_and_no_other(job):
    (ring,) = job.found(1, SHAPES)
    ring.cancel()
    with pytest.raises(ringsum.Cancelled):
        list(ring.catch_up())
    assert ring.allreduce(ONES).number == 0


def test_a_join_that_waits_is_cancelled_by_its_event(job):
    joining = job.start(job.join, "w0", SHAPES, workers=2, cancel=(event := threading.Event()))
    event.set()
    assert isinstance(joining.exception(), ringsum.Cancelled)


AT_ITS_LIMIT = """
import resource, sys, numpy, ringsum
url, state_dir, room = sys.argv[1:]
ones = {"w": numpy.ones(8_000_000, "f")}
ring = ringsum.join({"w": (8_000_000,)}, url, name="w0", workers=3, state_dir=state_dir)
while ring.next_step < 4:
    if ring.allreduce(ones).number == 1:
        used = int(open("/proc/self/status").read().split("VmData:")[1].split()[0]) << 10
        resource.setrlimit(resource.RLIMIT_DATA, (used + int(room),) * 2)
        print(flush=True)
        sys.stdin.readline()
"""


@pytest.mark.parametrize("room", [0, 4 << 20, 12 << 20])
def test_a_member_that_runs_out_of_memory_in_a_new_ring_exits(job, room):
    shapes, ones = {"w": (8_000_000,)}, {"w": np.ones(8_000_000, np.float32)}
    command = [sys.executable, "-c", AT_ITS_LIMIT, job.coordinator.url, job.state_dir, str(room)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=os.environ | {"RUST_BACKTRACE": "1"}, **pipes) as member:
        try:
            rings = job.each(["w1", "w2"], lambda name: job.join(name, shapes, workers=3))
            job.each(rings, lambda ring: [ring.allreduce(ones) for _ in range(2)])
            member.stdout.readline()
            crash(rings[1])
            rings[0].request_flush()  # Its messages take more memory than there is room for.
            job.start(lambda: [rings[0].allreduce(ones) for _ in range(2)])
            member.stdin.close()
            assert member.wait(timeout=60) != 0
        finally:
            member.kill()
