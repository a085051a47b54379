# A ring waits for a worker that is never restarted

**Fixed.**

**Found by.** A trial of Whisper on a mesh.

**How it showed.** One of two workers ended with a `JobError`, and the other waited for `quorum_timeout`.

**Cause.** The launchers knew that it would not be back, and did not act on that.

**Fix.** Once the rest have been stuck for 20 s, `-n` sends them SIGTERM. Agents restart on the hosts that are left, or with no restarts fail with that worker's code. Without `ringsum run`, nobody knows that the worker stays away.

**Cost.** None.

**Test.** `test_a_ring_does_not_wait_for_a_worker_that_is_never_restarted`, `test_one_of_two_workers_does_not_wait_for_the_other_once_that_has_failed_for_good`.
