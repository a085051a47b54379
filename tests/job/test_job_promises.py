"""One short run of the checker in tests/promises. `make job-promises` makes hundreds."""

import json
import subprocess
import sys
from pathlib import Path

from support import needs_root

CHECKER = Path(__file__).parents[1] / "promises"
FAULTS = ["kill", "freeze", "cut", "unmount", "terminate", "calm_pause"]


@needs_root
def test_a_job_under_random_faults_matches_its_replay_in_plain_pytorch(tmp_path):
    settings = {"bits": 32, "heartbeat_timeout": 1, "straggler_wait": 0.2}
    case = dict(seconds=15, sizes=[3, 4], storage="disk", faults=FAULTS, settings=settings)
    command = [sys.executable, CHECKER, "run", "job", "--folder", tmp_path]
    command += [f"--set={key}={json.dumps(value)}" for key, value in case.items()]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    counts = json.loads((tmp_path / "verdict.json").read_text())["counts"]
    assert counts["faults"] and counts["steps"] and counts["checkpoints"]
