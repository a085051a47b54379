"""What only a holder of the job's secret can compute."""

import hmac
import subprocess
import sys

from ringsum.core.secret import tag

EXITS_AS_ITS_THREADS_END = """
import ctypes, os, threading
from ringsum.core.secret import tag

def serve():
    tag("text", "secret")
    all_are_ready.wait()
    os.read(outlet, 1)

tag("text", "secret")
for _ in range(100):
    if not (child := os.fork()):
        all_are_ready, (outlet, inlet) = threading.Barrier(31), os.pipe()
        for _ in range(30):
            threading.Thread(target=serve, daemon=True).start()
        all_are_ready.wait()
        os.close(inlet)
        ctypes.CDLL(None).exit(0)  # The last thing that Python does, with no time in between.
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)
"""


def test_a_tag_is_the_hmac_that_earlier_releases_put_in_the_stores_keys():
    assert tag("é 5", "sécret") == hmac.digest("sécret".encode(), "é 5".encode(), "sha256").hex()


def test_a_process_exits_cleanly_while_threads_that_made_tags_end(tmp_path):
    """As an agent's delegate does. With Python's `hmac`, OpenSSL 3.0 frees their state twice."""
    command = [sys.executable, "-c", EXITS_AS_ITS_THREADS_END]
    codes = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout.split()
    assert codes == ["0"] * 100
