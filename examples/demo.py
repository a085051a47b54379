"""Eight processes sum gradients. One is killed, the rest go on, and it comes back.

`make demo` runs this. The workers are this same file, started with `--worker`. Their gradients
can be made again from a rank and a step, so the parent works out what the true sums were.
"""

import hashlib
import json
import os
import queue
import sys
import time
from collections import defaultdict
from functools import cache
from pathlib import Path

import numpy as np
import ringsum
from rich.console import Console
from rich.table import Table
from ringsum.lab import Fleet

WORKERS = 8
SHAPES = {"encoder.weight": (2048, 2048), "encoder.bias": (2048,)}
VALUES = 2048 * 2048 + 2048
COMPUTE_SECONDS = 0.1
VICTIM, KILL_STEP, RESTART_STEP, LAST_STEP = "w3", 20, 40, 70

console = Console(highlight=False)


@cache
def noise(rank):
    return np.random.default_rng(rank).standard_normal(2 * VALUES, np.float32)


def gradient(rank, step):
    offset = step * 7919 % VALUES
    return noise(rank)[offset : offset + VALUES]


def flatten(tensors):
    return np.concatenate([tensors[name].ravel() for name in SHAPES])


def work(directory):
    rank = int(os.environ["RINGSUM_RANK"])
    delivered = np.zeros(VALUES)
    with ringsum.join(SHAPES) as ring:
        while True:
            # A worker that is behind is given the steps that it missed, and must gain on the rest.
            time.sleep(0 if ring.behind else COMPUTE_SECONDS)
            weight, bias = np.split(gradient(rank, ring.next_step), [-2048])
            step = ring.allreduce(
                {"encoder.weight": weight.reshape(2048, 2048), "encoder.bias": bias}
            )

            sums = flatten(step.sums)
            delivered += sums
            digest = hashlib.sha256(sums).hexdigest()[:12]
            report = {"step": step.number, "members": list(step.members), "digest": digest}
            print(json.dumps({**report, "bytes_sent": ring.bytes_sent}))
            if step.number >= LAST_STEP and len(step.members) == WORKERS:
                break
        residual = flatten(ring.residuals())
        np.savez(directory / ring.name, delivered=delivered, residual=residual)


def direct():
    lines = queue.SimpleQueue()
    with Fleet([], WORKERS, output=lambda *line: lines.put(line)) as fleet:
        for worker in fleet.workers.values():
            worker.command = [sys.executable, __file__, "--worker", str(fleet.directory)]
        console.print(f"Starting {WORKERS} workers, each with {VALUES:,} values, at 2 bits.\n")
        fleet.start()
        reports = follow(fleet, lines)
        saved = [np.load(fleet.directory / f"{name}.npz") for name in fleet.workers]
        outstanding = sum(file["residual"].astype(np.float64) for file in saved)
        return judge(reports, saved[0]["delivered"], outstanding)


def follow(fleet, lines):
    """Narrates w0's steps and strikes on cue. Returns every worker's reports."""
    reports = defaultdict(list)
    victim = fleet.workers[VICTIM]
    last_step_at = time.monotonic()
    while any(worker.running for worker in fleet.workers.values()) or not lines.empty():
        try:
            name, line, is_error = lines.get(timeout=0.1)
        except queue.Empty:
            continue
        if is_error:
            if name == "w0" or fleet.workers[name].returncode:
                console.print(f"  [{name}] {line}", style="dim", markup=False)
            continue
        report = json.loads(line)
        reports[name].append(report)
        if name != "w0":
            continue
        step, size = report["step"], len(report["members"])
        seconds, last_step_at = time.monotonic() - last_step_at, time.monotonic()
        if step % 10 == 0 or size != len(reports[name][-2]["members"]):
            console.print(f"step {step:3}  {size} members  sum {report['digest']}  {seconds:.2f} s")
        if step == KILL_STEP:
            console.print(f"[red]kill -9 {VICTIM}")
            victim.kill()
        elif step == RESTART_STEP:
            console.print(f"[green]starting {VICTIM} again: its residual outlived it")
            victim.start()
    if fleet.wait() != 0:
        sys.exit("A worker failed.")
    return reports


def judge(reports, delivered, outstanding):
    """Prints what was measured, and returns whether the promises held."""
    digests = defaultdict(set)
    for report in (report for of_worker in reports.values() for report in of_worker):
        digests[report["step"]].add(report["digest"])
    agreed = sum(len(seen) == 1 for seen in digests.values())

    submitted = np.zeros(VALUES)
    for report in reports["w0"]:
        for member in report["members"]:
            submitted += gradient(int(member[1:]), report["step"])
    leak, held = (
        np.linalg.norm(part) / np.linalg.norm(submitted)
        for part in (delivered + outstanding - submitted, outstanding)
    )

    # Over the steps before the kill, when every worker's count is still there to be read.
    healthy = KILL_STEP - 1
    sent = sum(each[healthy]["bytes_sent"] - each[0]["bytes_sent"] for each in reports.values())
    uncompressed = healthy * 2 * (WORKERS - 1) * 4 * VALUES

    table = Table(show_header=False, show_lines=True)
    table.add_row("compression", f"{uncompressed / sent:.1f}x fewer bytes than a float32 ring")
    table.add_row("agreement", f"the same bits on every member in {agreed} of {len(digests)} steps")
    table.add_row(
        "conservation",
        f"delivered + residuals = submitted, to {leak:.0e} of its size\n"
        f"(the residuals hold {held:.0%})",
    )
    console.print("", table)
    return agreed == len(digests) and leak < 1e-5


if __name__ == "__main__":
    if sys.argv[1:2] == ["--worker"]:
        work(Path(sys.argv[2]))
    elif not direct():
        sys.exit("A promise was broken.")
