# A worker that woke in a collective never heard that it had been written off

**Fixed.**

**How it showed.** At seed 8660105098. A paused worker was evicted and written off, and all word of that was lost. It woke in a collective, and waited there for good.

**Cause.** A member answers a message of an old ring by announcing its own. A collective's messages do not go that way, and were dropped. They were all that the worker
sent. Real members also close a link that they no longer need, which would have woken it later. The simulator has no such thing.

**Fix.** A collective's message from an earlier ring, by a worker that is not a member, is answered like any other.

**Test.** The script `a_worker_that_wakes_in_a_collective_hears_of_the_ring_that_wrote_it_off`.

**Cost.** None.

**Attack.** Only read. The announcement goes to no member, and says no more than the answer to any other message of an old ring.
