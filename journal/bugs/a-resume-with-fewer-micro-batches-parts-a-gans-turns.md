# A resume with fewer micro-batches parts a GAN's turns

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** After a resume between turns with 2 micro-batches in place of 6, three turns had 12, 4 and 4 batches.

**Cause.** Only the process knew how many draws the first turn had had.

**Fix.** [A later turn plays what the cards show](../owed-draws.md) that the turn before has had.

**Cost.** After a resume on fewer workers, that one turn is longer than `micro_batches`.

**Test.** `test_turns_have_the_same_batches_through_a_resume_between_them`.
