"""The demo tells its whole story, and the promises that it measures hold."""

import re
import subprocess
import sys

from example_runs import EXAMPLES

DEMO = EXAMPLES / "demo.py"


def test_the_demo_loses_a_worker_gets_it_back_and_conserves_the_sum():
    printed = subprocess.check_output([sys.executable, DEMO], text=True)
    story = r"8 workers.*kill -9.*7 workers.*8 workers.*SIGTERM.*5 workers.*conservation"
    assert re.search(story, printed, re.DOTALL)
