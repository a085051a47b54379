"""How long a spike's error lasts on a real ring, and how many bytes it costs."""

import argparse

import numpy as np

from .members import Members

SHAPES = {"weight": (64, 256)}
STEPS_AFTER = 40


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.accuracy.spikes", description=__doc__
    )
    parser.add_argument("--workers", type=int, default=256)
    options = parser.parse_args()
    print("| spike | last step with twice the usual error | extra bytes, in steps' worth |")
    print("| --- | ---: | ---: |")
    for size in (5, 30, 300, 1e6):
        for name, steps, workers in (
            ("of one worker", 1, slice(1)),
            ("of all", 1, slice(None)),
            ("of all, decaying over 6 steps", 6, slice(None)),
        ):
            with Members(SHAPES, options.workers) as members:
                sizes = [size ** (1 - step / steps) for step in range(steps)]
                last, extra = measure(members, sizes, workers)
            print(f"| {size:g} times, {name} | {last or 'none'} | {extra:.1f} |", flush=True)


def measure(members: Members, sizes: list[float], workers: slice) -> tuple[int, float]:
    """Steps are counted from 1, which is the first whose input is ordinary again."""
    rng = np.random.default_rng(0)

    def error(size: float) -> float:
        members.gradients[:] = rng.standard_normal(members.gradients.shape, np.float32)
        members.gradients[workers] *= size
        return np.mean((members.sum() - members.gradients.sum(axis=0, dtype=np.float64)) ** 2)

    usual = np.mean([error(1) for _ in range(20)][10:])
    usual_compression = members.compression()
    after = np.array([error(size) for size in sizes + [1] * STEPS_AFTER][len(sizes) :])
    extra = len(members.estimates) * (usual_compression / members.compression() - 1)
    return max(np.flatnonzero(after > 2 * usual) + 1, default=0), max(0.0, extra)


if __name__ == "__main__":
    main()
