# A rollback made an old checkpoint the best

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** The best before the rollback's step had been thinned, and `--tag best` gave a worse one.

**Cause.** Older checkpoints keep tags that they have passed on.

**Fix.** A rollback takes a tag from them if its holder is gone, and says so. The tag then means the one that was set aside, with a warning.

**Cost.** None. A rollback that 0.2.0 made is not corrected.

**Test.** `test_after_a_rollback_no_older_checkpoint_inherits_a_thinned_ones_tag`.
