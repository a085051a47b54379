# An odd, very wide matrix made a panic

**Fixed. A fix caused it, and it was never released.**

**Found by.** An independent check of [the column scales for very wide matrices](a-very-wide-matrix-has-no-column-scales.md).

**How it showed.** A matrix with an odd number of columns from 262,145 to 524,287 ended its workers in the first step.

**Cause.** It had strips of two rows, and the residual's layout needs each block to start at a multiple of four values.

**Fix.** Strips kept four rows or more. That whole change has since been undone.

**Cost.** None.

**Test.** None is left, since the tiling is again that of 02a09384.
