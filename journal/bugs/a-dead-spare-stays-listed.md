# A dead spare stays listed

**Open.**

**Found by.** A trial of real agents under faults.

**How it showed.** `ringsum hosts` lists a spare that was killed for as long as the job is healthy.

**Cause.** A healthy job calls no roll, since each costs the store a write from every host.

**Fix.** None has been tried. The spares alone could be called now and then.

**Test.** `test_a_spare_that_was_killed_leaves_the_list` is expected to fail. It runs the real agents and rules, with stand-ins for the workers, the store and the clock.
