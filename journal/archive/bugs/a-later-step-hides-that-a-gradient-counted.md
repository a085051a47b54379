# A step from after a copy hid that a gradient had counted

**Fixed.**

**How it showed.** A new check of the simulator's failed at seed 1583. A worker's gradient counted in step 3, and the worker was cut off. In the same call
it loaded a copy of step 17, and was given step 17, which did not list it. A script takes that to mean that its batch did not count, and sends it again.

**Cause.** `StaleGradient`, which [says that it counted](a-stale-gradient-had-counted.md), was raised only if there was no step to return.

**Fix.** A call that has loaded a copy returns a step only if its gradient is known not to have counted.

**Test.** The script `a_step_from_after_a_copy_does_not_hide_that_a_gradient_counted`.

**Cost.** Such a call raises where it used to return. The step is given by the next call.

**Attack.** The fix raised as soon as the copy was loaded, even with no step to hide, and so before the worker had asked to be admitted. In
`stale_gradient_has_counted` the job then finished without that worker. The call now raises only in place of a step, or once the worker is back in, as it used to.
`a_worker_is_back_in_the_ring_when_it_hears_that_and_no_step_follows_its_copy` fails without that.
