# A relaunch on other machines waits ten minutes

**Since then.** Agents wait too, unless they have [proof that the last ring has stopped](../silence-is-no-proof.md), or are told so by `ringsum hosts --gone`. By hand, only a larger generation ends the wait.

**Open.**

**Found by.** A trial of launches in a row.

**How it showed.** A job that was killed and is launched again on wholly other machines, with no later generation, waits 600 s whatever its `join_timeout`.

**Cause.** A firewall would refuse connections just as the dead run's machines do, so the launch waits out that run's lease. [Other
designs](../two-rings.md#a-second-launch-that-is-refused) were weighed.

**Fix.** None is sound. A `Job`'s folder lease was weighed, and its lapse is only silence too.

**Test.** `test_a_killed_job_starts_again_soon_on_wholly_other_machines` is expected to fail.
