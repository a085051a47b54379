"""Short names for what a result depends on, besides its settings."""

from tempfile import TemporaryDirectory

import numpy as np
from xxhash import xxh32

from ..members import Members
from .recognizers import Utterance

SHAPES = {"matrix": (96, 256), "filter": (8, 8, 3), "bias": (96,)}
# Each step's size. They fall, reach the holdback, and have a mild spike and a large one.
SIZES = [4, 3, 2] + [1] * 110 + [20] + [1] * 5 + [1e4] + [1] * 5


def of_corpus(utterances: list[Utterance]) -> str:
    return xxh32("\n".join(each.text for each in utterances).encode()).hexdigest()


def of_codec(members: int) -> str:
    """Of the sums that a real ring gives at 16x. A change that moves no bit keeps old results."""
    # Unlike `Generator`, this gives the same numbers in every release of NumPy.
    rng, digest = np.random.RandomState(0), xxh32()
    # A job's name seeds its rotations.
    settings = {"job": "digest", "compression": 16}
    with (
        TemporaryDirectory() as folder,
        Members(SHAPES, members, state_dir=folder, **settings) as ring,
    ):
        shape = ring.gradients.shape
        spread = rng.randint(1, 5, shape[1]) ** 2
        for size in SIZES:
            ring.gradients[:] = size * spread * (rng.randint(-99, 100, shape) + 0.5)
            digest.update(ring.sum().tobytes())
    return digest.hexdigest()
