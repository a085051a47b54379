"""Holds the record of a job against each promise of docs/guarantees.md.

It knows only what callers submitted and got back, and nothing of how ringsum works.
"""

import itertools
from dataclasses import dataclass
from pathlib import Path

from ringsum.lab.check import checkpoints, conservation, recovery, steps
from ringsum.lab.check.history import History


@dataclass(frozen=True)
class Verdict:
    history: History
    broken: dict[str, list[str]]
    """For every promise, how it was broken."""
    ledger: conservation.Ledger
    recoveries: list[recovery.Recovery]

    @property
    def violations(self) -> list[str]:
        return [f"{promise}: {how}" for promise, found in self.broken.items() for how in found]

    @property
    def unchecked(self) -> dict[str, str]:
        """The promises of which the record shows too little, and why."""
        found = {}
        if 2 * self.ledger.balanced_steps <= len(self.history.steps):
            found["conservation"] = "most steps lack a residual on record"
        rings = [set(step.ring) for step in self.history.steps.values()]
        if not self.recoveries and any(a - b for a, b in itertools.pairwise(rings)):
            found["recovery"] = "a worker was lost, and only the lab's own faults can be timed"
        return found


def check(folder: Path, allowance_s: float = recovery.BUSY_MACHINE_ALLOWANCE_S) -> Verdict:
    """A recovery breaks its promise if it takes `allowance_s` longer than its bound."""
    history = History.read(folder)
    ledger = conservation.Ledger(history)
    found = {
        "agreement": steps.agreement(history),
        "no gaps": steps.no_gaps(history),
        "exactly once": steps.exactly_once(history),
        "nothing stale or refused counts": steps.only_sound_gradients(history),
        "at most one side commits": steps.quorum(history),
        "nobody is starved": steps.nobody_starves(history),
        "conservation": ledger.violations,
        "flushes are granted": conservation.flushes_are_granted(history),
        "absent gradients wait": conservation.absent_gradients_wait(history),
        "checkpoints say what they lack": checkpoints.violations(history, ledger),
        "write-offs are told to all": conservation.write_offs_are_told(history, ledger),
        "recovery": recovery.violations(history, allowance_s),
    }
    broken = {promise: list(violations) for promise, violations in found.items()}
    return Verdict(history, broken, ledger, recovery.recoveries(history))
