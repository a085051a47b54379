# A lost rank 0 exports nothing, and the job succeeds

**Fixed.**

**Found by.** A reading of the rules.

**How it showed.** A `Job` that has lost rank 0 for good succeeds, and its script's export never runs.

**Cause.** Any worker that a `Job` had lost was excused.

**Fix.** A fleet runs the script again. `run -n` starts rank 0 once more, and if that too fails before the `Job`'s end, it says that the job has succeeded without it.

**Cost.** One more start, even with `--restarts 0`.

**Test.** `test_rank_0_exports_though_the_job_has_ended_without_it`.
