# A standby coordinator passed for one that had lost nothing

**Fixed**, unless the standby started within 20 s or two steps of the ring's last votes.

**How it showed.** By reading, and in a unit test. A second coordinator runs empty for an hour. The ring is cut, one side writes a view to the first
coordinator, and the address then moves to the second. The other side took that for a store which [had lost nothing](../../bugs/overlapping-restarts-end-the-job.md).
With `min_workers` at half or less, both sides could go on.

**Cause.** A store that is older than a member's last sight of the view counts for nothing. But only two members read it while the ring steps. For the
rest that sight was the last view change, which may have been days ago.

**Fix.** Those two would long since have put the view back. So a store that is older than votes from 10 s before the last counts for nothing either.

**Test.** `a_standby_that_has_stayed_empty_through_many_steps_is_no_alibi`.

**Cost.** A ring that steps on for longer without reaching a restarted coordinator, and then loses most workers, refuses to go on, as it used to.
What is left needs two live coordinators behind one URL, which voids the promises as it does for etcd.
