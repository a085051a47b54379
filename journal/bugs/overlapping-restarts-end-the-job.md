# A store's restart that overlaps restarts of most workers ends the job

**Fixed** if the ring made a step after the coordinator's restart. **Given up** if it did not.

**How it showed.** Of three workers one is down, the coordinator restarts, and a step later a second is killed, before anyone has looked at the store.
Both come back with their files, and the third refuses to go on (`restarts_with_good_disks_end_the_job`).

**Cause.** The survivor cannot rule out that the other two made a later ring without it, which the store has forgotten.

**Fix.** It can, if the empty store is older than the last votes (`consensus/alibi.rs`). No member votes before it has all of ours, or after it has
stopped. So any later view was written after we last lacked part of our contribution, and would be in a store that was running by then. The embedded
coordinator now tells its age, and the survivor puts the view back. A store that is older than our last sight of the view is another one, and counts for nothing.

**Why no more is possible.** If the second worker never voted after the restart, it may have made a ring with the third, committed, and died with the
coordinator. Only those two knew. They may come back with old disks, and their files are not synced, so that looks exactly like the harmless case.
To go on could commit a step's number twice. Resume from a checkpoint, and use etcd.

The same held for a ring that had outgrown `workers`: one killed member, with any absent ones, could be a majority of the first size. The default quorum now [follows the ring](../a-quorum-that-follows-the-ring.md),
and the script `a_grown_ring_survives_a_death_with_a_doubted_store` passes. The operator's word does not help with the rest, since a doubted store refuses it.

**Test.** `test_a_job_survives_most_workers_dying_a_step_after_the_coordinator_has_restarted`, and the script
`a_store_that_is_older_than_the_last_votes_has_lost_nothing`. Every empty store in the simulator tells its age.
`test_a_job_survives_restarts_of_most_workers_that_overlap_the_coordinators` is expected to fail.

**Cost.** The coordinator has one more request. This trusts clocks to agree to 1 part in 500, and to run while a process is paused.

**Attack.** It was read. [A standby coordinator](../archive/bugs/a-standby-store-passes-for-an-alibi.md) fooled most members, which is fixed. The reason to give up the rest is sound.
