# A launch emptied a restored backup

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** A slow `tar` reached the log four saves after the checkpoints. A launch on the copy deleted its three newest, and failed for want of a later one.

**Cause.** The sweep came before the load, and a rollback reached only what the last entry kept.

**Fix.** [The rule](../../removal-by-record.md). A rollback reaches any whole checkpoint that the log once confirmed, also across missing entries, and the error prints that command.

**Cost.** A rollback may write an entry of the new kind "gap", in the same format.

**Test.** `test_a_backup_whose_log_was_copied_last_resumes_from_its_newest_save`, and `tests/checkpoints/test_operators_at_random.py`.
