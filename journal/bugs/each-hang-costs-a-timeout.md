# Each hang costs a timeout in a ring that may not skip

**Impossible** for the hangs. **Open** for the returning worker.

**Found by.** The simulator.

**How it showed.** A ring that may not skip waits `step_timeout` for each hung script in turn, and any ring may wait for a returning worker that cannot gain on it.

**Cause.** A script that has handed in is inside its call until the step commits. Only then can it hang.

**Fix.** There is none for the hangs. Until a whole `step_timeout` after that commit, the second script looks just like one that computes for nearly that long, which is promised to keep its place. A ring that may skip pays no timeout at all.
The returning worker is waited for on purpose, since it would otherwise never count again. Nothing else was tried.

**Test.** `a_ring_that_may_not_skip_pays_one_timeout_for_scripts_that_hang_a_step_apart` is expected to fail. So is `test_no_step_waits_for_a_returning_worker_that_falls_ever_further_behind`.
