# A restart makes the job wait for a hung worker

**Open.**

**Found by.** A trial of a `Job` of six under two faults.

**How it showed.** A small ring that is going on without a hung worker stands still once another worker restarts.

**Cause.** In a small ring no donor may be skipped, and the hung member is made a donor too. The trial ended after 50 s of that. By reading it lasts until `step_timeout`.

**Fix.** None has been tried. A member that is being skipped could decline, and its slice come from the spare.

**Test.** `test_a_ring_that_skips_a_hung_worker_goes_on_while_another_restarts` is expected to fail. Scripts of the same two faults did not show it in the simulator, and
we have not found out why.
