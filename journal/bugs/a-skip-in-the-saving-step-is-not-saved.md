# A skip in the saving step is not among the saved discards

**Open.** No gradient is lost in silence, but the resume is not bit for bit.

**Found by.** An attempt to break the saving of recent discards.

**How it showed.** A script skipped two steps by `zero_grad()`, and saved straight after the second. Only the unbroken run then turned to float32, and the weights differed by 0.0034.

**Cause.** A discard is noticed only at the next backward pass. No fix has been tried.

**Test.** `test_a_resume_is_exact_though_the_saving_step_was_skipped` is expected to fail.
