"""Runs the speech example undisturbed, and with one worker killed and another paused for 10 s.

python -m benchmarks.pytorch.faults
"""

import re
import sys
import threading
import time

from ringsum.lab import Fleet

WORKERS, PAUSE_SECONDS = 8, 10
CALM_SEEDS, DISTURBED_SEEDS = range(5), range(5)


def train(seed: int, disturbed: bool) -> str:
    printed, under_way = [], threading.Event()

    def watch(worker: str, line: str, is_error: bool) -> None:
        print(f"[{worker}] {line}", file=sys.stderr)
        printed.append(line)
        if "step 60," in line:
            under_way.set()

    command = [sys.executable, "examples/speech/train.py", "--seed", str(seed)]
    with Fleet(command, WORKERS, env={"OMP_NUM_THREADS": "1"}, output=watch) as fleet:
        fleet.start()
        if disturbed:
            if not under_way.wait(600):
                raise SystemExit("training never reached the step at which the faults strike")
            fleet.workers["w3"].restart()
            fleet.workers["w5"].pause()
            time.sleep(PAUSE_SECONDS)
            fleet.workers["w5"].resume()
        if fleet.wait() != 0:
            raise SystemExit("a worker failed")
    ends = re.findall(r"validation loss (\S+), weights (\w+)", "\n".join(printed))
    members = [int(count) for count in re.findall(r"(\d+) workers$", "\n".join(printed), re.M)]
    identical = f"{ends.count(ends[0])} of {WORKERS}"
    return f"| {seed} | {min(members)} | {members[-1]} | {identical} | {ends[0][0]} |"


if __name__ == "__main__":
    print(
        "| seed | fewest members | at the end | identical | validation loss |\n" + "|---" * 5 + "|"
    )
    for seed, disturbed in [
        *((s, True) for s in DISTURBED_SEEDS),
        *((s, False) for s in CALM_SEEDS),
    ]:
        print(train(seed, disturbed), flush=True)
