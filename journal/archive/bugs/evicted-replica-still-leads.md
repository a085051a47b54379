# An evicted replica was told that it leads

**How it showed.** A replica that had been frozen, and had long learned of later steps, wrote step 5 over a later
checkpoint (`evicted_replica_still_leads`).

**Cause.** It answered as of its processes' last joint call, so that all would agree.

**Fix.** Whichever process asks first has the first process look at the ring, on a thread that is always listening. That
answer is kept for the round, so all still agree, and any may still ask alone.

That alone left the reproducer failing, since its second process asks before the freeze. So `is_leader`, on which the first
process acts alone, is as of that process's own question.

**Test.** `a_replica_that_was_evicted_does_not_lead` in `tests/pytorch/test_replica_habits.py`.

**Cost.** One round trip on a Unix socket in each step in which a process asks.

**Attack.** The fix was read and its test rerun, and no flaw was found. No other variant was run.
