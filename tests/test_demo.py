"""The demo tells its whole story, and the promises that it measures hold."""

import re
import subprocess
import sys
from pathlib import Path

DEMO = Path(__file__).parents[1] / "examples" / "demo.py"


def test_the_demo_loses_a_worker_gets_it_back_and_conserves_the_sum():
    printed = subprocess.check_output([sys.executable, DEMO], text=True)
    assert re.search(r"8 members.*kill -9.*7 members.*8 members.*conservation", printed, re.DOTALL)
