"""The methods that ringsum is compared with get a fair trial."""

import numpy as np

from benchmarks.accuracy.baselines import PowerSgd, round_to_float16


def test_fast_float16_rounding_matches_numpy():
    rng = np.random.default_rng(0)
    values = (rng.normal(size=100_000) * 10 ** rng.uniform(-10, 3, 100_000)).astype(np.float32)
    assert np.array_equal(round_to_float16(values), values.astype(np.float16))


def test_powersgd_gets_its_bytes_and_delivers_a_gradient_in_the_end():
    powersgd = PowerSgd({"weight": (64, 96), "bias": (64,)}, workers=2, compression=15, seed=0)
    assert 10 < powersgd.compression() <= 15
    powersgd.gradients[:] = np.random.default_rng(0).normal(size=powersgd.gradients.shape)
    submitted = powersgd.gradients.sum(axis=0)
    delivered = powersgd.sum()
    assert not np.allclose(delivered, submitted, atol=1)
    powersgd.gradients[:] = 0
    delivered += sum(powersgd.sum() for _ in range(100))
    assert np.allclose(delivered, submitted, atol=1e-3)
