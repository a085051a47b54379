# A very wide matrix loaded a few owners

**Fixed. A fix caused it, and it was never released.**

**Found by.** An independent check of [the column scales for very wide matrices](a-very-wide-matrix-has-no-column-scales.md).

**How it showed.** In a model that is one matrix of 16 × 50,000, the busiest of 32 workers got 5.1x, in place of 16.6x.

**Cause.** Strips of 16 rows left such a model one to four blocks, and a block has one owner.

**Fix.** That change was undone.

**Cost.** Such a matrix again has no column scales.

**Test.** None of its own. `test_quiet_columns_get_noise_near_their_own_size[very wide]` is expected to fail again.
