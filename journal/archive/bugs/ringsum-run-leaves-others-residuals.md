# `ringsum run` leaves other launchers' residuals

**Fixed.**

**Found by.** A trial of leftover residuals.

**How it showed.** `ringsum run` does not remove the residuals that other launchers' killed jobs have left in shared memory.

**Cause.** A worker tidies only its own `state_dir`, and `ringsum run` gives each launch a new one.

**Fix.** Under `ringsum run`, a starting worker also sweeps the usual folder. The lab's workers do not, since from their network every other job would look dead.

**Cost.** One more listing at a worker's start, and up to 5 s if other jobs' workers are silent.

**Test.** `test_ringsum_run_removes_the_residuals_that_another_launchers_job_has_left`.
