"""A worker that sums, gathers and saves without a pause, and prints all that it is told."""

import json
import sys
from pathlib import Path

import numpy as np
import ringsum

VALUES = 200_000


def own(turn, rank):
    return np.random.default_rng([turn, rank]).integers(1 << 40, size=VALUES)


def turn_in(folder):
    """That of the save there, which must be whole."""
    parts = [np.load(folder / name) for name in ("a.npy", "b.npy")]
    turn = int(parts[0][0])
    assert all(np.array_equal(part, np.full(VALUES, turn)) for part in parts)
    return turn


def main(out):
    def write(draft):
        Path(draft).mkdir(exist_ok=True)
        for name in ("a.npy", "b.npy"):
            print(json.dumps(["writing", turn]))
            np.save(Path(draft, name), np.full(VALUES, turn))

    with ringsum.join({"w": (8,)}, lockstep=True) as ring:
        group, ranks = ringsum.Collectives(ring), range(len(ring.members))
        turn = turn_in(out / "last") if (out / "last").exists() else 0
        print(json.dumps(["resumed", turn]))
        while not group.max((out / "stop").exists()):
            turn += 1
            ring.allreduce({"w": np.ones(8, np.float32)})
            values = [own(turn, rank) for rank in ranks]
            print(json.dumps(["calling", turn]))
            total, parts = group.sum(values[group.rank]), group.gather(values[group.rank])
            is_right = np.array_equal([total, *parts.values()], [sum(values), *values])
            print(json.dumps(["right" if is_right else "wrong", turn]))
            group.save(write, out / "last", merge=bool(turn % 2))
            print(json.dumps(["saved", turn]))
            group.save(write, out / f"turn-{turn}", remove=[*out.glob("turn-*")])


if __name__ == "__main__":
    main(Path(sys.argv[1]))
