"""Runs the Whisper example at 16x and in float32, each through a kill, a drain and a pause."""

import argparse
import math
import re
import shutil
import sys
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from ringsum.core.errors import LOST
from ringsum.lab import Fleet

EXAMPLE = Path(__file__).resolve().parents[2] / "examples" / "recipe" / "finetune_whisper.py"
WORKERS = 4
KILL_AT, DRAIN_AT, PAUSE_AT = 5, 20, 35
LEAST_COMPRESSION = 15
MOST_GAP_PERCENT = 5
"""Of the held-out loss. Faults change which batches share a step, so the runs are not paired."""


@dataclass
class Course:
    """What the example has printed, over all its launches."""

    values: int = 0
    losses: dict[int, float] = field(default_factory=dict)
    compressions: dict[int, float] = field(default_factory=dict)
    """Of the log's writer, in each step that follows one which it wrote too."""
    held_out: list[tuple[float, float]] = field(default_factory=list)
    """Each evaluation's loss and word error rate."""
    sent: dict[tuple[str, int], int] = field(default_factory=dict)
    """The bytes of this launch so far, by writer and step."""

    def hear(self, writer: str, line: str) -> None:
        if found := re.match(r"(\d+) values are trained", line):
            self.values = int(found[1])
        elif found := re.match(r"step \d+: (\d+) errors in (\d+) words, loss (\S+)", line):
            self.held_out.append((float(found[3]), int(found[1]) / int(found[2])))
        elif found := re.match(r"step (\d+): loss (\S+), (\d+) workers, (\d+) bytes", line):
            step, workers, sent = int(found[1]), int(found[3]), int(found[4])
            self.losses[step], self.sent[writer, step] = float(found[2]), sent
            if before := self.sent.get((writer, step - 1)):
                float32_bytes = 2 * (workers - 1) / workers * 4 * self.values
                self.compressions[step] = float32_bytes / (sent - before)


def main() -> None:
    parser = argparse.ArgumentParser(prog=f"python -m {__spec__.name}", description=__doc__)
    parser.add_argument("folder", type=Path, help="for the checkpoints of its two jobs")
    parser.add_argument("--epochs", type=int, default=3)
    options = parser.parse_args()
    ours, exact = (train(options.folder / arm, options.epochs) for arm in ("16x", "float32"))

    print("| | float32 | 16x |\n|---|--:|--:|")
    thirds = (np.array_split([*it.losses.values()], 3) for it in (exact, ours))
    for third, (a, b) in enumerate(zip(*thirds, strict=True), start=1):
        print(f"| training loss, third {third} | {a.mean():.4f} | {b.mean():.4f} |")
    for epoch, (a, b) in enumerate(zip(exact.held_out, ours.held_out, strict=True)):
        cells = " | ".join(f"{loss:.4f}, {rate:.1%}" for loss, rate in (a, b))
        print(f"| held-out loss and word error rate, after {epoch} epochs | {cells} |")
    ratios = ours.compressions
    print(f"{len(ratios)} steps: median {np.median([*ratios.values()]):.1f}x,", end=" ")
    print(f"least {min(ratios.values()):.1f}x")
    if wide := {step: f"{it:.1f}x" for step, it in ratios.items() if it < LEAST_COMPRESSION}:
        raise SystemExit(f"These steps were under {LEAST_COMPRESSION}x: {wide}")
    if (gap := 100 * (ours.held_out[-1][0] / exact.held_out[-1][0] - 1)) > MOST_GAP_PERCENT:
        raise SystemExit(f"The held-out loss ends {gap:.1f}% above float32's")


def train(folder: Path, epochs: int) -> Course:
    """The folder's name says whether the sums are float32."""
    shutil.rmtree(folder, ignore_errors=True)
    command = [sys.executable, str(EXAMPLE), f"--folder={folder}", f"--epochs={epochs}"]
    env = {"OMP_NUM_THREADS": "1", "RINGSUM_UNCOMPRESSED": str(int(folder.name == "float32"))}
    course, faults = Course(), {DRAIN_AT, PAUSE_AT}

    def hear(worker: str, line: str, _is_error: bool) -> None:
        print(f"{folder.name} {worker}: {line}", flush=True)
        course.hear(worker, line)
        if (step := max(course.losses, default=0)) in faults:
            faults.remove(step)
            fleet.workers["w2"].ask_to_stop() if step == DRAIN_AT else fleet.ask_to_stop(math.inf)

    for words, expected in ([f"--kill-at={KILL_AT}"], LOST), ([], 0):
        course.sent.clear()
        with Fleet(command + words, WORKERS, env=env, output=hear) as fleet:
            fleet.start()
            if (code := fleet.wait(restarts=1)) != expected:
                raise SystemExit(f"The {folder.name} job ended with code {code}, not {expected}")
    return course


if __name__ == "__main__":
    main()
