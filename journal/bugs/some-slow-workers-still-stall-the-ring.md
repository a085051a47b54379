# Some slow workers still stall the ring

**Open.**

**Found by.** Trials of late workers.

**How it showed.** The ring still waits for one of a pair that is slow from the start, for a worker that is slow only in an overlapped backward pass, and when over 3%
freeze at once.

**Cause.** The period by which a pair's gradient is priced includes the wait for it. A worker that has begun its step is not skipped. And at most 3% of a ring are
bypassed at once.

**Fix.** None has been tried.

**Test.** `a_tenth_of_a_ring_that_freezes_at_once_is_bypassed_as_soon_as_one_member` is expected to fail. It runs in the simulator. With one frozen member the same script
passes. None shows the other two cases.
