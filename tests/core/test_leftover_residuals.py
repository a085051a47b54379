"""The residuals of ended runs are removed, and shared memory keeps room for data loaders."""

import fcntl
import subprocess
import sys

import pytest
import ringsum
from support import until
from threaded_job import bits_of, crash

WAITS_FOR_A_PEER = """
import sys, ringsum
ringsum.join({"w": (9000,)}, sys.argv[1], job="101", name="w0", workers=2, state_dir=sys.argv[2])
"""

FILLS_SHARED_MEMORY = """
import pathlib, shutil, sys, numpy as np, ringsum
values = np.ones(int(sys.argv[1]), np.float32)
with ringsum.Coordinator() as store:
    with ringsum.join({"w": values.shape}, store.url, name="w0", workers=1) as ring:
        assert abs(ring.allreduce({"w": values}).sums["w"].mean() - 1) < 0.01
        files = list(pathlib.Path("/dev/shm").glob("*/*.residual.*"))
        print(len(files), shutil.disk_usage("/dev/shm").free >> 20)
"""


def owners(job):
    return {tuple(path.name.split(".")[:2]) for path in job.state_dir.iterdir()}


@pytest.mark.parametrize("steps", [0, 2])
@pytest.mark.parametrize("has_own_store", [False, True])
def test_each_job_removes_what_the_cancelled_one_before_it_left(job, steps, has_own_store):
    for name in "101", "102", "103":
        with ringsum.Coordinator() as own:
            store = own if has_own_store else job.coordinator
            rings = job.found(2, job=name, coordinator=store.url)
            for _ in range(steps):
                job.step(rings)
            job.each(rings, crash)
        assert owners(job) == {(name, "w0"), (name, "w1")}


def test_a_job_that_was_cancelled_before_its_ring_formed_leaves_nothing_for_good(job):
    line = [sys.executable, "-c", WAITS_FOR_A_PEER, job.coordinator.url, job.state_dir]
    with subprocess.Popen(line) as waiting:
        try:
            until(lambda: sum(b"\x03101" in f.read_bytes() for f in job.state_dir.iterdir()) == 2)
            job.found(1, job="102")[0].close()
            assert owners(job) == {("101", "w0")}
        finally:
            waiting.kill()
    for path in job.state_dir.iterdir():
        with path.open() as file:  # The kernel may release a lock after its process is reaped.
            fcntl.flock(file, fcntl.LOCK_EX)
    job.found(1, job="103")
    assert owners(job) == {("103", "w0")}


@pytest.mark.parametrize("secret", [None, "another job's secret, which is long enough"])
def test_the_residual_of_a_dead_worker_stays_while_its_run_goes_on(job, secret):
    job.step(rings := job.found(3))
    residual = bits_of(rings[1].residuals())
    crash(rings[1])
    with ringsum.Coordinator(secret=secret) as store:
        job.found(1, job="another", coordinator=store.url, secret=secret)[0].close()
    assert bits_of(job.join("w1", workers=3).residuals()) == residual


def test_a_requeued_job_removes_the_files_of_workers_that_now_run_elsewhere(job):
    job.step(rings := job.found(3))
    job.each(rings, crash)
    rings = job.found(2, write_off_after=0.001)
    until(lambda: {name for _, name in owners(job)} == {"w0", "w1"})
    assert sorted(lost.worker for lost in rings[0].write_offs)[:2] == ["w0", "w1"]


def test_a_file_that_is_only_named_like_a_residual_stays(job):
    (notes := job.state_dir / "old.w0.residual.0").write_bytes(b"three weeks of training" * 999)
    job.found(1)
    assert notes.exists()


@pytest.mark.parametrize(("values", "files"), [(2_000_000, 2), (4_700_000, 0)])
def test_a_residual_leaves_half_of_a_containers_shared_memory_free(values, files):
    script = 'mount -t tmpfs -o size=64m shm /dev/shm && exec "$@"'
    python = [sys.executable, "-c", FILLS_SHARED_MEMORY, str(values)]
    line = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", *python]
    ended = subprocess.run(line, capture_output=True, text=True, check=True)
    found, free = map(int, ended.stdout.split())
    assert found == files and free >= 32
    assert ("must stay free for data loaders" in ended.stderr) == (files == 0)
