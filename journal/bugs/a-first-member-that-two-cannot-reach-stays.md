# A first member that two others cannot reach stays in the ring

**Open.** No sum is wrong, and every eviction is logged.

**Found by.** The check of the promises, with real processes. 366eaa30 has it too.

**How it showed.** Four workers had `min_workers=3`, and one of them was away. The first member, w0, was cut from w3 and from the returning w1. The other three could reach one another, so the bound on recovery should hold.
The ring evicted w1 and w3 in turn, and made no step while the cut lasted.

**Cause.** With no worker to spare, each view needs the absent one. That worker always asks the first member, so the first member writes each view, and a writer never evicts itself. Each ring shows only one of the two cuts.

**Fix.** None was built. An evicted worker could ask a member that it has not been cut from. But all applicants must ask the same member: letting each choose [once stalled the ring](../a-million-schedules.md#defects).

**Way round.** Mend the network, or stop the first member.

**Test.** `a_ring_with_no_worker_to_spare_evicts_a_first_member_that_two_cannot_reach` is expected to fail.
