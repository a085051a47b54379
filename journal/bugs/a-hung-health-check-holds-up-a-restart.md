# A hung health check holds up a restart

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** A host's worker died and its check hung. Two well hosts and a well spare stood still for the check's ten minutes.

**Cause.** A host that was being checked reported its workers as still running.

**Fix.** It reports their end. A restart waits for checks only while too few hosts are well, and a check is overdue after a minute or three times its last duration. The agent no longer waits for a check that SIGKILL does not end.

**Cost.** None.

**Test.** `test_a_check_that_hangs_does_not_hold_up_the_restart_of_the_others`.
