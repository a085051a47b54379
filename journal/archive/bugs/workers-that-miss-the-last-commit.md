# Workers that miss the last commit never learn it

**Fixed.**

**How it showed.** In the check of the promises (seed 136474172): a NumPy job of 5 workers with `min_workers=3`, whose script does not call
`collectives.finish()`. Rank 0 was killed as the last commit spread. Two workers got it, closed and exited 0. The other two raised
`OutcomeUnknown` for good, and logged "only 2 workers are within reach". No answer was wrong.

**Cause.** `close()` waits for what the worker has queued to be sent, and not for the other members to have the last commit. So all who
know it can go. Those that are left are too few for a view. Nor are they told that the job has finished: `end_if_finished` is only for a
worker that has been evicted or can reach no member, and these are members that reach one another.

**Fix.** A member that closes already writes to the run's note, and now adds its ring and position. A member that has voted, and is blocked, reads the
note after each read of the store. It takes that position as it would the same member's report, and so commits, and its caller is given the step.
To have `close()` wait for the others was not chosen, since that would change how every healthy job ends, and its wait would need a bound.

If no closer could write the note, or the store has lost it, nobody who lives knows the outcome, and `OutcomeUnknown` is the true answer. `finish()` needs no store.

**Test.** `workers_that_miss_the_last_commit_end_though_the_others_have_closed`, in the simulator, whose closers now leave that part of the note. 20 seeds of 200
failed before. `test_a_worker_learns_the_last_commit_from_those_that_have_closed` has real sockets and a real store.

**Cost.** The note has a new field. A blocked member that has voted reads the store twice as often.

**Attack.** By reading, no wrong step can be applied. The note is signed, and names the run and the ring. A closer's position moves only by a commit, and the
reader commits only if its own result, with its digest and restarts, leads to that very position.
