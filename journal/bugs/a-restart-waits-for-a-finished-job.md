# A worker that returned as the job ended waited for 300 s

**Since then.** A restart by hand [is now refused at once](../a-name-serves-one-job.md). A launcher's restart still waits.

**Fixed**, but **given up** for a restart that has yet to join.

**How it showed.** A restarted worker was still replaying when the others finished. It waited out `quorum_timeout`, and
failed a job that had saved (`restart_as_the_job_ends`).

**Cause.** It could not tell members that had finished from members that were cut off.

**Fix.** A worker that reaches no member reads the run's note. If members have closed, and all the rest refuse
connections, it fails at once and says that the job has finished. Its own model is not the last, so it does not exit 0:
whether the job succeeded is for the launcher to take from the workers that finished.

**Test.** `test_a_worker_that_is_catching_up_is_told_that_the_job_has_finished`.

**Cost.** One more read of the store for each look of a worker that is alone.

A copy of the reproducer was adapted to end with `model.save(..., is_result=True)`, and exits 0 within 3 s. The original
saves under `is_leader` after rank 0 has been away, which now fails the job.

**Attack.** A worker that waits in a collective is told too
(`test_a_worker_that_is_behind_in_a_collective_is_told_that_the_job_has_finished`). A member that closes on its way to an
error now notes that, apart from a finish, so the restart no longer waits for a job that has failed either
(`test_a_worker_that_is_catching_up_is_told_that_the_job_has_failed`). Such a `close()` now waits up to 2 s for a store
that is down. If the members are killed, or leave a `with` block by an exception, it [ends after 5 s](../archive/bugs/a-restart-waits-for-a-killed-job.md).
A worker that had slept through two views was not told, since it looks nothing up while it takes itself for a member. It
now asks the same after its read of the store
(`test_a_worker_that_wakes_after_the_end_is_told_so_though_another_is_still_frozen`). Under load a restarted Trainer was
still replaying at the end in 3 jobs of 12, and was told so.

**What is given up.** A restart that has yet to finish `join` when the job ends is now told so every 10 s, and in its error
(`test_a_restart_that_comes_after_the_end_is_told_that_the_job_has_finished`). But it waits out `join_timeout`
(`test_a_restart_that_comes_after_the_end_does_not_wait_out_join_timeout`, expected to fail). The next job's worker of that name has the same store, files
and environment, and must wait for the rest (`test_the_next_job_starts_though_the_worker_that_the_last_one_lost_comes_first`). To fail at once would
end any second job after one that lost a worker, if that worker came first. Nor does it help that the restart found the run alive earlier in its `join`, since the next job's worker may come early and find it so too.
Only a launcher knows which it is, and `ringsum run` ends such a restart.
The host of a rendezvous now reads the note once a second.

The unadapted reproducer ends within 4 s, but says BAD: it saves under `is_leader` and its rank 0 does not finish, so the
others exit 70, as they must. With rank 1 as its victim (argument `1`) it says OK, 2 s after the save. It never reaches the wait for `join_timeout`.
