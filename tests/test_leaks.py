"""Changes of ring leave nothing behind."""

import gc
import os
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
