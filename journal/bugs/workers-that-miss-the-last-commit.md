# Workers that miss the last commit never learn it

**Open.**

**How it showed.** In the check of the promises (seed 136474172): a NumPy job of 5 workers with `min_workers=3`, whose script does not call
`collectives.finish()`. Rank 0 was killed as the last commit spread. Two workers got it, closed and exited 0. The other two raised
`OutcomeUnknown` for good, and logged "only 2 workers are within reach". No answer was wrong.

**Cause.** `close()` waits for what the worker has queued to be sent, and not for the other members to have the last commit. So all who
know it can go. Those that are left are too few for a view. Nor are they told that the job has finished: `end_if_finished` is only for a
worker that has been evicted or can reach no member, and these are members that reach one another.

**Test.** `workers_that_miss_the_last_commit_end_though_the_others_have_closed`, in the simulator, is expected to fail. The scripts have a new
deed for it, `close`. 20 seeds of 200 end as the record did, and none does if rank 0's commit is let through.

**Left to try.** Neither was built, since each changes how every job ends, and there was no time to test that.

- `close()` stays, for a bounded time, until each member that lives has shown that it has the last round. `finish()` does that already, so
  a script that calls it has the remedy.
- A blocked member reads the run's note, and ends aloud if members have closed at a round that it lacks. It must not end a ring that a
  restart could still carry on. The simulator's workers write no note, so this one needs a test with processes.
