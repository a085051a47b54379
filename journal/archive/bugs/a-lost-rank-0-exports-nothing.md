# A lost rank 0 exports nothing, and the job succeeds

**Fixed.**

**Found by.** A reading of the rules.

**How it showed.** A `Job` that has lost rank 0 for good succeeds, and its script's export never runs.

**Cause.** Any worker that a `Job` had lost was excused.

**Fix.** [The rule for what follows a `Job`](../what-follows-a-job.md) never excuses rank 0. A first fix started it once more even with `--restarts 0`, and lost the checkpoints of a script that clears its folder. A second succeeded with a warning.

**Cost.** Such a launch no longer gives 0, as 0.2.0's help said that it would.

**Test.** `test_a_job_that_loses_a_host_in_training_succeeds_unless_that_had_rank_0`, `test_a_job_that_may_not_restart_does_not_succeed_without_rank_0s_export`.
