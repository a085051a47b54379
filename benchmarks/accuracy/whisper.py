"""Runs the Whisper example at 16x and in float32, each through a kill, a drain and a pause."""

import argparse
import json
import math
import re
import shutil
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from ringsum.core.errors import LOST
from ringsum.lab import Fleet

from . import round_bytes
from .round_bytes import PREFIX, Round

EXAMPLE = Path(__file__).resolve().parents[2] / "examples" / "recipe" / "finetune_whisper.py"
ARMS, LOG = ("16x", "float32"), "output.txt"
LAUNCH = "launch"
WORKERS = 4
KILL_AT, DRAIN_AT, PAUSE_AT = 5, 20, 35
MOST_GAP_PERCENT = 5
"""Of the held-out loss. Faults change which batches share a step, so the runs are not paired."""


@dataclass
class Course:
    """What the example has printed, over all its launches."""

    values: int = 0
    losses: dict[int, float] = field(default_factory=dict)
    held_out: list[tuple[float, float]] = field(default_factory=list)
    """Each evaluation's loss and word error rate."""
    launches: list[list[Round]] = field(default_factory=list)
    _lives: Counter[str] = field(default_factory=Counter)
    """How many processes each worker has had."""

    @classmethod
    def read(cls, log: Path) -> "Course":
        course = cls()
        for line in log.read_text().splitlines():
            course.hear(*line.split(": ", 1))
        return course

    def hear(self, writer: str, line: str) -> None:
        if writer == LAUNCH:
            self.launches.append([])
        elif found := re.match(r"(\d+) values are trained", line):
            self.values = int(found[1])
            self._lives[writer] += 1
        elif line.startswith(PREFIX):
            figures = json.loads(line.removeprefix(PREFIX))
            self.launches[-1].append(Round(f"{writer}, life {self._lives[writer]}", *figures))
        elif found := re.match(r"step \d+: (\d+) errors in (\d+) words, loss (\S+)", line):
            self.held_out.append((float(found[3]), int(found[1]) / int(found[2])))
        elif found := re.match(r"step (\d+): loss (\S+),", line):
            self.losses[int(found[1])] = float(found[2])


def main() -> None:
    parser = argparse.ArgumentParser(prog=f"python -m {__spec__.name}", description=__doc__)
    parser.add_argument("folder", type=Path, help="for the checkpoints of its two jobs")
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument(
        "--train", nargs="*", choices=ARMS, default=ARMS, help="any other is read from its last log"
    )
    options = parser.parse_args()
    for arm in options.train:
        train(options.folder / arm, options.epochs)
    ours, exact = (Course.read(options.folder / arm / LOG) for arm in ARMS)

    print("| | float32 | 16x |\n|---|--:|--:|")
    thirds = (np.array_split([*it.losses.values()], 3) for it in (exact, ours))
    for third, (a, b) in enumerate(zip(*thirds, strict=True), start=1):
        print(f"| training loss, third {third} | {a.mean():.4f} | {b.mean():.4f} |")
    for epoch, (a, b) in enumerate(zip(exact.held_out, ours.held_out, strict=True)):
        cells = " | ".join(f"{loss:.4f}, {rate:.1%}" for loss, rate in (a, b))
        print(f"| held-out loss and word error rate, after {epoch} epochs | {cells} |")
    verdicts = [round_bytes.judge(rounds, ours.values) for rounds in ours.launches]
    for number, verdict in enumerate(verdicts, start=1):
        once = [*verdict.once.values()]
        print(f"launch {number}: {verdict.overall:.1f}x in all, apart from exact saves")
        print(f"  {len(once)} steps took one attempt: median {np.median(once):.1f}x,", end=" ")
        print(f"least {min(once):.1f}x")
        print("  repeated steps:", {at: f"{it:.1f}x" for at, it in verdict.repeated.items()})
        print(f"  with the float32 sums of {len(verdict.saves)} saves: {verdict.with_saves:.1f}x")
    if failures := [failure for verdict in verdicts for failure in verdict.failures]:
        raise SystemExit(f"Too many bytes for {round_bytes.LEAST_COMPRESSION}x: {failures}")
    if (gap := 100 * (ours.held_out[-1][0] / exact.held_out[-1][0] - 1)) > MOST_GAP_PERCENT:
        raise SystemExit(f"The held-out loss ends {gap:.1f}% above float32's")


def train(folder: Path, epochs: int) -> None:
    """The folder's name says whether the sums are float32."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = [sys.executable, "-m", round_bytes.__name__, str(EXAMPLE)]
    command += [f"--folder={folder}/job", f"--epochs={epochs}"]
    env = {"OMP_NUM_THREADS": "1", "RINGSUM_UNCOMPRESSED": str(int(folder.name == "float32"))}
    course, faults = Course(), {DRAIN_AT, PAUSE_AT}

    def hear(worker: str, line: str, _is_error: bool) -> None:
        if not line.startswith(PREFIX):
            print(f"{folder.name} {worker}: {line}", flush=True)
        with (folder / LOG).open("a") as log:
            log.write(f"{worker}: {line}\n")
        course.hear(worker, line)
        if (step := max(course.losses, default=0)) in faults:
            faults.remove(step)
            fleet.workers["w2"].ask_to_stop() if step == DRAIN_AT else fleet.crew.ask_to_stop(
                math.inf
            )

    for words, expected in ([f"--kill-at={KILL_AT}"], LOST), ([], 0):
        hear(LAUNCH, " ".join(words), False)
        with Fleet(command + words, WORKERS, env=env, output=hear) as fleet:
            fleet.start()
            if (code := fleet.wait(restarts=1)) != expected:
                raise SystemExit(f"The {folder.name} job ended with code {code}, not {expected}")


if __name__ == "__main__":
    main()
