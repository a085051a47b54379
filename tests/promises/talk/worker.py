"""One life of a worker that makes collectives before and after each step, and records them all."""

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
SHAPES = {"tickets": (WORKERS, 5), "plain": (3000,), "lossy": (64, 100)}
RECORD = os.open(FOLDER / f"{NAME}.{LIFE}.record", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
dice = random.Random(f"{JOB['seed']} {NAME} {LIFE}")
counts, weights = np.zeros(3, np.int64), np.full(SHAPES["lossy"], RANK, np.float32)
"""Rounds, whether the job is over, and a digest of all answers so far."""
is_armed = False


def note(kind, **fields):
    os.write(RECORD, pickle.dumps(dict(kind=kind, who=NAME, life=LIFE, t=time.time(), **fields)))


def crc(*things):
    return zlib.crc32(repr(things).encode())


def model():
    return crc(counts.tolist(), zlib.crc32(weights))


def interrupt(number, frame):
    global is_armed
    names = (f.f_globals["__name__"] for f, _ in traceback.walk_stack(frame))
    if is_armed and any(name.startswith("ringsum") for name in names):
        is_armed = False
        raise KeyboardInterrupt


def insist(call, ring=None):
    """Makes the call again for as long as the documents say to."""
    global is_armed
    last = ring and ring.last_outcome
    while not ring or ring.last_outcome is last:
        try:
            is_armed = True
            return call()
        except (KeyboardInterrupt, ringsum.StepAborted, ringsum.OutcomeUnknown) as error:
            note("again", error=type(error).__name__, round=int(counts[0]), is_step=bool(ring))
        finally:
            is_armed = False
    return ring.last_outcome


def values(name, key, size):
    return np.random.default_rng(crc(name, key)).integers(0, 1000, size)


def call(group, key):
    """Returns a digest of the answer. Anybody can work out what anybody else should have sent."""
    shared = random.Random(f"{JOB['seed']} {key}")
    verb = shared.choice(["sum", "max", "mean", "gather", "barrier", "first", "named", "present"])
    is_large, source = shared.random() < JOB["large"], f"w{shared.randrange(WORKERS)}"
    size = shared.randrange(1_100_000, 1_800_000) // WORKERS if is_large else 3
    group.timeout = 0.7 if shared.random() < JOB["timeouts"] else 1800
    time.sleep(dice.uniform(0.3, 1.5) if dice.random() < 0.02 / WORKERS else 0)
    own = values(NAME, key, size)

    def over_present():
        with group.over_present():
            return group.sum(own)

    make = dict(
        barrier=group.barrier,
        first=lambda: group.broadcast(own),
        named=lambda: group.broadcast(own, source),
        present=over_present,
    ).get(verb, lambda: getattr(group, verb)(own))
    try:
        got = insist(make)
    except (ringsum.CollectiveTimeout, ringsum.WorkerMissing) as error:
        answer, is_right = (type(error).__name__, error.workers), True
    else:
        parts = np.array([values(name, key, size) for name in group.members])
        if verb == "gather":
            got = [got[name] for name in group.members]
        wanted = dict(
            sum=[parts.sum(0)],
            present=[parts.sum(0)],
            max=[parts.max(0)],
            mean=[parts.sum(0) / len(parts)],
            gather=[parts],
            barrier=[group.members],
            first=parts,
            named=[values(source, key, size)],
        )[verb]
        is_right = any(np.array_equal(got, each) for each in wanted)
        answer = group.members, zlib.crc32(np.asarray(got).tobytes())
    group.timeout = 1800
    note("answer", key=key, verb=verb, answer=answer, is_right=is_right, is_large=is_large)
    return crc(answer)


def calls(group, where):
    key = int(counts[0]), where
    many = random.Random(f"{JOB['seed']} {key}").choice([0, 0, 1, 1, 3])
    return crc([call(group, (*key, index)) for index in range(many)])


def save(group, name, **options):
    saved, path = (int(counts[0]), model()), FOLDER / name

    def write(to):
        time.sleep(dice.expovariate(10))
        Path(to).write_bytes(pickle.dumps(saved))

    done = insist(lambda: group.save(write, path, **options))
    note("answer", key=(saved[0], name), verb="save", answer=done.writer, is_right=True)
    note("saved", saved=saved, found=pickle.loads(path.read_bytes()))


def train(ring, group, seed):
    top = None
    while not counts[1]:
        if top != counts[0]:
            insist(group.begin_step)
            top = int(counts[0])
            calls(group, "top")
        try:
            outcome = insist(lambda: next(ring.catch_up(refusals=True), None), ring)
            if outcome is None and top == counts[0]:
                outcome = submit(ring)
        except ringsum.StaleGradient:
            continue
        except ringsum.BadInput as refusal:
            outcome = refusal
        if outcome is not None:
            apply(ring, outcome, seed)
            counts[2] = calls(group, "end")
            if counts[0] % 6 == 0:
                save(group, "latest")
    if top != counts[0] and ring.last_outcome is not None:
        save(group, "result.npy", is_result=True)
    group.finish()


def submit(ring):
    if (order := FOLDER / f"{NAME}.{LIFE}.order").exists():
        text = order.rename(order.with_suffix(".taken")).read_text()
        if text in ("leave", "close", "raise"):
            note("going", how=text)
            ring.leave(5) if text == "leave" else None
            sys.exit(text == "raise")
        time.sleep(JOB["join"]["step_timeout"] + 3 if text == "hang" else dice.uniform(0.5, 2))
    time.sleep(dice.uniform(0, 0.03))
    gradients = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    gradients["tickets"][RANK] = 1, counts[0], model() % 2**24, (FOLDER / "stop").exists(), LIFE
    gradients["plain"][:] = values(NAME, int(counts[0]), 3000)
    gradients["lossy"][:] = np.nan if dice.random() < 0.003 else np.random.randn(64, 100)
    return insist(lambda: ring.allreduce(gradients), ring)


def apply(ring, outcome, seed):
    round, agreed, is_right = int(counts[0]), (model(), seed), True
    if isinstance(outcome, ringsum.BadInput):
        note("given", round=round, agreed=(*agreed, outcome.worker), is_right=True, members=())
    else:
        sums, members = outcome.sums, outcome.members
        for rank, row in enumerate(sums["tickets"]):
            is_right &= [*row[:3]] == (
                [1, round, model() % 2**24] if f"w{rank}" in members else [0, 0, 0]
            )
        is_right &= (sums["plain"] == sum(values(name, round, 3000) for name in members)).all()
        agreed += outcome.number, members, outcome.skipped, zlib.crc32(sums["lossy"])
        note("given", round=round, agreed=agreed, is_right=bool(is_right), members=members)
        weights[...] -= sums["lossy"]
        counts[1] = sums["tickets"][:, 3].any()
        if len(members) == WORKERS:
            (FOLDER / "whole").touch()
    counts[0] += 1


def main():
    signal.signal(signal.SIGINT, interrupt), signal.signal(signal.SIGTERM, interrupt)
    (FOLDER / f"{NAME}.{LIFE}.ready").touch()
    early = {key: JOB["join"][key] for key in ("coordinator", "workers")}
    group = ringsum.Collectives(**early) if JOB["is_early"] else None
    seed = group and insist(lambda: group.broadcast_object((NAME, LIFE)))
    options = dict(exact=["tickets", "plain"], state_dir=FOLDER / f"{NAME}.disk", **JOB["join"])
    with ringsum.join(SHAPES, state=[counts, weights], same_start=True, **options) as ring:
        group.attach(ring) if group else (group := ringsum.Collectives(ring))
        train(ring, group, (seed, insist(lambda: group.gather_objects(LIFE))))


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(created).3f %(levelname)s %(message)s")
    try:
        main()
    except Exception as error:
        note("raised", text=f"{type(error).__name__}: {error}")
        raise
