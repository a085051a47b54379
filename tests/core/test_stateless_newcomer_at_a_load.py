"""A worker without a state joins between a step and the load that follows it."""

from support import until


def test_a_stateless_newcomer_that_makes_the_members_load_goes_on(job):
    rings = job.found(2)
    job.step(rings)
    saved = rings[0].state_dict()
    job.step(rings)
    rings.append(job.join("w2", workers=2))
    until(lambda: all(len(ring.members) == 3 for ring in rings))
    job.each(rings, lambda ring: ring.load_state_dict(saved))
    job.step(rings)
    assert [[lost.worker for lost in ring.write_offs] for ring in rings] == [["*"]] * 3
