# A first save that failed and was repeated does not count as a checkpoint

**Fixed.** Found by a tester of the operator's tools.

**How it shows.** A script took its state once, caught `SaveFailed`, and saved that state on another disk. The job was killed before its next checkpoint.
A launch that did not resume saved step 10 over step 50, and exited 0. If the first try succeeds, it is refused.

**Cause.** `Ring._begin_draft` [withdraws the note](a-death-in-the-first-save-bars-the-restart.md), and a failed save forgets that it did. The second has nothing to withdraw, and so notes nothing.

**Fix.** The ring remembers the withdrawal, and the next whole save makes the note.

**Cost.** That save may be of something else. A launch from step 0 is then refused without need, with an error that names `RINGSUM_START_OVER=1`.

**Test.** `test_a_first_save_that_failed_and_was_repeated_must_be_resumed_from`.

**Attacked.** A tester of the saves showed that cost, in one process only: `test_a_run_whose_only_checkpoint_failed_may_start_again` is expected to fail, and passes at d4c1f8f. The fix stays, since the refusal loses nothing, and the bug lost a checkpoint.
