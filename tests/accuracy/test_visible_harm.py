"""A step's report tells the truth about its error, and harmful settings give a warning."""

import numpy as np
import pytest
from support import until

from benchmarks.accuracy.members import Members
from benchmarks.accuracy.model import views


def energy(values):
    return float(np.square(values, dtype=np.float64).sum())


@pytest.mark.parametrize("schedule", ["nested", "direct"])
def test_the_report_matches_the_true_error_and_names_the_worst_tensor(schedule):
    rng = np.random.default_rng(0)
    shapes = {f"layer{number:02}": (64, 256) for number in range(20)}
    with Members(shapes, 64, schedule=schedule) as members:
        # Workers that disagree make much noise and a small sum. The report knows this tensor's sum
        # only to 2% of its error, so the sum must be far below a tenth of that.
        conflict = views(members.gradients, shapes)["layer13"]
        for _ in range(20):
            members.gradients[:] = rng.standard_normal(members.gradients.shape, np.float32)
            conflict -= 0.97 * conflict.mean(axis=0)
            sums = members.sum()
        truth = members.gradients.sum(axis=0)
        error = sums - truth
        estimate = members.estimates[-1]
        assert estimate.residual == pytest.approx(energy(members.residuals()) / energy(sums), 1e-3)
    assert estimate.error == pytest.approx(energy(error) / energy(truth), rel=0.05)

    errors, sums, truth = (views(each, shapes) for each in (error, sums, truth))
    assert estimate.worst[0].tensor == "layer13"
    for name, reported, _ in estimate.worst:
        share_of_noise, true = (energy(errors[name]) / energy(of[name]) for of in (sums, truth))
        assert reported / (1 + reported) == pytest.approx(share_of_noise, rel=0.15)
        assert min(reported, 10) == pytest.approx(min(true, 10), rel=0.15)


@pytest.mark.timeout(60)
def test_a_long_flat_ring_at_two_bits_gives_a_warning(job, caplog):
    job.step(job.found(32, schedule="flat"))
    # The line comes from a thread of its own.
    until(lambda: "the flat schedule quantizes each value 32 times" in caplog.text)
