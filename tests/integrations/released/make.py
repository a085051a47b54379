"""Makes the checkpoints in this folder. Run it with the Python of ringsum at ace43432.

Each script trains with compression, and is killed inside an epoch. Beside its newest checkpoint are
the samples and the weights of that release's own resume from it, at 32 bits.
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
CASES = {name: (name, 23) for name in ("transformers", "speechbrain", "lightning", "fabric")}
# Accelerate shuffles later epochs otherwise than that release did, but for its seedable sampler.
CASES |= {"accelerate": ("accelerate", 35), "accelerate-last-step": ("accelerate", 27)}
# That release would go on without one worker, so here the fault ends all.
ALL_RANKS = """import os, runpy, sys
os.environ["TRIAL"] = os.environ["TRIAL"].replace('"any"', os.environ["RANK"])
sys.path.insert(0, os.path.dirname(sys.argv[1]))
runpy.run_path(sys.argv[1], run_name="__main__")"""


def run(name, folder, fault):
    folder.mkdir(exist_ok=True)
    framework = CASES[name][0]
    more = {"epochs": True} if framework in ("accelerate", "fabric") else {}
    more |= {"loading": {"use_seedable_sampler": True}} if "last-step" in name else {}
    settings = {} if fault else {"bits": 32}
    env = os.environ | {"TRIAL": json.dumps({"ringsum": settings, "more": more, "fault": fault})}
    launcher = [Path(sys.executable).with_name("ringsum"), "run", "-n", "3", "--"]
    script = HERE.parent / "scripts" / f"by_{framework}.py"
    command = [*launcher, sys.executable, "-c", ALL_RANKS, script]
    subprocess.run(command, cwd=folder, env=env, check=fault is None)


for name in sys.argv[1:] or CASES:
    batch = CASES[name][1]
    with tempfile.TemporaryDirectory() as scratch:
        run(name, cut := Path(scratch, "cut"), ["any", "pass", batch])
        for older in sorted((cut / "out").glob("[!.]*"), key=os.path.getmtime)[:-1]:
            shutil.rmtree(older) if older.is_dir() else older.unlink()
        shutil.copytree(cut / "out", Path(scratch, "resumed/out"))
        run(name, resumed := Path(scratch, "resumed"), None)
        with tarfile.open(HERE / f"{name}.tar.xz", "w:xz") as archive:
            archive.add(cut / "out", "out")
            for path in [*resumed.glob("record-*"), resumed / "weights-0.pt"]:
                archive.add(path, f"expected/{path.name}")
