"""The speech example learns, and a restarted worker ends with the others' weights."""

import re

from example_runs import EXAMPLES, HERE, run
from support import importing_from

SPEECH = EXAMPLES / "speech"
KILLING_W1_AT_STEP_10 = """
import os, runpy, signal, sys
import ringsum.torch

class Job(ringsum.torch.Job):
    def run(self, *arguments, **settings):
        def kill():
            if os.environ["RANK"] == "1" and os.environ.get("RINGSUM_RESTART_COUNT", "0") == "0":
                os.kill(os.getpid(), signal.SIGKILL)

        self.every(kill, steps=10)
        super().run(*arguments, **settings)

ringsum.torch.Job = Job
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""


def check_both_have_learnt(printed, plot):
    first, second = re.findall(r"validation loss (\S+), weights (\w+)", printed)
    assert first == second
    assert float(first[0]) < 3.0  # Guessing among the 64 units gives 4.16.
    assert plot.stat().st_size > 0


def test_the_example_learns_on_two_workers_through_a_restart(tmp_path):
    words = "-c", KILLING_W1_AT_STEP_10, SPEECH / "train.py", "--batches=160", "--folder", tmp_path
    # Both workers are needed, so the job waits for the restart however long that takes.
    printed = run(2, *words, restarts=1, **importing_from(SPEECH))
    assert "restart 1 of 1" in printed and "of all workers" not in printed
    check_both_have_learnt(printed, tmp_path / "loss.png")


def test_the_released_example_learns_on_two_workers(tmp_path):
    words = HERE / "released" / "speech.txt", "--steps=80", "--plot", tmp_path / "loss.png"
    check_both_have_learnt(run(2, *words, **importing_from(SPEECH)), tmp_path / "loss.png")
