"""`report.error` is true also where a few values hold most of a step's error."""

import numpy as np
import pytest

from benchmarks.accuracy.members import Members

STEPS = 150
SIDE = 128


def peak(others):
    sizes = np.full(SIDE * SIDE, others, np.float32)
    sizes[300] = 1e4
    return sizes


CASES = {
    "nine values": ((9,), 1.0),
    "a hundred values": ((100,), 1.0),
    "one loud value": ((SIDE, SIDE), peak(1.0)),
    "one live value": ((SIDE, SIDE), peak(0.0)),
}


@pytest.mark.parametrize("case", CASES)
def test_the_reported_error_is_true_for_tiny_and_concentrated_gradients(case):
    (shape, sizes), rng, ratios = CASES[case], np.random.default_rng(0), []
    with Members({"weight": shape}, 8, job="true-report") as members:
        for _ in range(STEPS):
            members.gradients[:] = sizes * rng.standard_normal(members.gradients.shape, np.float32)
            sums, truth = members.sum(), members.gradients.sum(axis=0, dtype=np.float64)
            error = np.square(sums - truth).sum() / np.square(truth).sum()
            ratios.append(members.estimates[-1].error / error)
    off = np.exp(np.abs(np.log(ratios)))
    assert np.quantile(off, 0.9) < 1.35 and off.max() < 2
