# A very wide matrix has no column scales

**Open.** A fix was undone.

**Found by.** [The study of low matrices' scales](../scales-of-low-matrices.md).

**How it showed.** A matrix of over 32,768 columns, in a small model, is taken for a vector. Without scales, Adam ended six to eight times further from its optimum on uneven columns.

**Cause.** Even a strip of four rows would be more than a 64th of the model. A block is a strip, and has one owner.

**Tried.** Strips of up to 16 rows all the same. That gave quiet columns their own noise, but left such a model a few blocks. An independent check found that the busiest of 32 workers got 11.9x at 64 × 40,000 and 5.1x at 16 × 50,000, in place of 16.6x.
Strips of two rows also made a panic at odd widths, since a block must start at a multiple of four values. A fix needs blocks that are not whole rows. `tensor_bits=` avoids the harm.

**Test.** `test_quiet_columns_get_noise_near_their_own_size[very wide]` is expected to fail.
