"""Spot machines: every few seconds one is taken back, mostly with a warning, and replaced."""

import random
import signal
import time
from dataclasses import dataclass, field

from ringsum.lab import Fleet

WARNING_SECONDS, WARNED_SHARE = 30, 0.7


@dataclass
class Spot:
    lifetime: float
    """A machine's, on average, in seconds."""
    due: float = 0
    going: dict[str, float] = field(default_factory=dict)
    """When each victim is killed, unless it has ended."""
    taken: int = 0

    def __call__(self, fleet: Fleet, seed: int) -> None:
        now = time.monotonic()
        if now >= self.due:
            names = random.Random(seed).sample([*fleet.workers], len(fleet.workers))
            name, dice = names[self.taken % len(names)], random.Random(f"{seed} {self.taken}")
            self.due = now + self.lifetime / len(names) * dice.uniform(0.5, 1.5)
            self.taken += 1
            self.going[name] = now + WARNING_SECONDS * (dice.random() < WARNED_SHARE)
            if self.going[name] > now:
                fleet.workers[name].signal(signal.SIGTERM)
        for name, end in [*self.going.items()]:
            if now >= end or not fleet.workers[name].running:
                del self.going[name]
                fleet.workers[name].restart()
