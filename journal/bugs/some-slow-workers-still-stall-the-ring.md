# Some slow workers still stall the ring

**Partly fixed.**

**Found by.** Trials of late workers.

**How it showed.** The ring waited for one of a pair that is slow from the start, for a worker that is slow only in an overlapped backward pass, and when over 3% froze at once.

**Cause.** The period by which a pair's gradient is priced includes the wait for it. A worker that has begun its step is not skipped. And more than 3% were bypassed only if they shared a machine or a rack.

**Fix.** Any number are now bypassed, once the ring has waited for what their gradients are worth. Nothing was tried for the other two, which cost only speed.

**Cost.** A brief outage of many scattered workers now evicts them, and they must replay.

**Test.** The script `a_tenth_of_a_ring_that_freezes_at_once_is_bypassed_before_the_timeout`. `one_of_a_pair_that_is_ten_times_slower_from_the_start_is_found_slow` is expected to fail. None shows the backward pass.
