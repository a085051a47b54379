"""A prototype of overlapping the sum with the next forward pass. It needs root.

    python -m benchmarks.goodput.overlap WORKERS SHARE

The last layers, which a forward pass needs last, have a ring of their own. Their sum travels after
the others', while the next forward pass begins. So they are updated later, and no clipping can know
the whole gradient's norm. With a SHARE of 0 there is one ring.
"""

import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import ringsum
from ringsum.lab import Fleet, Topology

from benchmarks.goodput.rows import BITS_A_SECOND_FOR_A_VALUE, STEP_SECONDS

LAYERS, SHAPE, STEPS, MICRO_BATCHES = 40, (470, 256), 10, 4
FORWARD = STEP_SECONDS / MICRO_BATCHES / 3


def work(share: float) -> None:
    names = [f"{layer:02}" for layer in range(LAYERS)]
    first, last = names[: LAYERS - round(share * LAYERS)], names[LAYERS - round(share * LAYERS) :]
    ring = ringsum.join(dict.fromkeys(first, SHAPE), job="first")
    second = last and ringsum.join(dict.fromkeys(last, SHAPE), job="last")
    gradient = np.random.default_rng().standard_normal(SHAPE, np.float32)
    pool, coming, ends = ThreadPoolExecutor(1), None, []
    for _ in range(STEPS):
        time.sleep(FORWARD * (1 - share))
        if coming:
            assert len(coming.result().members) == len(ring.members)
        time.sleep(STEP_SECONDS - FORWARD * (3 - share))
        began, pending = time.monotonic(), ring.begin()
        for done, name in enumerate(reversed(names), 1):
            time.sleep(max(0, began + 2 * FORWARD * done / LAYERS - time.monotonic()))
            if name in first:
                pending.add(name, gradient)
        pending.finish()
        ends.append(time.monotonic())
        coming = second and pool.submit(second.allreduce, dict.fromkeys(last, gradient))
    pool.shutdown()
    step = statistics.median(later - earlier for earlier, later in pairwise(ends[2:]))
    print(f"overlap of {share}: step {step:.3f} s, goodput {STEP_SECONDS / step:.1%}")


if __name__ == "__main__":
    if os.getenv("RINGSUM_NAME"):
        work(float(sys.argv[2]))
    else:
        with Fleet(
            [sys.executable, "-m", __spec__.name, *sys.argv[1:]],
            int(sys.argv[1]),
            topology=Topology(LAYERS * SHAPE[0] * SHAPE[1] * BITS_A_SECOND_FOR_A_VALUE),
            output=lambda name, line, _: name == "w0" and print(line),
        ) as fleet:
            fleet.start()
            fleet.wait()
