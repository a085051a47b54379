"""Times steps whose tensors are absent, masked or spiked, through `join` on loopback.

    python -m benchmarks.sparse_rounds VALUES WORKERS [KIND...]

The workers are threads, and share one gradient. Each figure is for one worker and one step.
"""

import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import ringsum

SHAPE = (2000, 2500)
STEPS = 7


def kinds(names):
    """For each kind of step: what it does to the gradient, and what it adds in each turn."""
    rng, half = np.random.default_rng(1), len(names) // 2
    places = rng.random(SHAPE, np.float32)
    pairs = np.repeat(places[:, ::2] < 0.5, 2, axis=1) == (np.arange(SHAPE[1]) % 2 == 0)
    return {
        "full": (1, [names]),
        "empty": (1, [[]]),
        "empty-after-full": (1, [names, []]),
        "half": (1, [names[:half], names[half:]]),
        "rows-and-columns": ((places[:1] > 0.1) & (places[:, :1] > 0.1), [names]),
        "pruned-30%": (places > 0.3, [names]),
        "pruned-50%": (places > 0.5, [names]),
        "pruned-2:4": (pairs, [names]),
        "pruned-90%": (places > 0.9, [names]),
        "spike": (1, [names] * 6),
    }


def main(values, workers, chosen):
    names = [f"t{index:04}" for index in range(round(values / np.prod(SHAPE)))]
    rng, shapes = np.random.default_rng(0), dict.fromkeys(names, SHAPE)
    uneven = (rng.standard_t(4, SHAPE) * rng.lognormal(0, 1, (SHAPE[0], 1))).astype(np.float32)
    with ringsum.Coordinator() as store, ThreadPoolExecutor(workers) as pool:

        def join(rank):
            return ringsum.join(
                shapes, store.url, name=f"w{rank}", workers=workers, min_workers=workers
            )

        def measure(gradient, added, factor):
            def step(ring):
                pending = ring.begin()
                for name in added:
                    pending.add(name, gradient, factor)
                pending.finish()

            def clocks():
                sent = sum(ring.bytes_sent for ring in rings)
                return np.array(
                    [time.perf_counter(), time.process_time() / workers, sent / workers]
                )

            before = clocks()
            list(pool.map(step, rings))
            return clocks() - before

        rings = list(pool.map(join, range(workers)))
        for kind, (mask, turns) in kinds(names).items():
            if chosen and kind not in chosen:
                continue
            gradient, figures = uneven * mask, []
            for _ in range(STEPS):
                for added in turns[:-1]:
                    measure(gradient, added, 1)
                figures.append(measure(gradient, turns[-1], 1e6 if kind == "spike" else 1))
            wall, cpu, sent = map(statistics.median, zip(*figures, strict=True))
            print(f"{kind:18} {wall:8.4f} s {cpu:8.4f} s of CPU {sent / 1e6:10.3f} MB", flush=True)
        list(pool.map(ringsum.Ring.close, rings))


if __name__ == "__main__":
    main(float(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
