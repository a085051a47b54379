# A store that is down or full never hears of the first checkpoint

**Open.** Found by a tester of the operator's tools.

**How it shows.** etcd was killed at step 5, or filled to its quota. The job confirmed five saves, logged nothing, and was killed. etcd was mended, with all its data.
A launch that did not resume saved step 10 over step 50, and exited 0. With etcd well, it is refused.

**Cause.** `note_checkpoint` waits 2 s for the store, and then tries on in the background, which ends with the process.

**A fix to try.** A record beside the checkpoints, as for [a backup](a-backup-hides-an-unfinished-run.md). To fail such a save would lose it.

**Test.** `test_a_checkpoint_that_was_saved_while_etcd_was_down_must_be_resumed_from`, expected to fail.
