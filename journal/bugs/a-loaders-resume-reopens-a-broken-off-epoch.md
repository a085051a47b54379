# A `Loader`'s resume reopens an epoch that `break` had ended

**Open.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A script ended each epoch after five batches, stepped its scheduler and saved. After one kill it made 20 steps for 15, and stepped the scheduler once more, in silence.

**Cause.** A `Loader` learns that the epoch has ended only when `epochs()` is asked for the next. Accelerate's loader has `end_epoch()`, and refuses a script that lacks it. `Loader` has neither.

**Test.** `test_a_save_after_a_break_resumes_in_the_next_epoch_or_is_refused` is expected to fail.
