# A script's second job entered its first

**How it showed.** Workers that had closed stage 1 joined for stage 2 while rank 0 was still saving. They were admitted
at step 10, trained nothing and exited 0 (`second_job_joins_the_first`).

**Cause.** Nothing told a process that had finished from one that had restarted.

**Fix.** A process remembers the runs that it has closed, and their members answer it only that they are still there. A
launcher's rank is never admitted to such a run again. Other callers, which may close and come back on purpose, are
admitted once the run has begun a step without them. A close before the first step is not remembered, since that is how
a set-up is tried again.

**Test.** `test_a_second_job_does_not_enter_the_first_while_that_is_being_saved`,
`test_a_rank_that_has_closed_a_run_does_not_enter_it_again_though_it_goes_on`, and the rendezvous simulator.

**Cost.** A rank that closes or leaves in mid-job needs a new process to come back. The wait for the saver counts
towards `join_timeout`.

**Attack.** The reproducer says OK on the merged code. Reading `Closed` and its users found nothing.
