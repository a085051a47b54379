# A short fleet's restart is not counted

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** One of three hosts was drained, with no spare. Later the storage went, and the workers died with it. The next generation had `RINGSUM_RESTART_COUNT=0`, so it took the missing folder for a new job's. Without the drain, the restart is refused.

**Cause.** Each agent first restarts its worker alone, which clears its report that it was in a ring. The fleet is short, so the generation then fails. `_may_start_again` raises the count only by the present reports, and not by `last_formed`.

**Fix.** It counts by `last_formed`.

**Cost.** None.

**Test.** `test_workers_that_all_die_after_a_drain_are_told_that_they_restart`.
