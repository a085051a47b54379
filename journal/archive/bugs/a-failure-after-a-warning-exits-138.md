# An agent exits with 138 while its job goes on

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** If a `Job`'s worker dies within `--grace` after SIGUSR1, it is not restarted, and its agent exits with 138 while the job goes on.

**Cause.** The agent takes the death for a quit on the warning, and leaves with 128 plus the signal. The rules heed a warning only once a generation has stopped.

**Fix.** A worker that the warning never reached is restarted as usual. If one that had it fails, its agent says so, all workers are stopped, and all agents exit with 75.

**Cost.** None.

**Test.** `test_no_agent_says_that_the_job_has_failed_when_a_worker_dies_after_a_warning`.
