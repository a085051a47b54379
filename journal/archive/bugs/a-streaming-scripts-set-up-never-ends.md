# A script that streams its gradients is taken for a restart's set-up for good

**Fixed.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A NumPy script has a launcher's environment and no `Collectives`, and steps by `begin()` and `finish()`. With no fault, rank 0 deletes a file from before its start, or overwrites the last run's `last.safetensors`.
It waits for `RINGSUM_JOIN_TIMEOUT` and raises `JoinError`, so that checkpoint is never written (P43). So it does while the store is down (P40). With `allreduce` it goes on.

**Cause.** Only `allreduce` calls `keeper.note_step()`, so the keeper of the job's saves never stops watching.

**Fix.** `Pending.finish` calls it too, if the ring has no `Collectives`. Those stop the keeper themselves, and a wrapper's dry run must not.
A replica's `Collectives` belong to its shared ring, which therefore marks the real one.

**Test.** `test_a_first_worker_may_delete_a_file_once_it_has_made_a_step[streamed]`.

**Attacked** by a tester of the ring's last fixes, with three workers and the store as separate processes. With and without `Collectives`, a streaming job in which one worker was killed and restarted deleted files from before `join`, and ended with equal weights.
