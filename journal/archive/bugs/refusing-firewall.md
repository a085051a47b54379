# A firewall that refuses gave one collective two answers, and killed the job

**How it showed.** For two seconds a firewall rejected packets between two halves of four workers. Each half got its own sum, and no step committed after the heal.

**Cause.** A refused connection was proof of death. A collective left the dead out after a mere read of the store, which both halves could do. And `Reports::gone` only grew, so after the heal all four were gone.

**Fix.** Only a view leaves a member out of a collective, and the set of the dead in its ballot is gone. If a collective waits and too few are left, the ring is given
a short view, `heartbeat_timeout` after it stopped. So a side with `min_workers` usually comes first, and a firewall's reload leaves nobody out.
With a delay of only a second, two workers were evicted, and under load the short job once ended before the second was back.

The design asked for a record in the store that is less than a view. One side could win that record and the other the next view, so the two would have to be tied together.
A short view already existed, for leavers, and keeps a kill at `min_workers` or in set-up survivable.

A member that finds itself among the gone raises its count of denials, which voids that finding. Further refusals raise a suspicion, as at any partition.
After the first denial, the others have `heartbeat_timeout` to be heard. A blocked member probes the gone, even those that have reported: without that, one schedule in 40,000 never healed.
History is kept for a worker that was evicted as dead, and the root of a collective goes on calling it.

Still not promised: [refusals while the store forgets](refusals-while-the-store-forgets.md). Nothing then tells a dead majority from one that has gone on.

**Test.** `collectives_have_one_answer_and_jobs_heal_though_firewalls_refuse` runs collectives in the real `Worker`, with every check on. Such schedules have seeds from 2^32, so the others keep theirs. The script `two_halves_that_refuse_each_other_go_on_after_the_heal` has the cut itself. Both halves of the bug are in `scripts/plant-bugs`.

**Cost.** The protocol has changed. A death in a collective takes a view change, and `heartbeat_timeout` more below `min_workers`. With a doubted store it needs as many acknowledgements as any view. After a short view, one of its members must survive. History is kept until a dead worker returns or is written off, and the root dials that worker once a second.

## Attack

32 jobs of 2 to 4 real processes, mostly at `min_workers`, met refusals (one way and both), drops, freezes and kills between their sums, and 16 of them a kill in set-up. Every sum and step had one answer, and no step had too few members. In three, a worker that was restarted as the job ended waited for a new run. The four planted bugs of collectives and denials are caught. Broken: [the death of a short view's members ends the job](short-view-loses-its-last-member.md).
