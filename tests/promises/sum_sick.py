"""The check of `sum` at the default `straggler_wait`, with slow scripts, links and machines."""

import random

import sum
from sum import run  # noqa: F401

FAULTS = ["crawl", "slow", "stutter"] * 4 + ["kill", "churn", "freeze", "isolate", "one_way"]
FAULTS += ["split", "stall", "signals", "go", "loss", "resets", "store_pause"]


def draw(seed):
    dice, case = random.Random(f"sick {seed}"), sum.draw(seed)
    workers = dice.choice([3, 4, 6, 9, 12, 20])
    case["join"] |= dict(workers=workers, min_workers=workers // 2 + 1, step_timeout=600)
    case["join"]["straggler_wait"] = "auto"
    return case | dict(scales=dice.choices(case["scales"], k=workers), faults=FAULTS)
