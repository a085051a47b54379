# A slow joiner stops the ring for its copy

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** A worker restarted behind a link of a tenth of the rate. Seven healthy workers stood still for 25.6 s, and then evicted it as slow.

**Cause.** After two copies that the ring has outrun, a joiner is admitted without a model, and the ring waits for its third.

**Fix.** None has been built yet. It should be admitted first only into a ring that is blocked. Then history must also outlast the copy of [a large state](a-large-frozen-state-stops-the-ring-at-a-restart.md), or such a joiner would never get in.

**Test.** `test_a_ring_with_a_quorum_waits_for_no_copy` is expected to fail.
