# A run that the store cannot vouch for can still get a rival

**How it showed.** **Open.** By reading, while the rule on replacing a run was made. (1) The coordinator restarts empty
while the ring is silent, and `workers` newcomers arrive. (2) A ring steps on for over 600 s while it is cut off from
both the store and the newcomers.

**Cause.** In (1) the newcomers see just what a job's first workers see. In (2) the ring cannot tell its cut from an
outage of the store, through which it has promised to go on, and the newcomers cannot tell it from machines that are
gone.

**Fix.** None is possible for (1) without a store that has a disk: use etcd. For (2), a lease would do, and would stop
every job whose store is down for ten minutes. `RINGSUM_REPLACE_AFTER=inf` rules it out, at the price of unattended
resumes. In both, the old ring ends aloud at its next read of the store, which after a pause is before its next step.

**Test.** `test_newcomers_do_not_replace_a_silent_run_that_the_store_has_forgotten`, and for (2)
`test_a_ring_that_is_cut_off_from_the_store_and_from_newcomers_gets_no_rival`. Both are expected to fail.

**Cost.** None.

**Attack.** (2) was made to happen, with a relay to the store that is cut and a wait of 1 s: both runs committed a step.
