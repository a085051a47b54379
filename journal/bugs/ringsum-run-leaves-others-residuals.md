# `ringsum run` leaves other launchers' residuals

**Open.**

**Found by.** A trial of leftover residuals.

**How it showed.** `ringsum run` does not remove the residuals that other launchers' killed jobs have left in shared memory.

**Cause.** A worker tidies only its own `state_dir`, and `ringsum run` gives each launch a new one.

**Fix.** None has been tried.

**Test.** `test_ringsum_run_removes_the_residuals_that_another_launchers_job_has_left` is expected to fail.
