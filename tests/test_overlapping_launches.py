"""A worker that was set up as a latecomer to one run has no part in another."""

import numpy as np
import pytest
import ringsum
from threaded_job import Job, crash

NAMES, SHAPES = ["w0", "w1"], {"w": (8,)}


def set_up(job: Job, name: str, folder: str) -> ringsum.Collectives:
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    group = ringsum.Collectives(name=name, workers=2, **place)
    assert group.broadcast_object(folder, "w0") == "first"
    return group


def attach(job: Job, group: ringsum.Collectives) -> ringsum.Ring:
    ring = job.join(group.name, SHAPES, workers=2, state=[np.zeros(1 << 22, np.float32)])
    group.attach(ring)
    return ring


@pytest.mark.parametrize("end", ["finishes", "is killed", "is cancelled in its set-up"])
def test_latecomers_to_a_launch_that_ends_do_not_begin_a_run_with_its_answers(job, end):
    first = job.each(NAMES, lambda name: set_up(job, name, "first"))
    rings = [group._set_up.ring for group in first]
    if end != "is cancelled in its set-up":
        job.step(rings := job.each(first, lambda group: attach(job, group)))
    second = job.each(NAMES, lambda name: set_up(job, name, "second"))
    job.each(rings, ringsum.Ring.close if end == "finishes" else crash)
    for group in second:
        group._set_up._patience = 1
    for error in job.errors(second, lambda group: attach(job, group)):
        assert isinstance(error, ringsum.JoinError) and "an earlier launch" in str(error)


@pytest.mark.parametrize("rank", [0, 1])
def test_a_restart_in_the_set_up_begins_the_run_with_a_worker_whose_answers_it_has(job, rank):
    groups = job.each(NAMES, lambda name: set_up(job, name, "first"))
    crash(groups[rank]._set_up.ring)
    groups[rank] = set_up(job, NAMES[rank], "second")
    job.step(job.each(groups, lambda group: attach(job, group)))
