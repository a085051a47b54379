# A replaced run's save was put in place

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** A run was cut off before it had saved, and replaced `last.pt` while its successor trained. So could one whose requeue had a new secret or store, until that first saved.

**Cause.** The successor leaves its mark in the folder that the store names. The store had been told of none, or the successor could not verify it.

**Fix.** A run may save without the store only once it has told the store of a folder. A requeued run also leaves a mark in `SLURM_SUBMIT_DIR` as it starts, which needs neither store nor secret. Trusting an unverified folder would have let any writer of etcd make files anywhere.

**Cost.** A first save waits out an outage of the store. A requeue that makes no save after its first 600 s leaves one small hidden file beside Slurm's log. The nodes must share the submit folder.

**Test.** `test_a_run_that_is_cut_off_before_either_run_has_saved_changes_nothing` and `test_a_requeue_that_shares_no_store_or_secret_fences_as_it_starts`, which uses two coordinators and no etcd.
