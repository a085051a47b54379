# A large ring that heals floods etcd

**Open.**

**How it showed.** 256 workers on six cores were split three ways. After the heal they took 17 to 25 s to commit a step, against a bound of about 5 s. On 32 cores they do not.

**Cause.** Every stopped member polls the store, each poll fetches `/metrics` two to nine times, and late requests are sent again. The one writer's calls then time out.

**Fix.** In part: members from the ninth in line on pause twice as long after each try, three times. That was not enough on four cores of a busy machine, where no step came within 60 s of the heal.
That run has no baseline, and six idle cores were not tried. Next: a member that may not write should only peek at the view, which needs no `/metrics`.

**Test.** `a_large_ring_that_stays_blocked_asks_less_of_the_store`, and `a_large_ring_that_stays_blocked_reads_the_store_under_ten_times_a_second`, which is expected to fail. They count reads, and run no etcd.

**Cost.** If the first eight members in line cannot reach the store, the others notice its return up to eight times later.
