# Columns that wake up swamp the sums

**Fixed.** An independent comparison with float32, on real processes, found it at a7a2fd91.

**How it showed.** Half of a layer's inputs were zero for 400 steps, and then came alive. Errors reached 144 times the sums' energy, and SGD's loss went to 1.4e12, against 1.62.

**Cause.** An idle column's scale sank to its floor. Its values were then magnified 30-fold before the rotation, and their error fell on the other columns.

**Fix.** A hop [sends a block without its scales](../even-blocks.md) where they would more than double its error.

**Cost.** No bytes. One more sum of squares for each block. The block's header has changed.

**Test.** `what_they_have_learned_never_makes_a_step_much_worse`.
