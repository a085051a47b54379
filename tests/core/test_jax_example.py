"""The JAX example learns, and a restarted worker ends with the other's weights."""

import re
import sys
import threading
from pathlib import Path

from ringsum.lab import Fleet

EXAMPLE = Path(__file__).parents[2] / "examples" / "frameworks" / "with_jax.py"


def test_the_jax_example_learns_through_a_restart():
    printed, restarted = [], threading.Event()

    def watch(worker, line, _):
        print(worker, line)
        printed.append(line)
        if worker == "w1" and line.startswith("step 50:") and not restarted.is_set():
            fleet.workers["w1"].pause()  # At once, since the job is over within a few seconds.
            restarted.set()

    # Both workers are needed, so the job waits for the restart however long that takes.
    command = [sys.executable, str(EXAMPLE), "--steps", "2000"]
    with Fleet(command, 2, env={"JAX_PLATFORMS": "cpu"}, output=watch) as fleet:
        fleet.start()
        while not restarted.wait(0.1):
            assert fleet.workers["w0"].running
        fleet.workers["w1"].restart()
        assert fleet.wait() == 0
    text = "\n".join(printed)
    first, second = re.findall(r"weights (\w+)", text)
    assert first == second
    assert float(re.findall(r"loss (\S+)", text)[-1]) < 0.1  # It starts at about 1.4.
