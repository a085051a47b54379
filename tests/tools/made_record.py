"""Makes up the record of a large job, whose faults have known costs.

    python tests/tools/made_record.py FOLDER STEPS

This is the stored format, version 1, written apart from the code that writes it in a job.
"""

import gzip
import json
import sys
from pathlib import Path

import numpy as np

WORKERS, PAGE, BEGAN = 1000, 2048, 1.8e9
SLOW, DEAD, ON_A_SLOW_LINK = 617, 33, 408
PEOPLE = "skipped", "slowest", "frozen", "sender", "receiver"


class Run:
    """Steps of 1.5 s, in which a different worker is 0.1 s late each time. Times are in ms."""

    def __init__(self, number, began, first_step, steps):
        self.number, self.began, self.events = number, began, []
        dice = np.random.default_rng(number)
        late = dice.gumbel(100, 10, steps)
        self.sum = dice.normal(100, 4, steps)
        self.columns = {
            "round": np.arange(steps),
            "step": first_step + np.arange(steps),
            **{key: np.zeros(steps) for key in ("purpose", "flush", "skips")},
            **{key: np.full(steps, WORKERS) for key in ("members", "gradients")},
            **{key: np.full(steps, -1) for key in PEOPLE},
            "slowest": dice.integers(WORKERS, size=steps),
            "work": 1300 + dice.normal(0, 3, steps) + late,
            "over_mean": late,
            "over_shortest": late + dice.gumbel(100, 10, steps),
        }

    def make_late(self, rounds, worker, seconds):
        self.columns["slowest"][rounds] = worker
        for key in "work", "over_mean", "over_shortest":
            self.columns[key][rounds] += 1e3 * seconds

    def note(self, round, what, who=(), why="", seconds=0):
        self.events.append((round, what, who, why, seconds))

    @property
    def times(self):
        return np.cumsum(self.columns["work"] + self.sum)

    def write(self, folder, writer, clock_error=0.0, name=lambda rank: f"node{rank // 8:03}"):
        (folder := folder / "_ringsum/record").mkdir(parents=True, exist_ok=True)
        times = self.times
        for start in range(0, len(times), PAGE):
            page = {key: each[start : start + PAGE] for key, each in self.columns.items()}
            page["time"] = times[start : start + PAGE]
            events = [e for e in self.events if start <= min(e[0], len(times) - 1) < start + PAGE]
            ranks = np.unique(
                [-1, *np.concatenate([page[k] for k in PEOPLE] + [e[2] for e in events])]
            )
            page |= {key: np.searchsorted(ranks, page[key]) - 1 for key in PEOPLE}
            page = {key: each.round().astype(int) for key, each in page.items()}
            page |= {key: np.diff(page[key], prepend=0) for key in ("round", "step", "time")}
            contents = {
                **{"version": 1, "job": "speech", "run": f"{self.number:016x}", "writer": writer},
                **{"workers": WORKERS, "lockstep": False, "is_numbered": True},
                "began": self.began + clock_error,
                "names": [[f"w{rank}", name(rank)] for rank in map(int, ranks[1:])],
                "rounds": {key: each.tolist() for key, each in page.items()},
                "events": [
                    {"round": round, "time": int(times[round - 1]), "what": what, "why": why}
                    | {"who": (np.searchsorted(ranks, who) - 1).tolist(), "seconds": seconds}
                    for round, what, who, why, seconds in events
                ],
            }
            text = json.dumps(contents, separators=(",", ":")).encode()
            file = f"{self.number:016x}-{writer}-{start // PAGE:06}.json.gz"
            (folder / file).write_bytes(gzip.compress(text, 4))


def make(folder, steps, **options):
    """Returns what each cause cost, in seconds."""
    unit = steps // 100
    first = Run(1, BEGAN, 0, 60 * unit + unit // 2)
    first.make_late(slice(10 * unit, 12 * unit), SLOW, 1.0)
    first.sum[30 * unit] += 3000
    first.note(30 * unit, "left", [DEAD], "it went silent")
    first.note(50 * unit, "joined", [DEAD])
    for key in "members", "gradients":
        first.columns[key][30 * unit : 50 * unit] -= 1

    second = Run(2, BEGAN + first.times[-1] / 1e3 + unit, 60 * unit, 40 * unit)
    spell = slice(20 * unit, 20 * unit + unit // 4)
    second.sum[spell] += 4000
    second.columns["sender"][spell] = ON_A_SLOW_LINK
    second.columns["receiver"][spell] = 8 * (np.arange(unit // 4) % 5)
    second.note(40 * unit, "finished")
    for run in first, second:
        for round in range(unit, len(run.sum), unit):
            run.note(round, "saved", why=f"step-{run.columns['step'][round]}", seconds=4)
        run.write(folder, "a", **options)
        run.write(folder, "b", clock_error=7.0, **options)
    return {
        "slow": 2 * unit * 1.0,
        "fault": 3.0,
        "absent": 20 * unit * 1.5 / WORKERS,
        "repeated": unit // 2 * 1.5,
        "restart": unit,
        "network": unit // 4 * 4.0,
    }


if __name__ == "__main__":
    print(make(Path(sys.argv[1]), int(float(sys.argv[2]))))
