"""A step's squared error over its sum's energy, on independent Gaussian gradients at 16x.

    python -m benchmarks.step_error --workers 256 --steps 10 --seed 0

The workers are threads on loopback. Nothing is timed, so the machine may be busy.
"""

import logging
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import ringsum
import typer
from numpy.typing import NDArray

SHAPE = (1024, 1024)
PATIENCE_SECONDS = 120


def main(workers: int = 256, steps: int = 10, seed: int = 0) -> None:
    dice = np.random.default_rng(seed)
    with ringsum.Coordinator() as store, ThreadPoolExecutor(workers) as pool:

        def join(rank: int) -> ringsum.Ring:
            options = {"min_workers": workers, "heartbeat_timeout": PATIENCE_SECONDS}
            return ringsum.join(
                {"w": SHAPE}, store.url, name=f"w{rank}", workers=workers, **options
            )

        def add(ring: ringsum.Ring, gradient: NDArray[np.float32]) -> NDArray[np.float32]:
            return ring.allreduce({"w": gradient}).sums["w"]

        rings = [*pool.map(join, range(workers))]
        for _ in range(steps):
            gradients = dice.standard_normal((workers, *SHAPE), np.float32)
            first, *others = pool.map(add, rings, gradients)
            if not all(np.array_equal(first, each) for each in others):
                raise SystemExit("the workers' sums differ")
            true = gradients.sum(0, float)
            print(f"{np.sum((first - true) ** 2) / np.sum(true**2):.3f}", end=" ", flush=True)
        plain = 8 * first.size * (workers - 1) * steps
        print(f"at {plain / sum(ring.bytes_sent for ring in rings):.1f}x")
        [*pool.map(ringsum.Ring.close, rings)]


if __name__ == "__main__":
    logging.disable(logging.WARNING)  # On a busy machine, each worker says whom it waits for.
    typer.run(main)
