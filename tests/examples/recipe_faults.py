"""Runs the speech recipe as it is. Rank 0 is killed once, in its update of batch 13."""

import os
import runpy
import signal
import sys
import time
from pathlib import Path

import ringsum.torch

script, away = Path(sys.argv.pop(1)), Path(os.environ["AWAY"])


class Job(ringsum.torch.Job):
    def evaluate(self, *arguments, then, **settings):
        def counted(totals):
            print(f"validated on {totals['characters']} characters")
            then(totals)

        super().evaluate(*arguments, then=counted, **settings)

    def run(self, *arguments, update, **settings):
        def with_faults():
            update()
            if os.environ["RANK"] == "0" and self.step + 1 == 13 and not away.exists():
                away.touch()
                os.kill(os.getpid(), signal.SIGKILL)
            if os.environ["RANK"] == "2" and away.exists():
                time.sleep(0.5)  # Or the job would be over before the others are back.

        super().run(*arguments, update=with_faults, **settings)


ringsum.torch.Job = Job
sys.path.insert(0, str(script.parent))
runpy.run_path(str(script), run_name="__main__")
