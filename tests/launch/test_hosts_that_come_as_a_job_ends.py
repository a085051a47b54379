"""A host that is seated as a job of `join` ends must not run that job again."""

import os
import subprocess
import sys
from contextlib import ExitStack

import ringsum
from support import until

SECRET = "a secret that is long enough"
SCRIPT = """
import os, time, numpy as np, ringsum
from pathlib import Path
if os.environ["RANK"] == "1":
    Path("seated").touch()
    while not Path("saved-w0").exists():
        time.sleep(0.05)
with ringsum.join({"x": (1,)}, state=[np.zeros(1)]) as ring:
    ring.allreduce({"x": np.ones(1, np.float32)})
    Path("stepped").touch()
    while not Path("seated").exists():
        ring.allreduce({"x": np.ones(1, np.float32)})
        time.sleep(0.05)
Path(f"saved-{ring.name}").touch()
"""


def test_a_newcomer_founds_no_second_run_after_the_jobs_end(tmp_path):
    with ringsum.Coordinator(secret=SECRET) as store, ExitStack() as stack:
        told = {"RINGSUM_COORDINATOR": store.url, "RINGSUM_SECRET": SECRET, "RINGSUM_JOB": "late"}

        def start(host):
            words = ["run", "--hosts=2", "--wait=0", "--lost-after=3", f"--host={host}", "--"]
            command = [sys.executable, "-m", "ringsum", *words, sys.executable, "-c", SCRIPT]
            agent = subprocess.Popen(command, cwd=tmp_path, env=os.environ | told)
            stack.callback(stack.enter_context(agent).kill)
            return agent

        first = start("n1")
        until((tmp_path / "stepped").exists)
        assert [agent.wait() for agent in (start("n2"), first)] == [0, 0]
    assert [path.name for path in tmp_path.glob("saved-*")] == ["saved-w0"]
