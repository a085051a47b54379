"""Each tensor travels at the width that it was given."""

import numpy as np
import pytest
import ringsum

SHAPES = {name: (64, 256) for name in ("a", "b", "c", "d")}


def relative_errors(job, rings):
    rng = np.random.default_rng(0)
    gradients = [{k: rng.standard_normal(s, "f4") for k, s in SHAPES.items()} for _ in rings]
    sums = job.step(rings, gradients)
    truth = {name: sum(each[name].astype("f8") for each in gradients) for name in SHAPES}
    return {name: np.mean((sums[name] - truth[name]) ** 2) / len(rings) for name in SHAPES}


@pytest.mark.parametrize(
    "settings",
    [
        {"bits": 2, "tensor_bits": {"b": 4, "c": 6, "d": 32}},
        {"bits": 32, "tensor_bits": {"a": 2, "b": 4, "c": 6}},
    ],
)
def test_a_tensor_has_the_error_of_its_own_width(job, settings):
    errors = relative_errors(job, job.found(20, SHAPES, **settings))
    assert 0.2 < errors["a"] < 0.45
    assert 0.015 < errors["b"] < 0.04
    assert 0.001 < errors["c"] < 0.004
    assert errors["d"] < 1e-12


@pytest.mark.parametrize("wrong", [{"e": 4}, {"a": 9}, {"a": 0}])
def test_an_unknown_tensor_or_width_is_refused(job, wrong):
    with pytest.raises(ringsum.JoinError, match="tensor_bits"):
        job.join("w0", SHAPES, workers=1, tensor_bits=wrong)
