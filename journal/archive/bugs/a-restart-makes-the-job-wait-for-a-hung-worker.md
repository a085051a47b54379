# A restart makes the job wait for a hung worker

**Fixed.**

**Found by.** A trial of a `Job` of six under two faults.

**How it showed.** A small ring that was going on without a hung worker stood still once another worker restarted, for 50 s until the trial ended.

**Cause.** In a small ring no donor could be skipped, and the hung member was made a donor too.

**Fix.** The ring waits for a donor only while its script is inside a call, or was a second ago. A member whose script the ring has left behind says that it lacks the step, so the joiner turns to the others at once. The trial's longest stop is now 0.8 s.

**Cost.** The hung member's slices have one witness, so the joiner takes a second snapshot, in which all hash their whole state. If only one other member is left, its word is taken.

**Test.** `test_a_ring_that_skips_a_hung_worker_goes_on_while_another_restarts`.
