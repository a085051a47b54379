# One slow batch keeps a stream's epoch open

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** One slow batch was computed 16 times and never counted, so its epoch never ended.

**Cause.** The step's number chose the lane, so its tries alternated with quick batches, and none was a third in a row.

**Fix.** [Each hand counts its own draws](../owed-draws.md), and a missed draw is its next.

**Test.** `test_one_slow_batch_does_not_keep_its_epoch_open`.
