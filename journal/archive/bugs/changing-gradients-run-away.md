# The error of changing gradients runs away

**Fixed.** A checker that draws gradients found it at a7a2fd91.

**How it showed.** 48 of 320 tensors with rare or waking rows and columns had errors of 4 to 231 times their sums' energy.

**Cause.** Row and column scales magnified whatever had been rare.

**Fix.** A hop [sends a block without its scales](../even-blocks.md) where they would more than double its error.

**Second cause.** One tensor of 200 then still had 4.6, against 0.3 with no scales. It had a softmax's rows and one dense column. A leaf sent a rare row even, and its owner sent it on with weights that differed only in that column.
All hops share a rotation, so the block rounded back to the leaf's codes. That undid the division by the column's weight, and decoding then multiplied by it. The rule had assumed independent rounding, which gives an eighth of that error.

**Second fix.** After an even child, weights may add an eighth to a block's error, and not double it.

**Cost.** No bytes. One more sum of squares for each block. The block's header has changed.

**Tests.** `drawn_gradients_that_change_keep_their_error_bounded_and_lose_no_residual`, of whose 120 cases 52 failed at first.
`scales::a_rare_row_of_one_worker_puts_no_magnified_error_on_a_dense_column`, where scales gave up to 7 times the error of none, and now give less than none does.
