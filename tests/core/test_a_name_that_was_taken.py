"""A frozen worker wakes after another process has taken its name, and has gone."""

import signal
import subprocess
import sys
import time

import numpy as np
import pytest
from open_bugs import is_open
from support import until

SETTINGS = {"shapes": {"w": (8,)}, "workers": 2, "min_workers": 1, "heartbeat_timeout": 1}
ONES = {"w": np.ones(8, "f4")}
SLEEPER = f"""
import sys, numpy as np, ringsum
ring = ringsum.join(coordinator=sys.argv[1], state_dir=sys.argv[2], name="w1",
                    state=[np.zeros(4)], **{SETTINGS})
ring.allreduce({{"w": np.ones(8, "f4")}})
print(flush=True)
input()
while True:
    list(ring.catch_up())
    ring.allreduce({{"w": np.ones(8, "f4")}})
"""


@pytest.mark.parametrize(
    "is_written_off", [False, pytest.param(True, marks=is_open("a-replaced-worker-returns"))]
)
def test_a_replaced_worker_stays_out_once_its_namesake_has_gone(job, is_written_off):
    more = {"write_off_after": 3} if is_written_off else {}
    script = SLEEPER.replace(str(SETTINGS), str(SETTINGS | more))
    command = [sys.executable, "-c", script, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sleeper:
        try:
            ring = job.join("w0", state=[np.zeros(4)], **SETTINGS, **more)
            ring.allreduce(ONES)
            sleeper.stdout.readline()
            sleeper.send_signal(signal.SIGSTOP)
            ring.allreduce(ONES)

            def take_the_name():
                with job.join("w1", state=[np.zeros(4)], **SETTINGS, **more) as namesake:
                    list(namesake.catch_up())
                    until(lambda: "w1" in namesake.allreduce(ONES).members)

            taking = job.start(take_the_name)
            until(lambda: "w1" in ring.allreduce(ONES).members)
            taking.result()
            ring.allreduce(ONES)
            for _ in range(60 * is_written_off):
                ring.allreduce(ONES)
                time.sleep(0.1)
            sleeper.send_signal(signal.SIGCONT)
            sleeper.stdin.write(b"\n")
            sleeper.stdin.flush()
            while sleeper.poll() is None:
                assert ring.allreduce(ONES).members == ("w0",)
        finally:
            sleeper.kill()
