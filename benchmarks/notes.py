"""What notes cost a round, in a job of threads. Run as `python -m benchmarks.notes WORKERS`.

The figure is all processes' CPU time for one round, over the number of workers. It includes reading
and checking every note in Python.
"""

import secrets
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context

import numpy as np
import ringsum

PROCESSES, ROUNDS = 4, 5
SETTINGS = {"heartbeat_timeout": 120, "straggler_wait": float("inf")}


def take_part(ring: ringsum.Ring, notes: dict[str, bytes]) -> None:
    step = ring.allreduce({"w": np.ones(1024, np.float32)}, note=notes.get(ring.name))
    assert step.notes == notes


def run_share(url: str, workers: int, seed: int, process: int) -> dict[int, list[float]]:
    """The CPU seconds of each round, by the bytes of its notes."""
    names, rng = [f"w{rank}" for rank in range(workers)], np.random.default_rng(seed)
    seconds: dict[int, list[float]] = {}
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(workers) as threads:
        place = {"job": f"notes-{workers}-{seed}", "workers": workers, "state_dir": folder}
        join = partial(ringsum.join, {"w": (1024,)}, url, **place)
        rings = list(
            threads.map(lambda name: join(name=name, **SETTINGS), names[process::PROCESSES])
        )
        list(threads.map(partial(take_part, notes={}), rings))
        for largest in (0, 32, (2 << 20) // workers):
            sizes = {name: int(rng.integers(largest * 3 // 4, largest + 1)) for name in names}
            for _ in range(ROUNDS):
                notes = {name: rng.bytes(size) for name, size in sizes.items() if size}
                began = time.process_time()
                list(threads.map(partial(take_part, notes=notes), rings))
                seconds.setdefault(sum(sizes.values()), []).append(time.process_time() - began)
        list(threads.map(ringsum.Ring.close, rings))
    return seconds


def main(workers: int) -> None:
    coordinator = ringsum.Coordinator()
    run = partial(run_share, coordinator.url, workers, secrets.randbits(32))
    with ProcessPoolExecutor(PROCESSES, get_context("spawn")) as processes:
        shares = list(processes.map(run, range(PROCESSES)))
    for size in shares[0]:
        times = np.sum([share[size] for share in shares], axis=0) / workers * 1e3
        print(
            f"{workers} workers, {size} bytes of notes: {np.median(times):.2f} ms a worker, "
            f"from {times.min():.2f} to {times.max():.2f}"
        )


if __name__ == "__main__":
    main(int(sys.argv[1]))
