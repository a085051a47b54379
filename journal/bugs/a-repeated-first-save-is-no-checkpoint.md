# A first save that failed and was repeated does not count as a checkpoint

**Open.** Found by a tester of the operator's tools.

**How it shows.** A script took its state once, caught `SaveFailed`, and saved that state on another disk. The job was killed before its next checkpoint.
A launch that did not resume saved step 10 over step 50, and exited 0. If the first try succeeds, it is refused.

**Cause.** `Ring._begin_draft` [withdraws the note](a-death-in-the-first-save-bars-the-restart.md), and a failed save forgets that it did. The second has nothing to withdraw, and so notes nothing.

**A fix to try.** Remember the withdrawal until a save is whole.

**Test.** `test_a_first_save_that_failed_and_was_repeated_must_be_resumed_from`, expected to fail.
