"""One life of a worker that makes collectives before and after each step, and records them all."""

import json
import logging
import os
import pickle
import random
import sys
import time
import zlib
from pathlib import Path

import numpy as np
import ringsum

FOLDER, NAME, LIFE = Path(sys.argv[1]), os.environ["RINGSUM_NAME"], int(sys.argv[2])
JOB, RANK = json.loads((FOLDER / "job.json").read_text()), int(NAME[1:])
WORKERS = JOB["join"]["workers"]
NAMES, SAVE_EVERY = tuple(f"w{rank}" for rank in range(WORKERS)), 6
SHAPES = {"tickets": (WORKERS, 4), "plain": (3000,), "lossy": (64, 100)}
RECORD = os.open(FOLDER / f"{NAME}.{LIFE}.record", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
dice = random.Random(f"{JOB['seed']} {NAME} {LIFE}")
counts, weights = np.zeros(3, np.int64), np.zeros(SHAPES["lossy"], np.float32)
"""Rounds, whether the job is over, and a digest of all answers so far."""


def note(kind, **fields):
    os.write(RECORD, pickle.dumps(dict(kind=kind, who=NAME, life=LIFE, t=time.time(), **fields)))


def crc(*things):
    return zlib.crc32(repr(things).encode())


def model():
    return crc(counts.tolist(), zlib.crc32(weights))


def values(name, key, size):
    return np.random.default_rng(crc(name, key)).integers(0, 1000, size)


def call(group, key):
    """Returns a digest of the answer. Anybody can work out what anybody else should have sent."""
    shared = random.Random(f"{JOB['seed']} {key}")
    verb = shared.choice(["sum", "max", "mean", "gather", "barrier", "first", "named"])
    is_large, source = shared.random() < JOB["large"], f"w{shared.randrange(WORKERS)}"
    size = shared.randrange(1_100_000, 1_800_000) // WORKERS if is_large else 3
    time.sleep(dice.uniform(0.3, 1.5) if dice.random() < 0.02 / WORKERS else 0)
    own = values(NAME, key, size)
    parts = np.array([values(name, key, size) for name in NAMES])
    make, wanted = dict(
        sum=(group.sum, parts.sum(0)),
        max=(group.max, parts.max(0)),
        mean=(group.mean, parts.sum(0) / WORKERS),
        gather=(lambda own: [*map(group.gather(own).get, NAMES)], parts),
        barrier=(lambda own: group.barrier(), NAMES),
        first=(group.broadcast, parts[0]),
        named=(lambda own: group.broadcast(own, source), values(source, key, size)),
    )[verb]
    got = make(own + (JOB["plant"] == "wrong_part" and RANK == 1))
    answer, is_right = zlib.crc32(np.asarray(got).tobytes()), np.array_equal(got, wanted)
    note("answer", key=key, verb=verb, answer=answer, is_right=is_right, is_large=is_large)
    return crc(answer)


def calls(group, where):
    key = int(counts[0]), where
    many = random.Random(f"{JOB['seed']} {key}").choice([0, 0, 1, 1, 3])
    return crc([call(group, (*key, index)) for index in range(many)])


def save(ring, group, name, **options):
    saved, path = (int(counts[0]), model()), FOLDER / name
    data = pickle.dumps((saved, counts, weights, ring.state_dict()))

    def write(to):
        time.sleep(dice.expovariate(10))
        Path(to).write_bytes(data)

    group.save(write, path, **options)
    note("saved", saved=saved, found=pickle.loads(path.read_bytes())[0])


def resume(ring):
    if (path := FOLDER / "latest").exists() and JOB["plant"] != "starts_over":
        _, counts[...], weights[...], state = pickle.loads(path.read_bytes())
        ring.load_state_dict(state)
    note("resumed", round=int(counts[0]))


def submit(ring):
    round = int(counts[0])
    if (order := FOLDER / f"{NAME}.{LIFE}.order").exists():
        order.unlink()
        time.sleep(dice.uniform(0.5, 2))
    if (round + 3) % SAVE_EVERY == 0:
        ring.request_flush(ring.next_step + 2)
    time.sleep(dice.uniform(0, 0.03))
    gradients = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    gradients["tickets"][RANK] = 1, round, model() % 2**24, (FOLDER / "stop").exists()
    gradients["plain"][:] = values(NAME, round, 3000)
    gradients["lossy"][:] = values(NAME, round, SHAPES["lossy"]) / 500 - 1
    return ring.allreduce(gradients)


def apply(step):
    round, sums = int(counts[0]), step.sums
    is_right = sorted(step.members) == sorted(NAMES)
    is_right &= (sums["tickets"][:, :3] == [1, round, model() % 2**24]).all()
    is_right &= (sums["plain"] == sum(values(name, round, 3000) for name in NAMES)).all()
    note("given", round=round, agreed=(model(), zlib.crc32(sums["lossy"])), is_right=bool(is_right))
    weights[...] -= sums["lossy"]
    counts[:2] = round + 1, sums["tickets"][:, 3].any()
    (FOLDER / "whole").touch()


def main():
    options = dict(exact=["tickets", "plain"], state_dir=FOLDER / f"{NAME}.disk", **JOB["join"])
    with ringsum.join(SHAPES, lockstep=True, generation=LIFE, **options) as ring:
        (FOLDER / f"{NAME}.{LIFE}.joined").touch()
        group = ringsum.Collectives(ring)
        resume(ring)
        while not counts[1]:
            calls(group, "top")
            apply(submit(ring))
            counts[2] = calls(group, "end")
            if counts[0] % SAVE_EVERY == 0:
                save(ring, group, "latest")
        save(ring, group, "result.npy", is_result=True)
        group.finish()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(created).3f %(levelname)s %(message)s")
    try:
        main()
    except ringsum.WorkerLost as error:
        note("lost", text=str(error), workers=error.workers)
        if JOB["plant"] == "wrong_exit":
            os._exit(1)
        raise
    except Exception as error:
        note("raised", text=f"{type(error).__name__}: {error}")
        raise
