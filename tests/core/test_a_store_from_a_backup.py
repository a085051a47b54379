"""A store that comes back with old data is doubted, and the running ring restores it."""

import shutil
import time

import numpy as np
import pytest
import ringsum

SECRET = "a secret that is long enough"


@pytest.mark.parametrize("later", [{"generation": 1}, {"rejoin": True}], ids=["restart", "launch"])
def test_a_run_outlives_the_restore_of_a_backup_that_holds_an_earlier_run(tmp_path, later):
    def join(**options):
        options |= {"job": "speech", "secret": SECRET}
        return ringsum.join({"x": (4,)}, store.url, name="w0", workers=1, **options)

    gradients, ends = {"x": np.ones(4, np.float32)}, []
    with ringsum.Coordinator(secret=SECRET, data_dir=tmp_path / "data") as store:
        with join() as earlier:
            earlier.allreduce(gradients)
        shutil.copytree(tmp_path / "data", tmp_path / "backup")
        ring = join(**later)
        ring.allreduce(gradients)

    address = store.url.removeprefix("ringsum://")
    with ringsum.Coordinator(address, SECRET, tmp_path / "backup"), ring:
        deadline = time.monotonic() + 6  # A ring reads the store every 2 s.
        while not ends and time.monotonic() < deadline:
            try:
                ring.allreduce(gradients)
            except ringsum.RingDead as error:
                ends.append(error)
            time.sleep(0.05)
    assert not ends
