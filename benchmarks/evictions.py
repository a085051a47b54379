"""The evictions that a lab's log shows. Steps do not show one that was undone before a commit."""

import re
from typing import NamedTuple

LINE = re.compile(r"^([\d.]+) \S+ \S+ (.*?)(?: and \d+ more)? evicted from step (\d+): (.*)", re.M)


class Eviction(NamedTuple):
    name: str
    step: int
    reason: str

    def __str__(self) -> str:
        return f"{self.name} from step {self.step}: {self.reason}"


def evictions(log: str) -> dict[Eviction, float]:
    """Each with the time at which it was first logged. Workers that end their job are left out."""
    found: dict[Eviction, float] = {}
    for time, names, step, reason in LINE.findall(log):
        if reason != "it closed its ring":
            for name in names.split(", "):
                found.setdefault(Eviction(name, int(step), reason), float(time))
    return found
