"""Values and settings at the edge of what a caller may give."""

import subprocess
import sys


def run(program: str) -> None:
    start = "import signal, sys, ringsum; store = ringsum.Coordinator()\n"
    subprocess.run([sys.executable, "-c", start + program], check=True, timeout=120)


def test_a_timeline_may_be_asked_to_keep_everything() -> None:
    run("""
with ringsum.join({}, coordinator=store.url, name="w0", workers=1, state_dir=None) as ring:
    with ring.timeline(sys.maxsize):
        pass
""")


def test_a_signals_handler_may_close_things_while_a_worker_waits_to_join() -> None:
    run("""
signal.signal(signal.SIGALRM, lambda *_: (store.close(), sys.exit(0)))
signal.alarm(2)
ringsum.join({}, coordinator=store.url, name="w0", workers=2, state_dir=None)
sys.exit(1)
""")
