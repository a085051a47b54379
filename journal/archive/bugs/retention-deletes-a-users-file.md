# Retention deleted a user's file

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** An export inside a step's folder went when that step was thinned.

**Cause.** Every child of the folder was removed.

**Fix.** [The rule](../../removal-by-record.md): only the files that the checkpoint's entry lists go.

**Cost.** The slices of a worker whose state differed are in no entry, so they stay too, and are named.

**Test.** `test_a_users_files_in_a_checkpoint_outlive_it_and_are_named`.
