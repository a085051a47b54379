"""What `ring.state_dict()` gave in each release still loads."""

from pathlib import Path

import numpy as np
import pytest


@pytest.mark.parametrize("release", ["ace43432", "a7a2fd91"])
def test_a_released_state_loads_and_gives_the_bits_that_its_job_went_on_with(job, release):
    saved = np.load(Path(__file__).parent / f"fixtures/ring_state_{release}.npz")
    given = {name: saved[name] for name in ("weight", "bias", "count")}
    shapes = {name: values.shape for name, values in given.items()}
    (ring,) = job.found(1, shapes, bits=2, exact=["count"])
    state = {"step": int(saved["step"]), "exact": bool(saved["exact"])}
    ring.load_state_dict(state | {"codec": saved["codec"].tobytes()})
    sums = ring.allreduce(given).sums
    assert all(np.array_equal(sums[name], saved[f"sum of {name}"]) for name in shapes)
    assert not ring.write_offs
