"""A NumPy worker whose compute is a sleep. It notes when each step ended, apart from the record.

Its arguments are its folder, its number of values, and `lockstep` or `elastic`.
"""

import os
import sys
import time
from pathlib import Path

import numpy as np
import ringsum

SECONDS, SAVES, SAVE_SECONDS = 0.1, (25, 50, 75), 0.5


def write(draft, step):
    time.sleep(SAVE_SECONDS)
    Path(draft).write_text(str(step))


def train(folder, values, lockstep):
    name, saved = os.environ["RINGSUM_NAME"], folder / "saved"
    gradient = np.random.default_rng(int(name[1:])).standard_normal(values, np.float32)
    options = {"lockstep": lockstep, "host": f"node{name[1:]}", "exact": ["stop"]}
    with ringsum.join({"weight": (values,), "stop": ()}, **options) as ring:
        ring.set_model_step(int(saved.read_text()) if saved.exists() else 0)
        while True:
            for _ in ring.catch_up():
                pass
            time.sleep(SECONDS * (5 if (folder / f"slow-{name}").exists() else 1))
            stop = np.array((folder / "stop").exists(), np.float32)
            if ring.allreduce({"weight": gradient, "stop": stop}).sums["stop"]:
                return
            with (folder / f"steps-{name}").open("a") as file:
                print(time.time(), step := ring.model_step, file=file)
            if lockstep and step in SAVES:
                ringsum.Collectives(ring).save(lambda draft, step=step: write(draft, step), saved)


if __name__ == "__main__":
    train(Path(sys.argv[1]), int(float(sys.argv[2])), sys.argv[3] == "lockstep")
