# A hang in the step after a load costs `step_timeout`

**Open.**

**Found by.** Lab 5 of `make faults`.

**How it showed.** A trainer stalled just as all loaded a checkpoint, and another worker was killed. The next step came after 10.1 s, against a bound of 1.1.

**Cause.** That step skips nobody, as the guide says, since a member that has not loaded would decode other bits. The ring knows only that some member has loaded.

**Fix.** None was built. A member that hangs after its load could be skipped if the attendance counted loads. One that hangs before it could only be evicted sooner, and compute under `step_timeout` is promised to remove nobody. The lab does not excuse it.

**Test.** `a_script_that_hangs_in_the_step_after_a_load_is_skipped` is expected to fail. Without the load the same script passes.
