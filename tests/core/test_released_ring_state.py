"""What `ring.state_dict()` gave in each release still loads."""

from pathlib import Path

import numpy as np
import pytest
from threaded_job import bits_of


@pytest.mark.parametrize("release", ["ace43432", "a7a2fd91", "366eaa30"])
def test_a_released_state_loads_and_goes_on_as_a_job_of_that_age(job, release):
    saved = np.load(Path(__file__).parent / f"fixtures/ring_state_{release}.npz")
    given = {name: saved[name] for name in ("weight", "bias", "count")}
    shapes = {name: values.shape for name, values in given.items()}
    (ring,) = job.found(1, shapes, bits=2, exact=["count"])
    state = {"step": int(saved["step"]), "exact": bool(saved["exact"])}
    ring.load_state_dict(state | {"codec": saved["codec"].tobytes()})
    sums = job.step([ring], [given])
    assert not ring.write_offs

    # That job had made 120 steps, which shows in whether it is still in its early ones.
    def second_sum(name, early_steps):
        settings = {"bits": 2, "exact": ["count"], "tuning": {"early_steps": early_steps}}
        (other,) = job.found(1, shapes, job=name, **settings)
        other.load_state_dict(state | {"codec": saved["codec"].tobytes()})
        for _ in range(2):
            last = job.step([other], [given])
        return bits_of(last)

    assert second_sum("a", 0) == second_sum("b", 119)
    assert second_sum("c", 0) != second_sum("d", 122)
    error = sums["weight"] - given["weight"]
    assert np.square(error).sum() < 0.3 * np.square(given["weight"]).sum()
