# Spares start a second run beside a live one

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** Four hosts of `join` were cut from the store, and two spares were not. After 21 s the spares started generation 1, and both rings committed.

**Cause.** With every seat silent, the rules saw no live ring. They started the next generation, which skips the wait for a silent run. New agents did the same by taking the launch for abandoned.

**Fix.** [Silence is no proof](../silence-is-no-proof.md): nothing stops or starts until a member is known to have stopped, or the lease has run out.

**Cost.** Wholly other hosts wait 600 s for a ring that has died, where they waited 20 s.

**Test.** `test_a_ring_that_has_only_lost_the_store_trains_on_alone`, `test_an_evicted_worker_on_the_stores_side_is_no_proof_of_its_rings_end`, and on real processes `test_real_spares_leave_a_ring_alone_that_is_cut_off_with_its_agents`.
