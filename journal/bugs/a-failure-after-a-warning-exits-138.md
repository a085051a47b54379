# An agent exits with 138 while its job goes on

**Open.**

**Found by.** A trial of real agents under faults.

**How it showed.** If a `Job`'s worker dies within `--grace` after SIGUSR1, it is not restarted, and its agent exits with 138 while the job goes on.

**Cause.** The agent takes the death for a quit on the warning, and leaves with 128 plus the signal. The rules heed a warning only once a generation has stopped.

**Fix.** None has been tried.

**Test.** `test_no_agent_says_that_the_job_has_failed_when_a_worker_dies_after_a_warning` is expected to fail. It runs the real agents and rules, with stand-ins for the
workers, the store and the clock.
