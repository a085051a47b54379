# A pause between generations fails

**Fixed.**

**Found by.** A trial of a drain and a resize in quick turn.

**How it showed.** `ringsum pause` said that the job had ended while its agents restarted it, and the job trained on.

**Cause.** The command asked only the ring.

**Fix.** `pause` and `save` wait while the launch has not ended and its roster keeps changing.

**Cost.** If the agents have been killed, the error comes 30 s later.

**Test.** `test_an_order_waits_for_a_job_that_its_agents_are_starting_again`.
