"""A job has one run at a time, and a new one replaces the last only once that has ended."""

import contextlib
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

import numpy as np
import pytest
import ringsum
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from support import until
from threaded_job import Job, crash

SHAPES = {"w": (8,)}
ONES = {"w": np.ones(8, np.float32)}

# Two workers make three steps, and the process then stands still. Woken, they step on.
FIRST_RUN = """
import os, signal, sys, threading, numpy, ringsum
coordinator, state_dir = sys.argv[1:]
halt = threading.Barrier(2, lambda: signal.raise_signal(signal.SIGSTOP))
def work(name):
    settings = {"name": name, "workers": 2, "state_dir": state_dir, "heartbeat_timeout": 2}
    with ringsum.join({"w": (8,)}, coordinator, **settings) as ring:
        try:
            while len(ring.allreduce({"w": numpy.ones(8, "f")}).members) < 4:
                if ring.next_step == 3:
                    halt.wait()
        except ringsum.Error as error:
            os.write(1, f"before step {ring.next_step}: {error}\\n".encode())
for name in ("a", "b"):
    threading.Thread(target=work, args=(name,)).start()
"""


@contextlib.contextmanager
def silent_run(job: Job) -> Iterator[subprocess.Popen[str]]:
    command = [sys.executable, "-c", FIRST_RUN, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            with open(f"/proc/{process.pid}/stat", "rb", buffering=0) as stat:
                until(lambda: stat.seek(0) == 0 and stat.read().split()[2] == b"T")
            yield process
        finally:
            process.kill()


def step(job: Job, rings: list[ringsum.Ring]) -> None:
    job.each(rings, lambda ring: ring.allreduce(ONES))


def test_newcomers_wait_for_a_silent_run_and_join_it_when_it_wakes(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    def come(name: str) -> int:
        ring = job.join(name, SHAPES, workers=2)
        first = ring.next_step
        while first and len(ring.allreduce(ONES).members) < 4:
            pass
        return first

    with silent_run(job) as first_run:
        newcomers = [job.start(come, name) for name in ("c", "d")]
        until(lambda: "may only be paused" in caplog.text or newcomers[0].done())
        first_run.send_signal(signal.SIGCONT)
        first_step = min(newcomer.result() for newcomer in newcomers)
        assert first_step >= 3, (first_run.communicate(timeout=30), first_run.returncode)


def test_a_job_resumes_unattended_over_machines_that_stay_silent_and_fences_them(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The wait outlasts `join_timeout`, as it does by default."""
    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "40")
    with silent_run(job) as first_run:
        rings = job.found(2, SHAPES, join_timeout=20, heartbeat_timeout=2)
        step(job, rings)
        first_run.send_signal(signal.SIGCONT)
        said, _ = first_run.communicate(timeout=60)
    assert said.count("before step 3: another run of job 'default' has taken") == 2
    step(job, rings)


def test_a_requeued_job_does_not_wait_for_its_silent_machines(
    job: Job, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    with silent_run(job):
        monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
        founding = job.start(job.found, 2, SHAPES)
        until(lambda: founding.done() or "may only be paused" in caplog.text)
        assert founding.done()
        step(job, founding.result())


def test_a_requeued_job_does_not_wait_for_the_silent_host_of_its_last_rendezvous(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    with silent_run(job):
        monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
        began = time.monotonic()
        job.found(2, SHAPES)
        if (waited := time.monotonic() - began) > 8:
            raise TimeoutError(waited)


def test_a_requeued_job_starts_on_etcd_with_a_new_secret(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SLURM_JOB_ID", "4711")
    with contextlib.closing(Site(None)) as site:
        store = StoreKind.ETCD.create(site, "unused")
        store.start()
        for requeues in range(3):
            monkeypatch.setenv("SLURM_RESTART_COUNT", str(requeues))
            rings = job.found(2, SHAPES, coordinator=store.url, secret=f"{requeues}" * 32)
            step(job, rings)
            job.each(rings, crash)


def test_a_finished_job_is_launched_again_on_etcd_with_a_new_secret(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("SLURM_RESTART_COUNT", raising=False)
    with contextlib.closing(Site(None)) as site:
        store = StoreKind.ETCD.create(site, "unused")
        store.start()
        for secret in ("0" * 32, "1" * 32):
            with job.join("w0", SHAPES, workers=1, coordinator=store.url, secret=secret) as ring:
                ring.allreduce(ONES)


def test_a_second_job_does_not_enter_the_first_while_that_is_being_saved(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    saver, *others = rings = job.found(3, SHAPES)
    step(job, rings)
    job.each(others, ringsum.Ring.close)
    second = [job.start(job.join, ring.name, SHAPES, workers=3) for ring in others]
    until(lambda: "has closed the job's last run" in caplog.text or second[0].done())
    saver.close()
    assert not second[0].done()
    rings = [job.join("w0", SHAPES, workers=3), *(each.result() for each in second)]
    assert [ring.next_step for ring in rings] == [0] * 3
    step(job, rings)


def test_a_rank_that_has_closed_a_run_does_not_enter_it_again_though_it_goes_on(job: Job) -> None:
    *others, early = rings = job.found(3, SHAPES, rejoin=False)
    step(job, rings)
    early.close()
    step(job, others)
    with pytest.raises(ringsum.JoinError, match="has finished that job"):
        job.join("w2", SHAPES, workers=3, rejoin=False)


def test_a_worker_that_is_catching_up_is_told_that_the_job_has_finished(job: Job) -> None:
    *others, late = job.found(3, SHAPES, step_timeout=1, save_state=bytes, load_state=len)
    step(job, others)
    job.each(others, ringsum.Ring.close)
    with pytest.raises(ringsum.Error, match="has finished without this worker"):
        list(late.catch_up())


def wipe_store(job: Job) -> None:
    job.coordinator.close()
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))


def test_newcomers_do_not_replace_a_silent_run_that_the_store_has_forgotten(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    def come(name: str) -> int:
        ring = job.join(name, SHAPES, workers=2)
        while len(ring.allreduce(ONES).members) < 4:
            pass
        return ring.next_step

    with silent_run(job) as first:
        wipe_store(job)
        newcomers = [job.start(come, name) for name in "cd"]
        until(lambda: "may have forgotten a run" in caplog.text)
        first.send_signal(signal.SIGCONT)
        assert all(newcomer.result() > 3 for newcomer in newcomers)
        assert first.communicate()[0] == ""


def test_newcomers_begin_once_the_run_that_the_store_has_forgotten_is_killed(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    with silent_run(job):
        wipe_store(job)
        newcomers = job.start(lambda _: job.found(2, SHAPES), None)
        until(lambda: "may have forgotten a run" in caplog.text)
    step(job, newcomers.result())


@pytest.mark.parametrize(
    ("variable", "seconds"),
    [("RINGSUM_RESTART_COUNT", 7), ("TORCHELASTIC_RESTART_COUNT", 7), ("RINGSUM_STANDS_IN", 12)],
)
def test_a_replacement_gives_its_run_time_to_return_to_an_empty_store(
    job: Job, monkeypatch: pytest.MonkeyPatch, variable: str, seconds: int
) -> None:
    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "12")
    first, began = job.start(lambda _: job.join("a", SHAPES, workers=2), None), time.monotonic()
    joins = f"ringsum.join({SHAPES}, '{job.coordinator.url}', name='b', workers=2).close()"
    subprocess.run(["env", f"{variable}=1", sys.executable, "-c", f"import ringsum; {joins}"])
    assert first.result().next_step == 0 and time.monotonic() - began >= seconds
