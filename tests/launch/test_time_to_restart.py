"""From a loss to the next step takes the script's own start, and under 5 s more."""

import subprocess
import sys

import pytest

PATIENCE = 6
SCRIPT = """
import os, pathlib, signal, sys, time
began = time.time()
import numpy as np, ringsum
own_start = time.time() - began

victim, sign, reaction, patience = sys.argv[1:]
is_restart = os.path.exists("struck")
ring = ringsum.join({"w": (100_000,)}, lockstep=True, patience=float(patience))
gradient = {"w": np.ones(100_000, np.float32)}
ring.allreduce(gradient)
if is_restart:
    print(time.time() - own_start - float(pathlib.Path("struck").read_text()))
    sys.exit()
if ring.name == victim:
    pathlib.Path("struck").write_text(str(time.time()))
    signal.raise_signal(signal.Signals[sign])
try:
    ring.allreduce(gradient)
finally:
    time.sleep(600 * (reaction == "hangs"))
"""


def seconds_to_the_next_step(folder, workers, victim, sign, reaction):
    script = [sys.executable, "-c", SCRIPT, victim, sign, reaction, str(PATIENCE)]
    command = [sys.executable, "-m", "ringsum", "run", f"-n{workers}", "--restarts=1", *script]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=90)
    assert done.returncode == 0 and f"the job has lost {victim}:" in done.stderr, done.stderr
    seconds = [float(line.split()[1]) for line in done.stdout.splitlines()]
    assert len(seconds) == workers
    return max(seconds) - PATIENCE * (sign == "SIGSTOP")


@pytest.mark.parametrize("sign", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize(("victim", "reaction"), [("w0", "raises"), ("w2", "hangs")])
def test_a_job_steps_again_within_five_seconds_of_a_loss(tmp_path, victim, sign, reaction):
    assert 0 < seconds_to_the_next_step(tmp_path, 4, victim, sign, reaction) < 5


def test_a_restart_does_not_wait_for_the_last_words_of_a_frozen_worker(tmp_path):
    launcher = """
import ringsum.launch.crew as crew, ringsum.tools.cli
crew._LAST_WORDS_SECONDS = crew._WATCHDOG_SECONDS = 600
ringsum.tools.cli.main()
"""
    script = [sys.executable, "-c", SCRIPT, "w2", "SIGSTOP", "hangs", str(PATIENCE)]
    command = [sys.executable, "-c", launcher, "run", "-n3", "--restarts=1", *script]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=90)
