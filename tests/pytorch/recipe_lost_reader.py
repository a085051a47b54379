"""Runs the speech recipe as it is. Rank 2 dies between its second validation's loop and sum."""

import itertools
import os
import runpy
import signal
import sys
from pathlib import Path

import torch

script, calls = Path(sys.argv.pop(1)), itertools.count()


def counted(totals, all_reduce=torch.distributed.all_reduce):
    if next(calls) and os.environ["RANK"] == "2":
        os.kill(os.getpid(), signal.SIGKILL)
    all_reduce(totals)
    print(f"validated on {totals[2]:.0f} characters")


torch.distributed.all_reduce = counted
sys.path.insert(0, str(script.parent))
runpy.run_path(str(script), run_name="__main__")
