# A codebook that starts from data collapses

**Open.**

**Found by.** A black-box check of `Job` at 02a09384.

**How it shows.** A speech codec fills a buffer by k-means in its first pass. With 32 batches in that step, its error was 0.82 against 0.22, and fewer codes stayed in use. Nothing warns.

**Cause.** Buffers move by the mean of the batches' changes, and these are unrelated. DDP takes rank 0's.

**Fix.** None was tried. A first step of one batch, through `batches_per_step`, avoids it.

**Test.** `test_a_codebook_that_the_first_pass_fills_starts_from_real_items` is expected to fail.
