"""The speech example learns, also as it was released, and its workers end with the same weights."""

import re
import sys

import pytest
from launching import HERE
from ringsum.lab import Fleet

EXAMPLE = HERE.parents[1] / "examples" / "speech"
SCRIPTS = {"today's": EXAMPLE / "train.py", "released": HERE / "released" / "speech.txt"}


@pytest.mark.parametrize("script", SCRIPTS)
def test_the_example_learns_on_two_workers(tmp_path, script):
    printed, plot = [], tmp_path / "loss.png"
    command = [sys.executable, str(SCRIPTS[script]), "--steps", "80", "--plot", str(plot)]
    env = {"OMP_NUM_THREADS": "1", "PYTHONPATH": str(EXAMPLE)}
    with Fleet(command, 2, env=env, output=lambda _, line, __: printed.append(line)) as fleet:
        fleet.start()
        assert fleet.wait() == 0, "\n".join(printed)
    first, second = re.findall(r"validation loss (\S+), weights (\w+)", "\n".join(printed))
    assert first == second
    assert float(first[0]) < 3.0  # Guessing among the 64 units gives 4.16.
    assert plot.stat().st_size > 0
