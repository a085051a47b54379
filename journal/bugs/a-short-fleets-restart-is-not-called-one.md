# A short fleet's restart is not called one

**Fixed.**

**Found by.** An independent trial of the operator's tools at 02a09384.

**How it showed.** After a drain, the storage went and the workers died with it. The next generation trained from step 0 under the empty mount point, and succeeded.

**Cause.** Each agent first restarted its worker alone, which wiped its report of a ring. The rules counted a restart by those reports.

**Fix.** They count by the roster's `last_formed`.

**Cost.** None.

**Test.** `test_workers_are_told_of_a_restart_though_each_had_first_been_restarted_alone`.
