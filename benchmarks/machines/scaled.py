"""The reference job at a hundredth of its values, for one core and 100 Mbit/s on each machine.

    python -m benchmarks.machines.scaled --steps 200 > HOST.log    # launched as a trainer is
    python -m benchmarks.machines.scaled --check *.log --between 50 200 --sick w3 w17

To make a machine compute slowly, write a factor in the file that `--pace` names.
"""

import argparse
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import ringsum
from ringsum.lab.bench.gradients import Gradients, cut_into_tensors
from ringsum.lab.bench.job import Mix
from ringsum.lab.bench.mixes import shapes_of
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

FORWARD_SECONDS, BACKWARD_SECONDS = 0.5, 1.0


def token(name: str, step: int) -> int:
    """Summed exactly, so that a step shows whose gradients it has."""
    return xxh3_64_intdigest(name.encode(), step) % 1000


class Trainer:
    def __init__(self, values: int, pace: Path) -> None:
        self._pace, shapes = pace, shapes_of(Mix.SPEECH, values)
        self._flat = np.zeros(values, np.float32)
        self._weights = cut_into_tensors(self._flat, shapes)
        self.ring = ringsum.join(shapes | {"token": ()}, exact=["token"], state=[self._flat])
        self._gradients = Gradients(shapes, xxh3_64_intdigest(self.ring.name.encode()))
        self._everyone = set(self.ring.members)

    def turn(self) -> None:
        pace = float(self._pace.read_text()) if self._pace.exists() else 1.0
        due = time.monotonic() + pace * FORWARD_SECONDS
        self._gradients.refresh()
        pending = self.ring.begin()
        for name, tensor in reversed(self._gradients.tensors.items()):
            due += pace * BACKWARD_SECONDS * tensor.size / self._flat.size
            time.sleep(max(0.0, due - time.monotonic()))
            pending.add(name, tensor)
        pending.add("token", np.array(token(self.ring.name, self.ring.next_step), np.float32))
        self._apply(pending.finish())
        for missed in self.ring.catch_up():
            self._apply(missed)

    def _apply(self, step: ringsum.Step) -> None:
        if step.sums["token"] != sum(token(name, step.number) for name in step.members):
            sys.exit(f"step {step.number} is not the sum of the gradients that it names")
        for name, weight in self._weights.items():
            weight -= step.sums[name]
        digest, absent = xxh3_64_hexdigest(self._flat), self._everyone.difference(step.members)
        print(step.number, f"{time.time():.3f}", digest[:8], *sorted(absent), flush=True)


def check(logs: list[Path], first: int, last: int, sick: set[str]) -> None:
    digests, times, absent = defaultdict(set), defaultdict(list), defaultdict(set)
    for log in logs:
        for number, moment, digest, *names in map(str.split, log.read_text().splitlines()):
            digests[int(number)].add(digest)
            times[int(number)].append(float(moment))
            absent[int(number)].update(names)
    if differing := [step for step, seen in digests.items() if len(seen) > 1]:
        sys.exit(f"workers have different weights after these steps: {differing}")
    steps = [step for step in sorted(times) if first <= step <= last]
    if len(steps) < 2:
        sys.exit(f"the logs have no two steps from {first} on")
    periods = np.diff([np.median(times[step]) for step in steps])
    healthy = len(logs) - len(sick)
    counted = sum(healthy - len(absent[step] - sick) for step in steps[1:])
    goodput = counted / healthy * (FORWARD_SECONDS + BACKWARD_SECONDS) / periods.sum()
    median, slow, worst = np.quantile(periods, [0.5, 0.99, 1])
    print(
        f"{len(logs)} workers agree. {len(periods)} steps: median {median:.3f} s, slowest 1% "
        f"{slow:.3f}, worst {worst:.3f}. Goodput {goodput:.1%} of compute with a free network"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    what = parser.add_mutually_exclusive_group(required=True)
    what.add_argument("--steps", type=int)
    what.add_argument("--check", nargs="+", type=Path, metavar="LOG")
    parser.add_argument("--values", type=float, default=12e6)
    parser.add_argument("--pace", type=Path, default=Path("pace"))
    parser.add_argument("--between", type=int, nargs=2, default=(5, sys.maxsize), metavar="STEP")
    parser.add_argument("--sick", nargs="+", default=(), help="workers that are not expected")
    if (given := parser.parse_args()).check:
        check(given.check, *given.between, set(given.sick))
    else:
        trainer = Trainer(int(given.values), given.pace)
        with trainer.ring as ring:
            while ring.next_step < given.steps:
                with suppress(ringsum.StepAborted):  # Too few are within reach.
                    trainer.turn()
