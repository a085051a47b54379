# A full disk ended a resume at once

**Found by.** An independent test of the operator's tools, on real jobs.

**How it showed.** A disk that was full for 20 s failed a launch, though a running job outlasts it.

**Cause.** A full disk or quota was not among the errors that may pass.

**Fix.** Both are.

**Cost.** A launch on a disk that stays full warns at once, and fails only after `RINGSUM_SAVE_OVERDUE`. If one worker's mount is full, the others wait until it is late.

**Test.** `test_a_resume_outlasts_a_full_disk`.
