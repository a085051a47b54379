# A kill in an epoch's evaluation skips it

**Open.** A comparison with an unbroken run on stock DDP found it.

**How it shows.** Trainer or Lightning saves by steps, and one save falls on an epoch's last step. After a kill before the next save, that epoch's evaluation and its end are not run again. Stock DDP does the same after that kill.

**Cause.** The framework saves before the epoch's end, and its own resume begins at the next epoch.

**Attempt.** Inside an epoch, Lightning now runs the validation that was due. An epoch's end was left: its hooks would find empty the lists that the epoch's steps fill, and one that stacks such a list would fail every restart.

**Test.** `test_a_checkpoint_by_steps_at_an_epochs_last_is_followed_by_its_evaluation`, expected to fail.
