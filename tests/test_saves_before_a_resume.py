"""A run that has yet to resume destroys no checkpoint of the unfinished run before it."""

from pathlib import Path

import pytest
import ringsum
from threaded_job import crash

AS_TORCH_WRITES = b"PK archive/data.pkl"


def test_a_run_that_has_not_resumed_saves_over_no_checkpoint(job, tmp_path, monkeypatch):
    def save(name, data):
        group.save(lambda to: Path(to).write_bytes(data), tmp_path / name)

    (ring,) = job.found(1)
    group = ringsum.Collectives(ring)
    job.step([ring])
    state = ring.state_dict()
    for name, data in {"settings": b"1", "last": b"1", "weights": AS_TORCH_WRITES}.items():
        save(name, data)
    crash(ring)

    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "0")
    (ring,) = job.found(1)
    group = ringsum.Collectives(ring)
    save("settings", b"0")
    with pytest.raises(ringsum.SaveFailed, match="this one has loaded none"):
        save("weights", b"0")
    ring.state_dict()
    with pytest.raises(ringsum.SaveFailed, match="this one has loaded none"):
        save("last", b"0")
    with pytest.raises(ringsum.SaveFailed, match="this one has loaded none"):
        group.remove([tmp_path / "last"])
    assert (tmp_path / "last").read_bytes() == b"1"
    assert (tmp_path / "weights").read_bytes() == AS_TORCH_WRITES

    ring.load_state_dict(state)
    save("last", b"2")
