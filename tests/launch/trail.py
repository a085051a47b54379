"""Training in whole numbers, so that one process can replay it exactly, and a record of it all."""

import json
import os
import time
from pathlib import Path

import numpy as np

ITEMS, BATCH, WIDTH = 48, 2, 4
END = Path("end")
"""Once it exists, the job ends with its epoch."""


def gradient(weights, items):
    return sum((np.asarray(weights, np.int64) * (item + 1)) % 251 + item for item in items)


def updated(weights, total):
    """It depends on the order of all steps, so the weights name a history."""
    return (np.roll(np.asarray(weights, np.int64), 1) * 31 + np.asarray(total, np.int64)) % 65521


def record(kind, **fields):
    fields |= {"kind": kind, "t": time.time(), "pid": os.getpid()}
    fields |= {key.lower(): os.environ[f"RINGSUM_{key}"] for key in ("HOST", "NAME", "GENERATION")}
    with open("record.jsonl", "a") as file:
        file.write(json.dumps(fields) + "\n")


def dawdle(what):
    """For as many seconds as a file of that name says."""
    time.sleep(float(Path(what).read_text()) if Path(what).exists() else 0)
