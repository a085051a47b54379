"""Under the launcher too, a residual that shared memory cannot hold costs only a warning."""

import os
import shutil
import subprocess
import sys
from types import SimpleNamespace

from open_bugs import given
from ringsum.launch.variables import SHARED_STATE_DIR
from ringsum.tools.doctor import Grade, residuals
from support import needs_root

# The launcher has chosen its folder by now. A small model in 16 MiB stands for a large one in more.
SCRIPT = """
import subprocess, numpy as np, ringsum
subprocess.run(["mount", "-o", "remount,size=16m", "/dev/shm"], check=True)
print("joining")
with ringsum.join({"x": (2_000_000,)}) as ring:
    ring.allreduce({"x": np.ones(2_000_000, np.float32)})
"""
PRIVATELY = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o size=2g tmpfs /dev/shm && "$@"', "sh"]


@needs_root
def test_a_launched_worker_trains_though_shared_memory_is_short():
    command = [sys.executable, "-m", "ringsum", "run", "-n1", sys.executable, "-c", SCRIPT]
    environment = {k: v for k, v in os.environ.items() if k != "RINGSUM_STATE_DIR"}
    done = subprocess.run([*PRIVATELY, *command], env=environment, capture_output=True, text=True)
    given("joining" in done.stdout, f"the script has a small shared memory: {done.stderr}")
    assert done.returncode == 0, done.stderr


def test_the_doctor_leaves_room_for_loaders_in_a_launchers_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=2e9, free=2e9))
    for key in "RINGSUM_STATE_DIR", SHARED_STATE_DIR:
        monkeypatch.setenv(key, str(tmp_path))
    assert residuals.room(int(1.5e8)).grade is Grade.WARNING
    monkeypatch.setenv(SHARED_STATE_DIR, "another")
    assert residuals.room(int(1.5e8)).grade is Grade.OK
