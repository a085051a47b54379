# A ring that newcomers could not reach got a rival

**Fixed.**

**How it showed.** A ring stepped on while it was cut off from the store and from `workers` newcomers. After `RINGSUM_REPLACE_AFTER` they
began a run, and both committed. If the ring did reach the store, they replaced it all the same, and so ended a healthy job.

**Cause.** Nothing bounded how long a ring committed without the store, and newcomers asked only the members whether it lived.

**Fix.** A lease (`consensus/lease.rs`). Rank 0, without which nothing commits, stops the ring three quarters of `RINGSUM_REPLACE_AFTER` after it
last asked the store and was answered. That alone would not do: a ring may lose the newcomers long before it loses the store. So the host of a
rendezvous leaves a challenge beside the view, under the view's own version. A member's read takes it away, and the host swaps only at a
version at which one challenge has stood for seven eighths of the wait. A healthy job still writes nothing.

**Test.** `test_a_ring_that_is_cut_off_from_the_store_and_from_newcomers_gets_no_rival`,
`test_a_ring_that_reaches_the_store_is_not_replaced_by_newcomers_that_cannot_reach_it`, `test_a_ring_whose_lease_is_over_goes_on_when_the_store_is_back`
and `a_ring_stops_before_newcomers_may_replace_it_unless_it_reaches_the_store`. The rendezvous simulator has a hidden run that reaches the store,
and `a_challenge_stands_until_an_owner_reads_and_ends_no_doubt` runs on etcd.

**Cost.** Steps go on for 450 s of a store's outage, and no longer without end. The ring then waits for the store, as for any view change.
`RINGSUM_REPLACE_AFTER=inf` lifts that. If only rank 0 lacks the store, there is a view change every 450 s. A restart after kills waits 4.4 s from
its last worker's arrival. The value in the store has a new field. Newcomers that are told a shorter time than the ring was can still give it a
rival, as the operator has asked. So can refusals, if the ring lacks the store: see [refusals-while-the-store-forgets.md](refusals-while-the-store-forgets.md).

**Attack.** Three processes with `RINGSUM_REPLACE_AFTER=4`, on etcd and on the embedded coordinator, kept their first ring through a barrier, a step and a
save of 9 s each. Frozen, they were replaced after 29 s though `ringsum status` kept reading, and on waking ended with no further step. A killed job resumed
at new ports in 6 s. [A very small value](a-short-wait-stops-a-healthy-ring.md) stopped a healthy ring, which is fixed.
