"""Runs the speech recipe as it is, with faults that hang on the lines which it logs."""

import logging
import os
import runpy
import signal
import sys
import time
from pathlib import Path

import torch

script, away = Path(sys.argv.pop(1)), Path(os.environ["AWAY"])


def on_line(record):
    if record.msg.startswith("epoch"):
        if os.environ["RANK"] == "0" and record.args[1] == 13 and not away.exists():
            away.touch()
            os.kill(os.getpid(), signal.SIGKILL)  # Between saves, so that no file may be missing.
        if os.environ["RANK"] == "2" and away.exists():
            time.sleep(0.5)  # Or the job would be over before the others are back.
    return True


def counted(totals, all_reduce=torch.distributed.all_reduce):
    all_reduce(totals)
    print(f"validated on {totals[2]:.0f} characters")


torch.distributed.all_reduce = counted
logging.getLogger().addFilter(on_line)
sys.path.insert(0, str(script.parent))
runpy.run_path(str(script), run_name="__main__")
