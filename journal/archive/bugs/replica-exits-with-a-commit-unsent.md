# A replica that raised straight after a step kept that step's commit from the others

**Fixed.**

**How it showed.** When both of two replicas raised after the same step, one job in about 25 under load stood until
`quorum_timeout`: the second replica never heard that the step was committed. With the first replica's ring threads at
idle priority, 6 jobs of 6 did.

**Cause.** A worker that raises ends its ring, which first sends what it has queued. But when a replica's second process
raised, the first left by `os._exit`, and its commit could still be in a link's queue. To the others that was a kill, and
at `min_workers` they had to wait for a restart. Nothing was wrong or lost.

**Fix.** The first process ends its ring as a worker that raises does, and then exits. It waits for that even if its own
script has begun to. It still exits at once if another process was killed. The wait of 3 s before the refusal of repeated
data, which covered only that one error, is gone.

**Test.** `a_replica_passes_on_its_last_commit_before_it_exits` in `tests/pytorch/test_replica_habits.py`. It looks for the
call, since no test can hold a commit back. By hand, with the threads at idle priority, 12 jobs of 12 ended.

**Cost.** Such a replica exits a few milliseconds later, or a second later if a neighbour is frozen, and never more than 5 s.
