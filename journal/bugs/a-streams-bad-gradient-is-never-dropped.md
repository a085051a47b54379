# A stream's bad gradient is never dropped

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** A batch with a NaN gradient was tried 45 times, and its epoch never ended.

**Cause.** The next step drew another lane, whose success ended the worker's wariness.

**Fix.** [Each hand counts its own draws](../owed-draws.md), and a missed draw is its next.

**Test.** `test_a_streams_batch_whose_gradient_alone_is_not_finite_is_dropped`.
