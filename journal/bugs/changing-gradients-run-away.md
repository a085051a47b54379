# The error of changing gradients runs away

**Fixed.** A checker that draws gradients found it at a7a2fd91.

**How it showed.** 48 of 320 tensors with rare or waking rows and columns had errors of 4 to 231 times their sums' energy.

**Cause.** Row and column scales magnified whatever had been rare.

**Fix.** A hop [sends a block without its scales](../even-blocks.md) where they would more than double its error.

**Cost.** No bytes. One more sum of squares for each block. The block's header has changed.

**Test.** `drawn_gradients_that_change_keep_their_error_bounded_and_lose_no_residual`. 52 of its 120 cases failed before.

The first checker still found one tensor of 200 just over its bound of 4: a softmax's rows with one dense column, on three workers. It was not traced.
