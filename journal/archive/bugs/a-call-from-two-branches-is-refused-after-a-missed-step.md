# A collective from two branches is refused after a missed step

**Fixed in part.** A tester of the ring's last fixes found it by reading, and showed it with workers and store as separate processes. It passes without its trigger, and at d4c1f8f.

**How it showed.** A right NumPy script validates every ten steps, after its loop over `catch_up()`. For each task it calls `sum(score)` if the task is its own, and `sum(0)` from another line if not.
A worker that had been paused for 4 s, or was late, raised `CallMismatch` there.

**Cause.** [An earlier fix](a-mean-after-catch-up-takes-anothers-place.md) took two lines for two calls if a worker had called from both in one turn. An inner loop does that with the two branches of one call.

**Fix, in part.** A site that has shared an answer with another is no longer compared. That script passes with a pause and with a late worker, and the earlier fix's script still raises with both.

**Cost.** A worker that has seen an answer in which a wrong script mixed two calls takes them for branches. If it misses a step later, it does not raise, as at d4c1f8f.

**Still open.** If all workers have always taken the same branches, and first differ just after one has missed a step, that one raises. Its answers until then are those of the wrong script, so it cannot tell. Nothing is lost.

**Test.** `test_a_worker_that_has_missed_a_step_may_take_another_branch[apart]` and, expected to fail, `[alike]`.

**Attacked** by a tester of the last mends, with three workers and the store as separate processes. An inner loop made a sum from three branches and a broadcast from two. One worker was paused, or late, or late and killed three times.
Nothing raised and every answer was right, as at d4c1f8f.
