# A full store let the ring's lease lapse

**Fixed. A fix caused it, and it was never released.**

**Found by.** An independent attempt to break the fixes of the ring.

**How it showed.** With a full etcd, the ring's lease lapsed after 450 s, though the store answered reads.

**Cause.** The first [fix for a store that takes no writes](a-store-that-takes-no-writes-turns-a-pause-into-a-halt.md) failed a read if the write beside it failed.

**Fix.** The read still counts, and renews the lease.

**Test.** `a_store_that_refuses_the_test_stops_no_ring_and_still_renews_its_lease`.
