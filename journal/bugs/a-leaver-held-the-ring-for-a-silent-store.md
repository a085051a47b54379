# A leaver held the ring up while it waited for a silent store

**Partly fixed. A fix caused it.**

**Found by.** An independent attempt to break the fixes of the ring.

**How it showed.** The store did not answer, a worker called `leave()`, and the others stood still for 4 to 5 s.

**Cause.** Since the [fix for a leave without a store](a-leave-halts-the-ring-while-the-store-is-down.md), a leaver's first round waits for a test of the store. That wait had no limit of its own.

**Fix.** It waits for at most 1 s, so the others still stand still for about that long.

**Test.** `a_leaver_relays_after_a_second_though_the_store_is_silent`.
