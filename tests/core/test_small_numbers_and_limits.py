"""Values and settings at the edge of what a caller may give."""

import subprocess
import sys

import numpy as np
import pytest
import ringsum
from threaded_job import Job


@pytest.mark.parametrize("own", [True, np.uint8(200), np.int8(-100), np.float16(30000)])
def test_flags_and_small_numbers_are_summed_without_wrapping(job: Job, own: object) -> None:
    def reduce(ring: ringsum.Ring) -> tuple[float, float]:
        collectives = ringsum.Collectives(ring)
        return float(collectives.sum(own)), float(collectives.mean(own))

    assert job.each(job.found(3), reduce) == [(3 * float(own), float(own))] * 3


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
