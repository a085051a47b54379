"""Checks conservation in a day's records: what the steps put off, the workers' residuals gain.

The books must balance at each step whose residuals are all on record. They need not if a member has
not recorded the step, or if a worker that once counted is running outside it, as one is that hands
its residual over. The next balance then covers that step too.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Any

import numpy as np

Record = dict[str, Any]
ROUNDING = 0.001
"""Of one worker's typical residual. The records have three decimals."""


def audit(lives: Mapping[str, list[Record]]) -> tuple[Counter[str], list[str]]:
    """Returns how many steps had each verdict, and the leaks."""
    books = [(life, each) for life, records in lives.items() for each in records if "books" in each]
    put_off = {record["books"]: record["put_off"] for _, record in books}
    steps: dict[int, dict[str, Record]] = defaultdict(dict)
    for life, record in books:
        if "held" in record:
            steps[record["books"]][life] = record
    killed = {life for life, records in lives.items() if not any("ended" in r for r in records)}
    written_off = {name for _, record in books for name, _ in record.get("lost", ())}
    verdicts, leaks = Counter[str](), []
    latest: dict[str, Record] = {}
    lost, known = set[tuple[str, int]](), set[tuple[str, int]]()
    since, before, dead = -1, 0.0, set[str]()
    has_gaps = False
    for step, present in sorted(steps.items()):
        latest |= present
        lost |= {(name, at) for record in present.values() for name, at in record["lost"]}
        now, absent = min(each["at"] for each in present.values()), latest.keys() - present.keys()
        is_short = any(record["of"] != len(present) for record in present.values())
        has_gaps |= is_short
        outside = {life for life in absent if lives[life][-1]["at"] > now}
        # A leaver may be killed between the end of its hand-over and its own.
        killed -= {life for life in outside if latest[life]["name"] not in written_off}
        held, died = (
            np.array([each["held"] for each in present.values()]),
            (absent - outside) & killed,
        )
        gap = before + sum(put_off[each] for each in range(since + 1, step + 1)) - held.sum()
        gap -= sum(latest[life]["held"] for life in died - dead)
        # A write-off is announced only when the dead worker's name is taken again.
        living = {name for name, _ in lost - known} - {latest[life]["name"] for life in died}
        if abs(gap) <= ROUNDING * np.sqrt(np.mean(held**2)):
            verdict = "conserved, but for what the dead held" if died - dead else "conserved"
        elif is_short or outside:
            continue
        elif living:
            verdict = "not checked, since a living worker's residual was written off"
        elif died - dead and has_gaps:
            verdict = "not checked, since a worker may have died with a step not on record"
        else:
            verdict = "with a leak"
            leaks.append(f"{gap:.3f} has leaked between steps {since} and {step}")
        verdicts[verdict] += step - since
        since, before, dead, known, has_gaps = step, held.sum(), died, {*lost}, False
    verdicts["not checked, after the last balance"] = max(put_off, default=-1) - since
    return +verdicts, leaks
