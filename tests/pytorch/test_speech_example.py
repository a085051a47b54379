"""The speech example learns, and a restarted worker ends with the others' weights."""

import re
import sys
import threading

from launching import HERE
from ringsum.lab import Fleet

EXAMPLE = HERE.parents[1] / "examples" / "speech"


def test_the_example_learns_on_two_workers_through_a_restart(tmp_path):
    printed, under_way = [], threading.Event()

    def watch(worker, line, _):
        print(worker, line)
        printed.append(line)
        if "step 10," in line:
            under_way.set()

    plot = tmp_path / "loss.png"
    command = [sys.executable, str(EXAMPLE / "train.py"), "--steps", "80", "--plot", str(plot)]
    # Both workers are needed, so the job waits for the restart however long that takes.
    with Fleet(command, 2, env={"OMP_NUM_THREADS": "1"}, output=watch) as fleet:
        fleet.start()
        while not under_way.wait(0.1):
            assert fleet.workers["w0"].running
        fleet.workers["w1"].restart()
        assert fleet.wait() == 0
    text = "\n".join(printed)
    assert re.search(r"starts at step [1-9]", text)
    first, second = re.findall(r"validation loss (\S+), weights (\w+)", text)
    assert first == second
    assert float(first[0]) < 3.0  # Guessing among the 64 units gives 4.16.
    assert plot.stat().st_size > 0
