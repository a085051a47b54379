# A dense column drowns a sparse table

**Fixed.** An independent comparison with float32, on real processes, found it at a7a2fd91.

**How it showed.** A table had sparse rows and one dense column. The error grew to 595 times the sums' energy, and the loss was 25.7, against 6.46.

**Cause.** Scales are learned from delivered sums. A heavy column got more noise, and so a larger scale, until the others were at the floor.

**Fix.** A hop [sends a block without its scales](../even-blocks.md) where they would more than double its error.

**Cost.** No bytes. One more sum of squares for each block. The block's header has changed.

**Test.** `what_they_have_learned_never_makes_a_step_much_worse`.
