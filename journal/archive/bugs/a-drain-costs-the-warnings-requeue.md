# A drain costs the warning's requeue

**Fixed.** [The launcher's redesign](../../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** The time limit came during a slow drain past a `Job`, and the job was held.

**Cause.** The signalled hosts' seats were freed, so only the drain's cause was left.

**Fix.** A host keeps its seat if too few would be left and no spare can take it.

**Cost.** Its agent then stays until the others' scripts have ended, or have come to their next job.

**Test.** `test_a_time_limit_past_a_job_asks_for_a_requeue_though_a_slow_drain_ends_last`.
