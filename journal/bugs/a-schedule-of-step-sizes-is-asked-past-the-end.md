# A schedule of step sizes is asked past the end

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** A `batches_per_step` function with one entry for each step failed the job at its end, with nothing saved.

**Cause.** Hands are dealt two steps ahead.

**Fix.** The function is asked for no step beyond `steps - 1`.

**Test.** `test_a_schedule_of_step_sizes_is_not_asked_past_the_last_step`.
