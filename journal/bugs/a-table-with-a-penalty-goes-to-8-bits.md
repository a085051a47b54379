# A table with a penalty, looked up in some steps only, travels at 8 bits

**Open.** A fix caused it.

**Found by.** An independent attempt to break the codec's fixes.

**How it showed.** The table was 89% of a model, had an L2 term, and was used in 30 to 50% of the steps. Compression was 4.6x, where 0.2.0 had 18.9x.

**Cause.** By reading, a few large rows widen the whole tensor.

**Fix.** None has been tried. The fix that caused it stays, since the bug that it mends was worse.

**Test.** None yet.
