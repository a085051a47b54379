"""Makes the checkpoints in this folder. Run it with the Python of ringsum at ace43432.

Each script is killed in its second epoch, so its newest checkpoint is from inside that. Beside it
is what an unbroken run of that release trained on, and the weights with which it ended.
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

HERE = Path(__file__).absolute().parent
CASES = {name: (name, 23) for name in ("transformers", "accelerate", "lightning", "fabric")}
CASES |= {"speechbrain": ("speechbrain", 23), "accelerate-last-step": ("accelerate", 27)}
# That release would go on without one worker, so here the fault ends all.
ALL_RANKS = """import os, runpy, sys
os.environ["TRIAL"] = os.environ["TRIAL"].replace('"any"', os.environ["RANK"])
sys.path.insert(0, os.path.dirname(sys.argv[1]))
runpy.run_path(sys.argv[1], run_name="__main__")"""


def run(framework, folder, fault):
    folder.mkdir()
    more = {"epochs": True} if framework in ("accelerate", "fabric") else {}
    env = os.environ | {"TRIAL": json.dumps({"ringsum": {}, "more": more, "fault": fault})}
    launcher = [Path(sys.executable).with_name("ringsum"), "run", "-n", "3", "--"]
    script = HERE.parent / "scripts" / f"by_{framework}.py"
    command = [*launcher, sys.executable, "-c", ALL_RANKS, script]
    subprocess.run(command, cwd=folder, env=env, check=fault is None)


for name in sys.argv[1:] or CASES:
    framework, batch = CASES[name]
    with tempfile.TemporaryDirectory() as scratch:
        run(framework, whole := Path(scratch, "whole"), None)
        run(framework, cut := Path(scratch, "cut"), ["any", "pass", batch])
        for older in sorted((cut / "out").glob("[!.]*"), key=os.path.getmtime)[:-1]:
            shutil.rmtree(older) if older.is_dir() else older.unlink()
        with tarfile.open(HERE / f"{name}.tar.xz", "w:xz") as archive:
            archive.add(cut / "out", "out")
            for path in [*whole.glob("record-*"), whole / "weights-0.pt"]:
                archive.add(path, f"unbroken/{path.name}")
