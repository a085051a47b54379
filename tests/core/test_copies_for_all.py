"""Every member asks for a copy of the others' state."""

from concurrent import futures

from copied_models import Model
from open_bugs import is_open


@is_open("a-copy-for-every-holder-ends-the-ring")
def test_members_that_all_ask_for_a_copy_do_not_all_wait_for_one(job):
    """A refusal would do. Today each waits for `join_timeout`, so no load makes this pass."""
    settings = {"shapes": {}, "workers": 3, "straggler_wait": float("inf")}
    rings = job.each(range(3), lambda rank: job.join(f"w{rank}", state=Model(0), **settings))
    job.each(rings, lambda ring: ring.allreduce({}))
    calls = [job.start(ring.take_copy) for ring in rings]
    assert not futures.wait(calls, timeout=5).not_done
