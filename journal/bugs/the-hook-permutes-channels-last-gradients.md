# The hook permutes `channels_last` gradients

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** With 16 passes a step and no `no_sync()`, a step's error was 21% for `channels_last` weights, and 8% for contiguous ones.

**Cause.** DDP lays a bucket out by its parameters' strides, and `bucket.gradients()` views it as contiguous. The hook subtracts the earlier passes from those permuted views, so they are compressed again in each pass.

**Fix.** The hook puts the earlier passes, and a `.grad` that it copies after a refusal, in the bucket's order. What travels keeps that order, so owed sums of earlier releases still fit.

**Cost.** None for contiguous weights.

**Test.** `test_a_pass_that_adds_nothing_leaves_a_channels_last_gradient_alone`
