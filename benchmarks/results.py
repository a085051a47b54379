"""Runs a row's cases, and keeps what they printed in one JSON file for each row."""

import json
import os
import platform
import statistics
import subprocess
import sys
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from benchmarks.rows import Row

Run = dict[str, Any]
"""The last line that `ringsum bench --json` printed."""

BASELINE_SUFFIX = " (baseline)"


@dataclass
class RowResult:
    machine: dict[str, Any]
    commands: dict[str, str] = field(default_factory=dict)
    runs: dict[str, list[Run]] = field(default_factory=dict)
    failed: list[str] = field(default_factory=list)

    def figure(self, case: str, name: str) -> float:
        return float(statistics.median(run[name] for run in self.runs[case]))

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)) + "\n")

    @classmethod
    def load(cls, path: Path) -> "RowResult":
        return cls(**json.loads(path.read_text()))


def measure(row: Row, repeats: int, peers: bool, baseline_python: Path | None) -> RowResult:
    """Cases take turns, so that a drift of the machine falls on all of them alike."""
    turns = []
    for case, options in row.cases.items():
        is_peer = "--backend" in options and "--backend torch" not in options
        if baseline_python and not is_peer:
            turns.append((case + BASELINE_SUFFIX, str(baseline_python), options))
        if peers or not is_peer:
            turns.append((case, sys.executable, options))

    result = RowResult(_describe_machine())
    for repeat in range(repeats):
        for case, python, options in turns:
            if case in result.failed:
                continue
            result.commands[case] = f"ringsum bench {options}"
            print(f"[{repeat + 1}/{repeats}] {case}: {result.commands[case]}", file=sys.stderr)
            command = [python, "-m", "ringsum", "bench", "--json", *options.split()]
            done = subprocess.run(command, stdout=subprocess.PIPE)
            if done.returncode == 0:
                result.runs.setdefault(case, []).append(json.loads(done.stdout.splitlines()[-1]))
            else:
                result.failed.append(case)
    return result


def _describe_machine() -> dict[str, Any]:
    git = ["git", "describe", "--always", "--dirty"]
    return {
        "commit": subprocess.run(git, capture_output=True, text=True).stdout.strip(),
        "cores": len(os.sched_getaffinity(0)),
        "kernel": platform.release(),
        # Gloo uses this. ringsum and the bare TCP ring choose their own.
        "congestion_control": Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip(),
    }
