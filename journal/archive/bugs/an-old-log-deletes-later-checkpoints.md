# A restored log deleted later checkpoints

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** With an earlier backup's `_ringsum`, a launch deleted the confirmed steps 80 to 200, and then failed.

**Cause.** The launch removed every listed save that the log did not keep, before it had loaded any.

**Fix.** [The rule](../../removal-by-record.md). Saves that the log does not know stay, and are named.

**Cost.** A save in which all workers died stays until its owner removes it.

**Test.** `test_a_backup_with_an_old_log_keeps_its_later_saves` and `test_saves_that_the_log_does_not_know_stay_and_are_named`.
