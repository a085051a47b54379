# A resume between a GAN's turns loses batches

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** After a resume between two turns, the second had 2 of its 8 batches.

**Cause.** Only the process knew how many draws the first turn had had.

**Fix.** [A later turn plays what the cards show](../owed-draws.md) that the turn before has had.

**Cost.** After a resume on fewer workers, that one turn is longer than `micro_batches`.

**Test.** `test_turns_have_the_same_batches_through_a_resume_between_them` and `test_a_gan_that_a_release_paused_in_mid_epoch_resumes_with_the_batches_that_it_owes`.
