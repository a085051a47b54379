# Two kinds of the frameworks' checkpoints follow no flush

**Fixed** by [the owed sum](../../the-owed-sum.md): a framework now flushes at the save itself. The rest of this page is from before that. A comparison of killed runs with unbroken ones found them.

**How it shows.** A checkpoint is not exact if Trainer saves it at the end of a stream without a length, or if it follows a launch's first step. A resume from it says that it writes the residuals off.

**Cause.** A flush is agreed one step ahead. Trainer does not see a stream's end by then, and a ring's first step has no step before it.

**Attempt.** Lightning now reads ahead. Accelerate's loaders mark their end when their last batch is read, and Trainer's metrics go by that mark, so the same was not tried there. The first step needs a change to the protocol.

**Test.** `test_trainer_flushes_before_a_checkpoint_that_it_cannot_foresee`, expected to fail.
