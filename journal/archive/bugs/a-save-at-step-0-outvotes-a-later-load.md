# A save at step 0 outvoted the only worker that had found the checkpoint

**Fixed**, by an error. A tester of the fixes to saving found it.

**How it showed.** Only rank 0 found the checkpoint of step 43, and loaded it after wrapping. The loop saved at its top in every tenth step. Rank 0 raised `CallMismatch`, and the others saved step 0 over it and trained on.

**Cause.** Rank 0 was at the check of the first model while the others were at the save, and of two kinds of call the rarer is taken to be wrong.

**Fix.** Nobody outvotes that check. A worker that meets it with another call raises too.

**Test.** `test_nor_does_one_outvote_a_worker_whose_later_step_has_no_save`.

**Cost.** If one worker has loaded an older step that has no such save, all raise, where the rest could have gone on.

**Attacked** with resumes of three workers that load after wrapping: with buffers, a `mean`, a slow worker, a kill before the first step, and one worker with no checkpoint. Nothing was found.
