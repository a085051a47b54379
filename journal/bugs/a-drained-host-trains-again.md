# A drained host trains again

**Open.**

**Found by.** A trial of real agents under faults.

**How it showed.** A host that is drained while it is stalled wakes as a spare, and can train again.

**Cause.** The roster drops the order when the agent misses a roll call.

**Fix.** None has been tried. An agent's name is that of one life, so the order could be kept until the launch ends.

**Test.** `test_a_host_that_was_drained_while_it_stalled_takes_no_seat_again` is expected to fail. It runs the real agents and rules, with stand-ins for the workers, the
store and the clock.
