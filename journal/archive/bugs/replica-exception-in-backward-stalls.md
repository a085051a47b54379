# An exception in one process's backward pass stopped the job for 5 s

**How it showed.** The other replicas stood for longer than a silent worker may cost
(`replica_exception_in_backward_stalls`).

**Cause.** The first process learned of it only when that interpreter had ended, which waited for the step's carrier
thread.

**Fix.** A process that ends with an exception says so at once, and the carrier is told to stop.

**Test.** `a_process_that_raises_ends_its_replica_before_it_has_ended_itself` in `tests/pytorch/test_replica_habits.py`.

**Cost.** None.

**Attack.** The fix was read and its test rerun, and no flaw was found. No other variant was run.
