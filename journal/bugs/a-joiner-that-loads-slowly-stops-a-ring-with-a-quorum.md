# A joiner that loads slowly stops a ring with a quorum

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** A newcomer's `loaded()` took 12 s. Two copies were thrown away, and three healthy workers stood still for 12 s during the third.

**Cause.** It is [admitted first](a-slow-joiner-stops-the-ring-for-its-copy.md).

**Fix.** None has been built yet. The joiner could fetch and keep rounds while it loads.

**Test.** `test_a_ring_with_a_quorum_waits_for_no_copy` is expected to fail.
