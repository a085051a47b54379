"""Runs the speech recipe as it is, and kills rank 0 once, when it logs batch 13."""

import logging
import os
import runpy
import signal
import sys
from pathlib import Path

script, killed = Path(sys.argv.pop(1)), Path(os.environ["KILLED"])


def on_line(record):
    is_due = record.msg.startswith("epoch") and record.args[1] == 13
    if is_due and os.environ["RANK"] == "0" and not killed.exists():
        killed.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return True


logging.getLogger().addFilter(on_line)
sys.path.insert(0, str(script.parent))
runpy.run_path(str(script), run_name="__main__")
