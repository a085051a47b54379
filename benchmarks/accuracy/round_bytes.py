"""Runs a script, prints what its worker has sent after each round, and judges those lines.

python -m benchmarks.accuracy.round_bytes SCRIPT ...
"""

import gc
import json
import runpy
import sys
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import ringsum
from ringsum.core.outcomes import Outcomes

PREFIX = "round: "
LEAST_COMPRESSION = 15
FRAMING = 1.01
"""A sum in float32 may send so many times its values' bytes."""


class Round(NamedTuple):
    """As one process has seen it."""

    process: str
    number: int
    members: int
    """The whole ring, with those that only relayed."""
    attempts: int
    has_gradients: bool
    is_owed: bool
    """It summed the residuals in float32, for an exact save."""
    is_prompt: bool
    """The process waited for this commit, so `sent` has nothing of a later round."""
    sent: int
    """All that it has handed to its sockets."""


@dataclass
class Verdict:
    once: dict[int, float] = field(default_factory=dict)
    """By round: the least compression of any worker, in steps that took one attempt."""
    repeated: dict[int, float] = field(default_factory=dict)
    """The same for the other steps."""
    saves: set[int] = field(default_factory=set)
    overall: float = 0
    """Of all bytes but the saves' float32 sums."""
    with_saves: float = 0
    failures: list[str] = field(default_factory=list)


def judge(rounds: Iterable[Round], values: int) -> Verdict:
    """Each attempt at a step must reach 15x on each worker, and so must all steps with repeats.

    The rounds are of one launch. A late worker's bytes count with the next step that it waits for.
    What a process sends before its first such step, or after its last, is not judged.
    """
    verdict, by_process, attempts = Verdict(), defaultdict(list), defaultdict(lambda: 1)
    for each in rounds:
        by_process[each.process].append(each)
        attempts[each.number] = max(attempts[each.number], each.attempts)

    def float32(each: Round) -> float:
        return 2 * (each.members - 1) / each.members * 4 * values

    all_plain = all_sent = all_saved = 0.0
    for process, own in by_process.items():
        prompt = [at for at, each in enumerate(own) if each.is_prompt]
        for first, last in pairwise(prompt):
            span, number = own[first + 1 : last + 1], own[last].number
            steps = [each for each in span if each.has_gradients and not each.is_owed]
            saves = [each for each in span if each.is_owed]
            verdict.saves |= {each.number for each in saves}
            plain, saved = sum(map(float32, steps)), sum(map(float32, saves))
            sent = own[last].sent - own[first].sent - saved
            allowed = sum(attempts[it.number] * float32(it) for it in steps) / LEAST_COMPRESSION
            if sent > allowed + (FRAMING - 1) * saved:
                verdict.failures.append(f"{process} sent {sent:.0f} bytes up to round {number}")
            if len(steps) == 1 and not saves:
                kind = verdict.once if attempts[number] == 1 else verdict.repeated
                kind[number] = min(plain / sent, kind.get(number, float("inf")))
            all_plain, all_sent, all_saved = all_plain + plain, all_sent + sent, all_saved + saved
    verdict.overall, verdict.with_saves = all_plain / all_sent, all_plain / (all_sent + all_saved)
    if verdict.overall < LEAST_COMPRESSION:
        verdict.failures.append(f"with their repeats, the steps had {verdict.overall:.1f}x")
    return verdict


def main() -> None:
    @cache
    def ring() -> ringsum.Ring:
        [only] = (each for each in gc.get_objects() if type(each) is ringsum.Ring)
        return only

    def make(self: Outcomes, raw: Any, began: float, make: Any = Outcomes.make) -> Any:
        if isinstance(step := make(self, raw, began), ringsum.Step):
            members, has_gradients = len(step.members + step.skipped), step.report.norm > 0
            is_prompt = has_gradients and ring().name in step.members and not step.is_owed
            figures = members, step.report.attempts, has_gradients, step.is_owed, is_prompt
            line = json.dumps([raw.number, *figures, ring().bytes_sent])
            print(f"{PREFIX}{line}", flush=True)
        return step

    Outcomes.make = make  # type: ignore[method-assign]
    sys.argv = sys.argv[1:]
    sys.path.insert(0, str(Path(sys.argv[0]).parent))
    runpy.run_path(sys.argv[0], run_name="__main__")


if __name__ == "__main__":
    main()
