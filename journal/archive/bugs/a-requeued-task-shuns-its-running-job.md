# A requeued task of a Slurm array could not join its running job

**How it showed.** By reading the new rule on `SLURM_RESTART_COUNT`, and then in a test. Each worker is a Slurm job of
its own under one `RINGSUM_JOB`, and the one that began the run is requeued. It never asked the members. It waited for a new run until
`join_timeout`, or with enough newcomers replaced the living one.

**Cause.** The view holds the launch of the one worker that wrote it, and its requeue was taken for the end of all.

**Fix.** A requeued worker asks the members as any other does, and tells them its launch. Only one that belongs to an
earlier launch of the same Slurm job keeps silent. The same goes for the log of the set-up.

**Test.** `test_a_requeued_task_of_an_array_joins_the_run_that_it_began`, and
`test_a_requeued_job_does_not_join_its_own_processes_that_still_answer`.

**Cost.** A requeue over silent machines makes a few calls that time out. Two messages have a new field. If the other
tasks are all silent just then, and `workers` newcomers are hosted by the requeued one, they still do not wait.
