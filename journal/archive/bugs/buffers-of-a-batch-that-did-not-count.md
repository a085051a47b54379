# A step's buffers sometimes came from a batch that did not count

**Fixed.**

**How it showed.** In three jobs of the check of the promises, each with a stream or a sampler of its own, and under
random faults. All workers had the same buffers.

**Cause.** Under such a loader a restarted worker is a member of one step with a spare batch and a weight of 0, to say
that it has restarted. If it was the first member, it sent the buffers. A step with no batch at all also kept what a
spare one had left.

**Fix.** A worker keeps its buffers before a step on a spare batch, and sends none in that step. The broadcast that
follows prefers a member that had a batch, and else takes those that were kept.

**Test.** `test_buffers_never_come_from_a_member_that_only_says_that_it_has_restarted`, in
`tests/pytorch/test_spare_batches.py`.

**Cost.** A copy of the shared buffers to the host in each step on a spare batch, and a broadcast in the step that
announces the first member's restart.

**Attack.** Only read, and its tests run. Nothing was found.
