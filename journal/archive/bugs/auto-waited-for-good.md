# `auto` waited for good where its wait was long

**Fixed.**

**Found by.** `make faults`, once [its stalls were restored](../../reviews/restored-fault-tests.md).

**How it showed.** In five of the six labs of five workers with a `step_timeout` of 10 s, the ring stood still for a stalled trainer until that was evicted. At the default timeout, a ring of three with steps of over 30 s would do the same.

**Cause.** `auto` did not skip at all if the late workers were worth more than a tenth of `step_timeout`.

**Fix.** It waits for that tenth, and then skips. The special case for [the step after a timeout](../../hangs-a-step-apart.md) went with the rule.

**Cost.** Such a ring now skips a healthy worker that is later than that.

**Test.** `test_a_small_ring_skips_a_hung_script_before_a_short_step_timeout[0]`.
