"""Counts the bytes and the error of each step from a spike on, through `join` on loopback.

    python -m benchmarks.spike_bytes VALUES WORKERS SIZE:STEPS...

A spike begins at SIZE times the usual gradient and decays over STEPS steps. The rehearsal's is
300:6, and these are its gradients. Each figure is a multiple of an ordinary step's.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import ringsum
from ringsum.lab.bench.gradients import Gradients
from ringsum.lab.bench.job import Mix
from ringsum.lab.bench.mixes import shapes_of

STEPS_BEFORE, STEPS_COUNTED = 20, 12


def main(values, workers, spikes):
    shapes = shapes_of(Mix.SPEECH, values)
    gradients = [Gradients(shapes, rank) for rank in range(workers)]
    with ringsum.Coordinator() as store, ThreadPoolExecutor(workers) as pool:

        def join(rank):
            return ringsum.join(
                shapes, store.url, name=f"w{rank}", workers=workers, min_workers=workers
            )

        def measure(factor):
            for each in gradients:
                each.refresh()
            given = [{k: v * factor for k, v in each.tensors.items()} for each in gradients]
            exact = {name: sum(each[name] for each in given) for name in shapes}
            before = sum(ring.bytes_sent for ring in rings)
            steps = list(pool.map(ringsum.Ring.allreduce, rings, given))
            assert len(steps[0].members) == workers, "a worker was left out of a step"
            error = sum(
                np.square(steps[0].sums[k] - v, dtype=float).sum() for k, v in exact.items()
            )
            return sum(ring.bytes_sent for ring in rings) - before, error

        rings = list(pool.map(join, range(workers)))
        for spike in spikes:
            size, steps = map(float, spike.split(":"))
            usual = np.median([measure(1) for _ in range(STEPS_BEFORE)], axis=0)
            factors = [size ** max(0, 1 - age / steps) for age in range(STEPS_COUNTED)]
            sent, errors = (list(map(measure, factors)) / usual).T
            print(f"{spike} costs {(sent - 1).sum():.1f} more steps' bytes")
            print("  bytes        ", *(f"{each:7.1f}" for each in sent))
            print("  squared error", *(f"{each:7.2g}" for each in errors), flush=True)
        list(pool.map(ringsum.Ring.close, rings))


if __name__ == "__main__":
    main(int(float(sys.argv[1])), int(sys.argv[2]), sys.argv[3:])
