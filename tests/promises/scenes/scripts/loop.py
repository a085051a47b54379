"""A NumPy job whose gradients depend only on the step, the rank and the weights."""

import json
import logging
import os
import pickle
import signal
import sys
import time
import zlib
from pathlib import Path

import numpy as np
import ringsum
from crew import record, record_errors

logging.basicConfig(level=logging.INFO, format="%(created).3f %(message)s")
RANK, OPTIONS = int(os.environ["RANK"]), json.loads(os.environ["CHECK_OPTIONS"])
if OPTIONS.get("is_launched"):
    os.environ["CHECK_WHO"] = json.dumps(dict(group="job", name=f"w{RANK}"))
    record_errors()
record("born", pid=os.getpid())
told = []
signal.signal(signal.SIGTERM, lambda *_: told.append(True))

# The state also holds text, for an eavesdropper to find, and a number that tells runs apart.
weights, count, run = np.zeros((64, 200), np.float32), np.zeros(1, int), np.array([os.getpid()])
text = np.frombuffer(b"for members only" * 4096, np.uint8).copy()
shapes = {"weights": weights.shape, "ranks": (16,), "stop": (1,)}
sharing = dict(state=[weights, count, run, text], same_start=True)
is_lockstep, path = OPTIONS.get("lockstep"), Path("checkpoint")
ring = ringsum.join(
    shapes, exact=["ranks", "stop"], **{"lockstep": True} if is_lockstep else sharing
)
if is_lockstep:
    collectives = ringsum.Collectives(ring)
    run[...] = collectives.broadcast(run)
if OPTIONS.get("resumes") and not ring.joined_late and path.exists():
    weights[...], count[0], state = pickle.loads(path.read_bytes())
    ring.load_state_dict(state)


def gradient():
    record("computes")
    if count[0] % 10 == 7 and OPTIONS.get("flushes", True):
        ring.request_flush(ring.next_step + 2)
    time.sleep(0.03 + OPTIONS.get("delays", {}).get(str(RANK), 0))
    noise = np.random.default_rng([RANK, count[0]]).standard_normal(weights.shape, np.float32)
    stop = np.array([bool(told) or Path("stop").exists()], np.float32)
    return {"weights": weights + noise, "ranks": np.eye(16, dtype=np.float32)[RANK], "stop": stop}


def save(path, **options):
    data = pickle.dumps((weights, count[0], ring.state_dict()))
    if is_lockstep:
        collectives.save(lambda to: Path(to).write_bytes(data), path, **options)
    elif not ring.behind or options:
        (draft := Path(f"{os.getpid()}.draft")).write_bytes(data)
        draft.rename(path)


def apply(step):
    weights[...] -= 0.01 * step.sums["weights"]
    count[0] += 1
    is_whole = step.sums["ranks"].tolist() == [f"w{rank}" in step.members for rank in range(16)]
    agreed = dict(members=step.members, skipped=step.skipped, weights=zlib.crc32(weights))
    record("stepped", run=int(run[0]), step=int(count[0]), agreed=agreed, is_whole=is_whole)
    if count[0] % 10 == 0 and OPTIONS.get("saves"):
        save(path)
    return count[0] == OPTIONS.get("steps") or step.sums["stop"].any()


is_over = False
while not is_over:
    try:
        is_over = apply(next(ring.catch_up(), None) or ring.allreduce(gradient()))
    except (ringsum.StepAborted, ringsum.StaleGradient, ringsum.OutcomeUnknown) as error:
        record("refused", text=str(error))
if OPTIONS.get("ending") == "exits 70":
    sys.exit(70)
save("result", is_result=True)
if OPTIONS.get("ending") == "raises" and RANK == 0:
    raise RuntimeError("the script's own export fails")
ring.close()
time.sleep(OPTIONS.get("lingers", 0))
