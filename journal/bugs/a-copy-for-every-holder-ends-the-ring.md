# A copy for every holder ends the ring

**Open.**

**Found by.** [A check of the promises](../promise-checks.md), on real processes.

**How it shows.** Every member calls `take_copy()` at once. The ring stands still, and all get `JoinError` at `join_timeout`.

**Cause.** Each waits for a copy, and none is left to give one.

**Fix.** None was tried. The last holder's call could be refused, as that of a ring's only member is.

**Test.** `test_members_that_all_ask_for_a_copy_do_not_all_wait_for_one` is expected to fail.
