# A very wide matrix had no column scales

**Fixed**, up to 262,144 columns.

**Found by.** [The study of low matrices' scales](../scales-of-low-matrices.md).

**How it showed.** A matrix of over 32,768 columns, in a small model, was taken for a vector. Without scales, Adam ended six to eight times further from its optimum on uneven columns.

**Cause.** Even a strip of four rows would have been more than a 64th of the model, and a block has one owner.

**Fix.** Such a matrix has strips of up to 16 rows all the same.

**Cost.** Its values take about 2.2 bits and not 2.06, and a few owners carry all of it. In a model that is one such matrix, the busiest of 32 workers got 11.9x at 64 × 40,000 and 5.1x at 16 × 50,000, where it had 16.6x. The format changed. A wider matrix still has no column scales, nor has a last strip of one row.

The first fix also had strips of two rows. An independent check found that an odd width then made a panic, since a block must start at a multiple of four values.

**Test.** `quiet_columns_of_a_low_or_very_wide_matrix_get_noise_of_their_own_size`, and `a_block_of_any_matrix_has_a_multiple_of_four_values_and_is_not_too_long`
