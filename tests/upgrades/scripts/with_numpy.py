"""Saves `ring.state_dict()` after a flush, or goes on from it, and checks conservation."""

import os
import pickle
import sys
from pathlib import Path

import numpy as np
import ringsum

SHAPE, rank = (96, 128), int(os.environ["RANK"])


def gradient(step, rank):
    return np.random.default_rng([step, rank]).standard_normal(SHAPE, np.float32)


with ringsum.join({"w": SHAPE}, min_workers=2, straggler_wait=float("inf")) as ring:
    first, total = 0, np.zeros(SHAPE)
    if sys.argv[1] == "new":
        state, total = pickle.loads(Path("out.pickle").read_bytes())
        assert state["exact"]
        ring.load_state_dict(state)
        first = 30
    for step in range(first, first + 30):
        if step == first + 28:
            ring.request_flush(ring.next_step + 1)
        total += ring.allreduce({"w": gradient(step, rank)}).sums["w"]
    submitted = sum(gradient(step, each) for step in range(first + 30) for each in (0, 1))
    assert np.abs(total - submitted).max() < 1e-3 and not ring.write_offs
    if rank == 0 and sys.argv[1] == "old":
        Path("out.pickle").write_bytes(pickle.dumps((ring.state_dict(), total)))
