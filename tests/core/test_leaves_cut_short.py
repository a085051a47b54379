"""What becomes of a residual when `leave()` cannot finish."""

import contextlib
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest
import ringsum
from open_bugs import given, is_open
from threaded_job import SHAPES, total

PATIENT = {"straggler_wait": float("inf"), "heartbeat_timeout": 60}


def run_out_of_time(leaver):
    """The others make no step meanwhile, so no time would be enough."""
    leaver.leave(timeout=0.2)


def interrupt(leaver):
    leaver.cancel()
    with contextlib.suppress(ringsum.Cancelled):
        leaver.leave()


def residual_of_a_restart(**settings):
    with ringsum.join(SHAPES, name="w2", workers=3, **settings) as ring:
        return ring.residuals()


@is_open("a-leave-that-is-cut-short-loses-the-residual")
@pytest.mark.parametrize("cut_short", [run_out_of_time, interrupt])
def test_a_restart_on_the_same_machine_has_what_a_leaver_could_not_hand_over(job, cut_short):
    *others, leaver = rings = job.found(3, **PATIENT)
    job.step(rings)
    owed = total(ring.residuals() for ring in rings)
    given(abs(total([leaver.residuals()])).max() > 1, "the leaver has a residual")
    cut_short(leaver)
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        kept = process.submit(residual_of_a_restart, **place, **PATIENT).result()
    now = total([kept, *(ring.residuals() for ring in others)])
    np.testing.assert_allclose(now, owed, atol=0.02)
