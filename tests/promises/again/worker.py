"""One life of a worker that goes back to the top of its loop whenever a step raises."""

import json
import logging
import os
import pickle
import random
import signal
import sys
import time
import traceback
import zlib
from pathlib import Path

import numpy as np
import ringsum

FOLDER, NAME, LIFE = Path(sys.argv[1]), os.environ["RINGSUM_NAME"], int(sys.argv[2])
JOB, RANK = json.loads((FOLDER / "job.json").read_text()), int(NAME[1:])
WORKERS = JOB["join"]["workers"]
SHAPES = {"tickets": (WORKERS, 4), "lossy": (64, 100)}
RECORD = os.open(FOLDER / f"{NAME}.{LIFE}.record", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
RETRIED = KeyboardInterrupt, ringsum.StepAborted, ringsum.OutcomeUnknown
counts, weights = np.zeros(2, np.int64), np.full(SHAPES["lossy"], RANK, np.float32)
"""Steps, and whether the job is over."""
is_armed = False


def note(kind, **fields):
    os.write(RECORD, pickle.dumps(dict(kind=kind, who=NAME, life=LIFE, t=time.time(), **fields)))


def model():
    return zlib.crc32(weights, int(counts[0])) % 2**24


def interrupt(number, frame):
    global is_armed
    names = (f.f_globals["__name__"] for f, _ in traceback.walk_stack(frame))
    if is_armed and any(name.startswith("ringsum") for name in names):
        is_armed = False
        raise KeyboardInterrupt


def insist(call):
    while True:
        try:
            return call()
        except ringsum.StepAborted:
            continue


def ask(group, round, index):
    """Each worker's value is a bit of its own, beside the step that it takes itself to be in."""
    verb = random.Random(f"{JOB['seed']} {round} {index}").choice(JOB["verbs"])
    own = np.array([2.0**RANK, round])
    got = insist(lambda: group.barrier() if verb == "barrier" else getattr(group, verb)(own))
    if verb == "gather":
        got = [got[name] for name in group.members]
    parts = np.array([[2.0 ** int(name[1:]), round] for name in group.members])
    wanted = dict(sum=[parts.sum(0)], max=[parts.max(0)], mean=[parts.sum(0) / len(parts)])
    wanted |= dict(gather=[parts], broadcast=parts, barrier=[group.members])
    is_right = any(np.array_equal(got, each) for each in wanted[verb])
    return verb, None if verb == "barrier" else np.asarray(got).tolist(), is_right


def gradients():
    if (order := FOLDER / f"{NAME}.{LIFE}.order").exists():
        order.unlink(), time.sleep(random.uniform(0.5, 2))
    time.sleep(random.uniform(0, 0.03))
    tickets = np.zeros(SHAPES["tickets"], np.float32)
    tickets[RANK] = 1, counts[0], model(), (FOLDER / "stop").exists()
    return dict(tickets=tickets, lossy=np.random.randn(64, 100).astype(np.float32))


def attempt(ring):
    """Returns the next step, or else the name of what was raised."""
    global is_armed
    last, where = ring.last_outcome, "catch_up"
    try:
        is_armed = True
        if not JOB["catches_up"] or next(ring.catch_up(), None) is None:
            where = "allreduce"
            ring.allreduce(gradients())
    except (*RETRIED, ringsum.StaleGradient) as error:
        if ring.last_outcome is last:
            return f"{type(error).__name__} in {where}"
    finally:
        is_armed = False
    return ring.last_outcome


def apply(step):
    round, tickets = int(counts[0]), step.sums["tickets"]
    wanted = [[1, round, model()] if f"w{r}" in step.members else [0] * 3 for r in range(WORKERS)]
    agreed = step.number, step.members, step.skipped, zlib.crc32(step.sums["lossy"]), model()
    is_right = step.number == round and tickets[:, :3].tolist() == wanted
    note("given", round=round, agreed=agreed, is_right=is_right)
    weights[...] -= step.sums["lossy"]
    counts[:] = round + 1, tickets[:, 3].any()
    if len(step.members) == WORKERS:
        (FOLDER / "whole").touch()


def rotate(group):
    """Folders of three files, of which the last two are kept."""
    round, held = int(counts[0]), model()

    def write(to):
        os.mkdir(to)
        for name in "abc":
            time.sleep(random.expovariate(40))
            Path(to, name).write_text(json.dumps([round, held]))

    path, old = FOLDER / f"step-{round}", FOLDER / f"step-{round - 10}"
    insist(lambda: group.save(write, path, remove=[old]))
    note("saved", round=round, model=held)


def train(ring, group):
    raised, round = [], None
    while not counts[1]:
        if JOB["goes_back"] or round != counts[0]:
            group.begin_step()
            round = int(counts[0])
            answers = [ask(group, round, index) for index in range(2)]
        if isinstance(step := attempt(ring), str):
            note("again", error=step, round=round)
            raised.append(step)
            continue
        if round == counts[0]:  # Or else it has been given a copy, and they are an old step's.
            note("used", round=round, answers=answers, raised=sorted({*raised}))
        raised = []
        apply(step)
        if counts[0] % 5 == 0:
            rotate(group)
    path = FOLDER / "result.npy"
    insist(lambda: group.save(lambda to: np.save(to, weights), path, is_result=True))
    group.finish()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(created).3f %(levelname)s %(message)s")
    signal.signal(signal.SIGINT, interrupt), signal.signal(signal.SIGTERM, interrupt)
    (FOLDER / f"{NAME}.{LIFE}.ready").touch()
    options = dict(exact=["tickets"], state_dir=FOLDER / f"{NAME}.disk", **JOB["join"])
    try:
        with ringsum.join(SHAPES, state=[counts, weights], same_start=True, **options) as ring:
            train(ring, ringsum.Collectives(ring))
    except Exception as error:
        note("raised", text=f"{type(error).__name__}: {error}")
        raise
