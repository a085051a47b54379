# A replaced run's first save was put in place

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** A run was cut off before it had saved, and replaced `last.pt` while its successor trained.

**Cause.** The successor leaves its mark in the folder that the store names, and the store had been told of none.

**Fix.** A run may save without the store only once it has told the store of a folder.

**Cost.** A first save waits out an outage of the store. **Still open:** a requeue with a new secret on etcd was not tried.

**Test.** `test_a_run_that_is_cut_off_before_either_run_has_saved_changes_nothing`.
