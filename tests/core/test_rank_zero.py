"""Rank 0 is the launcher's, whatever the workers' names and racks."""

import numpy as np
import pytest
import ringsum


@pytest.mark.parametrize(
    ("names", "racks"), [(["oak", "fir", "ash"], "aaa"), (["w0", "w1", "w2"], "cab")]
)
def test_all_start_from_rank_zeros_state_and_collectives_count_by_rank(job, names, racks):
    def start(rank):
        weights = np.full(5000, rank + 7.0)
        place = {"rank": rank, "workers": 3, "rack": racks[rank], "exit_on_loss": False}
        ring = job.join(names[rank], state=[weights], same_start=True, lockstep=True, **place)
        collectives = ringsum.Collectives(ring)
        return {*weights}, collectives.rank, collectives.broadcast_object(rank)

    assert job.each(range(3), start) == [({7.0}, rank, 0) for rank in range(3)]
