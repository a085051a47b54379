# Healthy workers are killed as left behind

**Fixed.** [The launcher's redesign](../../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** Healthy workers are killed after another's shell has retried a script with two `Job`s.

**Cause.** That worker had counted the first `Job` twice, and so seemed to be ahead.

**Fix.** Nobody is killed unless half the job has waited in `join` for that minute.

**Cost.** None.

**Test.** `test_a_worker_that_has_passed_a_job_twice_gets_no_other_killed`.
