"""Runs an example's workers, and keeps what they print."""

import sys
from pathlib import Path

from ringsum.lab import Fleet

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[1] / "examples"
ONE_THREAD = {"OMP_NUM_THREADS": "1"}


def run(workers, *words, restarts=0, watch=lambda fleet, worker, line: None, **env):
    """Returns all their lines, once they have succeeded. `watch` hears each as it comes."""
    printed = []

    def hear(worker, line, _):
        print(worker, line)
        printed.append(line)
        watch(fleet, worker, line)

    command = [sys.executable, *map(str, words)]
    with Fleet(command, workers, env=ONE_THREAD | env, output=hear) as fleet:
        fleet.start()
        assert fleet.wait(restarts) == 0
    return "\n".join(printed)
