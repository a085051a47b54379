# A resume in float32 loses the owed sum

**Open.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A `Job` paused at 16x, and resumed with `bits=32`. It wrote off about one step's gradient, and said that the checkpoint did not hold it, and that a pause would have avoided that.

**Cause.** `Owed.by_number` has no place for a tensor that travels as float32, which would deliver its sum in one step. No guide says so.

**Test.** `test_an_exact_checkpoint_resumes_in_float32_with_no_write_off` is expected to fail.
