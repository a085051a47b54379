# A script ran again for its export despite `--restarts 0`

**Fixed.** A fix had caused it.

**Found by.** An independent attempt to break the latest fixes.

**How it showed.** Rank 0's host was lost or drained after the `Job`. Another ran the script as rank 0, and that script cleared its folder of checkpoints. A drain could also fail a job whose export was whole.

**Cause.** Neither counted as a restart.

**Fix.** [The rule for what follows a `Job`](../what-follows-a-job.md) counts each such generation. With no restarts, a spare also waits until the script comes to its next job. A drain that cuts a script off holds the launch, with code 75, and does not fail it. A spare still takes a seat that falls free in training, as the documents say.

**Cost.** The command must be run again.

**Test.** `test_with_no_restarts_no_host_runs_the_script_again_for_a_lost_exporter`, `test_with_no_restarts_no_host_runs_the_script_again_after_a_drain`, `test_each_run_after_a_jobs_end_counts_as_a_restart`.
