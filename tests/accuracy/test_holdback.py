"""Past a job's first steps, a sum has the energy of the true one, and nothing is lost for that."""

import numpy as np
import pytest
from threaded_job import gradient, total

SHAPES = {"weight": (32, 256)}


def energy_and_error(job, rings, steps):
    """Means over the last ten of these steps, relative to the true sums' energy."""
    ratios = []
    for _ in range(steps):
        gradients = [gradient(SHAPES, rings[0].next_step, rank) for rank in range(len(rings))]
        sums, truth = total([job.step(rings, gradients)]), total(gradients)
        ratios.append(np.array([sums @ sums, (sums - truth) @ (sums - truth)]) / (truth @ truth))
    return np.mean(ratios[-10:], axis=0)


def test_adam_sees_the_energy_that_float32_would_give_it(job):
    rings = job.found(8, SHAPES)
    early_energy, early_error = energy_and_error(job, rings, 100)
    assert early_energy > 1.3
    energy, error = energy_and_error(job, rings, 60)
    assert energy == pytest.approx(1, abs=0.2)
    assert error < early_error


def test_a_refused_step_leaves_no_trace_in_later_sums(job):
    twins = [job.found(2, SHAPES, job=name) for name in ("a", "b")]
    for rings in twins:
        energy_and_error(job, rings, 110)
    bad = [{"weight": np.full(SHAPES["weight"], 1e9, "f4")} for _ in range(2)]
    bad[0]["weight"][0, 0] = np.nan
    assert all(job.errors(zip(twins[0], bad, strict=True), lambda p: p[0].allreduce(p[1])))
    refused, usual = (energy_and_error(job, rings, 5) for rings in twins)
    assert refused == pytest.approx(usual, rel=0.1)


def test_a_job_that_resumes_after_a_flush_goes_on_with_the_same_bits(job):
    rings = job.found(3, SHAPES, job="first")
    energy_and_error(job, rings, 110)
    rings[0].request_flush()
    energy_and_error(job, rings, 2)
    assert not total(ring.residuals() for ring in rings).any()
    state = rings[0].state_dict()
    resumed = job.found(3, SHAPES, job="second")
    job.each(resumed, lambda ring: ring.load_state_dict(state))
    for step in range(3):
        gradients = [gradient(SHAPES, step, rank) for rank in range(3)]
        first, second = (job.step(each, gradients)["weight"] for each in (rings, resumed))
        assert first.tobytes() == second.tobytes()
