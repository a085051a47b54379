# A large ring that heals floods etcd

**Open.**

**How it showed.** 256 workers on six cores were split three ways. After the heal they took 17 to 25 s to commit a step, against a bound of about 5 s. On 32 cores they do not.

**Cause.** Every stopped member polls the store, each poll fetches `/metrics` two to nine times, and late requests are sent again. The one writer's calls then time out.

**Fix.** In part: members from the ninth in line on pause twice as long after each try, three times. That was not enough on four cores of a busy machine, where no step came within 60 s of the heal.
That run has no baseline, and six idle cores were not tried.

Then a member that has no view to write, or only asks whether the store is up, was made to peek, which needs no `/metrics`. It acknowledges a successor
that it has peeked at, as one that may have been rolled back. On four cores of a machine at a load of 100 to 200, three forms of this took 21, 22 and 25 s,
with 1,100 to 1,400 `/metrics`. A cap on the scrapes that one read has open gave 935 and 28 s, and was dropped. Those cores cannot judge a fix: with the embedded
coordinator, which has no flood, no step came within 60 s, before these changes or after. Next: measure on six idle cores, count the full reads by their cause,
and let only the first in line that has a view make one.

**Test.** `a_large_ring_that_stays_blocked_asks_less_of_the_store`, and `a_large_ring_that_stays_blocked_reads_the_store_under_ten_times_a_second`, which is expected to fail. They count reads, and run no etcd. The peek has
`a_member_has_the_store_vouch_for_its_view_only_once_it_has_the_next` and `a_minority_enters_no_view_that_it_has_only_peeked_at`; the simulator never peeks.

**Cost.** If the first eight members in line cannot reach the store, the others notice its return up to eight times later. If a view's writer dies, the others may need one more try to enter it.
