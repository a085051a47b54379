# A drain in a resume

**Fixed.**

**Found by.** An independent trial of the operator's tools, on real processes.

**How it showed.** A drain while a job reads its checkpoint can leave the rest without a quorum, and waiting.

**Cause.** That worker leaves with no pause, and the agents restarted a stuck ring only if every seat was filled.

**Fix.** They also do if a host has left, and the ring has not gone on since. Once it has, a later stall may be a cut that heals, and is left alone. With no restart left, the workers get SIGTERM and start again, as for any drain.

**Cost.** None.

**Test.** `test_a_stuck_ring_starts_again_only_if_it_has_not_gone_on_since_a_drain`, `test_with_no_restarts_a_ring_that_a_drain_has_stopped_does_not_wait`.
