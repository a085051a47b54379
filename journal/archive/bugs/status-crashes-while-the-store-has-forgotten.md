# `ringsum status` crashed while the store had lost a running job's ring

**Fixed.**

**How it showed.** A test looked at a job whose view had just been taken from the store, and got a `TypeError`.

**Cause.** A member that finds the store empty names itself as the host. The observer then had that member's metrics, and no ring.

**Fix.** It says that the job is running and that the store has lost its ring.

**Test.** `test_the_status_tells_of_a_ring_that_the_store_has_lost`.

**Cost.** None.

**Attack.** Read, and its test was run on busy cores. Nothing was found.
