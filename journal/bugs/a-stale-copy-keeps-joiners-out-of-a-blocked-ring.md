# A stale copy kept joiners out of a blocked ring

**Fixed.**

**Found by.** The simulator, in one of 40,000 plain schedules.

**How it showed.** A worker was admitted with a copy from just before a rollback, and deaths then left it and one other member without a quorum. Three restarts never got a model.

**Cause.** The two members spoke for different models, so the joiners found no majority. The stale one fetches another copy only in the next ring, which needed the joiners.

**Fix.** A member that knows its copy to be stale speaks for no snapshot.

**Test.** `a_member_with_a_stale_copy_does_not_keep_joiners_from_the_others`.
