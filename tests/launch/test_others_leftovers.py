"""Residuals that a killed job has left in shared memory go when the next job starts."""

import os
import subprocess
import sys

from open_bugs import given

IS_KILLED = """
import os, ringsum
store = ringsum.Coordinator()
ring = ringsum.join({"w": (9000,)}, store.url, job="killed", name="w0", workers=1)
os._exit(0)
"""
ON_A_MACHINE_OF_ITS_OWN = """
mount -t tmpfs shm /dev/shm
"$0" -c "$1"
find /dev/shm -name 'killed.*' | wc -l
"$0" -m ringsum run -n 1 -- "$0" -c 'import ringsum; ringsum.join({"w": (9000,)}).close()' >&2
find /dev/shm -name 'killed.*' | wc -l
"""


def test_ringsum_run_removes_the_residuals_that_another_launchers_job_has_left(tmp_path):
    shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec", ON_A_MACHINE_OF_ITS_OWN]
    command, env = [*shell, sys.executable, IS_KILLED], os.environ | {"TMPDIR": str(tmp_path)}
    before, after = map(int, subprocess.check_output(command, env=env).split())
    given(before, "the killed job has left its residual")
    assert after == 0
