# New hosts on an empty store end a ring that is cut off

**Open.**

**Found by.** The seeded test of the agents' rules. It has not been tried on real processes.

**How it showed.** The store loses its data while every agent that knows the roster is cut off from it, and new hosts arrive. They open a launch of their own. Its workers wait out the lease, so no two rings step. But when the cut heals, the old agents may take that roster for the later one, and kill their healthy workers.

**Cause.** Two rosters are compared by their generations and serials, which say nothing if one began on an empty store.

**Fix.** None yet. To let a stepping ring's roster win needs an order on rosters that both sides accept, or each would put back its own for ever.

**Test.** `test_new_hosts_on_an_empty_store_do_not_end_a_ring_that_is_cut_off` is expected to fail.
