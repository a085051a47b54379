# A backup of the store ends a later run

**Partly fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** The store was backed up, and the job was then paused and resumed. Later the store was restored from that backup, as the guarantees describe. Within seconds every worker raised `RingDead`: "another run has taken this one's place in the store". The job went back to its last checkpoint, and wrote off all residuals. An empty store, or a backup from the same run, costs nothing. It is alike with etcd and the coordinator.

**Cause.** `store_read` in `consensus/storing.rs` takes any view of another run for a replacement. It looks neither at `may_be_rolled_back`, nor at whether that run's generation is the smaller. The guarantees say that a doubted store is treated as empty.

**Fix.** A view lists the last 64 runs whose place it has taken. A doubted view of one of those counts as none.
To take every doubted view of another run for none was dropped: on an etcd that is always doubted, two live runs would overwrite each other for ever.
A backup still ends the run if it is more than 64 runs old, or if a run since has begun on an emptied store. Nothing then says which is the later.

**Test.** `test_a_run_outlives_the_restore_of_a_backup_that_holds_an_earlier_run`. The simulator's store now also comes back with an earlier run.
