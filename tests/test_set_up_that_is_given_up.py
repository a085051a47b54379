"""A worker that restarts while the others set up does not wait for them once they have gone."""

import pytest
import ringsum
from threaded_job import Job


def test_a_latecomer_gives_up_on_a_set_up_whose_workers_are_gone(job: Job) -> None:
    def start(name: str, **settings: float) -> ringsum.Collectives:
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        return ringsum.Collectives(name=name, workers=2, timeout=30, **place, **settings)

    first, other = job.each(["w0", "w1"], start)
    first._set_up.ring._detach()
    again = start("w0", join_timeout=8)
    other._set_up.ring._detach()
    with pytest.raises(ringsum.JoinError, match="restart it too"):
        again.broadcast(1, "w0")
    again.close()
