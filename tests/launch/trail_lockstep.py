"""It saves on SIGTERM and then exits with 0, as many scripts do. It resumes on any size."""

import json
import os
import signal
import sys
from pathlib import Path

import numpy as np
import ringsum
from trail import BATCH, END, ITEMS, WIDTH, dawdle, gradient, record, updated

dawdle("start-up")
SAVED, heard = Path("saved.json"), []
shapes = {"total": (WIDTH,), "seen": (ITEMS,), "flags": (2,)}
rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])


def write(to):
    dawdle("save" if signalled else "never")
    Path(to).write_text(json.dumps(state))


record("started")
with ringsum.join(shapes, exact=[*shapes], lockstep=True, patience=6) as ring:
    signal.signal(signal.SIGTERM, lambda *_: heard.append(1))
    collectives = ringsum.Collectives(ring)
    state = {"step": 0, "epoch": 0, "at": 0, "weights": [0] * WIDTH, "is_over": False}
    state = json.loads(SAVED.read_text()) if SAVED.exists() else state
    while not state["is_over"]:
        before, at, epoch = state["weights"], state["at"], state["epoch"]
        items = np.random.default_rng(epoch).permutation(ITEMS)[at + rank * BATCH :][:BATCH]
        dawdle("step")
        own = {
            "total": np.zeros(WIDTH) + gradient(before, items),
            "seen": np.bincount(items, minlength=ITEMS),
            "flags": np.array([END.exists(), len(heard)]),
        }
        sums = ring.allreduce({key: each.astype(np.float32) for key, each in own.items()}).sums
        ends, signalled = sums["flags"]
        state |= {"step": state["step"] + 1, "weights": updated(before, sums["total"]).tolist()}
        state["at"] = at + size * BATCH
        if state["at"] >= ITEMS:
            state |= {"at": 0, "epoch": epoch + 1, "is_over": bool(ends)}
        mark = {"step": state["step"], "weights": state["weights"]}
        items = np.arange(ITEMS).repeat(sums["seen"].astype(int)).tolist()
        record("step", before=before, epoch=epoch, items=items, members=size, **mark)
        if signalled or state["is_over"] or state["step"] % 20 == 0:
            collectives.save(write, SAVED)
            record("confirmed", **mark)
        if signalled and not state["is_over"]:
            sys.exit(0)
record("finished", step=state["step"], weights=state["weights"])
