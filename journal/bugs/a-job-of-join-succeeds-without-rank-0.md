# A job of join succeeds without rank 0

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** Rank 0's agent got SIGTERM, with no spare. The others finished, the launch succeeded, and rank 0's last save never ran.

**Cause.** A host that left owed nothing, unless it had already closed its ring.

**Fix.** An empty seat 0 is always owed.

**Cost.** A job of `join` whose rank 0 was drained, and never replaced, now ends with 1. Two tests had expected 0.

**Test.** `test_a_job_of_join_succeeds_only_with_its_rank_0`.
