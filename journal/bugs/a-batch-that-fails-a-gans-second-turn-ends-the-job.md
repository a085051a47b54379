# A batch that fails a GAN's second turn ends the job

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** A batch whose loss was NaN only in the second turn ended the job, and was not named.

**Cause.** The control was the last batch of any turn, so the bad batch was its own control.

**Fix.** Each turn has its own control.

**Test.** `test_a_batch_that_fails_only_a_second_turn_is_dropped`.
