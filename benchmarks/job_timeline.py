"""Where the rehearsal's start, its healthy step and its NaN lose their time. It needs root.

python -m benchmarks.job_timeline WORKERS VALUES
"""

import os
import pickle
import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from ringsum.lab import Fleet, StoreKind

from benchmarks.goodput.rows import STEP_SECONDS
from benchmarks.rehearsal.day import Day
from benchmarks.rehearsal.machine import DAY

NAN_STEP, STEPS = 12, 16
BACKWARD_SECONDS = 2 / 3 * STEP_SECONDS
CLOCKED = "_work", "_apply", "describe", "prepare", "loaded"


class Short(Day):
    def step_of(self, event: str) -> int:
        return NAN_STEP if event == "nan" else STEPS


def work(folder: Path, name: str) -> None:
    from ringsum.job.rounds import Rounds

    from benchmarks.rehearsal.worker import Script

    marks, stack, timelines = [], ExitStack(), []

    def clock(kind: type, method: str) -> None:
        def clocked(self, *arguments):
            if method == "_work" and not timelines:
                timelines.append(stack.enter_context(arguments[0].ring.timeline()))
            marks.append((time.monotonic(), method, None))
            try:
                return plain(self, *arguments)
            finally:
                marks.append((time.monotonic(), f"{method} ends", None))
                if method == "update" and self.job.step == STEPS - 1:
                    stack.close()

        plain = getattr(kind, method)
        setattr(kind, method, clocked)

    for method in CLOCKED:
        clock(Rounds, method)
    for method in "train", "loss", "update":
        clock(Script, method)
    Script(folder, name).train()
    marks += [(event.start + event.seconds, event.name, event.subject) for event in timelines[0]]
    (folder / f"{name}.marks").write_bytes(pickle.dumps(sorted(marks, key=lambda mark: mark[0])))


def report(workers: list[list[tuple]]) -> None:
    def times(kind: str) -> list[list[float]]:
        return [[at for at, name, _ in marks if name == kind] for marks in workers]

    began = np.max(times("train"))
    for kind in "describe", "prepare", "loaded", "_work", "_apply", "loss", "update":
        if firsts := [each[0] - began for each in times(kind) if each]:
            print(f"first {kind}: {np.median(firsts):.2f} s, at the latest {max(firsts):.2f}")
    steps = min(map(len, times("update")))
    updates = np.array([each[:steps] for each in times("update")])
    exposed = np.diff(np.median(updates, 0), prepend=began) - STEP_SECONDS
    print("ms that each step exposed:", *(1000 * exposed).round().astype(int))

    rows = defaultdict(list)
    for step in range(4, NAN_STEP):
        due = np.median(updates[:, step - 1]) + STEP_SECONDS
        lasts = [
            {name: at - due for at, name, _ in marks if start < at <= end}
            for marks, (start, end) in zip(workers, updates[:, step - 1 : step + 1], strict=True)
        ]
        for kind in "loss ends", "add", "finish", "encode", "decode", "ready", "commit", "update":
            own = [each[kind] + BACKWARD_SECONDS * (kind == "loss ends") for each in lasts]
            rows[kind].append(np.percentile(own, [0, 50, 100]))
    print("ms late in a healthy step, on the first, the median and the last worker")
    for kind, row in rows.items():
        print(f"last {kind}:", *(1000 * np.median(row, 0)).round(1))


def main(workers: int, values: int) -> None:
    with TemporaryDirectory() as path:
        day = Short(False, workers=workers, values=values, minutes=STEPS * STEP_SECONDS / 60)
        ((folder := Path(path)) / DAY).write_bytes(pickle.dumps(day))
        with Fleet(
            [sys.executable, "-m", __spec__.name, path],
            workers,
            store=StoreKind.ETCD,
            topology=day.topology,
            env={"OMP_NUM_THREADS": "1", "CHECKPOINTS": f"{path}/exp", "CARD": "eth0"},
            output=lambda name, line, is_error: is_error and print(name, line),
        ) as fleet:
            fleet.start()
            while any(worker.running for worker in fleet.workers.values()):
                time.sleep(0.2)
        marks = [pickle.loads(file.read_bytes()) for file in sorted(folder.glob("*.marks"))]
    report(marks)


if __name__ == "__main__":
    if name := os.getenv("RINGSUM_NAME"):
        work(Path(sys.argv[1]), name)
    else:
        main(int(sys.argv[1]), int(float(sys.argv[2])))
