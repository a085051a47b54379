# After a requeue with a new secret, the old run went on and saved over the new one's result

**How it showed.** A tester of the operator's tools froze a ring, requeued the job with another secret, and woke the ring after the new run had finished. It trained and confirmed saves for good.

**Cause.** Such a requeue took keys of its own in etcd, which the old run never read. So it did not know of the old run's checkpoint either.

**Fix.** Those keys are gone. A requeue replaces the view under the usual key, as any secret does after a finished run, and reads from the unverified note whether it must resume.
A member that finds an unverified view of a later requeue of its own job ends, and its saves are refused.

**Tests.** `test_a_requeue_with_a_new_secret_ends_the_last_run_and_must_resume_it`. The one after it keeps a requeue working when its first launch never formed.

**Cost.** Whoever can write to etcd can end a run at once with a forged view, where garbage took 450 s to stop it. A new secret over an unfinished run of
another `SLURM_JOB_ID`, as an array's tasks have, is refused even after a requeue.

**Attack.** Another tester requeued with secrets A, B, A and A, B, C, woke the frozen rings, and ran an array's tasks. No file was overwritten, and no requeue skipped its resume.
If a later job has followed under a third secret, a ring that wakes does not end at once, and its save waits for the store.
P101 holds as before: a forged view stopped a job in 1 s, and so did garbage, once the lease had run out. Neither adds a member or changes a sum. The guide now says so.
