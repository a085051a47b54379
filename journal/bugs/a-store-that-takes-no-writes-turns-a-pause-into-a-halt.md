# A store that took no writes turned a pause into a halt

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** etcd was full. One worker paused for 2 s, or a newcomer started, and four healthy workers never stepped again. With etcd dead, the same events cost 2.2 s and 0.3 s.

**Cause.** Before a stop that it could do without, a member tested the store with a read. But only a write can end a stop.

**Fix.** That read now goes with a write to the job's key `test`, and the ring stops only if both succeed. A first form failed the read with the write, so the ring's lease lapsed after 450 s. An independent check found that.

**Cost.** One more round trip to the store and one write, before an admission, a bypass or a write-off. A member makes at most one such write a second.

**Test.** `test_a_newcomer_does_not_stop_a_ring_whose_etcd_is_full`, and the script `a_store_that_takes_no_writes_has_no_ring_stop_by_choice`. `a_store_that_refuses_the_test_stops_no_ring_and_still_renews_its_lease` covers the lease. In the simulator, 40% of a store's outages are of this kind.
