# After etcd is restored from a backup, a launch that does not resume overwrites the checkpoint

**Given up.** Found by a tester of the operator's tools.

**How it shows.** A run finished, and etcd was backed up. The next run saved step 90, and ended when the backup was restored. A launch that did not load was not refused, saved step 40 over step 90, and exited 0.

**Cause.** Only the store knows that a run took a checkpoint and did not finish. The backup says that the last run finished. A store that is emptied once the job is dead has the same effect.

**Attempt.** A run that had loaded nothing was refused any save over a marked file that it had not saved itself. The test passed, but the second of two plain `ringsum run`s of a script that had finished then failed.
A mark does not say whether its run finished. A record of that beside the checkpoints would be a new format, and was not tried.

**Test.** `test_a_backup_of_a_finished_run_lets_no_launch_overwrite_a_later_runs_save`, expected to fail.
