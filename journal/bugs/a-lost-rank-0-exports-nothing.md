# A lost rank 0 exports nothing, and the job succeeds

**Partly fixed.**

**Found by.** A reading of the rules.

**How it showed.** A `Job` that has lost rank 0 for good succeeds, and its script's export never runs.

**Cause.** Any worker that a `Job` had lost was excused.

**Fix.** Rank 0 is restarted even after the `Job`'s end, and a fleet runs the script again. **It stays open** with `--restarts 0`, and under `run -n` once the restarts are used up: the job succeeds, as `run --help` says, with a line that names what is missing.
A first fix started rank 0 once more even then. An independent attack lost all checkpoints by that, with a script that clears its folder at its start, so it was undone.

**Cost.** What follows a `Job` may run twice.

**Test.** `test_a_script_runs_again_if_a_lost_host_had_rank_0_or_may_have_begun_its_end`. `test_a_job_that_may_not_restart_does_not_succeed_without_rank_0s_export` is expected to fail.
