# A failed job exits as if it had paused

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** Under `-n 2 --restarts 1`, a lockstep worker hung in both runs, and the launcher exited with 75.

**Cause.** `-n` passed on the code of the workers that had followed the loss.

**Fix.** `-n` and `--hosts` share `worst`, and what they make of a quit on a warning.

**Cost.** A script that itself exits with 75 now gives its launch 1, unless it was warned.

**Test.** `test_a_job_that_has_failed_does_not_exit_as_if_it_had_paused`, `test_a_script_that_quits_on_a_schedulers_warning_is_not_restarted_and_resumes`.
