"""One life of a worker whose tensors are a pattern times its ticket, so that each sum is known."""

import json
import logging
import os
import pickle
import random
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import ringsum

FOLDER, NAME, LIFE = Path(sys.argv[1]), os.environ["RINGSUM_NAME"], int(sys.argv[2])
JOB, RANK = json.loads((FOLDER / "job.json").read_text()), int(NAME[1:])
WORKERS, PARTS, LENGTH = JOB["join"]["workers"], 4, 8_500_003
SHAPES = {f"part{at}": (LENGTH,) for at in range(PARTS)} | {"tickets": (WORKERS, 2 + PARTS)}
"""A worker's row has its ticket, its vote to stop, and which parts it has added."""
PATTERN = np.random.default_rng(0).integers(-999, 999, LENGTH + PARTS).astype(np.float32)
RECORD = os.open(FOLDER / f"{NAME}.{LIFE}.record", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
dice, model = random.Random(f"{JOB['seed']} {NAME} {LIFE}"), np.zeros(1, np.int64)
parts, wanted = np.zeros((PARTS, LENGTH), np.float32), np.zeros(LENGTH, np.float32)


def note(kind, **fields):
    os.write(RECORD, pickle.dumps(dict(kind=kind, who=NAME, life=LIFE, t=time.time(), **fields)))


def submit(ring):
    tickets, step = np.zeros(SHAPES["tickets"], np.float32), ring.next_step
    odds = random.Random(f"{JOB['seed']} {step}").choice([0, 0, 0.5, 1])
    has = [dice.random() < odds for _ in range(PARTS)]
    tickets[RANK] = (ticket := dice.randint(1, 5000)), (FOLDER / "stop").exists(), *has
    gradient = {
        f"part{at}": np.multiply(PATTERN[at:][:LENGTH], ticket, out=parts[at])
        for at in np.flatnonzero(has)
    }
    note("sent", step=step, ticket=ticket)
    pending = ring.begin()
    for name, values in (gradient | {"tickets": tickets}).items():
        pending.add(name, values)
    while True:
        with suppress(ringsum.OutcomeUnknown):
            return pending.finish()


def apply(step):
    """Returns whether the job is over."""
    rows, is_right = step.sums["tickets"], True
    for at in range(PARTS):
        np.multiply(PATTERN[at:][:LENGTH], rows[:, 0] @ rows[:, 2 + at], out=wanted)
        wanted[-1] += JOB["plant"]
        is_right &= bool((step.sums.get(f"part{at}", 0) == wanted).all())
    tickets = {f"w{rank}": int(row[0]) for rank, row in enumerate(rows) if row.any()}
    ends = Counter(each.raddr for each in psutil.Process().net_connections() if each.raddr)
    dialled = max((times for end, times in ends.items() if end.port != 2379), default=0)
    agreed = step.members, step.skipped, tickets, int(model[0])
    fields = dict(agreed=agreed, tickets=tickets, is_right=is_right, dialled=dialled)
    note("given", step=step.number, **fields)
    model[0] += sum(tickets.values())
    if len(step.members) == WORKERS:
        (FOLDER / "whole").touch()
    return rows[:, 1].any()


def main():
    with ringsum.join(SHAPES, bits=32, state=[model], **JOB["join"]) as ring:
        while True:
            with suppress(ringsum.StepAborted, ringsum.StaleGradient, ringsum.OutcomeUnknown):
                if any(map(apply, ring.catch_up())) or apply(submit(ring)):
                    return


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(created).3f %(levelname)s %(message)s")
    try:
        main()
    except Exception as error:
        note("raised", text=f"{type(error).__name__}: {error}")
        raise
