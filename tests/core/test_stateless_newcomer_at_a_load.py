"""A worker without a state joins between a step and the load that follows it."""

import ringsum
from open_bugs import given, is_open
from support import until
from threaded_job import SHAPES, gradient


@is_open("a-stateless-newcomer-dies-at-a-load")
def test_a_stateless_newcomer_that_makes_the_members_load_goes_on(job):
    rings = job.found(2)
    job.step(rings)
    saved = rings[0].state_dict()
    job.step(rings)
    rings.append(job.join("w2", workers=2))
    until(lambda: all(len(ring.members) == 3 for ring in rings))
    job.each(rings, lambda ring: ring.load_state_dict(saved))

    def train(ring):
        try:
            ring.allreduce(gradient(SHAPES, 0))
        except ringsum.StaleGradient:
            ring.allreduce(gradient(SHAPES, 0))

    *of_members, of_newcomer = job.errors(rings, train)
    given(not any(of_members), "the members step")
    assert of_newcomer is None
