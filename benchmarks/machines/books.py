"""Checks conservation in a day's records: what the steps put off, the workers' residuals gain.

The books can be balanced only at a step whose residuals are all on record. So a step is passed over
if a member has not recorded it, or if a worker that once counted is running outside it, as one is
that hands its residual over. The next balance then covers that step too.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Any

import numpy as np

ROUNDING = 0.01
"""Of one worker's typical residual. The records have three decimals."""


def audit(
    records: list[tuple[str, dict[str, Any]]], ends: Mapping[str, float]
) -> tuple[Counter[str], list[str]]:
    """Returns how many steps had each verdict, and the leaks. `ends` has each life's last time."""
    put_off = {record["books"]: record["put_off"] for _, record in records}
    steps: dict[int, dict[str, dict[str, Any]]] = defaultdict(dict)
    for life, record in records:
        if "held" in record:
            steps[record["books"]][life] = record
    verdicts, leaks = Counter[str](), []
    latest: dict[str, dict[str, Any]] = {}
    lost, settled = set[tuple[str, int]](), set[tuple[str, int]]()
    since, before, last_lives = -1, 0.0, set[str]()
    for step, lives in sorted(steps.items()):
        latest |= lives
        lost |= {(name, at) for record in lives.values() for name, at in record["lost"]}
        now = min(record["at"] for record in lives.values())
        is_outside = any(ends[life] > now for life in latest.keys() - lives.keys())
        if is_outside or any(record["of"] != len(lives) for record in lives.values()):
            continue
        held = np.array([record["held"] for record in lives.values()])
        gap = before + sum(put_off[each] for each in range(since + 1, step + 1)) - held.sum()
        names, gone = {name for name, _ in lost - settled}, last_lives - lives.keys()
        gap -= sum(latest[life]["held"] for life in gone if latest[life]["name"] in names)
        if abs(gap) <= ROUNDING * np.sqrt(np.mean(held**2)):
            verdict = "conserved, but for what was written off" if names else "conserved"
        elif names:  # A victim may have summed once more than it has recorded.
            verdict = "not checked, since what was written off is not on record"
        else:
            verdict = "with a leak"
            leaks.append(f"{gap:.3f} has leaked between steps {since} and {step}")
        verdicts[verdict] += step - since
        since, before, last_lives, settled = step, held.sum(), {*lives}, {*lost}
    verdicts["not checked, after the last balance"] = max(put_off, default=-1) - since
    return +verdicts, leaks
