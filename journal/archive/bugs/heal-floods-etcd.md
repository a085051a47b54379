# A large ring that heals floods etcd

**Fixed** for the heal. A ring that stays blocked was [fixed later](../../overload.md#a-blocked-rings-reads-of-the-store).

**How it showed.** 256 workers on six cores were split three ways. After the heal they took 17 to 25 s to commit a step, against a bound of about 5 s. On 32 cores they do not.

**Cause.** Every stopped member polls the store, each poll fetches `/metrics` two to nine times, and late requests are sent again. The one writer's calls then time out.

**Fix.** In part: members from the ninth in line on pause twice as long after each try, three times. That was not enough on four cores of a busy machine, where no step came within 60 s of the heal.
That run has no baseline, and six idle cores were not tried.

Then a member that has no view to write was made to peek, which needs no `/metrics`. On four cores of a machine at a load of 100 to 200, three forms of this
took 21, 22 and 25 s, with 1,100 to 1,400 `/metrics`. A cap on the scrapes that one read has open gave 935 and 28 s. Those cores cannot judge a fix: with the
embedded coordinator, which has no flood, no step came within 60 s, before these changes or after. Both were dropped.

Most reads came while the ring waited for the rest to be back, when nobody may write. Now only the first two in line read then, as in a healthy ring. Afterwards
the first eight take their turns afresh, and the others begin their pauses again. The flood shows on four cores if etcd has only one. Three heals each, on a busy machine:

| workers, and etcd's cores | | s to the next step | reads | `/metrics` |
|---|---|---|---|---|
| 128, one | before | 14.0, 10.6, 6.5 | 660 to 2,086 | 1,331 to 1,859 |
| | after | 6.3, 5.2, 5.3 | 133 to 191 | 258 to 316 |
| 96, two | before | 3.6, 5.2, 4.3 | 326 to 352 | 570 to 598 |
| | after | 5.3, 6.3, 5.8 | 160 to 199 | 243 to 261 |

On so few cores not every link is back within `heartbeat_timeout`, so the first ring lacked up to 14 workers before, and up to 23 after.

**Test.** `a_large_ring_that_heals_leaves_the_store_to_its_first_writers`, `a_large_ring_that_stays_blocked_asks_less_of_the_store`, and `a_large_ring_that_stays_blocked_reads_the_store_under_ten_times_a_second`. They count reads, and run no etcd.

**Cost.** If the first eight members in line cannot reach the store, the others notice its return up to eight times later. Where etcd was not overloaded and the
workers were, a heal took a second or so longer, as in the table.

**Attack.** The peek was read, and undone. No gain had been shown, and the simulator never took its path. And only a full read notes etcd's new processes, so
while every member of a blocked ring peeked, a restart of etcd's members one by one would have left the view in doubt. Some members must go on reading in full.
