# A restart that is told `StaleGradient` raises at the top of its loop

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A NumPy script loads weights after `join`, and takes a mean above its step. At `min_workers` of 3 out of 3, a restart is given the job's state again and `StaleGradient`, as documented.
It goes back to the mean, and raises `CallMismatch`. So does each later life, and the job never goes on (P36, P37).

**Cause.** `_check_start` raises before the ring counts a try at the step. The ring waits, so the second copy is of the same round, and the repeat is taken for a new call.

**A fix to try.** Count a try where that error is raised.

**Test.** `test_a_restart_may_go_back_to_its_loops_top_after_a_stale_gradient`, expected to fail.
