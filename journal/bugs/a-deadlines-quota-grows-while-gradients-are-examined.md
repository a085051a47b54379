# A deadline's quota grows while gradients are examined

**Fixed.**

**Found by.** The seeded test of a job's data and faults.

**How it showed.** After a refused sum, and while any worker kept failing, steps under `step_seconds` grew by half each, from 12 batches a worker to 337.

**Cause.** Rounds that examine gradients have no deadline, and the next quota followed what they took.

**Fix.** Such rounds leave the quota as it is.

**Cost.** They still take the whole quota, which is half as many again as fit the deadline.

**Test.** `test_a_deadlines_steps_do_not_grow_while_gradients_are_examined`.
