"""What a restart makes of a run that is alive, has failed or has finished."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import ringsum
from lockstep_crew import SECRET, Crew, ask, codes
from relay import Relay, relay
from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.status import State
from support import needs_root, until
from threaded_job import Job, crash

SHAPES = {"w": (8,)}
ONES = {"w": np.ones(8, np.float32)}


def step(job: Job, rings: list[ringsum.Ring]) -> None:
    job.each(rings, lambda ring: ring.allreduce(ONES))


OTHER_TASK = """
import sys, time, numpy, ringsum
settings = {"workers": 2, "min_workers": 1, "save_state": bytes, "load_state": len}
ring = ringsum.join({"w": (8,)}, sys.argv[1], name="w1", state_dir=sys.argv[2], **settings)
while True:
    ring.allreduce({"w": numpy.ones(8, "f")})
    time.sleep(0.1)
"""


def test_a_requeued_task_of_an_array_joins_the_run_that_it_began(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each worker is a Slurm job of its own, so one's requeue says nothing of the others."""

    def join() -> ringsum.Ring:
        return job.join("w0", SHAPES, workers=2, min_workers=1, save_state=bytes, load_state=len)

    monkeypatch.setenv("RINGSUM_JOB", "array")
    monkeypatch.setenv("SLURM_JOB_ID", "100")
    joining = job.start(join)
    command = [sys.executable, "-c", OTHER_TASK, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, env=os.environ | {"SLURM_JOB_ID": "101"}) as other:
        try:
            step(job, [joining.result()])
            crash(joining.result())
            monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
            assert join().next_step > 0
        finally:
            other.kill()


def test_a_requeued_job_does_not_join_its_own_processes_that_still_answer(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    step(job, job.found(2, SHAPES))
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    assert [ring.next_step for ring in job.found(2, SHAPES)] == [0, 0]


def test_a_worker_that_is_catching_up_is_told_that_the_job_has_failed(job: Job) -> None:
    def fail(ring: ringsum.Ring) -> None:
        with contextlib.suppress(MemoryError), contextlib.closing(ring):
            raise MemoryError

    *others, late = job.found(3, SHAPES, step_timeout=1, save_state=bytes, load_state=len)
    step(job, others)
    job.each(others, fail)
    with pytest.raises(ringsum.Error, match="has failed without this worker"):
        list(late.catch_up())


FROZEN_SCRIPT = """
import os, signal, numpy as np, ringsum
with ringsum.join({"w": (9,)}, state=[np.zeros(1)], min_workers=2) as ring:
    for step in range(6):
        if step == {"w1": 2, "w0": 4}.get(ring.name):
            os.kill(os.getpid(), signal.SIGSTOP)
        ring.allreduce({"w": np.ones(9, np.float32)})
"""


def test_a_worker_that_wakes_after_the_end_is_told_so_though_another_is_still_frozen(
    job: Job,
) -> None:
    env = os.environ | {
        "RINGSUM_COORDINATOR": job.coordinator.url,
        "RINGSUM_STATE_DIR": str(job.state_dir),
        "WORLD_SIZE": "4",
    }
    command = [sys.executable, "-c", FROZEN_SCRIPT]
    workers = [
        subprocess.Popen(command, env=env | {"RANK": str(rank)}, stderr=subprocess.PIPE, text=True)
        for rank in range(4)
    ]
    try:
        for worker in workers[:2]:
            os.waitid(os.P_PID, worker.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        for worker in workers[2:]:
            worker.communicate()
        workers[1].send_signal(signal.SIGCONT)
        assert "has finished without this worker" in workers[1].communicate()[1]
    finally:
        for worker in workers:
            with worker:
                worker.kill()


def test_a_ring_that_is_cut_off_from_the_store_and_from_newcomers_gets_no_rival(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "1")
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        address = f"127.0.0.1:{deaf.getsockname()[1]}"
        with relay(job.coordinator.url) as url:
            old = job.join(
                "old", SHAPES, workers=1, coordinator=url, advertise=address, heartbeat_timeout=60
            )
            step(job, [old])
        new = job.join("new", SHAPES, workers=1, heartbeat_timeout=1)
        assert job.errors([old, new], lambda ring: ring.allreduce(ONES)) != [None, None]


def test_a_launch_that_a_firewall_refuses_waits_for_a_ring_that_is_cut_off_from_the_store(
    job: Job, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "16")
    with Relay(lambda: True) as firewall, relay(job.coordinator.url) as url:
        old = job.join("old", SHAPES, workers=1, coordinator=url, **firewall.settings)
        step(job, [old])
    new = job.join("new", SHAPES, workers=1)
    assert "so would a firewall" in caplog.text
    assert caplog.text.count("RINGSUM_REPLACE_AFTER=0 says so") >= 2, "at once, and after 10 s"
    step(job, [new])
    stepping = job.start(old.allreduce, ONES)
    until(lambda: stepping.done() or "a new run may replace this one" in caplog.text)
    old.cancel()
    assert stepping.exception()


@needs_root
@pytest.mark.timeout(300)
def test_a_killed_job_starts_again_at_once_if_any_worker_is_on_one_of_its_machines(
    tmp_path: Path,
) -> None:
    """The rendezvous has a host on a new machine, which can know nothing by itself."""
    with Crew(tmp_path, hosts=3) as crew:
        old, (host, other) = crew.launch(2, lockstep=False), crew.start([2, 1])
        for worker in old:
            worker.kill()
        codes(old)
        host.tell("join(workers=2, lockstep=False)")
        with crew.on("store"):
            observer = Observer(crew.coordinator.url, "default", SECRET)
            until(lambda: observer.look().rendezvous)
        other.tell("join(workers=2, lockstep=False)")
        assert isinstance(run := host.answer(), int) and other.answer() == run


@needs_root
@pytest.mark.timeout(300)
def test_a_job_that_has_failed_starts_again_at_once_on_other_machines(tmp_path: Path) -> None:
    with Crew(tmp_path, hosts=2) as crew:
        old, new = crew.launch(1, lockstep=False), crew.start([1])
        ask(old, "ring._core.close(False)")
        assert isinstance(ask(new, "join(workers=1, lockstep=False)")[0], int)


def test_a_ring_that_reaches_the_store_is_not_replaced_by_newcomers_that_cannot_reach_it(
    job: Job, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        old = job.join("old", SHAPES, workers=1, advertise=f"127.0.0.1:{deaf.getsockname()[1]}")
        step(job, [old])
        monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "10")
        new = job.start(job.join, "new", SHAPES, workers=1, heartbeat_timeout=1)
        until(lambda: new.done() or "reaches the store, but cannot be reached" in caplog.text)
        assert not new.done()
        step(job, [old])
        old.close()
    step(job, [new.result()])


def test_a_ring_whose_lease_is_over_goes_on_when_the_store_is_back(
    job: Job, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    def train(ring: ringsum.Ring) -> None:
        while ring.next_step < last[0]:
            with contextlib.suppress(ringsum.StepAborted, ringsum.OutcomeUnknown):
                ring.allreduce(ONES)

    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "2")
    rings, last = job.found(2, SHAPES), [sys.maxsize]
    training = [job.start(train, ring) for ring in rings]
    job.coordinator.close()
    until(lambda: "a new run may replace this one" in caplog.text)
    last[0] = rings[0].next_step + 3
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    assert [each.result() for each in training] == [None, None]


def test_a_ring_steps_however_short_a_wait_it_was_told_to_give_the_last(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "0.00001")
    job.start(lambda: step(job, job.found(2, SHAPES))).result(timeout=60)


def test_a_ring_between_two_steps_shows_an_empty_store_where_it_is(job: Job) -> None:
    def is_found() -> bool:
        error = job.start(job.join, "w0", SHAPES, workers=2, join_timeout=5).exception()
        return "already" in str(error)

    step(job, job.found(2, SHAPES))
    job.coordinator.close()
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    until(is_found)


def test_newcomers_that_waited_for_the_store_do_not_replace_the_ring_that_it_forgot(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    step(job, rings := job.found(2, SHAPES))
    job.coordinator.close()
    settings = {"workers": 2, "state_dir": job.state_dir / "other machines"}
    newcomers = [job.start(job.join, ring.name, SHAPES, **settings) for ring in rings]
    until(lambda: caplog.text.count("waiting to join") >= 2)
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    assert all("already running" in str(each.exception()) for each in newcomers)
    step(job, rings)


def test_the_status_tells_of_a_ring_that_the_store_has_lost(job: Job) -> None:
    step(job, job.found(2, SHAPES))
    job.coordinator.close()
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    observer = Observer(job.coordinator.url, "default")
    until(lambda: observer.look().state != State.NOT_RUNNING)


def test_a_restart_that_comes_after_the_end_is_told_that_the_job_has_finished(job: Job) -> None:
    *others, lost = rings = job.found(3, SHAPES)
    step(job, rings)
    crash(lost)
    step(job, others)
    job.each(others, ringsum.Ring.close)
    error = job.start(job.join, "w2", SHAPES, workers=3, join_timeout=3).exception()
    assert "finished" in str(error)


def test_a_restart_that_comes_after_the_end_does_not_wait_out_join_timeout(job: Job) -> None:
    *others, lost = rings = job.found(3, SHAPES, rejoin=False)
    step(job, rings)
    crash(lost)
    step(job, others)
    job.each(others, ringsum.Ring.close)
    error = job.start(job.join, "w2", SHAPES, workers=3, rejoin=False).exception()
    assert "has finished that job" in str(error)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="something may yet restart it")
def test_a_death_before_the_first_ring_does_not_cost_join_timeout(job: Job) -> None:
    settings = {"workers": 3, "join_timeout": 3}
    waiting = job.start(job.join, "w0", SHAPES, **settings)
    job.start(job.join, "w1", SHAPES, **settings | {"join_timeout": 0.5}).exception()
    assert "within 3 s" not in str(waiting.exception())


def test_the_next_job_starts_though_the_worker_that_the_last_one_lost_comes_first(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    *others, lost = rings = job.found(3, SHAPES)
    step(job, rings)
    crash(lost)
    step(job, others)
    job.each(others, ringsum.Ring.close)
    first = job.start(job.join, "w2", SHAPES, workers=3)
    until(lambda: first.done() or "has finished without this worker" in caplog.text)
    rest = job.each(["w0", "w1"], lambda name: job.join(name, SHAPES, workers=3))
    step(job, [*rest, first.result()])


def test_a_script_that_dies_in_its_own_first_checkpoint_starts_again(job: Job) -> None:
    (ring,) = job.found(1, SHAPES)
    step(job, [ring])
    ring.state_dict()
    crash(ring)
    step(job, job.found(1, SHAPES))


WAITS_FOR_A_NAME = """
import logging, pathlib, sys, time, ringsum
class Resolve(logging.Handler):
    def emit(self, record):
        if "waiting to join" in record.getMessage() and not resolved:
            resolved.append(time.monotonic())
            pathlib.Path("hosts").write_text("127.0.0.1 store")
resolved = []
logging.getLogger("ringsum").addHandler(Resolve())
with ringsum.join({"w": (8,)}, sys.argv[1], name="w0", workers=1, state_dir=".", join_timeout=60):
    print(time.monotonic() - resolved[0])
"""


def test_a_store_whose_name_did_not_resolve_was_down(job: Job, tmp_path: Path) -> None:
    """So it is under Kubernetes, while the store's pod is being replaced."""
    (tmp_path / "hosts").touch()
    (tmp_path / "nsswitch.conf").write_text("hosts: files\npasswd: files\n")
    mounts = "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf"
    inside = ["unshare", "--map-root-user", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "sh"]
    if subprocess.run([*inside, "true"], cwd=tmp_path).returncode:
        pytest.skip("it needs a mount namespace")
    url = job.coordinator.url.replace("127.0.0.1", "store")
    command = [*inside, sys.executable, "-c", WAITS_FOR_A_NAME, url]
    assert float(subprocess.check_output(command, cwd=tmp_path)) >= 7
