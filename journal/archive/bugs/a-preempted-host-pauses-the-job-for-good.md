# A preempted host pauses the job for good

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** If a host that the quorum needs gets SIGTERM and is killed before the save, the job pauses as if on an order, though it has a spare, and is not
requeued.

**Cause.** The roster forgets the leaving host when a spare takes its seat. It then takes a pause with no signalled host for an ordered one.

**Fix.** The roster keeps who asked for a pause, and that a signalled host went silent.

**Cost.** None.

**Test.** `test_a_job_goes_on_after_a_pause_for_a_host_that_was_signalled_and_then_killed`.
