# A waiting agent is listed as a spare

**Fixed.**

**Found by.** An attempt to break a fix, on real processes.

**How it showed.** `ringsum hosts` listed another launch's agent as a spare.

**Cause.** A spare was any agent that answered and had no seat.

**Fix.** The roster says whom it has not admitted.

**Cost.** None.

**Test.** `test_an_agent_that_waits_for_its_own_launch_is_not_listed_as_a_spare`.
