# A drained host trains again

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** A host that is drained while it is stalled wakes as a spare, and can train again.

**Cause.** The roster drops the order when the agent misses a roll call.

**Fix.** The roster keeps each order until the launch ends.

**Cost.** None.

**Test.** `test_a_host_that_was_drained_while_it_stalled_takes_no_seat_again`.
