# A step's earlier passes were compressed again in each later one

**Found by.** A comparison of accumulation with and without `no_sync()`.

**How it showed.** With eight summed passes, `.grad` had 0.42 of the first and 0.90 of the last, and the loss ended 3% above float32's.

**Cause.** Each pass handed in all of `.grad`, under the wrapper and the hook.

**Fix.** A pass sends only what it has added. [The design](../../a-step-ends-at-the-update.md) has the options.

**Test.** `test_the_error_of_compression_does_not_grow_with_the_passes`, `test_under_the_hook`, `test_in_a_replica[summed_passes_are_sent_once_and_flushed sharded]`.

**Cost.** A Python hook on each parameter. A later pass holds two more copies of the compressed gradients.
