"""Runs the speech recipe as it is, with faults that hang on the lines which it logs."""

import logging
import os
import runpy
import signal
import sys
import time
from pathlib import Path

import torch
from ringsum.torch import DataParallel

script, away = Path(sys.argv.pop(1)), Path(os.environ["AWAY"])
is_last, models = int(os.environ["RANK"]) == int(os.environ["WORLD_SIZE"]) - 1, []


def on_line(record):
    if record.msg.startswith("epoch"):
        if is_last and not models[0].last_step.members:
            print(f"nobody counted in batch {record.args[1]}")
        if os.environ["RANK"] == "0" and record.args[1] == 13 and not away.exists():
            away.touch()
            os.kill(os.getpid(), signal.SIGKILL)  # Between saves, so that no file may be missing.
        if os.environ["RANK"] == "2" and away.exists():
            time.sleep(0.5)  # Or the job would be over before the others are back.
    return True


def counted(totals, all_reduce=torch.distributed.all_reduce):
    all_reduce(totals)
    print(f"validated on {totals[2]:.0f} characters")


def kept(model, *arguments, init=DataParallel.__init__, **settings):
    init(model, *arguments, **settings)
    models.append(model)


torch.distributed.all_reduce, DataParallel.__init__ = counted, kept
logging.getLogger().addFilter(on_line)
sys.path.insert(0, str(script.parent))
runpy.run_path(str(script), run_name="__main__")
