# The schedule of a job from 0.1.0 overran after the upgrade

**Now.** Ended: such a state is now refused in a warm-up too.

**Found by.** A resume of a checkpoint that the real 0.1.0 had saved after a freeze.

**How it showed.** The freeze had added 10 steps. In those, a cosine climbed from 0 to 12% of its peak, with exit 0.

**Cause.** 0.1.0's loader held a schedule's last rate in the steps that faults added. In lockstep faults add none, so that went, but an old state still has its extra steps.

**Fix.** If the rate was falling, the load raises with the number of steps, until the script says `may_overrun`. Otherwise, as in a warm-up, it only warns.
Holding the rate again would need the script's schedulers, which 0.1.0 found by guessing.

**Test.** `test_a_falling_schedule_that_would_overrun_is_refused_until_the_script_knows`.

**Cost.** Such a script needs one change before it resumes, even if its schedule would not have climbed.
