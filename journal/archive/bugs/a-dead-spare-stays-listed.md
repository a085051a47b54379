# A dead spare stays listed

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** `ringsum hosts` lists a spare that was killed for as long as the job is healthy.

**Cause.** A healthy job calls no roll, since each costs the store a write from every host.

**Fix.** `ringsum hosts` calls the roll if there are spares, and marks those that do not answer.

**Cost.** A write from each host, at most once in 5 s for each of them. So for 256 hosts the list can be 21 minutes old.

**Test.** `test_a_spare_that_was_killed_leaves_the_list`.
