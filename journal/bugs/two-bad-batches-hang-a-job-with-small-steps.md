# Two bad batches hang a job with small steps

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** With one batch a step on two workers, one failed 4,661 times, and the other never tried.

**Cause.** The two swapped hands, but the step's only quota went to the same seat.

**Fix.** A seat that was passed a hand gets the first quota.

**Test.** `test_adjacent_bad_batches_get_their_second_try_in_steps_of_few_batches`.
