# All of a record's rollbacks could follow flushes, and so drop no residual

**Fixed.** The lab was at fault, and not the ring.

**Found by.** A reading of the tests for preconditions that depend on chance. Then 1 of 18 new records showed it.

**How it showed.** The case `a_rollback_drops_residuals_in_silence` of `test_a_doctored_record_of_flushes_and_rollbacks_is_caught` failed, since there was no write-off for it to hide.

**Cause.** The fault `rollback` [waited for one rollback](the-labs-rollback-might-not-happen.md). But a fifth of that record's steps are flushes, which leave every residual zero.

**Fix.** It waits for a rollback after a step that was no flush.

**Test.** The same case, unchanged. With one such fault and seven steps in eight made flushes, it failed on 3 of 8 records before, and on none of 10 after.
