# A loss that fails off the first process spins for ever

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** A loss raised in every replica's second process. The job made no step, and logged thousands of failures.

**Cause.** The job counted failures in a row, which is neither progress nor the lack of it. No batch ever had a second opinion.

**Fix.** It counts rounds in which something failed and nothing counted or was dropped, and fails at 16.

**Test.** `test_a_loss_that_fails_in_every_replicas_second_process_ends_the_job`.
