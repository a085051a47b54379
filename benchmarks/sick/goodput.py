"""What a record shows of the time for which an illness lasted."""

import itertools
import statistics
from dataclasses import dataclass

from ringsum.lab.check.history import History

from benchmarks.evictions import evictions

HEALTHY_STEPS = 6


@dataclass(frozen=True)
class Spell:
    began: float
    ended: float
    victims: frozenset[str]
    healthy: frozenset[str]
    """The workers whose gradients are counted."""


class Goodput:
    def __init__(self, history: History, spell: Spell) -> None:
        self.spell = spell
        steps = [step for step in history.steps.values() if step.received]
        self.commits = [(min(step.received.values()), step) for step in steps]
        before = [time for time, _ in self.commits if time <= spell.began][-HEALTHY_STEPS - 1 :]
        self.healthy_step = statistics.median(b - a for a, b in itertools.pairwise(before))
        self.everyone = frozenset(history.runs)

    def _steps(self, since: float) -> list[tuple[float, int]]:
        """The period and the healthy gradients of each step that overlaps the rest of the spell."""
        return [
            (end - start, len(self.spell.healthy.intersection(step.members)))
            for (start, _), (end, step) in itertools.pairwise(self.commits)
            if end > since and start < self.spell.ended
        ]

    def share(self, since: float) -> float:
        """The healthy workers' gradients that counted, over all that they could have made."""
        periods, gradients = zip(*self._steps(since), strict=True)
        return float(sum(gradients) / len(self.spell.healthy) * self.healthy_step / sum(periods))

    def lost_seconds(self) -> float:
        return sum(period - self.healthy_step for period, _ in self._steps(self.spell.began))

    def bystanders_evicted(self, log: str) -> list[str]:
        """A victim that counts as healthy, as a restarted one does, may go only by its death."""
        healthy, victims = self.spell.healthy, self.spell.victims
        stayed = self.everyone.intersection(*(step.ring for _, step in self.commits))
        found = {name: name for name in self.everyone - stayed - victims}
        for eviction in evictions(log):
            was_killed = eviction.name in victims and eviction.reason == "its process is gone"
            if eviction.name in healthy and not was_killed:
                found[eviction.name] = str(eviction)
        return sorted(found.values())

    def seconds_to_return(self) -> float:
        """From the cure to the first step that counts everyone."""
        whole = (time for time, step in self.commits if len(step.members) == len(self.everyone))
        return next(time for time in whole if time > self.spell.ended) - self.spell.ended

    def timeline(self) -> str:
        """Each step's seconds, gradients and skipped members, from the illness on."""
        return " ".join(
            f"{end - start:.1f}/{len(step.members)}"
            + (f"+{len(step.skipped)}" * bool(step.skipped))
            for (start, _), (end, step) in itertools.pairwise(self.commits)
            if end > self.spell.began
        )
