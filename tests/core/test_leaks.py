"""Changes of ring leave nothing behind, and a process that has run out of descriptors says so."""

import gc
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from threaded_job import Job, crash

SHAPES = {"weight": (40, 100)}
MIB = 1 << 20


def usage() -> tuple[int, int, int]:
    """Resident bytes, descriptors and threads of this process, which holds the whole job."""
    gc.collect()
    resident_pages = int(Path("/proc/self/statm").read_text().split()[1])
    ours = 0
    for thread in Path("/proc/self/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # It may be just ending.
            ours += (thread / "comm").read_text().startswith("ringsum")
    return resident_pages * os.sysconf("SC_PAGESIZE"), len(os.listdir("/proc/self/fd")), ours


def test_memory_and_descriptors_stay_flat_over_500_changes_of_ring(job: Job) -> None:
    *steady, restless = job.found(5, SHAPES)

    def restart(times: int) -> None:
        nonlocal restless
        for _ in range(times):
            crash(restless)
            job.forget(restless)
            job.step(steady)
            restless = job.join("w4", SHAPES, workers=5)
            job.step([*steady, restless])

    restart(25)
    memory, descriptors, threads = usage()
    restart(250)
    memory_after, descriptors_after, threads_after = usage()
    assert memory_after < memory + 4 * MIB
    # Links are opened when first needed, and linger a few seconds.
    assert descriptors_after < descriptors + 20 and threads_after < threads + 5


def test_a_worker_that_has_run_out_of_descriptors_says_so(tmp_path: Path) -> None:
    program = f"""
import os, resource, ringsum, ringsum.tools.watch
from concurrent.futures import ThreadPoolExecutor
resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
coordinator = ringsum.Coordinator()
settings = dict(coordinator=coordinator.url, state_dir="{tmp_path}", join_timeout=5)
joining = ThreadPoolExecutor().submit(ringsum.join, {SHAPES}, name="w0", workers=2, **settings)
observer = ringsum.tools.watch.Observer(coordinator.url, "default")
while not (joining.done() or observer.look().rendezvous):
    pass
while not joining.done():
    try:
        os.dup(1)
    except OSError:
        pass
print(joining.exception())
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "running out of its 200 file descriptors" in done.stdout, done.stderr
