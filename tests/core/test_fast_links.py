"""A model so large that a worker has several network threads, and may open lanes."""

import numpy as np
from support import until
from threaded_job import crash

SHAPES = {name: (18_000_000,) for name in "ab"}


def test_sums_stay_exact_through_empty_rounds_and_a_death_in_mid_step(job):
    rings = job.found(3, SHAPES, bits=32, heartbeat_timeout=60)
    values = (np.arange(*SHAPES["a"], dtype=np.int32) % 65_521 + 1).astype(np.float32)

    def take_part(rank, names):
        pending = rings[rank].begin()
        for name in names:
            pending.add(name, values, 2.0**rank)
        return pending.finish()

    def assert_exact(steps, factor):
        assert all((step.sums[name] == factor * values).all() for step in steps for name in SHAPES)

    for _ in range(2):
        assert_exact(job.each(range(3), lambda rank: take_part(rank, SHAPES)), 7)
        job.each(range(3), lambda rank: take_part(rank, []))
    sent, survivors = rings[2].bytes_sent, [job.start(take_part, rank, SHAPES) for rank in range(2)]
    unfinished = rings[2].begin()
    unfinished.add("b", values)
    until(lambda: rings[2].bytes_sent > sent + values.nbytes // 4)
    crash(rings[2])
    assert_exact([each.result() for each in survivors], 3)
