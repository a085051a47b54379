# After etcd was restored from a backup, a restart deleted the job's saves

**How it showed.** A tester of the operator's tools killed etcd and rank 0, and restored a backup. The restart's set-up cleared the folder with the confirmed result.

**Cause.** The observer took the old view, whose members were gone, for proof that the job had ended. The wait for the other workers to start again had already
closed the tester's two cases. It did not hold if the backup was from before a requeue, or from before the first step.

**Fix.** A view that may be rolled back proves no end: the restart gives a live ring 6 s to show itself, and waits for the view's other workers to start again whatever its launch.

**Test.** `test_a_restart_deletes_no_save_since_a_backup_is_older_than_its_requeue`, and the one after it.

**Cost.** After a restart of etcd, a new job's line that destroys a checkpoint waits 6 s. The observer also asks etcd's members when they started.

**Attack.** Another tester saw both tests fail on the code before the fix, the second by waiting for good at its last line. Both of the first tester's cases keep their result.
