# A store that is down or full never hears of the first checkpoint

**Given up.** Found by a tester of the operator's tools.

**How it shows.** etcd was killed at step 5, or filled to its quota. The job confirmed five saves, logged nothing, and was killed. etcd was mended, with all its data.
A launch that did not resume saved step 10 over step 50, and exited 0. With etcd well, it is refused.

**Cause.** `note_checkpoint` waits 2 s for the store, and then tries on in the background, which ends with the process.

**Attempt.** The writer put its run's number into an extended attribute of each checkpoint, and took that away at its clean close. A run that had loaded nothing was refused a save over another run's.
That kept the checkpoint, though the test still failed, on the refused save's kept draft. But once a run of three had lost its writer and finished without it, the next launch was refused, where it had exited 0.

**Not tried.** Every member could clear the record. By reasoning, that covers nothing on NFS 3, and must repeat on the disk the store's rules for requeues and exit codes,
as for [a backup](a-backup-hides-an-unfinished-run.md). To fail a save that the store has not heard of would lose it.

**Test.** `test_a_checkpoint_that_was_saved_while_etcd_was_down_must_be_resumed_from`, expected to fail.
